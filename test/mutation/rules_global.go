package main

var globalMutations = []mutation{
	{"kv/global", "TestS13IndexAgreesWithTheAnnouncements", "kv/global/announcement.go", "previousCount > 0", "false"},
	{"kv/global", "TestS13IndexAgreesWithTheAnnouncements", "kv/global/announcement.go", "previousCount > 1", "false"},
	{"kv/global", "TestS13IndexAgreesWithTheAnnouncements", "kv/global/announcement.go", "r.source == announced", "true"},
	{"kv/global", "TestS13AnnouncementSurvivesACheckpoint", "kv/global/checkpoint.go",
		"loaded.announcedSpans.add(announced)", "_ = announced"},
	{"kv/global", "TestS13WriteWaitsForALeaseEarlierInItsEntry", "kv/global/read_lease.go",
		"m.leadership.sharedWait = nil", ""},
	{"kv/global", "TestS13AcknowledgementCoversOnlyItsEntries", "kv/global/announcement.go",
		" || l.sharedWait.index != index", ""},
	{"kv/global", "TestS13AcknowledgementCoversOnlyItsEntries", "kv/global/announcement.go",
		"received.index < w.index", "false"},
	{"server", "TestWriteWaitsForALostRegionsLeasesForUnderThreeSeconds", "kv/global/read_lease.go",
		"protocol.MaxAcknowledgementAge", "protocol.RecordRetention"},
	{"kv/global", "TestContestedWritesCommitInGroups", "kv/global/commit.go", "l.grouping.lastChange = closed", ""},
	{"kv/global", "TestContestedWritesCommitInGroups", "kv/global/write_grouping.go",
		"g.lastChange = max(g.lastChange, changedAt)", ""},
	{"kv/global", "TestContestedWritesCommitInGroups", "kv/global/write_grouping.go",
		"oldestStart.Add(maxGroupedWriteAge)", "hlc.MaxTimestamp"},
	{"server", "TestPriceChangesStarveNoCrossRegionCheckout", "kv/global/commit.go",
		"m.leadership.grouping.recordFailure(request, read.Span, change, now.Timestamp)", ""},
}
