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
