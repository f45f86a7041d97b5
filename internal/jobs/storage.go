package jobs

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// formatVersion is the highest jobspb.Record.FormatVersion that this release runs.
const formatVersion = 1

// The indexes of kvkey.JobKeyspace. Each key starts with the job's ID.
const (
	activeIndex uint32 = iota + 1
	// A key of checkpointIndex ends with a home.
	checkpointIndex
	endedIndex
	// A key of outputIndex ends with a home and the number of its earlier outputs.
	outputIndex
	// progressKeyIndex has one row, without an ID, in the unreplicated partition of each region (sealing.go).
	progressKeyIndex
)

const (
	messageColumn kvrow.ColumnID = 1
	// epochColumn repeats jobspb.Record.Epoch, so that its readers conflict with no other change of the record.
	epochColumn kvrow.ColumnID = 2
	// sealedColumn has the encrypted message, if messageColumn omits its keys. It is written from cluster version 6 on.
	sealedColumn kvrow.ColumnID = 3
	// referenceColumn replaces sealedColumn in a job with a ProgressStore, and has the name of the message there.
	referenceColumn kvrow.ColumnID = 4
)

func getIndexPrefix(index uint32) []byte {
	return kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.JobKeyspace, index)
}

func getKey(index uint32, id int64) []byte {
	return binary.BigEndian.AppendUint64(getIndexPrefix(index), uint64(id))
}

func getCheckpointKey(id int64, home clusterid.RegionID) []byte {
	return append(getKey(checkpointIndex, id), byte(home))
}

func getOutputPrefix(id int64, home clusterid.RegionID) []byte {
	return append(getKey(outputIndex, id), byte(home))
}

func encodeRow(message proto.Message) (kvrow.Row, error) {
	encoded, err := proto.Marshal(message)
	return kvrow.NewRow(nil).AppendBytes(messageColumn, encoded), err
}

func putMessage(txn kv.Txn, key []byte, message proto.Message) error {
	row, err := encodeRow(message)
	if err != nil {
		return err
	}
	return txn.Put(key, row, kvrow.AllColumns)
}

// messagePointer is a pointer to the protobuf message M.
type messagePointer[M any] interface {
	*M
	proto.Message
}

// decodeRow returns nil for an absent row.
func decodeRow[M any, P messagePointer[M]](row kvrow.Row) (P, error) {
	if row == nil {
		return nil, nil
	}
	message, fields := P(new(M)), row.Fields()
	fields.Next()
	if err := proto.Unmarshal(fields.Bytes, message); err != nil {
		return nil, pgerror.New(pgerrcode.DataCorrupted, "a row of a job is malformed: %v", err)
	}
	return message, nil
}

// getRow takes no lock but the requested one: a lock on a global row would make a batch a global transaction.
func getRow(ctx context.Context, txn kv.Txn, key []byte, options kv.ReadOptions) (kvrow.Row, error) {
	var rows [1]kvrow.Row
	options.SkipsOptionalLocks = true
	err := txn.Get(ctx, [][]byte{key}, options, rows[:])
	return rows[0], err
}

func getMessage[M any, P messagePointer[M]](ctx context.Context, txn kv.Txn, key []byte, lock kv.LockPolicy) (P, error) {
	row, err := getRow(ctx, txn, key, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: lock})
	if err != nil {
		return nil, err
	}
	return decodeRow[M, P](row)
}

// scanRows returns the rows under prefix, and their keys.
func scanRows(ctx context.Context, txn kv.Txn, prefix []byte) (rows []kvrow.Row, keys [][]byte, err error) {
	for scans := []kv.Scan{{Span: kvkey.PrefixSpan(prefix)}}; !scans[0].Done; {
		if err := txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}); err != nil {
			return nil, nil, err
		}
		for _, pair := range scans[0].Pairs {
			rows, keys = append(rows, slices.Clone(pair.Row)), append(keys, slices.Clone(pair.Key))
		}
	}
	return rows, keys, nil
}

// scanMessages is scanRows with decodeRow.
func scanMessages[M any, P messagePointer[M]](
	ctx context.Context, txn kv.Txn, prefix []byte,
) (messages []P, keys [][]byte, err error) {
	rows, keys, err := scanRows(ctx, txn, prefix)
	for _, row := range rows {
		message, err := decodeRow[M, P](row)
		if err != nil {
			return nil, nil, err
		}
		messages = append(messages, message)
	}
	return messages, keys, err
}

