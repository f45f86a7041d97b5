# A restarted write reused the draws of a cursor

Found by a model testing clients. A write stored 1172, which an open cursor over `nextval` returned too.

**Cause.** A write first runs the open portals to their end. Its restart rewound the draws to before that, although the portals keep their rows.

**Fix** (78770f5). The restart mark moves past each portal that has computed rows.

**Other places.** `startBoundPortals` had the same order, and moves the mark too; no test covers that. Transactions with such portals are never replayed.

**Test.** `TestRestartDoesNotReuseDrawsOfCursor`.

**Later.** [Read views](portal-read-views.md) have replaced the buffering before a write.
