package protocol

import "time"

// The timeouts that depend on one another. Each group ends with its relations: uint64(a - b) compiles
// only if a >= b.

// Versions and snapshots.
const (
	// FlushDelay is how long, beyond twice the clock bound, versions stay in memory.
	FlushDelay = 3 * time.Second
	// PinAge is the age at which a snapshot is pinned.
	PinAge = 750 * time.Millisecond
	// ReportInterval paces a node's reports of its pins, its read-lease acknowledgements, and recovery.
	ReportInterval = 200 * time.Millisecond

	// Once it is reported, a pin has at least half of FlushDelay to reach the global log.
	_ = uint64(FlushDelay/2 - (PinAge + ReportInterval))
)

// Local transactions.
const (
	// MaxPrepareWindow bounds how far PrepareRequest.ValidThrough lies ahead of the gateway's clock.
	MaxPrepareWindow = 2 * time.Second
	// OutcomeNoticeTimeout is the time past ValidThrough that a gateway has to report an outcome, before
	// the participants query one another.
	OutcomeNoticeTimeout = 100 * time.Millisecond
	// OutcomeQueryTimeout bounds one query of a participant for the outcome of a prepare attempt.
	OutcomeQueryTimeout = 5 * time.Second
	// OutcomeRetention is how long a gateway that lost a reply can still learn whether it committed.
	OutcomeRetention = 10 * time.Second

	// An outcome outlives the window of its prepare and a whole query after that.
	_ = uint64(OutcomeRetention - (MaxPrepareWindow + OutcomeNoticeTimeout + OutcomeQueryTimeout))
)

// Global transactions.
const (
	// MaxGlobalAttemptAge bounds how long a global prepare attempt stays logged, and with it how long it
	// holds back its group's watermark. A transaction that takes longer prepares again.
	MaxGlobalAttemptAge = 10 * time.Second
	// MaxCommitPacingDelay bounds how long the global leader delays a large commit.
	MaxCommitPacingDelay = 10 * time.Second
	// MaxExportWait, plus the clock bound, is how long a commit waits at the global leader for a frontier (X2).
	MaxExportWait = 1500 * time.Millisecond
	// RecordRetention is how long commit records and abort records outlive their timestamps, at least.
	RecordRetention = 20 * time.Second

	// The global leader refuses a commit whose oldest prepare is older than RecordRetention.
	_ = uint64(RecordRetention - (MaxGlobalAttemptAge + MaxCommitPacingDelay))
)

// Read leases.
const (
	// MaxPartitionedWriteDuration is how long a region may keep writing after it is partitioned from the
	// others (docs/guarantees.md).
	MaxPartitionedWriteDuration = 3 * time.Second
	// ReadLeaseDuration is twice a failover of the global leader. A holder that fails delays writes by as much.
	ReadLeaseDuration = 2400 * time.Millisecond
	// ReadLeaseRenewalInterval paces the log entries that renew the leases.
	ReadLeaseRenewalInterval = 200 * time.Millisecond
	// MaxHolderLag is how far a node's last acknowledged closed timestamp may lag for a renewal.
	MaxHolderLag = time.Second
	// MaxAcknowledgementAge is how long after its last acknowledgement a node's lease is renewed.
	MaxAcknowledgementAge = ReportInterval * 3 / 2

	// A partitioned region stops writing when its lease on the schema ends.
	_ = uint64(MaxPartitionedWriteDuration - (ReadLeaseDuration + ReadLeaseRenewalInterval))
	// The other regions wait for its leases no longer than that.
	_ = uint64(MaxPartitionedWriteDuration - (ReadLeaseDuration + MaxAcknowledgementAge))
	// An acknowledgement still renews a lease after a delay of two further intervals.
	_ = uint64(MaxHolderLag - 3*ReportInterval)
)
