# A cut-off region misjudged two clock steps

**Symptom.** Found by a model testing a3fa6d6. A cut-off region whose clocks stepped back refused bounded-stale reads once they were corrected. And if one node restarted
while the region's clocks were an hour ahead, the region stayed unavailable after the heal.

**Cause.** The correction counted as a step forward. The stepped clocks confirmed the restarted node, which then confirmed them as their only trusted peer.

**Fix.** A step forward is also measured from the last base that a quorum confirmed. It needs a quorum unless two peers are trusted.

**What remains.** The restarted node itself still accepts the wrong time, and two such nodes confirm the third.

**Tests.** `TestMinorityConfirmsCorrectionOfItsStepBack`, `TestOneTrustedPeerConfirmsNoStepForwardInMinority`.
