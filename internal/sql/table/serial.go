package table

import (
	"context"
	"encoding/binary"
	"math"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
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
//
// Any other run starts with a scan of the highest keys, which each new explicit key invalidates. After a conflict the
// run therefore starts with an incomplete record: it proves nothing, but makes every later explicit key write its marker.
// A scan at any later snapshot then finds all other keys, and needs no validation.

const (
	// emptyRun differs from every Draw.Run.
	emptyRun = -1
	// bucketBits trades the markers of a bulk load against the draws that one explicit key makes global.
	bucketBits = 6
)

// The columns of a serial record.
const (
	recordRunColumn   kvrow.ColumnID = 1
	recordFloorColumn kvrow.ColumnID = 2
	// recordIncompleteColumn is absent from a complete record.
	recordIncompleteColumn kvrow.ColumnID = 3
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
	// isIncomplete is set while keys that were stored before the record may lack their markers.
	isIncomplete bool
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
	_, r.isIncomplete = row.GetInt(recordIncompleteColumn)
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
	if r.isIncomplete {
		row = row.AppendInt(recordIncompleteColumn, 1)
	}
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
		if err := r.startRun(ctx, txn, draw, txn.LocksReads()); err != nil {
			return ForeignDraw, err
		}
	}
	// Likewise, a foreign draw may still lack its marker.
	r.hasForeignDraw = r.hasForeignDraw || draw.Run != r.run
	if r.hasForeignDraw {
		return ForeignDraw, nil
	}
	if r.isIncomplete || !r.covers(draw.Value) {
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
