# Sequences after a recovery of the global group

## Problem

A sequence repeated values if the lost entries had advanced it by over 2^26: 22 minutes at 50,000 values a second.
[A check of the first argument](replay-to-one-timestamp.md#checked-by-a-second-model) showed that a limit on reservations would prevent that.

## What is impossible

Take a sequence without `CYCLE`, whose unused values form the finite set V. No design has all three properties:

1. **Availability.** While a region is cut off, `nextval` in the majority fails only once V is used up. Otherwise the cut stops their inserts.
2. **Resumption.** After the cut-off region has recovered the global group alone, `nextval` returns a value there, without knowledge from outside that region.
3. **Uniqueness.** No value is returned twice.

Cut off region S. In history H0 the majority draws nothing and is destroyed at time t. By 2, S then returns some v of V. In history H1 the majority draws until it fails, and is
destroyed at the same t, which we choose late enough. By 1 it has returned all of V. S has the same disks, messages and clocks in both histories, so it returns v in H1 too, against 3.

Values that are set aside for S do not escape this: the majority then fails while they are unused, and would have gone on without the cut. (Today's blocks are such a reserve, of at most
two per node.) Setting them aside for good shortens the declared range. An operator who knows only S is part of S. One who asks the clients is not, and `setval` takes that knowledge.

The argument needs the time to draw V. At 50,000 values a second that is under a second for `smallint`, 12 hours for `integer`, and never for `bigint`. So it leaves room for a fix for `bigint` alone.

## Options

| Option | Gives up | Verdict |
| --- | --- | --- |
| Reserve only within the skipped distance of what every possible survivor has synced | 1 | Not built. A cut, which is common, would stop the inserts of healthy regions, to protect against a long cut that ends in the destruction of the majority |
| Refuse `nextval` after the recovery until a `setval` | 2 | Not built. It is safe only while the sequence stays unused. The operator has no better bound than the skip, and the obvious `setval` to the column's maximum repeats more values |
| Skip 2^48 for `bigint` values | 3, for narrow sequences | Chosen |

Reservations of one sequence commit one after another, and each has at most 2^18 values. With an increment of 1, passing 2^48 takes 2^30 lost global commits, or 178 years at 50,000 values a second.
A larger increment shortens that in proportion. Values stay below 2^53, and so exact in JavaScript, for 31 recoveries.

A sequence that feeds an `integer` or `smallint` column keeps the skip of 2^26, since a larger one would fail every insert. A lost `setval` or `RESTART` can still put the lost values anywhere.

**Test.** `TestS21BigintSequenceRepeatsNoValueOfALongCut`.

## Check by a second model

The argument holds for ranges that can be exhausted. Two cases have fixes that are not built. The skip of 2^48 is divided by the increment, so `INCREMENT 2^30` skips
only 2^18 values; it could count steps instead. And `setval` and `RESTART` could wait for every region, without stopping `nextval`.
