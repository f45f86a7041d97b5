# Open: a string constant cannot continue after a comment

Found by a model comparing queries with PostgreSQL 15. `'a' -- comment`, a newline and `'b'` is `42601`. PostgreSQL reads `'ab'`.

**Cause.** The scanner of pg_query allows no comment between the parts, and `skipToContinuation` follows it. No fix has been attempted.

**Test.** `string-continuation-after-comment.py`.
