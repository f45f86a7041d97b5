# Overload against 0.4.0

**Question.** Do the shop, a queue and a sale keep their goodput at two and four times their capacity?

An otherwise idle 32-vCPU AMD EPYC virtual machine ran `test/benchmark/overload.sh`, whose header defines each figure. Three runs alternated with 0.4.0 (5dae3ed3), under the newer driver.
No run had a wrong answer. [The performance page](../../docs/performance.md#overload) has the commands and the main figures at d78ebd39.

## At d78ebd39

The host withheld 1.5, 6.9 and 4.0 s of CPU time from its runs, and 0.4, 0.4 and 2.9 s from those of 0.4.0. `check shop` passed on every cluster, and no operation got `58R01` or `40003`.

| Load | Completions a second in the overload | Arrivals that found no connection, thousands | Failed operations on other rows, % |
| --- | --- | --- | --- |
| Shop, twice | 1,570; 1,610; 1,370 | 0 | 0 |
| The same on 0.4.0 | 1,030; 1,420; 1,140 | 2.9, 1.0, 0.3 | 0 |
| Shop, four times | 1,170; 1,140; 960 | 94, 78, 100 | 0 |
| The same on 0.4.0 | 1,020; 960; 1,010 | 79, 182, 98 | 0 |
| Shop, four times with a kill | 740; 780; 730 | 169, 129, 142 | 0 |
| Queue, twice | 7,400; 6,600; 5,600 | 0 | 0 |
| Queue, four times | 4,800; 5,400; 5,000 | 0 | 0.5, 0, 2.0 |
| Queue, four times with a kill | 3,000; 2,900; 2,600 | 5.2, 6.1, 14 | 0.6, 2.6, 2.0 |
| Sale, twice | 9,000; 8,200; 9,600 | 5.4, 6.9, 3.2 | 2.5, 3.7, 1.1 |

- The ramp found lower capacities for 0.4.0, so its overloads were smaller and its percentages higher.
- The given capacities of the queue and the sale are too low, since goodput exceeds them. Against 7,400 a second, the queue keeps 65 to 73% at four times.
- At four times, the driver could not send much of the shop's excess, so the refusals' latency covers only a part of it.
- In the third run, the shop and the queue at twice their capacity were not normal in the last second examined. Their completions had returned to the offered rate within 2 s. The cause was not examined.

## At 726494f8

This series found a regression of the shop, which 5bbe9585 addressed. Its script put all three nodes of us-east on **one** core and took every capacity from the ramp, so the two series are not comparable.
That placement was not repeated for the shop. The host withheld 7.2, 3.9 and 1.5 s, and 17.1, 1.7 and 2.3 s from 0.4.0.

| Load | Capacity | Goodput, % | Refusals, p99 s | Other regions' slow operations, % | Normal after, s |
| --- | --- | --- | --- | --- | --- |
| Shop, twice | 319, 358, 393 | 68, 46, 24 | 2.3, 2.2, 2.6 | 0.6, 0.5, 1.1 | 2, 2, 2 |
| The same on 0.4.0 | 271, 330, 405 | 43, 116, 48 | 2.6, 1.1, 2.3 | 2.5, 0.2, 0.6 | Over 5, 5, 5 |
| Shop, four times | | 29, 20, 13 | 3.2, 3.2, 2.6 | 1.9, 2.2, 1.2 | 3, 5, 3 |
| The same on 0.4.0 | | 41, 69, 68 | 4.0, 2.8, 2.8 | 1.0, 0.9, 1.1 | Over 5, 5, 4 |
| Shop, four times with a kill | | 35, 43, 27 | 2.9, 3.1, 3.7 | 1.7, 1.2, 2.2 | 4, 3, 3 |
| Sale, twice | 8,146; 8,061; 8,127 | 67, 81, 85 | 1.5, 1.2, 1.0 | 30, 22, 28 | 1, 1, 1 |
| The same on 0.4.0 | 3,962; 7,962; 7,417 | 128, 99, 120 | No `53000` | 15, 37, 31 | 4, over 5, over 5 |
| Queue on 0.4.0, twice and four times, one run | 1,026 | 36, 32 | No `53000` | 0.5, 0 | Over 5 |

The queue's ramp collapsed on both versions, from a peak of 1,000 to 2,300 a second to under 700.
The sale at four times ended without a report in five of six runs, on both versions. Its error was not kept; the driver's limit of open files is a guess. The timeout then ended those runs before the queue's cases and `check shop`.

**The sale's effect on other regions is larger in the later series**: 68 to 72% against 22 to 30%. The script changed too, to two processors for each node, and the cause was not examined.
