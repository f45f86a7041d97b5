package recovery_test

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const byRow = "locality = 'regional_by_row', region_column = 'region'"

func runInVirtualTime(t *testing.T, options servertest.Options, test func(*testing.T, *servertest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, servertest.Start(t, options)) })
}

func expectTrue(t *testing.T, connection *pgx.Conn, queries ...string) {
	t.Helper()
	for _, query := range queries {
		servertest.WaitUntilTrue(t, connection, 0, query)
	}
}

func expectRefusal(t *testing.T, connection *pgx.Conn, statement, expected string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statement)
	testutil.ExpectError(t, err, expected)
}

// waitUntilJoined does not wait for readiness, which a node lacks while its groups have no quorum.
func waitUntilJoined(t *testing.T, cluster *servertest.Cluster, ids ...kv.NodeID) {
	t.Helper()
	for _, id := range ids {
		servertest.WaitUntil(t, time.Minute, func() error {
			if cluster.GetServer(id).Placement() == nil {
				return fmt.Errorf("node %d has not joined", id)
			}
			return nil
		})
	}
}

func wipeAndRestart(t *testing.T, cluster *servertest.Cluster, ids ...kv.NodeID) {
	t.Helper()
	for _, id := range ids {
		cluster.Wipe(id)
	}
	cluster.Restart(ids...)
	waitUntilJoined(t, cluster, ids...)
}

// requireOutput runs a recovery through node, whose output must match each of patterns.
func requireOutput(t *testing.T, cluster *servertest.Cluster, node kv.NodeID, options servertest.RecoverOptions,
	patterns ...string) {
	t.Helper()
	options.Timeout = 2 * time.Minute
	output, err := cluster.Recover(t.Context(), node, options)
	testutil.RequireNoError(t, err)
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("the output does not match %q:\n%s", pattern, output)
		}
	}
}

func acceptLoss(name string) servertest.RecoverOptions {
	return servertest.RecoverOptions{Name: name, AcceptsDataLoss: true}
}

func takeBackup(t *testing.T, connection *pgx.Conn, options string) []byte {
	t.Helper()
	var data bytes.Buffer
	_, err := connection.PgConn().CopyTo(t.Context(), &data, "COPY regionsql.backup TO STDOUT "+options)
	testutil.RequireNoError(t, err)
	return data.Bytes()
}

func setBlocked(cluster *servertest.Cluster, first, second []kv.NodeID, isBlocked bool) {
	for _, a := range first {
		for _, b := range second {
			cluster.Network.SetBlocked(servertest.GetHost(a), servertest.GetHost(b), isBlocked)
			cluster.Network.SetBlocked(servertest.GetHost(b), servertest.GetHost(a), isBlocked)
		}
	}
}
