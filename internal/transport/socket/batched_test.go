package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/eventloop/eventlooptest"
)

// congestedConn accepts a random part of each TryWrite.
type congestedConn struct {
	Conn
	random *rand.Rand
}

func (c congestedConn) TryWrite(data []byte) (int, error) {
	return c.Conn.TryWrite(data[:min(c.random.IntN(maxDeferredBytes), len(data))])
}

func TestBatchedWritesArriveCompleteAndInOrder(t *testing.T) {
	scheduler := eventlooptest.NewScheduler(t, 2)
	dialed, accepted := connectOnLoop(t, scheduler)
	defer accepted.Close()
	expected := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	scheduler.StartTask(func() {
		defer dialed.Close()
		batched := NewBatchedConn(congestedConn{Wrap(dialed), rand.New(rand.NewPCG(1, 0))})
		random := rand.New(rand.NewPCG(2, 0))
		var buffer []byte
		for rest := expected; len(rest) > 0; rest = rest[len(buffer):] {
			buffer = append(buffer[:0], rest[:min(random.IntN(2*maxDeferredBytes), len(rest))]...)
			if _, err := batched.Write(buffer); err != nil {
				t.Error(err)
				return
			}
			if random.IntN(2) == 0 {
				eventloop.Sleep(t.Context(), 1000)
			}
		}
		if err := batched.FinishWrites(); err != nil {
			t.Error(err)
		}
	})
	if actual, err := io.ReadAll(accepted); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes that differ from the %d written, with error %v", len(actual), len(expected), err)
	}
}

func TestBatchedWriteReportsTheErrorOfItsPredecessor(t *testing.T) {
	scheduler := eventlooptest.NewScheduler(t, 1)
	dialed, accepted := connectOnLoop(t, scheduler)
	defer accepted.Close()
	dialed.Close()
	scheduler.RunTask(func() {
		batched := NewBatchedConn(Wrap(dialed))
		_, _ = batched.Write([]byte("first"))
		if _, err := batched.Write([]byte("second")); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the second write returned %v, expected %v", err, net.ErrClosed)
		}
	})
}
