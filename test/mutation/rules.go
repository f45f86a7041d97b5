package main

import "slices"

// integrationPackage is the testPackage of the cluster tests.
const integrationPackage = "../test/integration"

// mutations lists every mutation, grouped by the layer whose code it changes.
var mutations = slices.Concat(
	queryMutations,
	txnMutations,
	readSetMutations,
	escrowMutations,
	skippedPrepareMutations,
	followerReadMutations,
	receiptMutations,
	clockMutations,
	healthMutations,
	faultMutations,
	jobMutations,
	sortedRunMutations,
	backupMutations,
	upgradeMutations,
	feedMutations,
	replicaMutations,
	replicaMemoryMutations,
	replicationMutations,
	witnessMutations,
	placementMutations,
	eventLoopMutations,
	lockMutations,
	contentionMutations,
	ddlMutations,
	executorMutations,
	absenceMutations,
	roundTripMutations,
	localityMutations,
	emptySpanMutations,
	schemaConflictMutations,
	recyclingMutations,
	globalMutations,
	combiningMutations,
	sessionMutations,
	sqlHistoryMutations, predicateMutations,
	functionMutations, effectMutations,
	recoveryMutations,
	frontierMutations,
)
