# A second escrow update of a row panicked while its transaction spilled

**Found by** the random SQL histories, within 30 new seeds with a small memory budget. The assertion `no delta follows a replacement` failed. In 0.4.0 that stops the gateway; since then it gives `XX000`.

**Cause.** `addDelta` kept a pointer to the row's earlier entry in the write buffer. Its read enforced the memory budget, and the spill cleared that entry.
Without the assertion the earlier delta would have been lost.

**Wrong guess.** A dropped restart, which also clears entries.

**Fix.** It copies the entry. The other callers of `find` finish with it before any read.

**Test.** `TestEscrowUpdateKeepsItsEarlierDeltaWhileTheWritesSpill`.
