package main

import "slices"

// mutations lists every mutation, grouped by the layer whose code it changes.
var mutations = slices.Concat(
	txnMutations,
	clockMutations,
	replicaMutations,
	replicationMutations,
	lockMutations,
)
