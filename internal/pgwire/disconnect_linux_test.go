package pgwire_test

import (
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"regionsql/internal/pgwire"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const clientTimeout = time.Second

func startNodeWithClientTimeout(t *testing.T) *pgwiretest.Node {
	t.Parallel()
	return pgwiretest.Start(t, pgwiretest.Options{UsesTCP: true, Server: pgwire.Config{ClientTimeout: clientTimeout}})
}

// dropIncomingPackets makes the client's socket as silent as that of a machine without power.
func dropIncomingPackets(t *testing.T, connection *pgx.Conn) {
	socket := connection.PgConn().Conn().(*net.TCPConn)
	testutil.RequireNoError(t, socket.SetKeepAlive(false))
	raw, err := socket.SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	testutil.RequireNoError(t, err)
}

func TestVanishedClientReleasesItsLocks(t *testing.T) {
	t.Parallel()
	for name, hasOutput := range map[string]bool{"idle": false, "with unacknowledged output": true} {
		t.Run(name, func(t *testing.T) {
			node := startNodeWithClientTimeout(t)
			vanishing, other := node.Connect(t), node.Connect(t)
			createCounters(t, other)
			servertest.Execute(t, other, "SELECT pg_advisory_lock(1)")
			servertest.Execute(t, vanishing, "BEGIN; DELETE FROM t")
			if hasOutput {
				vanishing.PgConn().Frontend().Send(&pgproto3.Query{String: "SELECT pg_advisory_lock(1)"})
				testutil.RequireNoError(t, vanishing.PgConn().Frontend().Flush())
				servertest.WaitUntilTrue(t, other, time.Minute,
					"SELECT count(*) = 1 FROM pg_locks WHERE waitstart < clock_timestamp() - interval '0.3s'")
			}
			dropIncomingPackets(t, vanishing)
			servertest.Execute(t, other, "SELECT pg_advisory_unlock(1)")
			expectResponse(t, other, "SET lock_timeout = '1min'; DELETE FROM t", "SET | DELETE 2 | Ready I")
		})
	}
}

func TestClientThatIsSlowToReadStaysConnected(t *testing.T) {
	connection := startNodeWithClientTimeout(t).Connect(t)
	results := connection.PgConn().Exec(t.Context(), "SELECT repeat('x', 100000) FROM generate_series(1, 300)")
	time.Sleep(4 * clientTimeout)
	testutil.RequireNoError(t, results.Close())
}
