package table

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// S23 lets an insert skip the other regions' check of a key that nextval has just returned.
//
// An index with HasSerialRecord may have a record in the global group: a Draw.Run and a floor. It may also have
// markers there, each for a run and a bucket of consecutive keys. The invariant: each stored key above the floor
// either is in a marked bucket, or was inserted by the statement that drew it from that run. A run repeats no
// value, so a new draw above the floor and in an unmarked bucket is stored in no region.
//
// A new index starts with a record of emptyRun, which has no draws and only one bucket. While that bucket is
// unmarked the index is empty, so the first real run starts without a read of any region.

const (
	// emptyRun differs from every Draw.Run.
	emptyRun = -1
	// bucketBits trades the markers of a bulk load against the draws that one explicit key makes global.
	bucketBits = 6
	// maxInspectedKeys bounds the keys of each home that a new record marks. Its floor covers the others.
	maxInspectedKeys = 64
	// startLockTimeout ends a wait of MaybeStartRun for a lock, whose holder may be waiting for the caller.
	startLockTimeout = time.Second
)

// The columns of a serial record.
const (
	recordRunColumn   kvrow.ColumnID = 1
	recordFloorColumn kvrow.ColumnID = 2
)

// HasSerialRecord reports whether every writer of x must maintain S23. It ignores the column's default, which
// can change while the index keeps its storage.
func (x *Index) HasSerialRecord() bool {
	if !x.Unique || !x.SpansHomes {
		return false
	}
	return x.PointColumnCount == 1 && x.KeyColumns[0].Expression == "" && x.KeyColumns[0].Type.IsInteger()
}

// AppendSerialPrefix appends what the keys of the serial record and the markers of x start with.
func (x *Index) AppendSerialPrefix(buffer []byte) []byte {
	return kvkey.AppendIndexPrefix(buffer, kvkey.LeasedGlobal, x.Keyspace, x.StorageID)
}

// SerialRecord is one statement's view of the record and the markers of an index.
type SerialRecord struct {
	index *Index
	// run is zero if the index has no record.
	run, floor int64
	// isMarked describes bucket, if hasBucket is set.
	bucket              int64
	hasBucket, isMarked bool
	drawCount           int
	hasForeignDraw      bool
}

// ReadSerialRecord reads the record of index. Unless the read is untracked, txn conflicts with its replacement.
func ReadSerialRecord(ctx context.Context, txn kv.Txn, index *Index, options kv.ReadOptions) (*SerialRecord, error) {
	r := &SerialRecord{index: index}
	row, err := r.getRow(ctx, txn, 0, 0, options)
	r.run, _ = row.GetInt(recordRunColumn)
	r.floor, _ = row.GetInt(recordFloorColumn)
	return r, err
}

// DeleteSerialRecord makes the next draw for index start a run.
func DeleteSerialRecord(txn kv.Txn, index *Index) error {
	return txn.Delete(index.GetSerialRecordKey())
}

// CreateSerialRecord writes the first record of index, whose storage txn has just created.
func CreateSerialRecord(txn kv.Txn, index *Index) error {
	return (&SerialRecord{index: index, run: emptyRun, floor: math.MinInt64}).write(txn)
}

func (r *SerialRecord) write(txn kv.Txn) error {
	row := kvrow.NewRow(nil).AppendInt(recordRunColumn, r.run).AppendInt(recordFloorColumn, r.floor)
	return txn.Put(r.getKey(0, 0), row, kvrow.AllColumns)
}

// GetSerialRecordKey requires HasSerialRecord.
func (x *Index) GetSerialRecordKey() []byte { return (&SerialRecord{index: x}).getKey(0, 0) }

// getKey returns the key of a marker, or with zeros that of the record.
func (r *SerialRecord) getKey(run, bucket int64) []byte {
	key := binary.BigEndian.AppendUint64(r.index.AppendSerialPrefix(nil), uint64(run))
	return binary.BigEndian.AppendUint64(key, uint64(bucket))
}

func (r *SerialRecord) getRow(
	ctx context.Context, txn kv.Txn, run, bucket int64, options kv.ReadOptions,
) (kvrow.Row, error) {
	rows := make([]kvrow.Row, 1)
	options.Columns, options.SeeStatementWrites = kvrow.AllColumns, true
	// Every insert reads these global rows, so a lock on one would make all of them global, and run them in turn.
	options.SkipsOptionalLocks = true
	err := txn.Get(ctx, [][]byte{r.getKey(run, bucket)}, options, rows)
	return rows[0], err
}

