# `COPY` lost a leading U+FEFF

Found by a model testing clients. The first value of a table lost its first character after `COPY TO` and `COPY FROM`.

**Cause.** The reader skips a byte order mark, and the writer wrote the same bytes as data.

**Fix** (755106b). At the start of its output the writer escapes or quotes the character. Such a file from PostgreSQL has the same bytes as one with a byte order mark, and still loses the character.

**Other places.** A header's first name takes the same path. The binary format skips nothing.

**Test.** `TestLeadingByteOrderMarkSurvivesRoundTrip`.
