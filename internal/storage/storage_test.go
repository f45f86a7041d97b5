package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

func openEngine(t testing.TB, options Options) *Engine {
	t.Helper()
	engine, err := Open(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, engine.Close()) })
	return engine
}

const testIndexPrefix = "testindex/"

func makeKey(number int) []byte { return fmt.Appendf(nil, testIndexPrefix+"%08d", number) }

func makeRow(value int64, paddingLength int) kvrow.Row {
	return makeDelta(value).AppendBytes(2, bytes.Repeat([]byte{byte(value)}, paddingLength))
}

func makeDelta(value int64) kvrow.Row { return kvrow.NewRow(nil).AppendInt(1, value) }

func writeRows(t testing.TB, store *GroupStore, rowCount int, index uint64) {
	t.Helper()
	batch := store.NewBatch()
	for number := range rowCount {
		batch.Put(makeKey(2*number), hlc.Timestamp(index), makeRow(int64(number), 100))
	}
	batch.SetFlushedThrough(hlc.Timestamp(index))
	batch.SetCheckpoint(index, []byte("checkpoint"))
	testutil.RequireNoError(t, batch.Commit())
}

func formatRow(key []byte, row kvrow.Row, timestamp hlc.Timestamp) string {
	return fmt.Sprintf("%s %d %q", key, timestamp, row)
}

func scanRows(t *testing.T, reader Reader, span kvkey.Span, reverse bool) (rows []string) {
	t.Helper()
	testutil.RequireNoError(t, reader.Scan(span, reverse, func(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool {
		rows = append(rows, formatRow(key, row, timestamp))
		return true
	}))
	return rows
}

func TestCrashKeepsDurableCheckpointWithItsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		engine := openEngine(t, Options{FS: fileSystem, Directory: "store"})
		store := engine.Group(7)
		writeRows(t, store, 10, 5)
		testutil.RequireNoError(t, engine.Flush())
		writeRows(t, store, 20, 9)
		if index := store.DurableIndex(); index != 5 {
			t.Fatalf("DurableIndex() = %d, expected 5", index)
		}
		recovered := openEngine(t, Options{FS: fileSystem.CrashClone(vfs.CrashCloneCfg{}), Directory: "store"}).Group(7)
		state, err := recovered.LoadState()
		testutil.RequireNoError(t, err)
		rowCount := len(scanRows(t, recovered, AllKeys, false))
		if state.Index != 5 || state.FlushedThrough != 5 || string(state.Checkpoint) != "checkpoint" || rowCount != 10 {
			t.Fatalf("recovered %+v with %d rows, expected index 5 with 10 rows", state, rowCount)
		}
	})
}

func copyGroup(t *testing.T, source, target *GroupStore) *Import {
	export, err := source.Export()
	testutil.RequireNoError(t, err)
	defer export.Close()
	writeRows(t, source, 1, export.Index+1)
	pending, err := target.NewImport()
	testutil.RequireNoError(t, err)
	for {
		chunk, err := export.Next()
		if err == io.EOF {
			return pending
		}
		testutil.RequireNoError(t, errors.Join(err, pending.Write(chunk)))
	}
}

func TestImportReplacesGroupDurably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		source, target := openEngine(t, Options{}).Group(2), openEngine(t, Options{FS: fileSystem}).Group(2)
		writeRows(t, source, 5000, 40)
		writeRows(t, target, 6000, 3)
		expected, removedKey := scanRows(t, source, AllKeys, false), makeKey(11000)
		snapshot := target.NewSnapshot()
		defer snapshot.Close()
		pending := copyGroup(t, source, target)
		loadPages(target, removedKey)
		if row, _, _ := target.Get(removedKey); row == nil {
			t.Fatal("the import took effect before Commit")
		}
		testutil.RequireNoError(t, pending.Commit())
		if row, _, _ := target.Get(removedKey); row != nil {
			t.Fatal("a cached row survived the import")
		}
		if row, _, _ := snapshot.Get(removedKey); row == nil {
			t.Fatal("the import changed an open snapshot")
		}
		recovered := openEngine(t, Options{FS: fileSystem.CrashClone(vfs.CrashCloneCfg{})}).Group(2)
		for _, store := range []*GroupStore{target, recovered} {
			if !slices.Equal(scanRows(t, store, AllKeys, false), expected) || store.DurableIndex() != 40 {
				t.Fatalf("the rows or the durable index %d differ from the export's", store.DurableIndex())
			}
		}
	})
}

