package recovery_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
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
func waitUntilJoined(t *testing.T, cluster *servertest.Cluster, ids ...clusterid.NodeID) {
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

func wipeAndRestart(t *testing.T, cluster *servertest.Cluster, ids ...clusterid.NodeID) {
	t.Helper()
	for _, id := range ids {
		cluster.Wipe(id)
	}
	cluster.Restart(ids...)
	waitUntilJoined(t, cluster, ids...)
}

// requireOutput runs a recovery through node, whose output must match each of patterns.
func requireOutput(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, options servertest.RecoverOptions,
	patterns ...string) {
	t.Helper()
	options.Timeout = 2 * time.Minute
	output, err := cluster.Recover(t.Context(), node, options)
	if err != nil {
		t.Fatalf("the recovery failed: %v. Its output is:\n%s", err, output)
	}
	expectMatches(t, output, patterns)
}

func expectMatches(t *testing.T, output string, patterns []string) {
	t.Helper()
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

func setBlocked(cluster *servertest.Cluster, first, second []clusterid.NodeID, isBlocked bool) {
	for _, a := range first {
		for _, b := range second {
			cluster.Network.SetBlocked(servertest.GetHost(a), servertest.GetHost(b), isBlocked)
			cluster.Network.SetBlocked(servertest.GetHost(b), servertest.GetHost(a), isBlocked)
		}
	}
}

func acceptPartial(name string) servertest.RecoverOptions {
	return servertest.RecoverOptions{Name: name, AcceptsDataLoss: true, AcceptsPartialTransactions: true}
}

// destroyOthers recovers the global group without the regions of all nodes but survivors.
func destroyOthers(cluster *servertest.Cluster, survivors ...clusterid.NodeID) servertest.RecoverOptions {
	options := acceptLoss("global")
	options.DestroyedRegions = slices.DeleteFunc(slices.Clone(cluster.Regions), func(region string) bool {
		return slices.ContainsFunc(cluster.ListNodes(region), func(node clusterid.NodeID) bool { return slices.Contains(survivors, node) })
	})
	return options
}

// requireRefusal is requireOutput for a recovery that must be refused, and fence nothing.
func requireRefusal(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, options servertest.RecoverOptions,
	patterns ...string) {
	t.Helper()
	registry := cluster.GetServer(node).Placement().Registry
	before := registry.Get()
	output, err := cluster.Recover(t.Context(), node, options)
	if err == nil || !strings.Contains(err.Error(), "the recovery is refused") {
		t.Fatalf("the recovery returned %v, expected a refusal. Its output is:\n%s", err, output)
	}
	expectMatches(t, output+err.Error(), patterns)
	for id := range before.Groups {
		if registry.Get().IsFenced(id) && !before.IsFenced(id) {
			t.Errorf("the refused recovery has fenced group %d", id)
		}
	}
}

// killBeforeHeal keeps the blocked messages of lost from arriving after the heal.
func killBeforeHeal(cluster *servertest.Cluster, lost ...clusterid.NodeID) {
	cluster.Kill(lost...)
	for _, node := range cluster.ListNodes() {
		cluster.Network.ResetConnections(servertest.GetHost(node))
	}
	cluster.Network.Heal()
}
