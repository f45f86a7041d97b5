package socket

import (
	"io"
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/testutil"
)

func connectOnLoop(t *testing.T, scheduler *eventloop.Scheduler) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	moveToLoop := func(connection net.Conn, err error) net.Conn {
		testutil.RequireNoError(t, err)
		moved, err := MoveToLoop(connection, scheduler, eventloop.High)
		testutil.RequireNoError(t, err)
		return moved
	}
	return moveToLoop(net.Dial("tcp", listener.Addr().String())), moveToLoop(listener.Accept())
}

func TestLoopConnMeetsTheContractOfNetConn(t *testing.T) {
	scheduler := eventlooptest.NewScheduler(t, 1)
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialed, accepted := connectOnLoop(t, scheduler)
		return dialed, accepted, func() { dialed.Close(); accepted.Close() }, nil
	})
}

// The last data and the end of the stream can arrive in one event.
func TestShortReadDoesNotHideTheEndOfTheStream(t *testing.T) {
	scheduler := eventlooptest.NewScheduler(t, 1)
	for range 100 {
		dialed, accepted := connectOnLoop(t, scheduler)
		scheduler.RunTask(func() {
			scheduler.StartTask(func() {
				_, _ = dialed.Write([]byte("last"))
				dialed.Close()
			})
			if data, err := io.ReadAll(accepted); string(data) != "last" || err != nil {
				t.Errorf("read %q with error %v", data, err)
			}
		})
		accepted.Close()
	}
}
