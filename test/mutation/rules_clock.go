package main

var clockMutations = []mutation{
	{"hlc", "TestS1ConfirmedStepBackWaitsForIssuedTimestamps", "hlc/monitor.go", "c.floor = max(c.floor, c.Latest(), c.stepCeiling)", ""},
	{"hlc", "TestS1ConfirmedStepBackWaitsForIssuedTimestamps", "hlc/monitor.go", ", c.stepCeiling)", ")"},
	{"hlc", "TestS2UpdateRejectsTimestampBeyondMaxOffset", "hlc/clock.go", "lead > c.maxOffset", "lead == 0"},
	{"hlc", "TestS2StepStopsServingAndNeverEntersTheClock", "hlc/clock.go", "base = c.handleStep()", ""},
	{"hlc", "TestS2OffsetVerdicts", "hlc/monitor.go", "c.distrustLocked(stateExceeded)", ""},
	{"hlc", "TestS2OffsetVerdicts", "hlc/monitor.go", "votes.exceeded > 1", "votes.exceeded > 0"},
	{"hlc", "TestS1BoundsHoldUnderDriftAndAsymmetry", "hlc/bounds.go", "age * rateToleranceDivisor / (rateToleranceDivisor + 1)", "age"},
	{"hlc", "TestS1BoundsHoldUnderDriftAndAsymmetry", "hlc/bounds.go", "now-r.sent", "now-r.received"},
	{"hlc", "TestS2BoundsIgnoreWrongClocks", "hlc/bounds.go", "max(limit, bounds.highestBase.Add(elapsed))", "limit"},
	{"transport", "TestS2FramesCarryTheClockWithinMaxOffset", "transport/reader.go", "return clock.Update(timestamp)", "return nil"},
	{"transport", "TestS2ValidateClockWaitsForAgreement", "transport/heartbeat.go", "clock.RequireValidation()", ""},
	{"hlc", "TestS3FloorCoversAStepThatPeersAlreadyUse", "hlc/monitor.go", "if c.waitsAfterConfirmation {", "if false {"},
	{"tools/faults", "TestS2StepsLeaveNoReadStale", "hlc/clock.go", "c.maxOffset + c.getMaxUndetectedStep()", "c.maxOffset"},
	{"hlc", "TestS3ConfirmedStepForwardOutlastsEarlierLeases", "hlc/monitor.go", " || now-c.stepTime < confirmationDelay", ""},
	{"tools/faults", "TestS2StepsLeaveNoReadStale", "hlc/clock.go", "physical = 0", "_ = physical"},
	{"tools/faults", "TestS2StepsLeaveNoReadStale", "hlc/bounds.go", "2 * c.stepTolerance", "0"},
	{"tools/faults", "TestS2StepsLeaveNoReadStale", "transport/heartbeat.go", ", Spread: reply.Spread", ""},
	{"tools/faults", "TestS2DriftPastTheBoundStopsOnlyTheDriftingNodes", "hlc/monitor.go", "2*nearerCount > clockCount", "false"},
	{"hlc", "TestS2StartNeedsTheAgreementOfAReachableQuorum", "hlc/monitor.go", " || c.isProvisional && !c.lacksQuorumLocked()", ""},
	{"hlc", "TestS2ClockConfirmedWithoutQuorumIsValidatedAgain", "hlc/monitor.go", "c.state != stateTrusted || c.isProvisional", "c.state != stateTrusted"},
}
