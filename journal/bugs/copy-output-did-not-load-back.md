# Some `COPY` output did not load back

Found by a model enumerating ambiguous values under all combinations of options. PostgreSQL's writer is not the reference here: the requirement is that our own output loads back.

| Output | Was read as | Fix |
| --- | --- | --- |
| A text-format value that equals the `NULL` string | NULL | Its first byte is written in octal. Both systems compare before they decode |
| A CSV row that spells `\.` with the delimiter `.` or `\` | The end of the data | The value is quoted |
| A `NULL` string that spells `\.`, ends in a lone backslash or starts with U+FEFF | An error, or another row | `22023`, since it can be neither quoted nor escaped |

`NULL ''` in the text format still merges NULL with the empty string. That format has no other spelling of it, and exports ask for exactly this.

**A leading U+FEFF from another writer** has [no rule that serves all files](copy-round-trip-drops-leading-feff.md): PostgreSQL's CSV of a value that starts with it equals, byte for byte,
a spreadsheet's CSV of the value without it.

| Option | Outcome |
| --- | --- |
| Keep it, as PostgreSQL does | Rejected again: every "CSV UTF-8" file of a spreadsheet without a header gets an invisible character in its first key |
| Refuse the file | Rejected: the common file would stop loading |
| Guess from the line endings | Rejected: scripts on Linux write a byte order mark with `\n` too |
| Skip it with a notice, and let `BYTE_ORDER_MARK keep` override that | Chosen. Before, only editing the file kept the character. `skip` does the reverse for the text format |

**Checked by a second model.** The argument holds: PostgreSQL 15 writes the row (U+FEFF `a`, 1) as `EF BB BF 61 2C 31 0A`, which is also the row (`a`, 1) after a byte order mark, and nothing else in
a `COPY` names the writer. It shows that no default is right for both files, not that the default is free: for this one value it differs from PostgreSQL's, with a notice.

We also loaded about 180 generated variants of three small files, with other delimiters, line endings, title rows and number formats, into both systems. Each file that PostgreSQL loaded gave the same rows here.

**Tests.** `TestAmbiguousValuesSurviveRoundTrip` and `TestByteOrderMarkOption`.
