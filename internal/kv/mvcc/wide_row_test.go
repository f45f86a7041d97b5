package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

const wideRowBytes = 4 << 10

// tableCountingFS counts the tables that are written for an ingestion. A batch holds the rows of one at most.
type tableCountingFS struct {
	vfs.FS
	tableCount int
}

func (f *tableCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "import") {
		f.tableCount++
	}
	return f.FS.Create(name, category)
}

// storeWideRows flushes keyCount rows at bucketWidth.
func storeWideRows(t *testing.T, table *Table) (expected model) {
	for index := range keyCount {
		row := kvrow.NewRow(nil).AppendInt(1, 0).AppendBytes(2, make([]byte, wideRowBytes))
		expected = append(expected, timedWrite{protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns, Value: row}, bucketWidth})
		table.Install([]protocol.Write{expected[index].Write}, bucketWidth, bucketWidth)
	}
	flushAndRewrite(t, table, bucketWidth)
	return expected
}

// patchAllRows sets one integer in every row, in one commit.
func (m *model) patchAllRows(table *Table, isBulk bool, timestamp hlc.Timestamp) {
	var writes []protocol.Write
	for index := range keyCount {
		write := protocol.Write{Key: newKey(index), Kind: protocol.Patch, Changed: kvrow.ColumnID(1).Set()}
		write.Value = kvrow.NewRow(nil).AppendInt(1, int64(timestamp))
		writes, *m = append(writes, write), append(*m, timedWrite{write, timestamp})
	}
	if isBulk {
		installRun(table, writes, keyCount, timestamp)
	} else {
		table.Install(writes, timestamp, timestamp)
	}
}

func TestSmallChangesOfWideRowsAreStoredInBoundedParts(t *testing.T) {
	for name, isBulk := range map[string]bool{"one chunk": true, "one commit before a clear": false} {
		fileSystem, random := &tableCountingFS{FS: vfs.NewMem()}, rand.New(rand.NewPCG(1, 0))
		table := openTableOn(t, fileSystem)
		expected := storeWideRows(t, table)
		table.spillBytes = 2 * wideRowBytes
		expected.patchAllRows(table, isBulk, 2*bucketWidth)
		table.Clear(kvkey.Span{Start: newKey(keyCount), End: newKey(keyCount + 1)}, 3*bucketWidth)
		flushAndRewrite(t, table, 3*bucketWidth)
		checkReads(t, table, expected, 3*bucketWidth, random)
		if fileSystem.tableCount < keyCount/2 {
			t.Errorf("%s: %d rows were written in %d parts, expected two rows in each", name, keyCount, fileSystem.tableCount)
		}
	}
}

// boundedSource fails a test if one capture exceeds maxBytes.
type boundedSource struct {
	*Table
	t        *testing.T
	maxBytes int
}

func (s boundedSource) CaptureChanges(
	changes *changelog.Buffer, after changelog.Position, through hlc.Timestamp, getMode func(key []byte) changelog.Mode,
) (changelog.Position, error) {
	next, err := s.Table.CaptureChanges(changes, after, through, getMode)
	if changes.CountBytes() > s.maxBytes || next.Compare(after) <= 0 {
		s.t.Fatalf("a capture from %v to %v has %d bytes, expected progress and at most %d", after, next, changes.CountBytes(), s.maxBytes)
	}
	return next, err
}

// checkChangeLog compares the changes above after with those of expected, which has one write for each key and timestamp.
func checkChangeLog(t *testing.T, log *changelog.Log, expected model, after hlc.Timestamp) {
	t.Helper()
	data, _, err := log.Read(changelog.Position{Timestamp: after}, new(changelog.Filter), 1<<30)
	testutil.RequireNoError(t, err)
	for _, write := range expected {
		if write.timestamp <= after {
			continue
		}
		var change changelog.Change
		data, err = change.Decode(data)
		if err != nil || change.Timestamp != write.timestamp || !bytes.Equal(change.Key, write.Key) ||
			!bytes.Equal(change.Old, expected.getRow(write.Key, write.timestamp-1)) ||
			!bytes.Equal(change.New, expected.getRow(write.Key, write.timestamp)) {
			t.Fatalf("got the change of %x at %d and error %v, expected that of %x at %d with its rows",
				change.Key, change.Timestamp, err, write.Key, write.timestamp)
		}
	}
	if len(data) > 0 {
		t.Fatalf("the log has %d further bytes", len(data))
	}
}

