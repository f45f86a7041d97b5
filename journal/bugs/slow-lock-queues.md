# Lock queues that are slow but fair

A model testing progress reported these as stalls. Each is limited by the time for which its transactions keep a row, and no waiter starves, so the code was unchanged. The first [now refuses its excess](lock-queue-grew-without-limit.md).
Single runs on a loaded machine:

| Workload | Slowest, in s | Why that breaks no promise |
| --- | --- | --- |
| Local `FOR UPDATE` blocks of 70 ms arrive 30 times a second for 8 s | 9.2 | They need the row for 2.1 s in each second, so any system queues or refuses them. All 240 committed. `lock_timeout` and the limit of 16,384 waiters bound the queue |
| Nine clients lock a regional and a global row in different orders | 9.7 | The deadlocks are real. All 27 transactions committed in the order of their first attempts, about one a second |
| 40 clients update overlapping spans of 4 MiB, and then a second span | 33 | The deadlocks are real, and their victims repeat their work. No later transaction passed the median one, and at most 10 passed any. Answers were at most 1.8 s apart. Two of 56 got `40P01` |
