# Escrow for joins and key lists

## Problem

Escrow applied only to an `UPDATE` with a constant key. The one-statement checkout (`UPDATE ... FROM`) locked hot rows exclusively, so it
waited for remote holds, and ordinary checkouts queued behind it.

## Decision

An eligible update gets a second plan that yields candidate rows without locks and without reading the changed columns. If `WHERE` computes
the whole key from the other relations, that plan omits the target, which saves a read and its validation in another region. Otherwise
(`IN`, `ANY`, a secondary index) it reads the target's keys. The candidates are buffered before any change, so above 32 of them the ordinary
plan can still run. That evaluates the source twice, which is why volatile sources are excluded. A row that escrow cannot change
(NULL, rounding, a violated constraint) is locked by itself.

Not built: one request for all rows of a leader. It would remove the round trip per row and with it the limits of 32 and 4, which are
estimates and were not tuned.

## Measurement

p99 of the ordinary local checkout in ms (us-east, us-west, eu-west). Virtual time, one node per region, 300 checkouts/s for 15 s, one run each.

| Mix | Before | After |
| --- | --- | --- |
| default | 1.8, 1.7, 1.9 | 1.8, 1.7, 1.9 |
| `cte=5` | 362, 426, 656 | 1.6, 1.6, 1.6 |
