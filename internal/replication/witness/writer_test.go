package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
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

func TestPacedUpdatesOfManyLogsShareTheirSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t)
		const updateCount, groupCount = 1000, 20
		for i := range updateCount {
			s.Append(clusterid.GroupID(i%groupCount), Update{Closed: hlc.Timestamp(i + 1), Urgency: Paced})
			time.Sleep(time.Millisecond)
			if earlier := i - int(PacedSyncInterval/time.Millisecond); earlier >= 0 {
				if closed := s.GetProgress(clusterid.GroupID(earlier % groupCount)).Closed; closed <= hlc.Timestamp(earlier) {
					t.Fatalf("update %d is not synced after %v", earlier, PacedSyncInterval)
				}
			}
		}
		if count, limit := s.GetStatistics().SyncCount, uint64(updateCount*time.Millisecond/PacedSyncInterval)+1; count > limit {
			t.Errorf("got %d syncs, expected at most %d", count, limit)
		}
	})
}

func TestImmediateUpdateDoesNotWaitForAPacedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t)
		for _, update := range []Update{{Closed: 1}, {Closed: 2, Urgency: Paced}, {Closed: 3}} {
			s.Append(busyGroup, update)
			time.Sleep(time.Millisecond)
		}
		if closed, count := s.GetProgress(busyGroup).Closed, s.GetStatistics().SyncCount; closed != 3 || count != 2 {
			t.Errorf("got closed timestamp %d after %d syncs, expected 3 after 2", closed, count)
		}
	})
}