// getActiveRecord returns nil unless the job id exists and has not ended.
func getActiveRecord(ctx context.Context, txn kv.Txn, id int64, lock kv.LockPolicy) (*jobspb.Record, error) {
	return getMessage[jobspb.Record](ctx, txn, getKey(activeIndex, id), lock)
}

func putActiveRecord(txn kv.Txn, record *jobspb.Record, changed kvrow.ColumnSet) error {
	row, err := encodeRow(record)
	if err != nil {
		return err
	}
	return txn.Put(getKey(activeIndex, record.Id), row.AppendInt(epochColumn, record.Epoch), changed)
}

// putNextEpoch saves a change of the state or the holder of record, which txn has locked.
func putNextEpoch(txn kv.Txn, record *jobspb.Record) error {
	record.Epoch++
	return putActiveRecord(txn, record, kvrow.AllColumns)
}

func setError(record *jobspb.Record, err error) {
	record.Error, record.ErrorTime = encodeError(err), time.Now().UnixMicro()
}

// beginRollback saves the state ROLLING_BACK in record, which txn has locked.
func beginRollback(txn kv.Txn, record *jobspb.Record, cause error) error {
	record.State, record.IsAttached = jobspb.State_ROLLING_BACK, false
	setError(record, cause)
	return putNextEpoch(txn, record)
}

// getFinalState returns the state in which the job of an active record ends.
func getFinalState(record *jobspb.Record) jobspb.State {
	switch {
	case record.State != jobspb.State_ROLLING_BACK:
		return jobspb.State_SUCCEEDED
	case record.Error.GetCode() == errCancelled.Code:
		return jobspb.State_CANCELLED
	}
	return jobspb.State_FAILED
}

func hasEnded(record *jobspb.Record) bool { return record.EndTime != 0 }

// deleteProgress deletes the checkpoints and the outputs of the job id, and returns the former.
func deleteProgress(ctx context.Context, txn kv.Txn, id int64) ([]*jobspb.Checkpoint, error) {
	checkpoints, keys, err := scanMessages[jobspb.Checkpoint](ctx, txn, getKey(checkpointIndex, id))
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	_, outputKeys, err := scanMessages[jobspb.Outputs](ctx, txn, getKey(outputIndex, id))
	if err != nil {
		return nil, err
	}
	return checkpoints, deleteKeys(txn, append(keys, outputKeys...))
}

// endJob moves record, which txn has locked, to endedIndex and deletes its progress.
func endJob(ctx context.Context, txn kv.Txn, record *jobspb.Record) error {
	checkpoints, err := deleteProgress(ctx, txn, record.Id)
	if err != nil {
		return err
	}
	record.State, record.EndTime, record.Payload, record.Holder = getFinalState(record), time.Now().UnixMicro(), nil, 0
	record.RowCount = max(record.RowCount, sumTotals(checkpoints).RowCount)
	if err := txn.Delete(getKey(activeIndex, record.Id)); err != nil {
		return err
	}
	return putMessage(txn, getKey(endedIndex, record.Id), record)
}

func deleteKeys(txn kv.Txn, keys [][]byte) (err error) {
	for i := 0; i < len(keys) && err == nil; i++ {
		err = txn.Delete(keys[i])
	}
	return err
}

// loadRecord returns the current record of the job id, whether or not it has ended, or nil.
func (r *Registry) loadRecord(ctx context.Context, id int64) (record *jobspb.Record, err error) {
	err = r.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		if record, err = getActiveRecord(ctx, txn, id, kv.NoLock); err == nil && record == nil {
			record, err = getMessage[jobspb.Record](ctx, txn, getKey(endedIndex, id), kv.NoLock)
		}
		return err
	})
	return record, err
}

func (r *Registry) loadRecords(ctx context.Context, index uint32) (records []*jobspb.Record, err error) {
	err = r.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		records, _, err = scanMessages[jobspb.Record](ctx, txn, getIndexPrefix(index))
		return err
	})
	return records, err
}
