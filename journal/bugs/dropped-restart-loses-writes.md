# A dropped restart lost acknowledged writes

Found by a model testing 5dae3ed3. With no fault, 20 calls of a function that inserts an order and then updates the stock were confirmed, and no order was stored.
A plain `UPDATE ... FROM unnest(...)` reported 3 rows and changed 2, and a read-only function mixed two snapshots.

**Cause.** A restart discards the reads and writes of the client's whole statement, and only its error said so. Before stable functions existed, an
expression without a subquery read no table, so several callers ignored the errors of an early evaluation:

| Caller | Evaluates early |
| --- | --- |
| Escrow | The amount, guards, key, key list, assignments and checks, and falls back to an exclusive lock |
| Plan choice | The constants that select a plan class |
| `findConstantHome` | The region of an `INSERT` beside another mutation |
| A worker of `Apply` | A subquery for rows that the consumer may never read |

The loser of a race for a unique key also discards its statement, and then waits for the key. If that wait timed out, it returned `55P03`. A handler
caught that and overwrote a confirmed deposit, or failed with `XX000` on a savepoint beyond the end of the write buffer.

**Fix.** The transaction keeps the error ([design](../design/discarded-statements.md)). No caller in the table had to change: its next read or write, or the
end of its row, returns the restart, which the client does not see. A handler that would catch an error of a discarded statement restarts it instead.

**Tests.** `TestRestartAtEachReadChangesNoResult` forces a restart at each read of 29 statements, alone, in a block and in a function. On 5dae3ed3, 82 of those
restarts changed a result. The list has since grown by utility statements. Also `TestDiscardedStatementCannotContinue`, `TestNextStatementAfterADroppedRestartFailsTheTransaction` and
`TestHandlerOfALostRaceForAKeyKeepsEarlierReadsAndWrites`.
