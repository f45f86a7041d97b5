package host

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// Host.Close resumes waiting reads on another goroutine, which may run after the engine is closed.
func TestReadResumedAfterCloseReportsNoStorageError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open(storage.Options{})
		if err != nil {
			t.Fatal(err)
		}
		clock := hlc.NewClock(time.Millisecond)
		host := NewHost(Config{
			Node: 1, Clock: clock, Engine: engine, Transport: transporttest.Start(t, memnet.New(1), 1, clock),
			Logger: slog.New(slog.DiscardHandler), OnStorageError: func(err error) { t.Error(err) },
		})
		responses := make(protocol.ResponseChannel, 1)
		r := host.AddReplica(&topology.Group{ID: kv.GlobalGroup})
		request := &protocol.ReadRequest{Keys: [][]byte{kv.SchemaVersionKey}, Timestamp: clock.Now()}
		waiting := r.state.NewRead(request, responses)
		host.Close()
		if err := engine.Close(); err != nil {
			t.Fatal(err)
		}
		r.runRead(waiting)
		if status := (<-responses).Status; status != protocol.NotLeader {
			t.Errorf("got status %d, expected NotLeader", status)
		}
	})
}
