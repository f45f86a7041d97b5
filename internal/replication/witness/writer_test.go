package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/storage/wal"
	"regionsql/internal/testutil"
)

func TestReportOmitsEntriesThatArriveDuringItsSync(t *testing.T) {
	store, err := Open(Options{Log: wal.Options{FS: vfs.NewMem(), Directory: "/witness", SegmentSize: testSegmentSize}})
	testutil.RequireNoError(t, err)
	defer store.Close()
	s := &testStore{Store: store, t: t}
	s.appendEntries(busyGroup, 0, 1)
	var synced frame
	s.takeFrame(&synced)
	s.appendEntries(busyGroup, 1, 1)
	testutil.RequireNoError(t, s.file.Append(synced.payload))
	s.finishFrame(&synced)
	if len(synced.progress) != 1 || synced.progress[0].Closed != 1 {
		t.Errorf("the report is %+v, expected only the closed timestamp 1", synced.progress)
	}
}
