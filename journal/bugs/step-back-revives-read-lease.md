# A step back in a cut-off region revived its read leases

**Found by** a model that tested the core, on real processes. 0.4.0 has it too.

**Symptom.** A region was cut off, and its clocks stepped back by 12 s together. From 12 to 14 s later it returned a global row that had been overwritten, and committed writes that had read it.

**Cause.** The nodes confirmed each other's clocks, and served again once those had passed their earlier timestamps. A read lease ends at a timestamp, so its rest was valid again.
The clock knew that it was behind the quorum, but that only turned bounded-stale reads into fresh ones.

**Fix.** `Clock.Check` fails in that state. Dropping only the leases would leave the lead of the closed timestamp.

**Cost.** None in availability beyond the 3 s for which a cut-off region serves fresh reads. A recovery of the global group on such nodes needs corrected clocks or a restart.

**Tests.** `TestS24StepBackInACutRevivesNoReadLease`. `TestMinorityConfirmsCorrectionOfItsStepBack` had accepted service after the step back, and now requires the refusal.
`TestS24StaleReadWithoutGlobalQuorumNeedsAnAnchoredClock` connects before that step, since a login is refused too.

A model that tested the fix found that the state outlasted the cut while any one peer had a wrong clock. It now ends once a quorum agrees
(`TestHealedRegionServesAfterACommonStepBackThatOneNodeHasMissed`).

**Remaining, seen once.** If instead the connected majority steps forward just after the cut, it stops waiting for the leases early: a read was stale for 0.25 s.
That is the documented case of an offset between nodes that cannot reach each other.
