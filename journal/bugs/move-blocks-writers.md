# A range move blocked writers behind one open reservation

**Symptom.** Found by a model testing storage (H18). Beside one open cross-region reservation, a move held the other cross-region checkouts for 2.4 s instead of 0.46 s.

**Cause.** A hand-over refuses new global prepares until the pending ones end, for up to 2 s. A reservation stays prepared while its transaction is open.

**Fix.** The freeze starts only once the global prepares from before the end of the copy have ended, and none is over 2 s old. The slowest checkout then took 0.44 s.
Waiting for a moment without any prepare was rejected: a busy range has none.

**Cost.** A move takes one cross-region transaction longer, and up to five minutes longer beside long reservations.

**What remains.** A reservation that begins during that wait, and stays open, still causes one freeze of 2 s. Ending it would need the leader to abort a logged attempt.

**Test.** `TestMoveAwaitsAnOpenReservationWithoutBlockingWriters`.
