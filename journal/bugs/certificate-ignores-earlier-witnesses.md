# The zero-loss certificate ignored a gateway's older topology

**Found by** a model that tested the recovery, from reading. Both cases were then repeated in virtual time.

**How it showed.** The plan printed `Zero loss is certified`, and an acknowledged region-durable row was missing.

**Cause.** The certificate used the current witnesses and k. A gateway computes its frontier from those in its own replica of the global log, and is cut off before it learns of a change.

| Change just before the loss | The commit was on | Fix |
| --- | --- | --- |
| A witness is removed | That witness alone, which was down during the recovery | No certificate if T precedes the removal |
| k rises from 1 to 2 | One other region, which was destroyed too | k counts as 1 if T precedes the last change of the policy |

The gateway caps its frontier at what it knows of the global log (X1), so each such commit precedes the change. A T at or above the change therefore keeps it.

A first idea was to withhold the certificate while any node is unreachable. That misses the first case: the node was decommissioned by then, and no longer counted as a member.

**Tests.** Those in `internal/recovery/outdated_gateway_test.go`.
