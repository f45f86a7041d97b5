# Open: inserts of explicit keys starve the first serial insert after `setval`

Found by a model fixing [a false refusal](false-refusal-after-retries.md). In a healthy cluster of three regions, five sessions insert explicit keys into a regional-by-row table
without a pause. The first serial insert after a `setval` gets `58R01`, or is still running when its `statement_timeout` of 12 s ends it. Without those sessions it takes about 1 s.

**Cause.** The insert starts a run in a separate transaction, which scans the highest keys of every region without locks and is retried after each conflict. The linked entry has a failed attempt.

**Test.** [explicit-keys-starve-serial-insert.py](../../test/knownissues/testdata/progress/explicit-keys-starve-serial-insert.py).
