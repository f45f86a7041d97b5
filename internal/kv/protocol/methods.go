package protocol

import "regionsql/internal/transport"

// This file numbers every RPC method of a node, except the transport's own, 1 to 15. Each layer has a
// range, and adds a method at the end of it.
const (
	firstReplicationMethod transport.Method = 16
	firstTransactionMethod transport.Method = 48
	firstServerMethod      transport.Method = 96
	firstStatusMethod      transport.Method = 104
	firstPlacementMethod   transport.Method = 112
	firstSQLMethod         transport.Method = 128
	firstJobMethod         transport.Method = 160
)

// The methods of package replication.
const (
	MethodEnvelope = firstReplicationMethod + iota
	MethodGetMemberID
	MethodReadChunk
	MethodPiece
	MethodCondensedEnvelope
	MethodConfirmRedundancy
	MethodFetchEntries
	replicationMethodLimit
)

// The methods of the packages under kv.
const (
	MethodRead = firstTransactionMethod + iota
	MethodEscrow
	MethodPrepare
	MethodQuery
	MethodCommit
	MethodAbortRecord
	MethodClear
	MethodFinish
	MethodCollect
	MethodAcknowledge
	MethodFindEnded
	MethodDetectDeadlocks
	MethodForward
	MethodMove
	MethodStage
	MethodDuplicated
	MethodDependency
	MethodListLocks
	// MethodContendedRead is MethodRead for a request that no other on its connection should wait for.
	MethodContendedRead
	// MethodListLockWaits returns who waits for whom. MethodBreakLockWaits takes the victims of a deadlock.
	MethodListLockWaits
	MethodBreakLockWaits
	// MethodSubscribeToReports is a message that asks for the witnesses' reports about a region, by MethodPublishReports.
	MethodSubscribeToReports
	MethodPublishReports
	// MethodConfirmGlobalLog takes a timestamp. Its reply is empty unless the node has the global log through that.
	MethodConfirmGlobalLog
	// MethodReadChanges takes a changelog.ReadRequest. MethodListFeedUsages returns what the node retains for each feed.
	MethodReadChanges
	MethodListFeedUsages
	MethodFindReceipt
	// MethodReserveLockTurn takes the key of a row that the lock budget has refused. It returns the time until the
	// reserved turn, or nothing. It is sent from cluster version 6 on.
	MethodReserveLockTurn
	// MethodProbeScan takes a ScanProbe. It is sent from cluster version 6 on.
	MethodProbeScan
	// MethodLimitVersions is a message from a replica that is short of memory to its leader. It is sent from cluster version 6 on.
	MethodLimitVersions
	transactionMethodLimit
)

// The methods of package server, which work before a node has an identity.
const (
	// MethodDescribe returns the receiver's description.
	MethodDescribe = firstServerMethod + iota
	// MethodJoin takes the sender's description and returns its membership.
	MethodJoin
	// MethodInitialize takes the receiver's membership in a new cluster.
	MethodInitialize
	// MethodCreateCatalog creates the catalog of a new cluster.
	MethodCreateCatalog
	// MethodRecordStop saves the record of the sender's clean stop in the global group.
	MethodRecordStop
	// MethodNotifyFullDisk is a message from a node whose disk is down to its reserve.
	MethodNotifyFullDisk
	// MethodReserveDiskSpace takes a DiskReservationRequest.
	MethodReserveDiskSpace
	serverMethodLimit
)

// The methods of packages status and health.
const (
	MethodGetStatusReport = firstStatusMethod + iota
	// MethodDiagnose returns the problems of a node.
	MethodDiagnose
	statusMethodLimit
)

// The methods of package placement.
const (
	MethodGetPlacementReport = firstPlacementMethod + iota
	MethodNotifyHandOver
	MethodWeighKeys
	// MethodRecover runs one step of package recovery.
	MethodRecover
	// MethodGetVersions returns a placementpb.VersionReport.
	MethodGetVersions
	placementMethodLimit
)

// The methods of package sql.
const (
	// MethodSignal takes a signal for a session and returns its outcome as one byte.
	MethodSignal = firstSQLMethod + iota
	// MethodListSessions returns the process IDs of a database's sessions.
	MethodListSessions
	// MethodListTableUsers takes a table lock and returns the sessions that it has to wait for.
	MethodListTableUsers
	// MethodGetLockWait takes a session and returns the sessions that it is waiting for.
	MethodGetLockWait
	// MethodGetExpiryTime returns the time by which the node expires the grants of locks.
	MethodGetExpiryTime
	// MethodAnalyze takes a table, and returns it once the node has sampled it.
	MethodAnalyze
	// MethodGetUpgradeOrigin returns what decides the OID numbering of an upgraded cluster.
	MethodGetUpgradeOrigin
	// MethodTransferSequenceValue takes an exhausted sequence, and returns a value that the node had reserved, if any.
	MethodTransferSequenceValue
	// MethodPollNotifications returns the notifications that the node has published after a time, once there are any.
	MethodPollNotifications
	// MethodListSlotHolds returns the sessions that use replication slots. MethodFindSnapshot takes an exported one's name.
	MethodListSlotHolds
	MethodFindSnapshot
	// MethodListSubscriptionWorkers returns the progress of the subscriptions that the node applies.
	MethodListSubscriptionWorkers
	// MethodListSequenceDemand returns the sequences that the node has recently drawn from.
	MethodListSequenceDemand
	sqlMethodLimit
)

// The methods of package jobs.
const (
	// MethodWakeCoordinator is a message that follows a change of a job's record.
	MethodWakeCoordinator = firstJobMethod + iota
	// MethodProcessSpan takes a jobspb.WorkRequest and returns a jobspb.WorkResponse.
	MethodProcessSpan
	// MethodProbeJob takes the ID of an attached job, and returns whether the node runs it.
	MethodProbeJob
	// MethodGetJobError takes the ID of a job, and returns its unredacted jobspb.Error, or nothing.
	MethodGetJobError
	// MethodStoreSealingKey takes a key that seals the secrets of a job. It is sent from cluster version 6 on.
	MethodStoreSealingKey
	// MethodFetchSealingKey takes the ID of such a key, and returns the key or nothing.
	MethodFetchSealingKey
)

// A range that reaches into the next one makes its difference negative, which does not compile.
const (
	_ = firstTransactionMethod - replicationMethodLimit
	_ = firstServerMethod - transactionMethodLimit
	_ = firstStatusMethod - serverMethodLimit
	_ = firstJobMethod - sqlMethodLimit
	_ = firstPlacementMethod - statusMethodLimit
	_ = firstSQLMethod - placementMethodLimit
)