func newStep(through hlc.Timestamp, maxBytes int) changelog.Step {
	return changelog.Step{
		Demand: changelog.Demand{Confirmed: bucketWidth}, DemandKnownThrough: through, Through: through, MaxBytes: maxBytes,
	}
}

func TestCapturesOfWideRowsAreBoundedAndMatchTheModel(t *testing.T) {
	const maxChangeBytes = 2*wideRowBytes + 100
	for seed := range uint64(40) {
		random, table := rand.New(rand.NewPCG(seed, 0)), openTable(t)
		expected, now := storeWideRows(t, table), bucketWidth
		for range 12 {
			now += 2 + hlc.Timestamp(random.Int64N(int64(bucketWidth/2)))
			if choice := random.IntN(8); choice < 3 {
				expected.patchAllRows(table, choice == 0, now)
			} else if choice < 7 {
				write := expected[random.IntN(keyCount)].Write
				expected = append(expected, timedWrite{protocol.Write{Key: write.Key, Changed: write.Changed}, now}, timedWrite{write, now + 1})
				for _, added := range expected[len(expected)-2:] {
					table.Install([]protocol.Write{added.Write}, added.timestamp, added.timestamp)
				}
				now++
			}
		}
		table.maxCapturedBytes = []int{1, maxChangeBytes, 5 * maxChangeBytes}[random.IntN(3)]
		step, source := newStep(now, 1+random.IntN(4*maxChangeBytes)), boundedSource{table, t, table.maxCapturedBytes + maxChangeBytes}
		step.DividesCommits = seed%2 == 0
		log := changelog.NewLog(table.store)
		for flushLimit := hlc.Timestamp(0); flushLimit < now; {
			var err error
			flushLimit, err = log.Update(source, step)
			testutil.RequireNoError(t, err)
			if random.IntN(4) == 0 {
				flushAndRewrite(t, table, max(flushLimit, table.GetFlushed()))
				log = changelog.NewLog(table.store)
				testutil.RequireNoError(t, log.Load(table.GetFlushed()))
			}
		}
		checkChangeLog(t, log, expected, bucketWidth)
	}
}

func TestLargeCaptureWaitsForDiskSpace(t *testing.T) {
	table := openTable(t)
	expected, log := storeWideRows(t, table), changelog.NewLog(table.store)
	table.maxCapturedBytes = wideRowBytes
	expected.patchAllRows(table, false, 2*bucketWidth)
	step, remainingChecks := newStep(2*bucketWidth, wideRowBytes), 3
	step.HasDiskSpace = func() bool { remainingChecks--; return remainingChecks != 0 }
	flushLimit, err := log.Update(table, step)
	byteCount, _ := log.CountBytesAfter(0)
	if err != nil || flushLimit >= 2*bucketWidth || !log.LacksSpace() || byteCount != 0 {
		t.Fatalf("got the flush limit %d, %d bytes and error %v, expected a log that waits before the commit", flushLimit, byteCount, err)
	}
	if _, err = log.Update(table, step); err != nil || log.LacksSpace() {
		t.Fatalf("got error %v and LacksSpace %t, expected neither", err, log.LacksSpace())
	}
	checkChangeLog(t, log, expected, bucketWidth)
}

func TestFetchOfManyCursorsIsBounded(t *testing.T) {
	table := openTable(t)
	storeWideRows(t, table)
	var cursors []protocol.Cursor
	for index := range keyCount {
		cursors = append(cursors, protocol.Cursor{Span: kvkey.Span{Start: newKey(index), End: newKey(index + 1)}, Limit: 1})
	}
	fetched := Fetched{MaxRowBytes: 2 * wideRowBytes}
	if err := table.Fetch(&fetched, nil, cursors, hlc.MaxTimestamp); !errors.Is(err, ErrTooLarge) || len(fetched.pairs) != 2 {
		t.Errorf("fetched %d rows with error %v, expected 2 and ErrTooLarge", len(fetched.pairs), err)
	}
	whole := protocol.Cursor{Span: kvkey.PrefixSpan(testPrefix), Limit: keyCount}
	if err := table.Fetch(&fetched, nil, []protocol.Cursor{whole}, hlc.MaxTimestamp); err != nil {
		t.Errorf("a single cursor, which cannot be divided, got %v", err)
	}
}