func TestImportRejectsMalformedChunks(t *testing.T) {
	store := openEngine(t, Options{}).Group(1)
	for _, chunk := range []string{"", "\x02", "\x01\x05a", "\x01\x01a\x01b", "\x01\x01b\x0812345678\x01a\x0812345678"} {
		pending, err := store.NewImport()
		testutil.RequireNoError(t, err)
		if pending.Write([]byte(chunk)) == nil {
			t.Errorf("Write(%q) succeeded", chunk)
		}
		pending.Abort()
	}
}

func TestDestroyRemovesOnlyItsGroup(t *testing.T) {
	engine := openEngine(t, Options{})
	for id := range clusterid.GroupID(3) {
		writeRows(t, engine.Group(id+1), 10, 1)
	}
	testutil.RequireNoError(t, engine.Group(2).Destroy())
	groups, err := engine.ListGroups()
	testutil.RequireNoError(t, err)
	if !slices.Equal(groups, []clusterid.GroupID{1, 3}) {
		t.Fatalf("ListGroups() = %v, expected [1 3]", groups)
	}
}

func TestFlippedByteIsReportedAsCorruption(t *testing.T) {
	fileSystem := vfs.NewMem()
	var reported atomic.Bool
	engine := openEngine(t, Options{FS: fileSystem, OnError: func(err error) { reported.Store(IsCorruption(err)) }})
	writeRows(t, engine.Group(1), 1000, 1)
	testutil.RequireNoError(t, engine.Flush())
	names, err := fileSystem.List("")
	testutil.RequireNoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	file, err := fileSystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20000)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	err = engine.Group(1).Scan(AllKeys, false, func([]byte, kvrow.Row, hlc.Timestamp) bool { return true })
	if !IsCorruption(err) || !reported.Load() {
		t.Fatalf("Scan returned %v with reported=%t, expected corruption", err, reported.Load())
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	engine, err := Open(options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(engine.db.Set(formatVersionKey, []byte{99}, pebble.NoSync), engine.Flush(), engine.Close()))
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "format version") || IsCorruption(err) {
		t.Fatalf("Open returned %v, expected a format version error", err)
	}
}

// Damage must be reported as such, since the node then rebuilds the store rather than stop permanently.
func TestEveryFlippedByteIsHarmlessOrCorruption(t *testing.T) {
	original := vfs.NewCrashableMem()
	engine := openEngine(t, Options{FS: original})
	for index := range uint64(3) {
		writeRows(t, engine.Group(1), 3, index+1)
		testutil.RequireNoError(t, engine.Flush())
	}
	original = original.CrashClone(vfs.CrashCloneCfg{})
	names, err := original.List("")
	testutil.RequireNoError(t, err)
	for _, name := range names {
		info, err := original.Stat(name)
		testutil.RequireNoError(t, err)
		for offset := int64(0); offset < info.Size(); offset += 23 {
			damaged := original.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, name, offset)
			if err := checkStoredRows(damaged); err != nil && !IsCorruption(err) {
				t.Errorf("with byte %d of %s flipped: %v", offset, name, err)
			}
		}
	}
}

func flipByte(t *testing.T, fileSystem vfs.FS, name string, offset int64) {
	file, err := fileSystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	var data [1]byte
	_, readErr := file.ReadAt(data[:], offset)
	_, err = file.WriteAt([]byte{data[0] ^ 1<<(offset%8)}, offset)
	testutil.RequireNoError(t, errors.Join(readErr, err, file.Close()))
}

// checkStoredRows verifies that the rows of group 1 are those of its checkpoint.
func checkStoredRows(fileSystem vfs.FS) error {
	engine, err := Open(Options{FS: fileSystem})
	if err != nil {
		return err
	}
	defer engine.Close()
	state, err := engine.Group(1).LoadState()
	for number := 0; number < 3 && err == nil && state.Index > 0; number++ {
		row, timestamp, getErr := engine.Group(1).Get(makeKey(2 * number))
		if err = getErr; err == nil && (timestamp != state.FlushedThrough || !bytes.Equal(row, makeRow(int64(number), 100))) {
			err = fmt.Errorf("row %d does not match checkpoint %d", number, state.Index)
		}
	}
	return err
}
