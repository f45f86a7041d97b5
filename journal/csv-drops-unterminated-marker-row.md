# Open: CSV `COPY` drops a last row `\.` without a line ending

Found by a model comparing random `COPY` input with PostgreSQL 15, which stores that row. Only a table with one column can have it.

**Cause.** The reader takes a whole record `\.` for the end marker even at the end of the input. In CSV, PostgreSQL requires a line ending after the marker. No fix has been attempted.

**Test.** `csv-drops-unterminated-marker-row.py`.
