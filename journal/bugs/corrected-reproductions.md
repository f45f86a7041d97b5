# Reproductions that were wrong for the fixed system

Seven scripts that models wrote against e00228e failed after their bugs were fixed. A model that wrote neither them nor the fixes compared each failure with the docs,
and wrote a corrected copy. Each copy shows its bug on e00228e and passes on the fixed code, in one run each.

| Script | Why the original is wrong | What the copy requires |
| --- | --- | --- |
| `setval-commits-on-stale-read` | It crashes on the `0A000` for the hint, which its own report expects. | `0A000`, and an unchanged sequence. |
| `pipeline-conflict-is-not-retried` | The request for `COPY` data delivers the result of the earlier query, and a retry could contradict that. | With `COPY` first, a hidden retry that stores each row once. |
| `decommission-deletes-last-copy` | It waits for the decommission before it recovers, but the last copy must stay until the recovery. | The decommission runs for 30 s first. All rows remain, and it succeeds after the recovery. |
| `partial-count-omits-lagging-copy` | It reads the count `unknown` as zero. The commit records have expired, so no survivor can count them. | A sufficient count or `unknown`, and no `unknown` without the lag. |
| `known-W3-cut-off-minority` | It writes through an old node, which now exits after the heal. | All six exit with the documented message, or the two sides agree. |
| `known-W4-index-and-constraints` | It crashes on the `58R01` of an unrepaired index, and takes a listed violation for an unlisted one. | That refusal or the right row; the right row after the repair; each violating row in the output. |
| `bulk-rewrite-fills-disk` | It crashes on `53100`, which its own report expects. 1,150 MiB do not fit twice on 2,000 MiB. | No row stored and no exit. A `COPY` of half the size is acknowledged, and survives its rewrite. |

Three copies pass although a part of the bug remains. The 20 transactions of `partial-count-omits-lagging-copy` are still [kept in part](recovery-keeps-partial-commits.md).
The minority of `known-W3-cut-off-minority` still splits the cluster [until the heal](old-nodes-keep-running.md). `known-W4-index-and-constraints` still restores a row that violates a `CHECK`.

A refused `COPY` keeps its staged rows on the disks for about a minute (two runs). In a third, with four refused loads a minute apart on a loaded machine, a voter still had only
230 of 2,000 MiB free a minute after the last. That was not repeated.

## On 03a55d14

All 165 Python scripts ran once, on a machine with a load average of up to 190. 138 passed, and nine showed [known issues](../../docs/known-issues.md): `known-B3`, `known-B4`, `known-B8`,
`known-F11`, `known-H4`, `known-H6`, `known-H7`, `known-H21` and `scan-work-counts-as-unavailability`. The other 18 pass with [this patch](corrected-reproductions.patch) (`patch -p1` in the scripts' directory).
It replaces the copies above, which were not kept. It was not run on the commits that had the bugs, which lack the new flags.

| Scripts | Why the original is wrong | What the copy requires |
| --- | --- | --- |
| `setval-commits-on-stale-read`, `pipeline-conflict-is-not-retried`, `decommission-deletes-last-copy`, `known-W4-index-and-constraints`, `bulk-rewrite-fills-disk` | As above | As above |
| `known-H13-direct-commit-blocks-healthy-rows`, `direct-commit-half-aborted` | `direct_commit` is removed. | The same result from ordinary cross-region commits. |
| `corrected-duplicate-breaks-unique-index`, `expression-error-stops-index-repair`, `known-W1-serial-duplicate`, `known-W4-index-and-constraints`, `restarted-voter-counts-as-no-copy`, `stale-copy-overrides-newer-backup` | The recovery of an unexported table is refused by default. | The same result with `--accept-partial-transactions`. |
| `known-L4-global-partial-commits`, `known-L5-restart-drops-rows`, `old-voters-restart-within-reach` | `region recover global` needs the names of the lost regions. | The same result with `--destroyed`. |
| `known-W2-column-identifier-reuse` | Both. | The same result with both flags. |
| `known-L6-mixed-sources` | It crashes on the refusal that is the fix. | Consistent tables, or `55000` and a table that stays unavailable. With the flag the tables still disagree, as documented. |
| `known-W3-cut-off-minority` | The same. | The refusal, and equal prices after the heal. A false `--destroyed` remains a known issue. |

`partial-count-omits-lagging-copy` and `global-recovery-revives-stale-index` now pass unchanged. Eight of the nine SQL scripts had their expected results. The ninth was a
[cross product below a lateral subquery](lateral-join-forms-cross-product.md).

In one of two runs of `restarted-voter-counts-as-no-copy`, the refused plan described the intact voter with `it lacks rows that were being moved`, 10 s after the move. The other run, with the flag,
printed a timestamp and kept every row. The cause was not found.
