# All mutants in one build

Each of about 680 mutations was a separate `go test` with an overlay. It recompiled the changed package and all its dependents, and linked a binary.
That took 660 s of a CI run on 32 cores, and most of the 25 GB that the run wrote to the build cache.

| Option | Judgement |
| --- | --- |
| More concurrent builds | The stage already used every core |
| Relink against unchanged dependents | The linker refuses a package whose export data has changed, and each mutation would still need a link |
| Mutant schemata: copy each mutated function, and select a copy at run time | Chosen. The rules keep their text. Four mutations of constants still need their own build |

The whole stage took 247 s with 12 jobs, and 2,200 s of CPU, on a machine that other work overloaded.

**Risk.** The delegation can prevent inlining, so a test of allocations could fail without its mutation, and seem to detect it.
So the command also runs each test in the shared build with no mutant selected. It fails if a test fails twice there: such a defect shows in every run,
and `go test` already judges an unreliable test. The 525 runs took 1,011 s of CPU, 288 s of it in two tests of random histories that now run shorter.

## Mutations that were detected by chance

`-count` requires a detection in each of several runs.

| Mutation | Cause | Change |
| --- | --- | --- |
| Five that named random SQL histories | Detection depended on goroutine order, and took up to 110 s. One of them also kept keys in recycled memory, and crashed the lock table in one run | Each names a deterministic test. Two coarse mutations were [added later](../measurements/weakened-checks.md) for the history checker |
| The changes of a span's previous owner (S4) | The cluster test had once passed under it. Other terms of `LastChange` can exceed that one | A test of the state machine |
| The span probe of a bulk insert | The third transaction raced with the rollback of the second, and then read each key | The test orders them |
| The snapshot of a report's part | `sync.Pool` returned another worker on another processor | The test uses one processor, and has a mutation |
| The recycling of a query's rows | Likewise. It was detected in 198 of 200 runs | One processor: 200 of 200 |
| Restarted read replicas (S21) | The test ran three times, and did not assert its precondition | It runs once, and asserts it. It detected its mutation in 90 of 90 runs |
