package transport

import (
	"context"
	"net"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/transport/socket"
)

// TCP is the operating system's network.
type TCP struct {
	// Scheduler, if set, polls the connections instead of the Go runtime.
	Scheduler *eventloop.Scheduler
}

// Listen implements Network.
func (n TCP) Listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{Control: socket.PreferBBR}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener, n.Scheduler}, nil
}

// Dial implements Network.
func (n TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Control: socket.PreferBBR}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return socket.MoveToLoop(connection, n.Scheduler, eventloop.High)
}

type tcpListener struct {
	net.Listener
	scheduler *eventloop.Scheduler
}

func (l tcpListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socket.MoveToLoop(connection, l.scheduler, eventloop.High)
}
