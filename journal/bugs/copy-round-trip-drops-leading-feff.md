# `COPY` lost a leading U+FEFF

Found by a model testing clients. The first value of a table lost its first character after `COPY TO` and `COPY FROM`.

**Cause.** The reader skips a byte order mark, and the writer wrote the same bytes as data.

**Fix** (755106b). At the start of its output the writer escapes or quotes the character.

The reader skips the character silently only where it cannot be data: before a header, before a CSV quote, or in a column whose type has no such value.
Otherwise the text format, which `pg_dump` writes, stores it with a warning. An error would refuse valid dumps.

A spreadsheet's CSV with a byte order mark and PostgreSQL's CSV of such a value are byte-identical, so no rule serves both. 5007a51 kept the character there too, and
so stored a wrong key for the far commoner file. CSV now skips it, with a notice that says to quote such a value.

**Cost.** Such a CSV value from PostgreSQL still loses the character. A text-format file with a byte order mark before a text value keeps the mark.

**Other places.** A header's first name takes the same path. The binary format skips nothing.

**Test.** `TestLeadingByteOrderMarkSurvivesRoundTrip`, and `internal/pgwire/testdata/scripts/regionsql/byte_order_mark`.
