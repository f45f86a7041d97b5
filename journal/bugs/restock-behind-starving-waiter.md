# A restock waited behind a request for the last units

Found by a model testing progress. One hold stayed open, and a purchase of all 10 units waited for it. A restock of 100 then waited too, although its commit would have
ended both waits. So did a purchase of 500, which every outcome rejects.

**Cause.** The rule against starvation stopped every new request on the waiter's columns, before its guards were evaluated.

**Fix.** The rule delays only a request that would be granted. A waiter records the sums that are too low for it in some outcome, and a hold passes if it raises one and lowers none.
A test of the sign of the delta would not do, because `reserved + n <= on_hand` has two columns and an upper bound wants a decrement.

**Elsewhere.** Exact requests have no such rule: they conflict with every hold.

**Cost.** Not measured. Overlapping restocks could keep a request in doubt without end, so [their passing is now bounded](cart-edits-starve-buyers.md).

**Tests.** `TestRejectionAndDepositPassAStarvingWithdrawal`, and `starving_hold.txt` of the lock scripts.
