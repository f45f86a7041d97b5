# `COPY` lost a leading U+FEFF

Found by a model testing clients. The first value of a table lost its first character after `COPY TO` and `COPY FROM`.

**Cause.** The reader skips a byte order mark, and the writer wrote the same bytes as data.

**Fix** (755106b). At the start of its output the writer escapes or quotes the character.

A file from PostgreSQL has the same bytes as one with a byte order mark, so the reader now skips the character only where it cannot be data: before a header,
before a CSV quote, or in a column whose type has no such value. Otherwise it is stored, as in PostgreSQL, and a warning names it. An error would refuse valid dumps.

**Cost.** A file with a byte order mark, no header and unquoted text in its first field now keeps the mark.

**Other places.** A header's first name takes the same path. The binary format skips nothing.

**Test.** `TestLeadingByteOrderMarkSurvivesRoundTrip`, and `internal/pgwire/testdata/scripts/regionsql/byte_order_mark`.
