package storage

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
