package host

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

var (
	testGroup = &topology.Group{ID: 2, Partition: kvkey.Partition{Home: 1, Class: 1}, OwnsPartitionInitially: true}
	testKey   = append(kvkey.AppendIndexPrefix(nil, testGroup.Partition, 100, 1), "key"...)
)

// leasedLog is the log of a leader whose lease never ends.
type leasedLog struct{}

func (leasedLog) Wake()                             {}
func (leasedLog) HasLease() bool                    { return true }
func (leasedLog) Leader() clusterid.NodeID          { return 1 }
func (leasedLog) AwaitsVoters() bool                { return false }
func (leasedLog) LeadTime() time.Duration           { return 0 }
func (leasedLog) GetPublishedClosed() hlc.Timestamp { return 0 }
func (leasedLog) NoteRead()                         {}
func (leasedLog) NoteExportWait()                   {}
func (leasedLog) Preload([]byte) []byte             { return nil }
func (leasedLog) WakeUrgently()                     {}

func (leasedLog) GetFollowerLease() *protocol.FollowerLease { return nil }

// testLeader is a host that leads testGroup. Virtual time does not advance, so no background work runs.
type testLeader struct {
	*Replica
	storageErrors []error
}

func startLeader(t *testing.T, engine *storage.Engine) *testLeader {
	leader := new(testLeader)
	clock := hlc.NewClock(time.Millisecond)
	host := NewHost(Config{
		Node: 1, Clock: clock, Engine: engine, Transport: transporttest.Start(t, memnet.New(1), 1, clock),
		Logger:         slog.New(slog.DiscardHandler),
		OnStorageError: func(err error) { leader.storageErrors = append(leader.storageErrors, err) },
	})
	leader.Replica = host.AddReplica(testGroup)
	leader.SetLog(leasedLog{})
	if _, err := leader.Restore(nil); err != nil {
		t.Fatal(err)
	}
	leader.StartLeading()
	return leader
}

func openEngine(t *testing.T, fileSystem vfs.FS) *storage.Engine {
	engine, err := storage.Open(storage.Options{FS: fileSystem})
	if err != nil {
		t.Fatal(err)
	}
	return engine
}

// listRequests returns a snapshot read, a locking read and an escrow request for testKey.
func (l *testLeader) listRequests() []protocol.Request {
	delta := kvrow.NewRow(nil).AppendInt(1, -1)
	hold := &protocol.Hold{Total: delta}
	write := protocol.Write{Key: testKey, Kind: protocol.Add, Changed: kvrow.ColumnID(1).Set(), Value: delta, Hold: hold}
	return []protocol.Request{
		&protocol.ReadRequest{Group: testGroup.ID, Keys: [][]byte{testKey}, Timestamp: l.host.Clock.Now()},
		&protocol.ReadRequest{Group: testGroup.ID, Keys: [][]byte{testKey}, LockShared: true},
		&protocol.EscrowRequest{Group: testGroup.ID, Write: write},
	}
}

func (l *testLeader) expectStatusOfAllRequests(t *testing.T, expected protocol.Status) {
	t.Helper()
	responses := make(protocol.ResponseChannel, 1)
	for index, request := range l.listRequests() {
		l.host.serve(request, responses)
		if status := (<-responses).Status; status != expected {
			t.Errorf("request %d got status %d, expected %d", index, status, expected)
		}
	}
}

func TestUnreadableRowIsReportedAndNotTakenForAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failingReads := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Reads)}
		engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), failingReads))
		defer engine.Close()
		batch := engine.Group(testGroup.ID).NewBatch()
		batch.Put(testKey, 1, kvrow.NewRow(nil).AppendInt(1, 7))
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		leader := startLeader(t, engine)
		defer leader.host.Close()
		if err := engine.Flush(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()

		failingReads.On()
		defer failingReads.Off()
		leader.expectStatusOfAllRequests(t, protocol.NotLeader)
		if strings.Count(fmt.Sprint(leader.storageErrors), errorfs.ErrInjected.Error()) != 3 {
			t.Errorf("got storage errors %v, expected the injected one for each request", leader.storageErrors)
		}
	})
}

func TestS4ReplicaThatLacksAnEntryServesAndClosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, nil)
		defer engine.Close()
		leader := startLeader(t, engine)
		defer leader.host.Close()
		leader.StopLeading()
		leader.Apply(1, []byte{0xff})
		leader.Apply(2, nil)
		leader.StartLeading()

		if len(leader.storageErrors) != 1 || !errors.Is(leader.storageErrors[0], codec.ErrMalformed) {
			t.Errorf("got storage errors %v, expected one for the malformed entry", leader.storageErrors)
		}
		if index := leader.host.ListStatuses()[0].AppliedIndex; index != 0 {
			t.Errorf("got applied index %d, expected 0", index)
		}
		leader.expectStatusOfAllRequests(t, protocol.NotLeader)
		if _, closed := leader.TakeProposals(); closed != 0 {
			t.Errorf("the failed leader closed timestamp %d", closed)
		}
		// The entry may have held the prepare, so "aborted" would be a wrong answer.
		responses := make(protocol.ResponseChannel, 1)
		leader.host.serve(&protocol.QueryRequest{Group: testGroup.ID, SentAt: 1}, responses)
		if status := (<-responses).Status; status != protocol.NotLeader {
			t.Errorf("a query got status %d, expected NotLeader", status)
		}
	})
}

// Host.Close retries the waiting reads on another goroutine, which may run after the engine is closed.
func TestReadResumedAfterCloseReportsNoStorageError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, nil)
		leader := startLeader(t, engine)
		responses := make(protocol.ResponseChannel, 1)
		request := &protocol.ReadRequest{Keys: [][]byte{testKey}, Timestamp: leader.host.Clock.Now()}
		waiting := leader.state.NewRead(request, responses)
		leader.host.Close()
		if err := engine.Close(); err != nil {
			t.Fatal(err)
		}
		leader.runRead(waiting)
		if status := (<-responses).Status; status != protocol.NotLeader || len(leader.storageErrors) > 0 {
			t.Errorf("got status %d and storage errors %v, expected NotLeader and none", status, leader.storageErrors)
		}
	})
}