// covers reports whether key is above the floor of a record.
func (r *SerialRecord) covers(key int64) bool { return r.run != 0 && key > r.floor }

// DrawStatus is what a record knows about the value of a draw.
type DrawStatus int

const (
	// ForeignDraw is not of the record's run, and so counts as an explicit key.
	ForeignDraw DrawStatus = iota
	// UncertainDraw needs no marker, but may be stored in some home.
	UncertainDraw
	// AbsentDraw is stored in no home.
	AbsentDraw
)

// CheckDraw returns the status of a draw that is the key of one new row. The first call replaces a record that is
// absent or of another run. A later one cannot, because the statement may still buffer the rows of earlier draws.
func (r *SerialRecord) CheckDraw(ctx context.Context, txn kv.Txn, draw Draw) (DrawStatus, error) {
	r.drawCount++
	if r.drawCount == 1 && r.needsRun(draw) {
		if err := r.startRun(ctx, txn, draw); err != nil {
			return ForeignDraw, err
		}
	}
	// Likewise, a foreign draw may still lack its marker.
	r.hasForeignDraw = r.hasForeignDraw || draw.Run != r.run
	if r.hasForeignDraw {
		return ForeignDraw, nil
	}
	if !r.covers(draw.Value) {
		return UncertainDraw, nil
	}
	if err := r.readMarker(ctx, txn, draw.Value, kv.ReadOptions{}); err != nil || r.isMarked {
		return UncertainDraw, err
	}
	return AbsentDraw, nil
}

// MarkKey records that key is stored without being a draw of the record's run.
func (r *SerialRecord) MarkKey(ctx context.Context, txn kv.Txn, key int64) error {
	if !r.covers(key) {
		return nil
	}
	// A marker is never removed, so this read needs no validation, and two writers of one marker do not conflict.
	if err := r.readMarker(ctx, txn, key, kv.ReadOptions{IsUntracked: true}); err != nil || r.isMarked {
		return err
	}
	r.isMarked = true
	return txn.Put(r.getKey(r.run, r.bucket), kvrow.NewRow(nil), kvrow.AllColumns)
}

func (r *SerialRecord) readMarker(ctx context.Context, txn kv.Txn, key int64, options kv.ReadOptions) error {
	bucket := key >> bucketBits
	if r.run == emptyRun {
		bucket = 0
	}
	if r.hasBucket && r.bucket == bucket {
		return nil
	}
	row, err := r.getRow(ctx, txn, r.run, bucket, options)
	r.bucket, r.hasBucket, r.isMarked = bucket, err == nil, row != nil
	return err
}

// MaybeStartRun tries to write the record for the run of draw in a separate transaction, if caller sees none.
// Otherwise all concurrent first inserts of a run would write it, and only one of them could commit.
func (s *Sequences) MaybeStartRun(
	ctx context.Context, caller kv.Txn, schemaVersion int64, index *Index, draw Draw, options kv.StatementOptions,
) error {
	record, err := ReadSerialRecord(ctx, caller, index, kv.ReadOptions{IsUntracked: true})
	if err != nil || !record.needsRun(draw) {
		return err
	}
	options.LockTimeout = startLockTimeout
	err = s.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		// The index of another schema may have further homes, or rows that caller has not committed.
		if version, err := txn.GetSchemaVersion(ctx); err != nil || version != schemaVersion {
			return err
		}
		record, err := ReadSerialRecord(ctx, txn, index, kv.ReadOptions{})
		if err != nil || !record.needsRun(draw) {
			return err
		}
		return record.startRun(ctx, txn, draw)
	})
	if pgerror.GetCode(err) == pgerror.RegionUnavailable && !errors.Is(err, errUnconfirmedUpdate) {
		return err // The statement has used up its unavailable timeout.
	}
	// After another failure, CheckDraw writes the record in caller.
	return caller.RequireSnapshot(ctx, kv.CurrentSnapshot)
}

func (r *SerialRecord) needsRun(draw Draw) bool { return draw.Run != r.run && draw.Run != 0 }

// startRun writes a record for the run of draw. Stored keys that the run has yet to reach get markers, so a few
// outliers do not raise the floor above all its values.
func (r *SerialRecord) startRun(ctx context.Context, txn kv.Txn, draw Draw) error {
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
	var outliers []int64
	if outliers, r.floor, err = r.readHighestKeys(ctx, txn, draw.Value); err != nil {
		return err
	}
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
