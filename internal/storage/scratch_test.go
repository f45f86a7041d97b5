package storage

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/testutil"
)

func TestScratchMapsShareTheMemoryLimit(t *testing.T) {
	const limitBytes = 1 << 30
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "store"})
	testutil.RequireNoError(t, err)
	defer engine.Close()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	// The second round would get fewer maps if the first had not released its memory.
	for range 2 {
		var scratches []*Scratch
		totalBytes := 0
		scratch, err := engine.NewScratch()
		for ; err == nil && totalBytes <= limitBytes; scratch, err = engine.NewScratch() {
			scratches, totalBytes = append(scratches, scratch), totalBytes+scratch.memoryBytes
		}
		if pgerror.GetCode(err) != pgerrcode.OutOfMemory || len(scratches) < 50 {
			t.Errorf("%d maps have %d bytes and the next got %v, expected 53200 after at least 50",
				len(scratches), totalBytes, err)
		}
		for _, scratch := range scratches {
			testutil.RequireNoError(t, scratch.Close())
		}
	}
}

func TestScratchReadsManyAppendsWithLinearAllocation(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "store"})
	testutil.RequireNoError(t, err)
	defer engine.Close()
	scratch, err := engine.NewScratch()
	testutil.RequireNoError(t, err)
	defer scratch.Close()
	key, expected := []byte("key"), []byte(nil)
	for index := range 1000 {
		data := bytes.Repeat([]byte{byte(index)}, 500)
		testutil.RequireNoError(t, scratch.Append(key, data))
		expected = append(expected, data...)
	}
	for _, reverse := range []bool{false, true} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		isEqual := false
		testutil.RequireNoError(t, scratch.Scan(kv.PrefixSpan(key), reverse, func(_, value []byte) bool {
			isEqual = bytes.Equal(value, expected)
			return true
		}))
		runtime.ReadMemStats(&after)
		if byteCount := after.TotalAlloc - before.TotalAlloc; !isEqual || byteCount > 50*uint64(len(expected)) {
			t.Errorf("reverse=%t: isEqual=%t, and %d bytes were allocated for a value of %d", reverse, isEqual, byteCount,
				len(expected))
		}
	}
}
