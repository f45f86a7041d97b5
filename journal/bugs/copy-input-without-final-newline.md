# `COPY FROM` stored a backslash at the very end of its input

Found by a model that compared random `COPY` inputs with PostgreSQL 15. In the text format a final lone backslash was stored, where PostgreSQL drops it.
The same comparison showed [a lost CSV row](csv-drops-unterminated-marker-row.md).

**Cause.** `cutTextField` took a backslash without a following byte for data.

**Fix.** It ignores that backslash, also when it compares the field with the `NULL` string.

**Elsewhere.** In CSV a backslash is data, and stays so. **Cost.** None. **Test.** `TestBackslashAtEndOfInput`.
