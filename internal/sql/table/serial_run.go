package table

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/types"
)

// This file writes the serial record of a new run (serial.go).

const (
	// maxInspectedKeys bounds the keys of each home that a new record marks. Its floor covers the others.
	maxInspectedKeys = 64
	// startLockTimeout ends a wait of MaybeStartRun for a lock, whose holder may be waiting for the caller.
	startLockTimeout = time.Second
)

// MaybeStartRun tries to write the record for the run of draw in a separate transaction, if caller sees none.
// Otherwise all concurrent first inserts of a run would write it, and only one of them could commit.
func (s *Sequences) MaybeStartRun(
	ctx context.Context, caller kv.Txn, schemaVersion int64, index *Index, draw Draw, options kv.StatementOptions,
) error {
	record, err := ReadSerialRecord(ctx, caller, index, kv.ReadOptions{IsUntracked: true})
	if err != nil || !record.needsRun(draw) && !record.needsCompletion(draw) {
		return err
	}
	options.LockTimeout = startLockTimeout
	hasScanned, hasIncompleteRecord := false, false
	advanceRecord := func(txn kv.Txn) error {
		hasIncompleteRecord = false
		txn.BeginStatement(options)
		// The index of another schema may have further homes, or rows that caller has not committed.
		if version, err := txn.GetSchemaVersion(ctx); err != nil || version != schemaVersion {
			return err
		}
		record, err := ReadSerialRecord(ctx, txn, index, kv.ReadOptions{})
		switch {
		case err != nil:
		case record.needsRun(draw):
			err = record.startRun(ctx, txn, draw, hasScanned)
			hasScanned, hasIncompleteRecord = true, record.needsCompletion(draw)
		case record.needsCompletion(draw):
			err = s.completeRecord(ctx, txn, record, draw, options)
		}
		return err
	}
	if err = s.runTransaction(ctx, kv.TxnOptions{}, advanceRecord); err == nil && hasIncompleteRecord {
		err = s.runTransaction(ctx, kv.TxnOptions{}, advanceRecord)
	}
	if pgerror.GetCode(err) == pgerror.RegionUnavailable && !errors.Is(err, errUnconfirmedUpdate) {
		return err // The statement has used up its unavailable timeout.
	}
	// After another failure, CheckDraw writes the record in caller, or uses the incomplete one.
	return caller.RequireSnapshot(ctx, kv.CurrentSnapshot)
}

func (r *SerialRecord) needsRun(draw Draw) bool { return draw.Run != r.run && draw.Run != 0 }

func (r *SerialRecord) needsCompletion(draw Draw) bool { return draw.Run == r.run && r.isIncomplete }

// startRun writes a record for the run of draw. With skipsScan it is incomplete, unless the index is empty.
func (r *SerialRecord) startRun(ctx context.Context, txn kv.Txn, draw Draw, skipsScan bool) error {
	// A draw from before a setval stays foreign. Otherwise two runs would replace each other's record in turn, and
	// each replacement would fail all concurrent inserts.
	isRevoked, err := draw.isRevoked(ctx, txn)
	if err != nil || isRevoked {
		return err
	}
	isEmpty, err := r.provesIndexEmpty(ctx, txn)
	if err != nil {
		return err
	}
	r.run, r.hasBucket = draw.Run, false
	if isEmpty {
		return r.write(txn)
	}
	if skipsScan {
		r.floor, r.isIncomplete = math.MinInt64, true
		return r.write(txn)
	}
	outliers, floor, err := r.readHighestKeys(ctx, txn, draw.Value)
	if err != nil {
		return err
	}
	return r.writeComplete(ctx, txn, outliers, floor)
}

// completeRecord replaces the incomplete record that txn has read. The scan is a read-only transaction: it has one
// snapshot, so it misses no row that moves between homes, and txn does not conflict with later keys.
func (s *Sequences) completeRecord(
	ctx context.Context, txn kv.Txn, record *SerialRecord, draw Draw, options kv.StatementOptions,
) error {
	var outliers []int64
	var floor int64
	err := s.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(scanTxn kv.Txn) (err error) {
		scanTxn.BeginStatement(options)
		outliers, floor, err = record.readHighestKeys(ctx, scanTxn, draw.Value)
		return err
	})
	if err != nil {
		return err
	}
	for _, home := range record.index.Layout.Homes {
		txn.RequireExport(home, txn.ReadTimestamp()) // The scan depends on the deletions of local commits (X2).
	}
	return record.writeComplete(ctx, txn, outliers, floor)
}

// writeComplete writes the result of readHighestKeys. Stored keys that the run has yet to reach get markers, so a few
// outliers do not raise the floor above all its values.
func (r *SerialRecord) writeComplete(ctx context.Context, txn kv.Txn, outliers []int64, floor int64) error {
	r.floor, r.isIncomplete = floor, false
	for _, key := range outliers {
		if err := r.MarkKey(ctx, txn, key); err != nil {
			return err
		}
	}
	return r.write(txn)
}

// provesIndexEmpty reports whether no home has a key above the floor. txn conflicts with the insert of one.
func (r *SerialRecord) provesIndexEmpty(ctx context.Context, txn kv.Txn) (bool, error) {
	if r.run != emptyRun {
		return false, nil
	}
	marker, err := r.getRow(ctx, txn, emptyRun, 0, kv.ReadOptions{})
	return marker == nil, err
}

// readHighestKeys returns some stored keys from minimum up, and a bound on all other keys of every home.
func (r *SerialRecord) readHighestKeys(
	ctx context.Context, txn kv.Txn, minimum int64,
) (highest []int64, bound int64, err error) {
	column := r.index.KeyColumns[0]
	scans := NewScans(r.index.ListSpans(), maxInspectedKeys)
	for i := range scans {
		scans[i].Reverse = !column.Order.Descending
	}
	bound = math.MinInt64
	for len(scans) > 0 {
		if err := txn.Scan(ctx, scans, kv.ReadOptions{SeeStatementWrites: true, SkipsOptionalLocks: true}); err != nil {
			return nil, 0, err
		}
		for _, scan := range scans {
			for i, pair := range scan.Pairs {
				key, _, err := types.DecodeKey(pair.Key[kvkey.IndexPrefixLength:], column.Type)
				if err != nil {
					return nil, 0, err
				}
				precedesUnreadKeys := i == len(scan.Pairs)-1 && !scan.Done
				if key.Int() < minimum || precedesUnreadKeys {
					bound = max(bound, key.Int())
				} else {
					highest = append(highest, key.Int())
				}
			}
		}
		scans = slices.DeleteFunc(scans, func(scan kv.Scan) bool { return scan.Done || len(scan.Pairs) > 0 })
	}
	return highest, bound, nil
}
