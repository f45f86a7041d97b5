# CSV `COPY` dropped a last row `\.` without a line ending

Found by a model comparing random `COPY` input with PostgreSQL 15, which stores that row. Only a table with one column can have it.

**Cause.** The reader took a whole record `\.` for the end marker even at the end of the input. In CSV, PostgreSQL requires a line ending after the marker.

**Fix.** So does `isAtEndMarker`.

**Elsewhere.** A marker in place of the CSV header was skipped as the header, and the rows after it were loaded. It now ends the data.
Of 5,000 random short inputs, none that both systems accept gave other rows.

**Cost.** As in PostgreSQL, CSV of several columns that ends in `\.` without a line ending gets `22P04`. **Test.** `TestBackslashAtEndOfInput`.

A model testing the fix found that `HEADER MATCH` accepted the marker in place of the header. It is compared with the column names again.
