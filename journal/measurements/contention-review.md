# Review of the contention protocols

A model that wrote none of these changes read them, constructed executions against each rule, and ran the promising ones as tests.
Each defect below was reproduced before its fix. Those of the first table were never released.

## Defects

| Rule | Execution | Effect | Test |
| --- | --- | --- | --- |
| Assignments | `SET a = a - 1, b = 5`, then `SET b = b + 1`. Only a range constraint kept the second out of escrow, and `bigint` has none | From another region the increment was lost. Anywhere it could wrap | `TestIncrementFollowsAssignmentInOneTransaction` |
| `CHECK` failing at once | An acknowledged +1 is still undecided at the leader. A decrement crosses only an index predicate, but is judged on the row without the +1 | A false `23514`, or a stale row in a true one | `TestViolatedResponseHasNoUndecidedRow` |
| S16 for reads | A learned or retried shared lock precedes global holds while the global log is late. The read is recorded at the leader's clock, above the commit that it lacks | Half of a commit seen, and validated | `TestS16SharedLockMissesNoCommitBelowItsRead` |
| S16 for reads | A prepared span read precedes the hold of a stalled local transaction, whose prepare checked only row locks | Write skew | `TestS16HoldThatASpanReadPrecedesCoversNoLocalPrepare` |
| S17 | A direct commit's dependent attempt is removed from the plan before the plan is searched for assignments | Acknowledged without its dependencies | `commit/testdata/dependencies` |
| S19 | A parent moves to the region of its children, which looks like an insert there | A duplicate child was accepted until `COMMIT` | `TestS19MovedParentIsNotNew` |
| Shared plans | A replayed statement meets a new partial index, and scans its literals into the buffer of the current statement | Another statement's literal was stored | `TestReplayKeepsTheLiteralsOfTheCurrentStatement` |

Reading found five. The first reading missed the third, and the last was outside its scope: a random SQL history failed for each. That the
third caused its history is inferred from the timing (the global leader had just been killed); the history was not repeated.

They lie where two features meet, each of them tested alone. Both S16 defects come from one change: a granted lock no longer
implies that its rows have no undecided write, and older code relied on that.

## Two older wrong answers

- **`COLLATE "C"` on a column** was dropped. It is now stored, and follows the value through subqueries, aggregates, arrays, records,
  views and copies of the table. The first version lost it wherever grouping or sorting replaces an output with a new slot.
- **An index on `float::text`** followed the writer's `extra_float_digits`. PostgreSQL 15 has the same defect: of two equal rows, a lookup found one.
  Refusing such indexes would break existing schemas, so entries and generated columns now use the exact text, and a session that rounds
  does not search them. A `CHECK` stores nothing, and follows the writer as in PostgreSQL.

## Attempts that found nothing

The first was run as a test. The others were followed through the code only.

| Area | Attempt | Why it fails |
| --- | --- | --- |
| S16 | A late stall notice marks a prepared local hold as global, and a prepare or an exclusive lock precedes it | `FindNextChange` counts local intents. A shared lock at the statement did miss them: the third defect |
| Assignments | Equal timestamps in different orders of arrival; a flush between an assignment and an increment; NULL in a column added with a default | The order is by timestamp, transaction and attempt; a flush stores the net change; NULL has its own encoding there |
| Savepoints | A guard or an assignment is rolled back, the other follows, and the hold is dropped | The combined hold is inapplicable, so the commit fails |
| S17 | A leader change, recovery or a repeated request releases locks early; a blocked wait outlives a pooled intent | Recovery keeps the locks until the timestamp is settled; resolving wakes the waits first |
| Queued holds, read columns | An unused logged attempt commits; a rolled-back one protects a read | The commit record names only the attempts in the write buffer |
| `RETURNING` at the commit | A delta lands below the read afterwards | Later prepares have later timestamps, and the global log is ahead |
| Update locks | `DELETE` or `UPDATE` after a lock on some columns | The row is not reused, and the prepare locks exclusively |
| Lock queue | An owner or row is recycled while its queue resumes; breaking a cycle loops | A contended row stays; each break removes an edge for good |
| S18 | Chains through a preceded hold or an unlocked one-phase read; a closed timestamp in a heartbeat or a paced shipment | `SkippableThrough`, the log order, and one place that publishes closed timestamps |
| Recycled memory | Hedged or cancelled calls; background page loads; pattern, template and time zone caches; checkpoints; moves; stale decoded fields | Abandoned calls are not recycled, and the rest copy or overwrite |
| S19 | A rerun after `40003`; a transaction that turns bulk | The commit discards the transaction first; runs are checked by their spans |
| S13 | A lease between two announcements of one entry | It ends the shared wait |
| S12 | A late stop record; a restore after an unrecorded start; an initial voter of a new group | Records name their run, and such members wait until the record is consumed |
| Relays, handovers, more global voters | A lost reply counts as not sent; a transfer from a stalled disk | It counts as unknown; the node steps down, and membership still changes one voter at a time |

One seed each of the SQL histories under faults and of the cluster's query comparison passed in a race build, which overwrites recycled memory.
The event loops and the asynchronous log writer were not reviewed.

## Second review

Another model, which wrote none of the code either, reviewed the later rules and [the narrowed schema reads](../design/schema-conflicts.md).

**One defect.** An `UPDATE` that changes no value buffers no write, so its transaction has no prepare. Its earlier bounded-stale reads were
checked only at the gateway's clock, and an acknowledged commit of a faster clock can lie above that. A job that copied a value could thus
commit the old one. Such a commit now checks its reads at the uncertainty limit (`TestUpdateWithoutChangesDoesNotCommitOnAStaleRead`).

| Area | Attempt | Why it fails | Run as a test |
| --- | --- | --- | --- |
| Queued holds | The first grant moves the snapshot, so the others are requested twice, one for a last unit | A request carries the total, and only its own attempt commits | Yes |
| Update locks | The `UPDATE` that follows reuses a counter that a hold has changed | Only a read of all columns is reused | Yes |
| Schema reads | 20 pairs of a use and a change, with cached plans: further foreign keys, upserts, cursors, `COPY TO`, catalog functions, DDL without effect | 18 got `40001`, and two held the schema's lock | Yes |
| Schema reads | A backfill batch outlasts the end of its change | Only a session's transactions are narrowed | No |
| `RETURNING` at the commit | A second delta during a rewrite; several rows; a new leader that lacks the outcome | The first two lock exclusively, and the read waits for its own intent | No |
| Lone participant | It releases its locks while its dependent attempt has a commit dependency | An attempt with assignments is never a dependent one | No |
| Random keys | A batch mixes random keys with others | Then none is assumed absent | No |
| S13 | A released holder, a reordered acknowledgement, two announcements of one key | Its reads still count; an older index is ignored; keys are counted | No |

### Checks that had become weaker since 0.2.0

| Check | Finding |
| --- | --- |
| The lag of a read replica with readers | The bound followed the shipment interval, which had doubled. Both are restored, and the bound is a constant of the test |
| `53400` in the random schema test | Now accepted only from a block with a statement other than an increment, or with one that `EXPLAIN` calls exclusive |
| The mutation of the reuse of a locked row | Retries no longer reach that rule, but update locks do. Restored, with a new test |
| `TestWaitForAGlobalLockDoesNotSpreadToOtherRows` | **Not restored: its original form fails.** It needs yielding, which the budget replaced, so within the budget the wait does spread. A new test bounds that wait |
| Proposal pacing | The tests are as strict for the new mechanism, but batching is now required only under a queue delay |
| Placement | The voter counts are still exact, for a larger global group |
