package jobs

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// maxDescriptionLength, in characters, bounds the size of the history.
const maxDescriptionLength = 1000

// Definition describes a new job.
type Definition struct {
	// ID is positive: random, or a result of DeriveID.
	ID int64
	// Kind is the Name of a Kind.
	Kind string
	// Description is shown to Owner, a role, and to superusers. It must contain no credentials.
	Description string
	Owner       uint32
	Payload     proto.Message
	// Delay postpones the start.
	Delay time.Duration
	// IsIrreversible means that the job can neither fail nor be cancelled.
	IsIrreversible bool
	// RedactsErrors means that the job reads rows whose values other regions must not store.
	RedactsErrors bool
}

// DeriveID returns the ID of the job of kind for subject, of which at most one may be active.
func DeriveID(kind string, subject ...any) int64 {
	hash := fnv.New64a()
	fmt.Fprintln(hash, kind, subject)
	return int64(hash.Sum64()>>1 | 1)
}

func (d Definition) newRecord(gateway, holder clusterid.NodeID) (*jobspb.Record, error) {
	payload, err := proto.Marshal(d.Payload)
	now := time.Now()
	return &jobspb.Record{
		FormatVersion: formatVersion, Id: d.ID, Kind: d.Kind, Owner: d.Owner, Payload: payload,
		Description: fmt.Sprintf("%.*s", maxDescriptionLength, d.Description), IsIrreversible: d.IsIrreversible,
		CreateTime: now.UnixMicro(), StartTime: now.Add(d.Delay).UnixMicro(),
		Gateway: uint32(gateway), Holder: uint32(holder), RedactsErrors: d.RedactsErrors,
		// A worker of an earlier job with the same ID must not find its own epoch.
		Epoch: 1 + rand.Int64N(1<<62),
	}, err
}

func (d Definition) putRecord(txn kv.Txn, gateway, holder clusterid.NodeID) error {
	record, err := d.newRecord(gateway, holder)
	if err != nil {
		return err
	}
	return putActiveRecord(txn, record, kvrow.AllColumns)
}

// Enqueue creates a job for which nobody waits, once txn commits. The coordinator finds it within scanInterval.
func Enqueue(txn kv.Txn, definition Definition) error { return definition.putRecord(txn, 0, 0) }

// CreatePaused is Enqueue for a job that waits for Resume.
func CreatePaused(txn kv.Txn, definition Definition) error {
	record, err := definition.newRecord(0, 0)
	if err != nil {
		return err
	}
	return setState(txn, record, jobspb.State_PAUSED)
}

// Create creates a job once txn commits. The coordinator has its lease from the start, which saves a commit.
// Await or WakeCoordinator should follow.
func (r *Registry) Create(txn kv.Txn, definition Definition) error {
	return definition.putRecord(txn, r.node, r.findCoordinator())
}

// CreateUnlessActive is Create for an ID from DeriveID. It reports whether it has created the job.
func (r *Registry) CreateUnlessActive(ctx context.Context, txn kv.Txn, definition Definition) (bool, error) {
	if active, err := getActiveRecord(ctx, txn, definition.ID, kv.NoLock); err != nil || active != nil {
		return false, err
	}
	return true, r.Create(txn, definition)
}

// EnsureJobs commits CreateUnlessActive for each result of listDefinitions, which have one kind, and starts the new jobs.
func (r *Registry) EnsureJobs(ctx context.Context, listDefinitions func(kv.Txn) ([]Definition, error)) error {
	hasCreated := false
	err := r.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		definitions, err := listDefinitions(txn)
		for i := 0; i < len(definitions) && err == nil; i++ {
			var isCreated bool
			isCreated, err = r.CreateUnlessActive(ctx, txn, definitions[i])
			hasCreated = hasCreated || isCreated
		}
		if err == nil && hasCreated && len(definitions) > 0 {
			err = r.extendPauses(ctx, txn, definitions[0].Kind)
		}
		return err
	})
	if err == nil && hasCreated {
		r.WakeCoordinator()
	}
	return err
}

// ReadPayload fills payload if txn sees the job id as active.
func ReadPayload(ctx context.Context, txn kv.Txn, id int64, payload proto.Message) (isActive bool, err error) {
	record, err := getActiveRecord(ctx, txn, id, kv.NoLock)
	if err != nil || record == nil {
		return false, err
	}
	return true, proto.Unmarshal(record.Payload, payload)
}

// ListActiveRecords returns the jobs that txn sees as active.
func ListActiveRecords(ctx context.Context, txn kv.Txn) ([]*jobspb.Record, error) {
	records, _, err := scanMessages[jobspb.Record](ctx, txn, getIndexPrefix(activeIndex))
	return records, err
}

// GetActiveSpan returns the span of the rows that ListActiveRecords reads.
func GetActiveSpan() kvkey.Span { return kvkey.PrefixSpan(getIndexPrefix(activeIndex)) }

// DecodeRecord decodes a row of GetActiveSpan. It returns nil for an absent one.
func DecodeRecord(row kvrow.Row) (*jobspb.Record, error) { return decodeRow[jobspb.Record](row) }

// IsKindActive reports whether txn sees an active job of kind.
func IsKindActive(ctx context.Context, txn kv.Txn, kind string) (bool, error) {
	records, err := ListActiveRecords(ctx, txn)
	return slices.ContainsFunc(records, func(record *jobspb.Record) bool { return record.Kind == kind }), err
}

// Fail ends the job id with cause, unless it has ended. txn itself must do what Kind.RollBack would.
func Fail(ctx context.Context, txn kv.Txn, id int64, cause error) error {
	record, err := getActiveRecord(ctx, txn, id, kv.LockWait)
	if err != nil || record == nil {
		return err
	}
	record.State = jobspb.State_ROLLING_BACK
	setError(record, cause)
	return endJob(ctx, txn, record)
}

// RollBackKind begins the rollback, with cause, of each running or paused job of kind whose payload isAffected accepts.
func RollBackKind(ctx context.Context, txn kv.Txn, kind string, isAffected func(payload []byte) bool, cause error) error {
	records, err := ListActiveRecords(ctx, txn)
	for _, record := range records {
		if err == nil && record.Kind == kind && record.State != jobspb.State_ROLLING_BACK && isAffected(record.Payload) {
			err = beginRollback(txn, record, cause)
		}
	}
	return err
}
