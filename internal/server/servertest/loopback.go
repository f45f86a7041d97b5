package servertest

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/server"
)

// StartOnLoopback starts a node on free TCP ports, outside virtual time. It stops when the test ends.
func StartOnLoopback(t testing.TB, config server.Config) *server.Server {
	t.Helper()
	const anyPort = "127.0.0.1:0"
	config.ListenAddress = anyPort
	config.SQLAddress = anyPort
	config.HTTPAddress = anyPort
	config.RootPassword = RootPassword
	config.Scheduler = eventlooptest.NewScheduler(t, 2)
	node, err := server.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := node.Close(); err != nil {
			t.Errorf("the node had stopped: %v", err)
		}
	})
	return node
}

// GetSQLURL returns the URL of the role root at a node of StartOnLoopback.
func GetSQLURL(node *server.Server) string {
	return fmt.Sprintf("postgres://root:%s@%s/defaultdb", RootPassword, node.SQLAddress())
}

// ConnectOnLoopback waits until node is ready, and opens a connection that is closed when the test ends.
func ConnectOnLoopback(t testing.TB, node *server.Server) *pgx.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := node.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}
	connection, err := pgx.Connect(ctx, GetSQLURL(node))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}
