package jobs

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

const (
	// The history keeps the latest maxHistoryLength jobs of each kind, and all that ended within minHistoryAge,
	// for which a statement may still be waiting.
	maxHistoryLength = 200
	minHistoryAge    = 10 * time.Minute
	// historyTrimLength is the least number of records whose deletion is worth a commit.
	historyTrimLength = 20
	// maxRateAge is the age from which a checkpoint no longer describes the current rate.
	maxRateAge = maxCheckpointInterval + 2*WorkDuration
	// maxActiveFraction keeps a job that has not ended from appearing complete.
	maxActiveFraction = 0.99
)

// Status describes a job for operators.
type Status struct {
	ID                int64
	Kind, Description string
	Owner             uint32
	// State is a jobspb.State in lower case, or "scheduled" before the job's start.
	State string
	// Node holds the lease, or is zero.
	Node clusterid.NodeID
	// EndTime is zero until the job ends, and ErrorTime until its first error.
	CreateTime, EndTime, ErrorTime time.Time
	// ErrorCode and ErrorText describe the cause of a rollback, or else the last error that was retried.
	ErrorCode, ErrorText string
	// The following fields are as of the last checkpoints.
	RowCount      int64
	RowsPerSecond float64
	// Fraction is the estimated share of the rows that have been processed, or negative if that is unknown.
	Fraction float64
}

func formatState(state jobspb.State) string {
	return strings.ReplaceAll(strings.ToLower(state.String()), "_", " ")
}

func describeState(record *jobspb.Record) string {
	if record.State == jobspb.State_RUNNING && isScheduled(record) {
		return "scheduled"
	}
	return formatState(record.State)
}

// ListStatuses returns the active jobs and the history, the newest first. It reads only this node's replica.
func (r *Registry) ListStatuses(ctx context.Context, options kv.StatementOptions) (statuses []Status, err error) {
	err = r.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		statuses = nil
		isListed := map[int64]bool{}
		for _, index := range []uint32{activeIndex, endedIndex} {
			records, _, err := scanMessages[jobspb.Record](ctx, txn, getIndexPrefix(index))
			if err != nil {
				return err
			}
			for _, record := range slices.DeleteFunc(records, func(record *jobspb.Record) bool { return isListed[record.Id] }) {
				status, err := loadStatus(ctx, txn, record)
				if err != nil {
					return err
				}
				statuses, isListed[record.Id] = append(statuses, status), true
			}
		}
		return nil
	})
	slices.SortFunc(statuses, func(a, b Status) int { return b.CreateTime.Compare(a.CreateTime) })
	return statuses, err
}

func convertTime(micros int64) time.Time {
	if micros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(micros)
}

func loadStatus(ctx context.Context, txn kv.Txn, record *jobspb.Record) (Status, error) {
	status := Status{
		ID: record.Id, Kind: record.Kind, Description: record.Description, Owner: record.Owner,
		State: describeState(record), Node: clusterid.NodeID(record.Holder), ErrorCode: record.Error.GetCode(),
		ErrorText:  strings.TrimSuffix(record.Error.GetMessage()+": "+record.Error.GetDetail(), ": "),
		CreateTime: convertTime(record.CreateTime), EndTime: convertTime(record.EndTime),
		ErrorTime: convertTime(record.ErrorTime), RowCount: record.RowCount, Fraction: -1,
	}
	if record.State == jobspb.State_SUCCEEDED {
		status.Fraction = 1
	}
	if hasEnded(record) {
		return status, nil
	}
	checkpoints, _, err := scanMessages[jobspb.Checkpoint](ctx, txn, getKey(checkpointIndex, record.Id))
	totals := sumTotals(checkpoints)
	var remaining []*jobspb.Span
	for _, checkpoint := range checkpoints {
		if record.State == jobspb.State_RUNNING && time.Since(convertTime(checkpoint.Time)) < maxRateAge {
			status.RowsPerSecond += checkpoint.RowsPerSecond
		}
		remaining = append(remaining, checkpoint.Remaining...)
	}
	status.RowCount, status.Fraction = totals.RowCount, estimateFraction(totals.ByteCount, remaining)
	return status, err
}

// estimateFraction returns Status.Fraction. A span without an estimate counts as the mean of the others.
func estimateFraction(processedBytes int64, remaining []*jobspb.Span) float64 {
	var remainingBytes, estimateCount float64
	for _, span := range remaining {
		if span.EstimatedBytes > 0 {
			remainingBytes, estimateCount = remainingBytes+float64(span.EstimatedBytes), estimateCount+1
		}
	}
	if processedBytes == 0 || len(remaining) > 0 && estimateCount == 0 {
		return -1
	}
	remainingBytes *= float64(len(remaining)) / max(estimateCount, 1)
	return min(float64(processedBytes)/(float64(processedBytes)+remainingBytes), maxActiveFraction)
}

func (r *Registry) trimHistory(ctx context.Context) error {
	records, err := r.loadRecords(ctx, endedIndex)
	slices.SortFunc(records, func(a, b *jobspb.Record) int { return cmp.Compare(b.EndTime, a.EndTime) })
	var keys [][]byte
	countsByKind := map[string]int{}
	for _, record := range records {
		countsByKind[record.Kind]++
		if countsByKind[record.Kind] > maxHistoryLength && time.Since(convertTime(record.EndTime)) > minHistoryAge {
			keys = append(keys, getKey(endedIndex, record.Id))
		}
	}
	if err != nil || len(keys) < historyTrimLength {
		return err
	}
	return r.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error { return deleteKeys(txn, keys) })
}
