# Damage to every record of a node's files

```sh
go test ./test/integration -run AnyDamagedRecord -all-damages -timeout 0 -v
```

One run on the product code of cebd50dc, with seed 1, took 34 minutes of CPU time and at least 7.5 GB of memory. **All 8,002 damages passed.**

Each file is deleted once. Each record gets a changed byte among its first eight, one anywhere, and a truncation at its start and in its middle. A record is a frame or the header of a log segment,
a block or the footer of a table, a chunk of a manifest, or a whole small file. Each damage starts from the same disks after a reboot, with a last commit that is only in the logs.
The test compares every node's answers with a model, writes, restarts the node again, and compares the answers and the stored rows of all replicas.

| Files | Records, one of three nodes | Damages | Records, only copy | Damages | The only copy stopped |
| --- | --- | --- | --- | --- | --- |
| `wal/*.wal` | 574 | 2,298 | 430 | 1,722 | 1,705 |
| `witness/*.wal` | 542 | 2,170 | 389 | 1,558 | 0 |
| `store/*.sst` | 18 | 75 | 12 | 50 | 50 |
| `store/MANIFEST-*` | 6 | 26 | 6 | 26 | 17 |
| `membership` and its copy, `notifications.end`, `wal/end`, `manifest-checksum`, `OPTIONS-*`, `store/*.log` | 6 | 30 | 7 | 35 | 0 |
| Locks, markers and spare segments, which had no content | 0 | 6 | 0 | 6 | 2 |

An only copy that did not stop had every row. Without the flag, the tests take a seeded sample of each kind: 6 damages with peers, and 40 for the only copy. That costs about 37 s of CPU time.
`sealing-keys` exists only during a job with secrets, and has `TestArchiveContinuesAfterEachDamageOfItsSealingKeys`.

**Not shown.** Both peers have every commit here, so these runs do not show what a damaged voter does while it holds one of only two copies.
