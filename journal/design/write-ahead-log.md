# Write-ahead log

**Problem.** Every command is synced on three nodes. In a profile of 15 nodes at 500 checkouts a second, the write and
`fdatasync` took 10% of all server CPU; the Raft library took under 2%.

**How to write.** A C loop of 2,000 appends of 1 KiB on ext4, three alternating runs, on a loaded machine:

| Method | Wall µs per sync | CPU µs per sync |
| --- | --- | --- |
| Append to an empty file | 270, 263, 318 | 91, 96, 121 |
| Overwrite a file zero-filled in 1 MiB writes | 155, 171, 172 | 56, 60, 63 |
| Overwrite a file zero-filled in 4 KiB writes (chosen) | 233, 148, 150 | 65, 46, 47 |
| `O_DIRECT` and `O_DSYNC`, whole blocks | 144, 155, 167 | 38, 44, 54 |

Direct I/O was expected to win by saving a system call and the page cache. It is within the noise, and `vfs.FS` does not offer it.
On busy cores it [wins by a wide margin](replication-cost.md), and is now the default.
The size of the fill's writes mattered in two of three runs; the guess, not verified, is that large writes create large page-cache folios.

**Torn tail or corruption.** One sync writes one frame, and the next frame is written only after that sync. So an invalid frame
followed by a valid one is corruption, and no sync marker is needed. Damage to the last synced frame looks like a torn write; the
peers catch that, because they remember its number (replica-recovery.md). A random salt per segment seeds the checksums, which
makes recycled files safe without zeroing them again.

**Truncation.** Rewriting all live entries into a new segment would be simplest, but the state machine's checkpoint lags by
seconds, so every truncation would put megabytes in front of the next commit. Instead each group tracks the first frame that it
still needs, and only the small non-entry records are rewritten. An idle group could then pin the log with the empty entry of an
election, if its state machine never checkpoints past it; empty entries therefore count as flushed.

**Wrong guess.** The zero-fill reused one buffer. `vfs.File.Write` may modify its argument, and Pebble's in-memory file system does
so in race builds, which filled the spare segments with `0xff`.

**A failed sync.** Recovery used to sync each segment before reading it. After a failed `fdatasync`, Linux keeps the pages readable
but marks them clean, so that sync stored nothing. The frame was replayed, later frames were acknowledged, and the log had a gap once
the page was evicted. Recovery now writes the last frame of each segment again. Dropping the cached pages (`POSIX_FADV_DONTNEED`)
would also work, but it is only advice, and `vfs.FS` does not offer it.
