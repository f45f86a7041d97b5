# `COPY` lost a leading U+FEFF of a `bytea`

Found by a model reading [the rule for byte order marks](copy-round-trip-drops-leading-feff.md). If the first value was a `bytea` in escape format or a `"char"`, its leading U+FEFF vanished silently.

**Cause.** Only strings and enums counted as types whose text can start with that character.

**Fix.** These two count too. The input of the other storable types rejects it.

**Cost.** A text-format file with a byte order mark before a `bytea` in hex format now gets `22P02`, as in PostgreSQL.

**Test.** `internal/pgwire/testdata/scripts/regionsql/byte_order_mark`.
