# `COPY FROM` reads a backslash at the very end of its input differently

**Symptom.** Found by a model that compared random `COPY` inputs with PostgreSQL 15. If the input has no final newline, a last CSV line `\.` is dropped, where PostgreSQL stores it as a value.
In the text format a final lone backslash is stored, where PostgreSQL drops it. Neither is a listed difference.

**Cause.** Not traced. The end of the input seems to count as the end of a line.

**Fix.** None yet.

**Test.** `test/knownissues/testdata/clients/copy-input-without-final-newline.py`, an expected failure.
