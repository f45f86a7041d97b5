# An unnamed statement failed beside ADD COLUMN

**Symptom.** Found by a model testing clients. `UPDATE ... RETURNING *`, sent as one unnamed Parse, Bind, Describe and Execute, failed with `0A000` if it overlapped `ADD COLUMN`.

**Cause.** Parse describes the statement from one catalog, and Execute or its retry may read a newer one. PostgreSQL's Parse locks the table.

**Fix.** If the statement's only description is the latest message and has not been sent, the session replaces it and runs the statement.

**What remains.** A statement still gets `0A000` if it follows others of its transaction in one pipeline, or has a format for each result column.

**Test.** `TestUnnamedStatementAdoptsANewColumn`.
