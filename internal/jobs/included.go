package jobs

import (
	"context"
	"slices"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

// This file implements Kind.Includes.

// listIncluded returns the active jobs of the kind name that one of those that isOuter accepts includes.
func (r *Registry) listIncluded(ctx context.Context, txn kv.Txn, name string, isOuter func(*jobspb.Record) bool) ([]*jobspb.Record, error) {
	kind := r.findKind(name)
	if kind == nil || kind.Includes == nil {
		return nil, nil
	}
	records, _, err := scanMessages[jobspb.Record](ctx, txn, getIndexPrefix(activeIndex))
	if err != nil {
		return nil, err
	}
	var outerPayloads [][]byte
	for _, record := range records {
		if record.Kind == name && isOuter(record) {
			outerPayloads = append(outerPayloads, record.Payload)
		}
	}
	isIncluded, err := kind.Includes(ctx, txn, outerPayloads)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(records, func(record *jobspb.Record) bool { return record.Kind != name || !isIncluded(record.Payload) }), nil
}

// pauseOrResume gives state to the job of record, and to those that it includes. Resuming needs the right to each.
func (r *Registry) pauseOrResume(ctx context.Context, txn kv.Txn, record *jobspb.Record, state jobspb.State, authorize Authorizer) error {
	changed, err := r.listIncluded(ctx, txn, record.Kind, func(other *jobspb.Record) bool { return other.Id == record.Id })
	if len(changed) == 0 {
		changed = append(changed, record)
	}
	for _, other := range changed {
		if err == nil && other.State != state && state == jobspb.State_RUNNING {
			err = authorize(other.Owner)
		}
		if err == nil {
			err = setState(txn, other, state)
		}
	}
	return err
}

// extendPauses pauses the jobs of the kind name that a paused one includes.
func (r *Registry) extendPauses(ctx context.Context, txn kv.Txn, name string) error {
	txn.BeginStatement(kv.StatementOptions{}) // A statement's scan does not see its own writes.
	included, err := r.listIncluded(ctx, txn, name, func(record *jobspb.Record) bool { return record.State == jobspb.State_PAUSED })
	for i := 0; i < len(included) && err == nil; i++ {
		err = setState(txn, included[i], jobspb.State_PAUSED)
	}
	return err
}

func setState(txn kv.Txn, record *jobspb.Record, state jobspb.State) error {
	if record.State == state {
		return nil
	}
	record.State = state
	return putNextEpoch(txn, record)
}
