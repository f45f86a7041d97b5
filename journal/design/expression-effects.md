# One rule for what an expression may do

**Problem.** Functions and triggers were added to an executor whose fast paths each had their own test for a harmless expression: no subquery, no volatile call,
no entry in `Accesses`. A stable function passed all of them, and none looked into the check of a domain. That
[oversold stock and returned stale rows](../bugs/function-reads-escape-fast-paths.md).

| Option | Result |
| --- | --- |
| Analyze the bodies of routines | Rejected. Dynamic SQL and late binding hide tables, and a plan would depend on every body that it can reach |
| Treat a stable routine like a subquery | Rejected. `available - get_pack_size(sku)` would lose escrow, although its reads are validated like any other |
| Trust `IMMUTABLE` | Rejected wherever the price is a lost validation. Applications mislabel functions to use them in indexes |
| Give each call a set of effects, and one function that collects them | Chosen: `exec.GetEffects`, and `Statement.CallEffects` for a whole statement |

A routine that is not volatile has the effect `ReadsTables`. What else it does is found at run time: a forwarding worker declines when it is asked for the connection.
Declaring that too would end the forwarding of every statement that calls a routine.

**Reports.** Sending the values of subqueries to each part needs a new message, and an `IN` list may be large. Refusing every subquery with `LIMIT` would slow the
many that have a total order. Instead both sides add a hash of those values to the hash of the plan. A part that disagrees declines, and so does a node of the previous release.

**Cost.** A forwarded update whose key, amount or guard calls a routine is no longer combined. A plan uses the value of a routine that reads a table [only as the bound of a client's query](../bugs/function-reads-escape-fast-paths.md).
A table with a `CHECK` that calls a stable routine evaluates it in every update, under an exclusive lock unless it is a linear comparison.
A statement without routines runs the same code as before.
