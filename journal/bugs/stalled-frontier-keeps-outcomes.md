# A stalled frontier made the checkpoints of healthy groups grow without limit

**Found by** a model reading [the export rules](../../docs/safety-rules.md#export), and repeated in virtual time. It was in no release.

**How it showed.** One group lost its quorum, while two others of its region took 20 commits a second that wrote both. The checkpoint of one grew from 53 bytes
to 35,884 in a minute, or about 32 bytes a commit. A replica keeps those outcomes in memory too, and writes all of them with each checkpoint. Extrapolated to 10,000
commits a second, a checkpoint has 190 MB after ten minutes.

**Cause.** An outcome is dropped once the watermarks of its participants have passed it. X2 made every watermark of a region wait for its frontier.

| Option | Result |
| --- | --- |
| Let a watermark wait only for its own group | Unsafe. A standby's checkpoint could lack an outcome that another group's replay to T leaves pending |
| Throttle the writes at a bound | One group's failure would stop the local commits of its whole region |
| `--tolerated-losses 0` | It frees the outcomes, but raises `Required` above the lost group's log, so that its recovery is refused |
| Early watermarks (chosen) | They wait for their own group. A replica uses one only after it has flushed past its computation, and a recovery from the longest logs checks it |

An early watermark is queued only while an older one of its group is waiting, so a current frontier adds nothing to the global log.

**Tests.** `TestCheckpointsDoNotGrowWhileTheFrontierIsStalled`, `TestX2EarlyWatermarkWaitsForItsGroupAndForTheFlush` and `TestX2LongestLogMustReachItsEarlyWatermark`.

**A hole in the first fix.** A second model found by reading that the delayed report of a former leader could replace a logged early watermark with an older one.
The recovery of a single group would then accept a log that lacks a commit whose outcome another group had dropped. Both fields now only rise
(`TestDelayedReportLowersNoEarlyWatermark`). The loss itself was not reproduced.
