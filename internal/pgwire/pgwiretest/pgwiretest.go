// Package pgwiretest runs a SQL engine behind a protocol server, for tests that use a real client.
package pgwiretest

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire"
	"regionsql/internal/sql"
	"regionsql/internal/sql/exec"
	"regionsql/internal/transport/memnet"
)

// Password is that of the role root.
const Password = "secret"

// Options configure a Node. The zero value is a node with its own empty kvtest.Store.
type Options struct {
	Engine sql.Config
	Server pgwire.Config
	// UsesTCP selects a loopback socket on an event loop over an in-memory network, which works
	// under testing/synctest.
	UsesTCP bool
}

// Node is a running server.
type Node struct {
	Engine *sql.Engine
	Server *pgwire.Server
	// URL connects as root. Without UsesTCP it works only through Dial.
	URL  string
	Dial func(ctx context.Context) (net.Conn, error)
}

// Start returns a node that stops when the test ends.
func Start(t testing.TB, options Options) *Node {
	t.Helper()
	if options.Engine.Store == nil {
		options.Engine.Store = kvtest.NewStore()
	}
	if options.Engine.CreateTemporaryFile == nil {
		options.Engine.CreateTemporaryFile = func() (exec.TemporaryFile, error) { return &memoryFile{}, nil }
	}
	node := &Node{Engine: sql.NewEngine(options.Engine)}
	t.Cleanup(node.Engine.Close)
	if err := node.Engine.Bootstrap(t.Context(), Password); err != nil {
		t.Fatal(err)
	}
	listener, err := node.listen(options.UsesTCP)
	if err != nil {
		t.Fatal(err)
	}
	if options.UsesTCP {
		options.Server.Scheduler = eventlooptest.NewScheduler(t, 1)
	}
	options.Server.Engine = node.Engine
	node.Server = pgwire.NewServer(options.Server)
	t.Cleanup(node.Server.Close)
	go node.Server.Serve(listener)
	node.URL = "postgres://root:" + Password + "@" + listener.Addr().String() + "/defaultdb?sslmode=disable"
	return node
}

func (n *Node) listen(usesTCP bool) (listener net.Listener, err error) {
	if usesTCP {
		n.Dial = func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
		}
		return net.Listen("tcp", "127.0.0.1:0")
	}
	network := memnet.New(1)
	n.Dial = func(ctx context.Context) (net.Conn, error) {
		return network.Host("client").Dial(ctx, listener.Addr().String())
	}
	return network.Host("127.0.0.1").Listen("127.0.0.1:5432")
}

// NewConfig returns the configuration of a connection as root.
func (n *Node) NewConfig(t testing.TB) *pgx.ConnConfig {
	t.Helper()
	config, err := pgx.ParseConfig(n.URL)
	if err != nil {
		t.Fatal(err)
	}
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return n.Dial(ctx) }
	return config
}

// Connect returns a connection as root that closes when the test ends.
func (n *Node) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	connection, err := pgx.ConnectConfig(t.Context(), n.NewConfig(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// memoryFile is an exec.TemporaryFile.
type memoryFile struct{ bytes.Buffer }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.Bytes()).ReadAt(buffer, offset)
}

func (f *memoryFile) Close() error { return nil }
