package shaper

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/testutil"
	"regionsql/internal/transport/link"
)

// connectPair returns both ends of a connection from node 1 to node 2, and a function that
// changes the conditions of the direction from 2 to 1.
func connectPair(t *testing.T, conditions link.Conditions) (dialed, accepted net.Conn, setConditions func(link.Conditions)) {
	scheduler := eventlooptest.NewScheduler(t, 1)
	second := New(2, Routes{Conditions: []link.Conditions{1: conditions}}, 1, scheduler)
	listener, err := second.Listen("127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	first := New(1, Routes{Nodes: map[string]int{address: 2}, Conditions: []link.Conditions{2: conditions}}, 1, scheduler)
	dialed, err = first.Dial(t.Context(), address)
	testutil.RequireNoError(t, err)
	accepted, err = listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close(); first.Close(); second.Close() })
	transferByte(t, dialed, accepted)
	return dialed, accepted, func(next link.Conditions) { second.SetRoutes(Routes{Conditions: []link.Conditions{1: next}}) }
}

func transferByte(t *testing.T, from, to net.Conn) {
	t.Helper()
	_, err := from.Write([]byte{1})
	testutil.RequireNoError(t, err)
	_, err = to.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
}

func TestBothDirectionsAreDelayed(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Microsecond, 40 * time.Millisecond} {
		dialed, accepted, _ := connectPair(t, link.Conditions{Delay: delay})
		for _, ends := range [][2]net.Conn{{dialed, accepted}, {accepted, dialed}} {
			start := time.Now()
			transferByte(t, ends[0], ends[1])
			elapsed := time.Since(start)
			t.Logf("delay %v: delivered after %v", delay, elapsed)
			if elapsed < delay {
				t.Fail()
			}
		}
	}
}

func TestStreamIsIntactAndEndsAfterItsData(t *testing.T) {
	data := make([]byte, 3*link.WindowBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, conditions := range []link.Conditions{{}, {Delay: time.Millisecond}, {Delay: time.Millisecond, Loss: 0.05}, {Delay: shortDelay}} {
		dialed, accepted, _ := connectPair(t, conditions)
		go func() {
			_, _ = io.Copy(dialed, io.LimitReader(bytes.NewReader(data), int64(len(data))))
			dialed.Close()
		}()
		if received, err := io.ReadAll(accepted); err != nil || !bytes.Equal(received, data) {
			t.Errorf("%+v: received %d of %d bytes, %v", conditions, len(received), len(data), err)
		}
	}
}

func TestShortDelayNeedsNoSecondStepOfTheSender(t *testing.T) {
	dialed, accepted, _ := connectPair(t, link.Conditions{Delay: time.Millisecond})
	dialed.(*connection).shaper.Close()
	testutil.RequireNoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
	transferByte(t, dialed, accepted)
}

func TestReadReturnsAllArrivedRecordsAndNoLaterOne(t *testing.T) {
	now := time.Now()
	records := appendRecord(appendRecord(nil, []byte("first "), now), []byte("second"), now)
	records = appendRecord(records, []byte("later"), now.Add(time.Hour))
	buffer := make([]byte, len(records))
	count, err := newArrivalReader(bytes.NewReader(records)).Read(buffer)
	if received := string(buffer[:count]); err != nil || received != "first second" {
		t.Errorf(`Read returned %q, %v; expected "first second"`, received, err)
	}
}

func TestPartitionHoldsDataAndCloseUntilHealed(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond} {
		checkPartition(t, link.Conditions{Delay: delay})
	}
}

func checkPartition(t *testing.T, conditions link.Conditions) {
	dialed, accepted, setConditions := connectPair(t, conditions)
	setConditions(link.Conditions{Blocked: true})
	_, err := accepted.Write([]byte("held"))
	testutil.RequireNoError(t, errors.Join(err, accepted.Close(), dialed.SetReadDeadline(time.Now().Add(50*time.Millisecond))))
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read across a partition = %v, expected a timeout", err)
	}
	testutil.RequireNoError(t, dialed.SetReadDeadline(time.Time{}))
	setConditions(conditions)
	if received, err := io.ReadAll(dialed); string(received) != "held" {
		t.Errorf("received %q, %v after healing", received, err)
	}
}
