# Design journal

Each entry records one decision: the problem, the options tried with their measurements, and the wrong guesses. An entry describes the code
of its time; [docs](../docs/architecture.md) describes the present. Older entries say *round* for a prepare attempt, and *fold* for a flush of versions.

| Directory | Entries |
| --- | --- |
| [design](design/README.md) | Decisions on transactions, contention, replication, SQL, operations and storage |
| [measurements](measurements/README.md) | Benchmarks, test runs and reviews. [The baseline](measurements/baseline.md) names the commit that speed is compared with |
| [bugs](bugs/README.md) | Each bug's symptom, cause, fix and test |
