package servertest

import (
	"bytes"
	"context"
	"net"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/transport"
)

// PanicText makes the goroutine panic that reads it from a client or a publisher, on a node with InjectReadPanics.
const PanicText = "injected bug"

// InjectReadPanics is an Options.Configure.
func InjectReadPanics(_ clusterid.NodeID, config *server.Config) {
	config.ClientNetwork = panickingNetwork{config.ClientNetwork}
}

type (
	panickingNetwork    struct{ transport.Network }
	panickingListener   struct{ net.Listener }
	panickingConnection struct{ net.Conn }
)

func wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return panickingConnection{connection}, nil
}

func (n panickingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return panickingListener{listener}, err
}

func (n panickingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return wrapConnection(n.Network.Dial(ctx, address))
}

func (l panickingListener) Accept() (net.Conn, error) { return wrapConnection(l.Listener.Accept()) }

func (c panickingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if bytes.Contains(buffer[:length], []byte(PanicText)) {
		panic(PanicText)
	}
	return length, err
}
