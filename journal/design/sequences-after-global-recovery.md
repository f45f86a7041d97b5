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

A second model checked this argument.

## Options

| Option | Gives up | Verdict |
| --- | --- | --- |
| Skip 2^48 for `bigint` values | 3, for narrow sequences, large increments and a lost `setval` or `RESTART` | Built first. It left a wrong answer |
| Refuse `nextval` after the recovery until a `setval` | 2 | Not built. The operator has no better bound than the skip, and the obvious `setval` to the column's maximum repeats more values |
| Count the skip in steps, and make `setval` and `RESTART` wait for every region | 3, for narrow sequences | Not built. Every `setval` and `TRUNCATE ... RESTART IDENTITY` would fail during a cut, though almost all are harmless |
| Return only values that every region's recovery would skip | 1 | Chosen. A cut costs an error, and only after 2^25 values of a `serial`, or 2^47 of a `bigserial` |

The chosen option was first rejected because a cut would stop the inserts of healthy regions. That overrated the cost: a `serial` that uses 2^25 values during a cut
is exhausted within 64 times that period anyway. Short sequences do pay: one with under 16 values left needs every region for each of them.

## The limit

A region can have any state of the sequence since the last one that it has confirmed, also during a cut, which may be one-way. Each state has a range of values that a recovery from it
never returns. The limit is the intersection of those ranges, which also covers a change of direction, of the bounds or of a column's type.

- A reservation and a `setval` narrow it in their own commit. Usually that writes nothing.
- A schema change narrows a second row. With one row it would conflict with the `nextval` of its own transaction. A separate transaction would let a rolled-back `RESTART` stop the sequence.
- The coordinator of jobs widens it every 10 s, if half is used and every region confirms. So an idle sequence is ready for a cut after an import or a restore.
- A block outside the limit waits until every region has its reservation. The node keeps it meanwhile, so that retries use up no values.
- A recovery sets a new limit without a confirmation, which the destroyed regions could not give. A survivor that misses this commit, and later recovers alone, finds the earlier recovery in its log and skips twice.

**Rejected.** A stored ceiling, to which the recovery jumps, needs no part in schema changes. But it exhausts a sequence that was restarted or narrowed after its last reservation.

**Wrong guess.** The first version asked only the regions with groups. A region has none until a table has rows there, and can still be the survivor.

With an increment of 1, `bigint` values stay below 2^53, and so exact in JavaScript, for 31 recoveries.

## Cost

Five simulated regions of one node, on a machine that other work shared. Three alternating runs of 4aa54c8d and 5a9374f3; each figure is a run's median of three calls, in ms.

| Statement | Before | After |
| --- | --- | --- |
| `CREATE SEQUENCE` | 540, 540, 540 | 539, 540, 560 |
| First `nextval` | 260, 261, 261 | 260, 261, 261 |
| 100,000 calls of `nextval` | 1,335, 1,383, 1,356 | 1,393, 1,318, 1,452 |
| `setval` | 765, 754, 764 | 763, 760, 784 |
| `nextval` with `MAXVALUE 10` | 261, 261, 260 | 423, 422, 442 |

## What has no fix

The confirmation waits up to a second for every reachable node, but requires only one of each region. A node that was down meanwhile can be the only survivor. The argument above
holds for it as S, and property 1 then says that one stopped node does not stop `nextval`, which the cluster must keep. The survivor cannot tell how far behind it is,
so the command states the condition, and the check after `--accept-partial-transactions` compares each sequence with its column.

**Tests.** `TestS21NextvalReturnsOnlyValuesThatTheRecoveryOfACutOffRegionSkips`, `TestSequenceBeyondItsLimitNeedsOneNodeOfEachRegion`,
`TestS21RecoveryRepeatsTheLostSkipOfAnEarlierOne` and `TestS21BigintSequenceRepeatsNoValueOfALongCut`.
