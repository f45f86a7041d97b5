# `COPY` replaced undefined bytes

Found by a model testing clients. A UTF-8 file that was declared as `WIN1252` loaded without an error, and two different names were stored alike.

**Cause.** The decoder of `golang.org/x/text` substitutes U+FFFD for the five bytes that this encoding leaves undefined.

**Fix.** A reader in front of the decoder fails with `22P05`. It repeats the error, because the search for a byte order mark discards the first one.
`LATIN1` defines every byte, and no other code converts encodings.

**Test.** `TestUndefinedByteFailsItsRow`.
