package storage

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/testutil"
)

// These tests pin the behaviour of Pebble that journal/design/dependency-contracts.md relies on.

// No file operation is slow here: compactions are cancelled for lack of space, so level 0 reaches its limit.
func TestWriteStallIsMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeBytes atomic.Uint64
		engine, err := Open(Options{MeasureDisk: func() (uint64, uint64) { return freeBytes.Load(), 256 << 20 }})
		testutil.RequireNoError(t, err)
		defer engine.Close()
		written := make(chan struct{})
		go func() {
			defer close(written)
			for first := range uint64(engine.pebbleOptions.L0StopWritesThreshold + 1) {
				putRandomRows(t, engine.Group(2), first, 200)
				testutil.RequireNoError(t, engine.Flush())
			}
		}()
		time.Sleep(10 * time.Second)
		if stall := engine.MeasureStall(); stall < 3*time.Second {
			t.Errorf("got a stall of %v with %d sublevels, expected at least 3s", stall, engine.db.Metrics().Levels[0].Sublevels)
		}
		freeBytes.Store(1 << 30)
		<-written
		if stall := engine.MeasureStall(); stall != 0 {
			t.Errorf("got a stall of %v after the compaction, expected none", stall)
		}
	})
}

func TestInspectionKeepsAndIgnoresADamagedOptionsFile(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine, err := Open(Options{FS: fileSystem, Directory: "store"})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, engine.Close())
	names, err := fileSystem.List("store")
	testutil.RequireNoError(t, err)
	path := "store/" + names[slices.IndexFunc(names, isOptionsFile)]
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write([]byte("[Options]\n  merger=damaged\n"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())

	_, err = ReadCheckpointIndexes(fileSystem, "store")
	testutil.RequireNoError(t, err)
	_, err = fileSystem.Stat(path)
	testutil.RequireNoError(t, err)
}

func TestTablesOfAnotherMergerAreRejected(t *testing.T) {
	fileSystem := vfs.NewMem()
	db, err := pebble.Open("store", &pebble.Options{FS: fileSystem, FormatMajorVersion: pebbleFormat})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, db.Set(formatVersionKey, []byte{formatVersion}, nil))
	testutil.RequireNoError(t, db.Flush())
	testutil.RequireNoError(t, db.Close())
	if _, err := Open(Options{FS: fileSystem, Directory: "store"}); err == nil || !strings.Contains(err.Error(), "unknown merger") {
		t.Errorf("got %v, expected an unknown merger", err)
	}
}

func TestFinishResetsTheFilterWriter(t *testing.T) {
	policy := boundedFilterPolicy{bloomBitsPerKey}
	reused, fresh := policy.NewWriter(pebble.TableFilter), policy.NewWriter(pebble.TableFilter)
	for number := range maxFilteredKeys + 1 {
		reused.AddKey(makeKey(number))
	}
	reused.Finish(nil)
	reused.AddKey(makeKey(1))
	fresh.AddKey(makeKey(1))
	if actual, expected := reused.Finish(nil), fresh.Finish(nil); !bytes.Equal(actual, expected) {
		t.Errorf("a reused writer built the filter %x, expected %x", actual, expected)
	}
}
