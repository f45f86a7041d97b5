# An overload that no index calls could not be changed

**Found by** a model that reviewed [the rule for stored results](index-outlives-its-expression.md).

**How it showed.** `2BP01` for `to_key(text)`, although the indexed function passed `to_key` an integer: as a polymorphic argument, as a field of a record, or as the result of a function whose name exists in several schemas.

**Cause.** The search knew only declared types, and took any other for every type.

**Fix.** A polymorphic body is compiled for the argument types of each of its calls (`ddl/call_analysis.go`). A record has a type if only static queries with one row type assign it.
Functions of one name in several schemas matter only if their results differ.

**Not a false error.** If those results do differ, a writer with the other search path does call `to_key(text)`, and nothing records which path it had. That refusal stays, like those for dynamic statements,
for a recursive polymorphic function, and for one that a `RETURN` body or a default calls.

**Rejected.** Evaluating the index for every row would be exact for one search path, but would block the table's writers for a whole scan.

**Test.** `TestOnlyACalledOverloadIsADependency`.
