# The cost of the fixes after 0.4.0 to the shop

**Question.** Do the fixes of restarts, expressions, memory budgets, disks and feeds slow a checkout? The shop has no functions and no publication.

```sh
DURATION_SECONDS=30 test/benchmark/fixed-rate.sh ./regionsql five-regions 3000
```

15 nodes had 15 cores of an otherwise idle 32-vCPU AMD EPYC virtual machine. Each row alternated with the one beside it. Every run met the latency objective, with no failed operation and no violation.

| Commit | Server CPU per checkout, ms | Median | CPU time that the host withheld, s |
| --- | --- | --- | --- |
| 5dae3ed3 (0.4.0) | 3.43, 3.14, 3.02 | 3.14 | 6.3, 1.9, 0.5 |
| 5a28718e | 3.23, 3.17, 2.98 | 3.17 | 1.6, 1.9, 0.2 |
| 5dae3ed3, in an earlier series | 3.58, 3.26, 3.48 | 3.48 | 15.7, 1.3, 7.3 |
| 1598d980, with about half of the fixes | 3.27, 3.43, 3.30 | 3.30 | 1.3, 4.0, 1.0 |

The difference of 1% is inside the range of either commit, and the runs follow the withheld time more than the code. The sustained rate was not searched, and the shop was not run with a publication.
[Operation records](../design/operation-records.md#cost) has the cost of a published row.
