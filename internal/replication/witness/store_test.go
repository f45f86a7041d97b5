package witness

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

const (
	testSegmentSize                   = 8 << 10
	idleGroup       clusterid.GroupID = 2
	busyGroup       clusterid.GroupID = 3
)

type testStore struct {
	*Store
	t       *testing.T
	disk    *vfs.MemFS
	stopped chan error
}

func openTestStore(t *testing.T) *testStore {
	s := &testStore{t: t, disk: vfs.NewCrashableMem(), stopped: make(chan error)}
	s.openAndRun()
	t.Cleanup(s.stopAndClose)
	return s
}

func (s *testStore) openAndRun() {
	store, err := Open(Options{
		Log: wal.Options{FS: s.disk, Directory: "/witness", SegmentSize: testSegmentSize}, OnSync: func([]Progress) {},
	})
	testutil.RequireNoError(s.t, err)
	s.Store = store
	go func() { s.stopped <- store.RunWriter() }()
}

func (s *testStore) stopAndClose() {
	s.Stop()
	testutil.RequireNoError(s.t, errors.Join(<-s.stopped, s.Close()))
}

// cutPower restarts the store with a random half of its unsynced writes.
func (s *testStore) cutPower(random *rand.Rand) {
	s.disk = s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	s.stopAndClose()
	s.openAndRun()
}

// buildEntry makes every seventh entry nil.
func buildEntry(group clusterid.GroupID, index uint64) []byte {
	if index%7 == 0 {
		return nil
	}
	return bytes.Repeat(fmt.Appendf(nil, "%d:%d,", group, index), 20)
}

// appendEntries closes the timestamp that equals the last index.
func (s *testStore) appendEntries(group clusterid.GroupID, previousIndex, count uint64) {
	update := Update{PreviousIndex: previousIndex, Closed: hlc.Timestamp(previousIndex + count)}
	for i := range count {
		update.Entries = append(update.Entries, buildEntry(group, previousIndex+1+i))
	}
	if !s.Append(group, update) {
		s.t.Fatalf("group %d refused the entries after %d", group, previousIndex)
	}
}

func (s *testStore) compactWithQuota(quotaBytes int) {
	testutil.RequireNoError(s.t, s.Compact(func(int) int { return quotaBytes }))
}

// checkEntries requires Read to return exactly what Describe lists.
func (s *testStore) checkEntries() {
	s.t.Helper()
	for group, state := range s.Describe() {
		for _, r := range state.Ranges {
			index := r.FirstIndex
			for index <= r.LastIndex {
				entries, closed, err := s.Read(group, index, 500)
				testutil.RequireNoError(s.t, err)
				for _, data := range entries {
					if expected := buildEntry(group, index); !bytes.Equal(data, expected) || (data == nil) != (expected == nil) {
						s.t.Fatalf("entry %d of group %d is %q", index, group, data)
					}
					index++
				}
				if closed != hlc.Timestamp(index-1) {
					s.t.Fatalf("entry %d of group %d has the closed timestamp %d", index-1, group, closed)
				}
			}
			for _, outside := range []uint64{r.FirstIndex - 1, index} {
				if _, _, err := s.Read(group, outside, 1); !errors.Is(err, ErrNotRetained) {
					s.t.Fatalf("got error %v for entry %d outside %+v", err, outside, r)
				}
			}
		}
	}
}

func TestSyncedEntriesSurviveCompactionAndPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 0)), openTestStore(t)
		// required holds the synced indexes that no checkpoint has covered.
		required := map[clusterid.GroupID][]uint64{}
		for range 400 {
			group := clusterid.GroupID(2 + random.IntN(3))
			lastIndex := s.GetAcceptedRange(group).LastIndex
			switch operation := random.IntN(40); {
			case operation < 15:
				s.appendEntries(group, lastIndex-min(lastIndex, random.Uint64N(3)), random.Uint64N(20))
			case operation < 20:
				s.appendEntries(group, lastIndex, 1)
				<-s.StartSync()
				required[group] = append(required[group], lastIndex+1)
			case operation < 21:
				s.appendEntries(group, lastIndex+5, 2)
			case operation < 22:
				s.Drop(group)
				delete(required, group)
			case operation < 29 && group != idleGroup:
				checkpoint := lastIndex - min(lastIndex, random.Uint64N(10))
				s.SetCheckpoints(group, lastIndex, checkpoint)
				required[group] = slices.DeleteFunc(required[group], func(index uint64) bool { return index <= checkpoint })
			case operation < 38:
				s.compactWithQuota(1 << 30)
			default:
				s.cutPower(random)
				s.checkEntries()
			}
			for _, index := range required[group] {
				if _, _, err := s.Read(group, index, 1); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
	}
}

func TestIdleLogDoesNotRetainTheFilesOfOthers(t *testing.T) {
	s := openTestStore(t)
	s.appendEntries(idleGroup, 0, 3)
	for index := uint64(0); index < 3000; index += 10 {
		s.appendEntries(busyGroup, index, 10)
		s.SetCheckpoints(busyGroup, index)
		<-s.StartSync()
		s.compactWithQuota(1 << 30)
	}
	if fileCount, _ := s.file.MeasureFrom(0); fileCount > minCompactedFileCount+1 {
		t.Errorf("the store has %d files", fileCount)
	}
	s.cutPower(rand.New(rand.NewPCG(1, 0)))
	s.checkEntries()
	if r, expected := s.Describe()[idleGroup].GetLastRange(), (Range{1, 3, 3, true}); r != expected {
		t.Errorf("the idle log is %+v, expected %+v", r, expected)
	}
}

