package storage

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/testutil"
)

func TestOnlyTablesArePacedAndOnlyWithoutBacklog(t *testing.T) {
	for _, test := range []struct {
		name               string
		hasBacklog         bool
		expectedPauseCount time.Duration
	}{{"1.sst", false, 5}, {"1.sst", true, 0}, {"MANIFEST", false, 0}} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := &pacedFS{FS: vfs.NewMem(), hasBacklog: func() bool { return test.hasBacklog }}
			fileSystem.isOpened.Store(true)
			file, err := fileSystem.Create(test.name, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			var paused time.Duration
			for range 10 {
				time.Sleep(pacingInterval / 2)
				startedAt := time.Now()
				_, writeErr := file.Write([]byte("block"))
				paused, err = paused+time.Since(startedAt), errors.Join(err, writeErr)
			}
			if testutil.RequireNoError(t, errors.Join(err, file.Close())); paused != test.expectedPauseCount*pacingInterval {
				t.Errorf("%+v: the writes paused for %v", test, paused)
			}
		})
	}
}

func TestOpenDoesNotWaitForCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		db, err := pebble.Open("", &pebble.Options{FS: fileSystem, FormatMajorVersion: pebbleFormat, Merger: deltaMerger,
			DisableWAL: true, DisableAutomaticCompactions: true})
		testutil.RequireNoError(t, err)
		for range targetSublevelCount + 1 {
			testutil.RequireNoError(t, errors.Join(db.Set(formatVersionKey, []byte{formatVersion}, pebble.NoSync), db.Flush()))
		}
		testutil.RequireNoError(t, db.Close())

		startedAt := time.Now()
		engine := openEngine(t, Options{FS: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				time.Sleep(time.Second)
			}
			return nil
		}))})
		if elapsed := time.Since(startedAt); elapsed >= time.Second {
			t.Errorf("Open took %v, so it waited for a table to be created", elapsed)
		}
		if time.Sleep(2 * time.Second); engine.Stats().ReadAmplification != 1 {
			t.Errorf("the read amplification is %d, expected 1 after a compaction", engine.Stats().ReadAmplification)
		}
	})
}
