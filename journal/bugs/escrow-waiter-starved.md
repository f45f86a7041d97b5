# A request for the last units starved

Found by a model testing progress. An update that needed all 10 units waited for 20 s, its timeout, while 984 newer holds of one unit overlapped and rolled back.

**Cause.** Holds do not conflict, so each passed the waiter, and kept its guard in doubt.

**Fix.** Once a waiter depends only on holds that were granted after it began to wait, younger transactions get no new hold on its columns. Stopping them at
once would let one idle hold and one large order block all buyers for 5 s.

**Elsewhere.** An exclusive request already stopped new holds after 100 ms, and a waiter already stopped new assignments of its columns.

**Cost.** Updates whose guards hold in every outcome then wait, until the holds that passed the waiter have ended. Without that no waiter is certain to be served.

**Test.** `starving_hold.txt` of the lock scripts.
