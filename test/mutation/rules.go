package main

import "slices"

// mutations lists every mutation, grouped by the layer whose code it changes.
var mutations = slices.Concat(
	queryMutations,
	txnMutations,
	readSetMutations,
	escrowMutations,
	skippedPrepareMutations,
	followerReadMutations,
	clockMutations,
	healthMutations,
	faultMutations,
	jobMutations,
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
	schemaConflictMutations,
	recyclingMutations,
	globalMutations,
	combiningMutations,
	sessionMutations,
	sqlHistoryMutations, predicateMutations,
	functionMutations,
	recoveryMutations,
	frontierMutations,
)
