# Ordered keys, prefetching and the hash table

## Problem

Three structures had been added for cache misses without a measured gain: `keylist`, `prefetch`, and the hash table of histories. Each had to
show one or be removed.

A profile of the warehouse shop then showed `keylist` at 8.7% of all server CPU, against 2.9% in the standard shop. It kept the first 8 bytes of
each key, and text keys share those. So every step of a binary search read a cached page or a history.

## Options

| Option | Verdict |
| --- | --- |
| `tidwall/btree` | Every comparison reads a key, whatever its type |
| 16 or 24 bytes of each key | Not built: it doubles the nodes, and fails again on a longer prefix |
| A B+ tree whose nodes drop their keys' common prefix, and keep the next 8 bytes | Chosen. A shorter prefix is computed from the node alone; only a split reads the keys |

The lock table now uses it too: comparing keys in its B-tree was the largest single cost under the exclusive latch.

## Results

Three runs each on an otherwise idle 32-core machine, beside three loaded clusters. Times are in µs.

| `go test ./internal/base/keylist -bench .`, less the loop without a lookup | `keylist` | `tidwall/btree` |
| --- | --- | --- |
| Integer keys | 1.0, 1.0, 0.8 | 2.0, 1.8, 1.5 |
| Text keys | 0.9, 1.4, 0.8 | 2.8, 2.6, 1.6 |

| `go test ./internal/kv/mvcc -bench Leader`, per checkout | Under the mutex | Flush |
| --- | --- | --- |
| As built | 18.3, 17.3, 13.8 | 19.0, 17.0, 13.9 |
| Without any prefetching | 18.5, 19.3, 14.6 | 26.5, 25.6, 17.9 |
| Go's map instead of the hash table | 22.4, 21.4, 16.8 | 22.9, 20.0, 16.9 |

All three stay. Prefetching the tree's nodes gained nothing in the first benchmark (0.6 to 1.1 µs without it), and was removed after these runs.

The warehouse shop at 1,400 checkouts a second for 60 s, one region on 6 cores, before and after the B+ tree alone. The machine got faster
from run to run, which favours the second column, and no run met the objective.

| | Before | After |
| --- | --- | --- |
| Server CPU per checkout, ms | 4.31, 3.92, 3.88 | 3.80, 3.86, 3.81 |
| Product page p99, ms | Failures, 105, 43 | 71, 33, 20 |

That is about 2% of the CPU, where the profiles had suggested 5%. The lock table's change was not measured by itself.
