package storage

import (
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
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