func TestFullLogKeepsItsEntriesAndResumesForANewStandby(t *testing.T) {
	s := openTestStore(t)
	s.appendEntries(idleGroup, 0, 3)
	for index := uint64(0); index < 100; index += 10 {
		s.appendEntries(busyGroup, index, 10)
	}
	<-s.StartSync()
	sizeBytes := s.Describe()[busyGroup].SizeBytes
	expectState := func(quotaBytes int, isFull bool) {
		t.Helper()
		s.compactWithQuota(quotaBytes)
		isAccepted := s.Append(busyGroup, Update{PreviousIndex: 100})
		<-s.StartSync()
		states := s.Describe()
		busy, idle := states[busyGroup], states[idleGroup]
		if !busy.IsOverQuota || idle.IsOverQuota || idle.IsFull || busy.IsFull != isFull || isAccepted == isFull ||
			busy.Ranges[0] != (Range{1, 100, 100, true}) {
			t.Errorf("got %+v and isAccepted = %t, expected the entries 1 to 100 and IsFull = %t", states, isAccepted, isFull)
		}
		s.checkEntries()
	}
	expectState(sizeBytes*2/3, false)
	expectState(sizeBytes/4, true)
	s.SetCheckpoints(busyGroup, 0, 150)
	expectState(sizeBytes/4, false)
	s.appendEntries(busyGroup, 150, 100)
	<-s.StartSync()
	expectState(sizeBytes/4, true)
}

func TestReportedTimestampOutlastsTheEntriesOfItsRange(t *testing.T) {
	s := openTestStore(t)
	s.appendEntries(busyGroup, 0, 40)
	s.appendEntries(busyGroup, 60, 30)
	for _, step := range []struct {
		checkpoint uint64
		expected   []Range
	}{
		{41, []Range{{41, 40, 40, true}, {61, 90, 90, false}}},
		{70, []Range{{71, 90, 90, true}}},
	} {
		s.SetCheckpoints(busyGroup, step.checkpoint)
		<-s.StartSync()
		if ranges := s.Describe()[busyGroup].Ranges; !slices.Equal(ranges, step.expected) {
			t.Errorf("got %+v after checkpoint %d, expected %+v", ranges, step.checkpoint, step.expected)
		}
	}
}

func TestRangeIsReportedOnlyIfItContinuesACheckpoint(t *testing.T) {
	for checkpoint, expected := range map[uint64]hlc.Timestamp{59: 0, 60: 100, 100: 100, 101: 0} {
		s := openTestStore(t)
		s.appendEntries(busyGroup, 60, 40)
		s.SetCheckpoints(busyGroup, 0, checkpoint)
		<-s.StartSync()
		if closed := s.GetProgress(busyGroup).Closed; closed != expected {
			t.Errorf("the entries 61 to 100 are reported through %d after checkpoint %d, expected %d", closed, checkpoint, expected)
		}
	}
}

func TestStoreThatOpensAfterAnyDamageHasEachEntryThatItDescribes(t *testing.T) {
	s := openTestStore(t)
	for index := uint64(0); index < 150; index += 10 {
		s.appendEntries(busyGroup, index, 10)
		<-s.StartSync()
	}
	files := disktest.ReadFiles(t, s.disk, "/witness")
	for _, path := range files.ListPaths() {
		for description, damaged := range files.ListDamages(path, 211) {
			store, err := Open(Options{Log: wal.Options{FS: damaged.CreateDisk(t), Directory: "/witness", SegmentSize: testSegmentSize}})
			if errors.Is(err, wal.ErrCorrupt) {
				continue
			}
			testutil.RequireNoError(t, err)
			entries, _, err := store.Read(busyGroup, 1, math.MaxInt)
			if described := store.Describe()[busyGroup].GetLastRange(); err != nil || uint64(len(entries)) != described.LastIndex {
				t.Errorf("%s: read %d entries of the range %+v: %v", description, len(entries), described, err)
			}
			for i, entry := range entries {
				if !bytes.Equal(entry, buildEntry(busyGroup, uint64(i+1))) {
					t.Errorf("%s: entry %d is %q", description, i+1, entry)
				}
			}
			testutil.RequireNoError(t, store.Close())
		}
	}
}

func FuzzReplay(f *testing.F) {
	seed := codec.Append([]byte{kindEntries}, &entriesRecord{group: 2, entries: [][]byte{nil, []byte("entry")}})
	f.Add(codec.Append(append(seed, kindState), &stateRecord{group: 2, ranges: []Range{{1, 2, 3, true}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		s := storeReplay{&Store{logs: map[clusterid.GroupID]*groupLog{}}, map[batchEnd]uint64{}}
		err := s.replayFrame(wal.Position{}, frame)
		if err == nil {
			err = s.finishReplay()
		}
		if err != nil && !errors.Is(err, wal.ErrCorrupt) {
			t.Errorf("error %v is not wal.ErrCorrupt", err)
		}
	})
}
