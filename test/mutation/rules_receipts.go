package main

var receiptMutations = []mutation{
	{"kv/regional", "TestS28SuccessorHasTheReceiptOfAOnePhaseCommit", "kv/regional/attempt.go", "m.receipts.add(applied)", ""},
	{"kv/regional", "TestS28LookupWaitsForAnUndecidedAttempt", "kv/regional/receipt.go", " || m.hasUndecidedReceipt(id)", ""},
	{"kv/regional", "TestS28LookupFencesALatePrepare", "kv/regional/receipt.go",
		"max(cutoffs.inherited, cutoffs.byGateway[id.Gateway])", "cutoffs.inherited"},
	{"kv/regional", "TestS28SuccessorInheritsTheFences", "kv/regional/machine.go", "{inherited: now}", "{}"},
	{"kv/regional", "TestS28SuccessorInheritsTheFences", "kv/regional/receipt.go", "now.Timestamp < id.SentAt || ", ""},
	{"kv/regional", "TestS28DroppedReceiptProvesNoAbort", "kv/regional/receipt.go",
		"l.droppedThrough = max(l.droppedThrough, l.previous.newest)", ""},
	{"kv/regional", "TestS28CheckpointWithoutTheReceiptProvesNoAbort", "kv/regional/checkpoint.go",
		"receiptLog{droppedThrough: body.lastPrepare}", "receiptLog{}"},
	{integrationPackage, "TestS28ForwardedWritesLearnTheirOutcomes", "sql/forward/combining.go",
		"followerIDs, id)", "followerIDs, kv.ForwardID{SentAt: id.SentAt})"},
}
