# A recovery's fill ignored the restart of a sequence

**Found by** a tester who reviewed [the fix for dropped sequences](repeated-fills-repeat-sequence-values.md), on real processes.

**How it showed.** A column was added with `DEFAULT nextval('s')` after a backup. `ALTER SEQUENCE s RESTART` then continued above its values, and clients inserted 100 rows.
After two regions were recovered from that backup, the 400 rows had 300 distinct values.

**Cause.** A restart gives a sequence a new state. The record of a fill has the old one, which the recovery replaced only for a serial or identity column.

**Fix.** It now does so for each sequence in the record that still exists.

**What remains.** A sequence that was restarted and then dropped supplies values from its state before the restart, because the record does not name the later one.
The recovery lists such rows only if they violate a unique key.

**Not tried.** Each `RESTART` could update the records that name its sequence. It would have to read all records in its transaction.

**Tests.** `TestS21RepeatedFillDrawsFromARestartedSequenceThatNoColumnOwns`, and the expected failure `TestRepeatedFillStillRepeatsValuesOfARestartedAndDroppedSequence`.
