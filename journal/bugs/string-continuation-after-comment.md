# A string constant could not continue after a comment

Found by a model comparing queries with PostgreSQL 15. `'a' -- comment`, a newline and `'b'` was `42601`. PostgreSQL reads `'ab'`.

**Cause.** The scanner of pg_query allows no comment between the parts, and `skipToContinuation` followed it.

**Fix.** The lexer skips such comments, and `parseTree` overwrites them with spaces for pg_query. Byte offsets and error positions stay the same.
`FuzzLexer` now compares the lexer with pg_query's scan of that overwritten text, which is all that pg_query ever gets.

**Test.** `TestStringContinuesAfterComment`.

**Cost.** One more scan of a text that contains `--`, when it is parsed.
