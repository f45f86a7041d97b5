package replication

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/replication/witness"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// Config holds the dependencies of a Manager.
type Config struct {
	Node      clusterid.NodeID
	Clock     *hlc.Clock
	Transport *transport.Transport
	Engine    *storage.Engine
	Logger    *slog.Logger
	// Scheduler, if set, runs the proposer, the log writer and the ticker.
	Scheduler *eventloop.Scheduler
	// GetQueueDelay returns how long messages now wait for a processor, like Scheduler.GetQueueDelay.
	GetQueueDelay func() time.Duration
	// IsBusy reports sustained load, like Scheduler.IsBusy.
	IsBusy func() bool

	// FS and Directory locate the write-ahead log.
	FS        vfs.FS
	Directory string
	// WitnessDirectory locates the witnessed logs on FS.
	WitnessDirectory string
	// SegmentSize is the size of a log file in bytes; zero selects wal.DefaultSegmentSize.
	SegmentSize int64
	// LogMarker is what the previous process on this machine left, or the zero value. It must not be nil.
	LogMarker *LogMarker
	// WitnessMarker has the lifetime of LogMarker. It must not be nil.
	WitnessMarker *WitnessMarker
	// UsesStopRecords states that the caller may use Manager.StopCleanly, and will call Manager.PrepareStartRecord
	// and Manager.ConsumeStopRecord.
	UsesStopRecords bool
	// MeasureDisk, unless nil, returns the free space of the disk and the size of its reserve.
	MeasureDisk func() (freeBytes, reservedBytes uint64)

	// OpenStateMachine creates the state machine of a replica that is starting.
	OpenStateMachine func(*topology.Group, *Group) StateMachine
	// CloseStateMachine is called after the last call to a state machine whose data is about to be
	// destroyed. Manager.Close does not call it.
	CloseStateMachine func(clusterid.GroupID)
	// OnWitnessSync, unless nil, receives the closed timestamps that a sync of the witnessed logs has made
	// durable (X1). It must not block or retain its argument.
	OnWitnessSync func([]witness.Progress)
	// CheckRecoverable returns an error if other nodes cannot replace a corrupt log, which is then left in place.
	CheckRecoverable func() error
	// OnStorageError reports the first failure of the disk, after which the manager takes no part in
	// any group. It must not block or call the manager.
	OnStorageError func(error)
}

// Elections and leases.
const (
	tickInterval      = shipping.TickInterval
	heartbeatInterval = 2 * tickInterval
	// A voter withholds its vote for this long after a heartbeat. In the global group, which has no
	// lease, that only protects a working leader from elections, and a pre-vote between regions adds a round trip to
	// it.
	regionalSupportDuration = hlc.MaxLeaseDuration
	globalSupportDuration   = 3 * heartbeatInterval
	// Each global leader that became unresponsive within leaderLossRetention extends the support by as much again.
	leaderLossRetention = 20 * time.Second
	// leaseDuration allows for the difference between the rates of two monotonic clocks.
	leaseDuration = hlc.LeaseDuration
	// A leader steps down if no quorum answers during this many heartbeats.
	quorumCheckHeartbeats       = 20
	maxElectionBackoffDoublings = 4
	// A tick that is late by more than this shows that the process was paused or starved.
	maxTickDelay = 150 * time.Millisecond
	// A member counts as live for this long after it answers a heartbeat.
	memberLivenessTimeout = time.Second
	// A leader, or a preferred leader, must be up for this long before a removal or a transfer.
	stabilizationDelay      = time.Second
	transferTimeout         = time.Second
	membershipProbeInterval = 200 * time.Millisecond
	// A recovered global group waits this long for unreachable voters to join. It takes a commit to replace them.
	recoveredVoterTimeout = 5 * time.Second
	// After recoveredLeaderDelay it closes timestamps meanwhile, without which a learner may never get its checkpoint.
	recoveredLeaderDelay = time.Second
)

// Close intervals: the time between two closed timestamps of a group. journal/design/fixed-cost.md has the measurements.
const (
	// A regional group ships to a read replica at readCloseInterval while fresh reads wait there. After a write
	// it ships to the others at writeCloseInterval, which keeps an occasional fresh read within its objective.
	readCloseInterval  = 5 * time.Millisecond
	writeCloseInterval = 4 * readCloseInterval
	idleCloseInterval  = 100 * time.Millisecond
	// busyReadCloseInterval replaces readCloseInterval after a write on a busy leader, and whenever more than
	// maxFastReaderCount subscribers have readers, since each close then costs that many messages.
	busyReadCloseInterval = 2 * readCloseInterval
	maxFastReaderCount    = shipping.RelaysPerRegion
	// globalCloseInterval applies after a write. With several regions, commands also wait for its end.
	globalCloseInterval = 20 * time.Millisecond
	// activityRetentionDuration is how long a read or a write shortens the interval.
	activityRetentionDuration = 3 * time.Second
)

// MaxEntrySize is the most that StateMachine.TakeProposals may return, in bytes: an entry must fit one frame.
const MaxEntrySize = transport.MaxPayloadBytes - 4*maxEnvelopeSize

// Limits, in bytes.
const (
	maxBatchSize           = shipping.MaxBatchSize
	maxEnvelopeSize        = 4 << 20 // before its last message
	maxInflightAppendSize  = 16 << 20
	maxUncommittedSize     = 32 << 20
	maxUnappliedSize       = 128 << 20
	maxPausedUnappliedSize = 8 << 20 // while Standby.IsApplyPaused
	maxUnsyncedSize        = 128 << 20
	maxPostponedSize       = 128 << 10
	// Up to this much is applied on the goroutine that learned of the commit, which saves a wake-up.
	maxInlineApplySize = 128 << 10
)
