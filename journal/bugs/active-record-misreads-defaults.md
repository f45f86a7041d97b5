# Active Record took defaults for absent

Found by a model testing clients. `schema.rb` and new records lacked `CURRENT_TIMESTAMP` and literals with a backslash.

**Cause.** The catalog printed the stored text, with lower-case keywords and `E'...'`. Active Record matches PostgreSQL's spelling.

**Fix** (e3018cf). The catalog respells those, a lone number with an exponent, and a lone interval in the session's style. The stored text is unchanged.

**Other places.** Checks, views and indexes print through the same function.

**Test.** `TestDefaultsHavePostgresSpelling`.
