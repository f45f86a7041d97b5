package storage

import (
	"crypto/rand"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/kvkey"
	"regionsql/internal/testutil"
)

// putRandomRows writes rowCount incompressible rows of 1 KiB, with the keys first, first + 100 and so on.
func putRandomRows(t *testing.T, store *GroupStore, first, rowCount uint64) {
	batch, row := store.NewBatch(), make([]byte, 1<<10)
	for number := range rowCount {
		rand.Read(row)
		batch.Put(binary.BigEndian.AppendUint64(make([]byte, kvkey.IndexPrefixLength), first+100*number), 1, row)
	}
	testutil.RequireNoError(t, batch.Commit())
}

func TestCompactionWaitsForDiskSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeBytes atomic.Uint64
		engine, err := Open(Options{MeasureDisk: func() (uint64, uint64) { return freeBytes.Load(), 256 << 20 }})
		testutil.RequireNoError(t, err)
		defer engine.Close()
		for first := range uint64(targetSublevelCount + 1) {
			putRandomRows(t, engine.Group(2), first, 300)
			testutil.RequireNoError(t, engine.Flush())
		}
		for _, hasSpace := range []bool{false, true} {
			time.Sleep(3 * time.Second)
			isCompacted := engine.db.Metrics().Levels[0].Sublevels < targetSublevelCount
			if isCompacted != hasSpace || engine.hasFailed() {
				t.Fatalf("with %d bytes free, compacted = %t and failed = %t", freeBytes.Load(), isCompacted, engine.hasFailed())
			}
			freeBytes.Store(1 << 30)
		}
		if byteCount := engine.Stats().DiskBytes; byteCount > 3<<20 {
			t.Errorf("the store takes %d bytes for 2 MiB of rows", byteCount)
		}
	})
}

func TestFailedFlushIsRetriedAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxAttemptCount = 100
		var attemptCount atomic.Int32
		engine, err := Open(Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && attemptCount.Add(1) < maxAttemptCount {
				return errorfs.ErrInjected
			}
			return nil
		}))})
		testutil.RequireNoError(t, err)
		defer engine.Close()
		if engine.Flush() == nil {
			t.Error("the flush succeeded without a file")
		}
		time.Sleep(5 * time.Second)
		if count := attemptCount.Load(); count >= maxAttemptCount {
			t.Errorf("the flush was attempted %d times within 5 s", count)
		}
	})
}

func TestImportCountsItsFilesAndFreesTheOldOnes(t *testing.T) {
	engine, err := Open(Options{})
	testutil.RequireNoError(t, err)
	defer engine.Close()
	putRandomRows(t, engine.Group(2), 0, 100)
	putRandomRows(t, engine.Group(3), 0, 1000)
	testutil.RequireNoError(t, engine.Flush())
	export, err := engine.Group(2).Export()
	testutil.RequireNoError(t, err)
	chunk, err := export.Next()
	testutil.RequireNoError(t, err)
	export.Close()
	destination, err := engine.Group(3).NewImport()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, destination.Write(chunk))
	if byteCount := engine.CountImportBytes(); byteCount < 90<<10 {
		t.Errorf("an import of 100 KiB counts %d bytes", byteCount)
	}
	testutil.RequireNoError(t, destination.Commit())
	byteCount, err := engine.Group(3).EstimateBytes(allIndexes)
	if err != nil || byteCount > 200<<10 || engine.CountImportBytes() != 0 {
		t.Errorf("after an import of 100 KiB the group takes %d bytes and imports %d, with error %v",
			byteCount, engine.CountImportBytes(), err)
	}
}
