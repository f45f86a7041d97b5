# `COPY` split a value at a stray carriage return

**Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it showed.** A table of one column got three rows from `a\nb\rc\n`, in CSV and in the text format. PostgreSQL gives `22P04`.

**Cause.** Any mix of line endings was accepted. With several columns, a split row lacks a field and fails. With one, nothing shows it.

**Fix.** Rows of one column cannot end with both a lone CR and a newline (`22P04`). LF and CRLF still mix.

**Test.** `TestLoneCarriageReturnSplitsNoValue`.
