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

	"regionsql/internal/base/background"
	"regionsql/internal/testutil"
)

func TestOnlyTablesArePacedAndLessAsDebtGrows(t *testing.T) {
	for _, test := range []struct {
		name                       string
		sublevelCount, waiterCount int
		hasQueuedMemTable          bool
		expectedPause              time.Duration
	}{
		{name: "1.sst", expectedPause: 8 * background.MinPause},
		{name: "1.sst", sublevelCount: targetSublevelCount + 1, expectedPause: 4 * background.MinPause},
		{name: "1.sst", sublevelCount: backlogSublevelCount - 1, expectedPause: background.MinPause},
		{name: "1.sst", waiterCount: 1, expectedPause: background.MinPause},
		{name: "1.sst", sublevelCount: backlogSublevelCount, waiterCount: 1},
		{name: "1.sst", hasQueuedMemTable: true},
		{name: "MANIFEST"},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := &pacedFS{FS: vfs.NewMem(), cpu: background.NewCPUBucket(), computePause: func() time.Duration {
				return getTablePause(test.sublevelCount, test.hasQueuedMemTable)
			}}
			fileSystem.isOpened.Store(true)
			fileSystem.waiterCount.Store(int32(test.waiterCount))
			file, err := fileSystem.Create(test.name, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			var paused time.Duration
			for range 11 {
				time.Sleep(background.SliceDuration / 2)
				startedAt := time.Now()
				_, err := file.Write([]byte("block"))
				testutil.RequireNoError(t, err)
				paused += time.Since(startedAt)
			}
			testutil.RequireNoError(t, file.Close())
			if paused != 5*test.expectedPause {
				t.Errorf("%+v: five slices paused for %v", test, paused)
			}
		})
	}
}

func TestLongerSliceOfATableGetsALongerPause(t *testing.T) {
	for sliceCount, expectedPause := range map[time.Duration]time.Duration{
		1: time.Second, 3: 3 * time.Second, 100: maxSlicesPerPause * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			computePause := func() time.Duration { return time.Second }
			fileSystem := &pacedFS{FS: vfs.NewMem(), cpu: background.NewCPUBucket(), computePause: computePause}
			fileSystem.isOpened.Store(true)
			file, err := fileSystem.Create("1.sst", vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			defer file.Close()
			var pause time.Duration
			for range 2 {
				time.Sleep(sliceCount * background.SliceDuration)
				startedAt := time.Now()
				_, err := file.Write([]byte("block"))
				testutil.RequireNoError(t, err)
				pause = time.Since(startedAt)
			}
			if pause != expectedPause {
				t.Errorf("the pause after %d slices is %v, expected %v", sliceCount, pause, expectedPause)
			}
		})
	}
}

func TestWriterPausesOnlyUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, startedAt := openEngine(t, Options{}).Group(1), time.Now()
		store.SliceWrites(background.StartSchedule(3*(background.SliceDuration+background.MinPause), background.MinPause))
		for range 10 {
			store.Yield()
			time.Sleep(background.SliceDuration)
		}
		paused := time.Since(startedAt) - 10*background.SliceDuration
		if paused != 3*background.MinPause {
			t.Errorf("the writer paused for %v, expected three times %v", paused, background.MinPause)
		}
	})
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
