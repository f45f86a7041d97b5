//go:build knownissues

package knownissues

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

// Only one witness receives the commit, and its report reaches only the gateway.
func TestOlderDiskOfAWitnessStillGetsZeroLossCertified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		client, lost := cluster.Connect(7), cluster.ListNodes("eu-west")
		servertest.Execute(t, client, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west', durability = 'region')")
		servertest.Execute(t, client, "INSERT INTO orders VALUES (1)")
		witness := servertest.QueryValue[kv.NodeID](t, client,
			"SELECT min(id) FROM regionsql.ranges, unnest(witnesses) id WHERE id > 3 AND id <> ALL (read_replicas)")
		olderDisk := cluster.CopyDisk(witness)
		separated := append(slices.Clone(lost), witness)
		for _, other := range cluster.ListNodes() {
			for _, node := range separated {
				cluster.Network.SetBlocked(servertest.GetHost(node), servertest.GetHost(other), !slices.Contains(separated, other))
			}
		}
		servertest.Execute(t, client, "INSERT INTO orders VALUES (2)")
		for _, node := range separated {
			cluster.Wipe(node)
		}
		for _, node := range cluster.ListNodes() {
			cluster.Network.ResetConnections(servertest.GetHost(node))
		}
		cluster.Network.Heal()
		cluster.ReplaceDisk(witness, olderDisk)
		cluster.Restart(separated...)
		time.Sleep(5 * time.Second)
		output, err := cluster.Recover(t.Context(), 1, servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true})
		rowCount := servertest.QueryValue[int](t, cluster.Connect(1), "SELECT count(*) FROM orders")
		if err != nil || rowCount != 1 || !strings.Contains(output, "Zero loss is certified") {
			t.Errorf("%d rows and error %v, expected a certified recovery of 1 row; if that is fixed, remove this test here "+
				"and from docs/known-issues.md. The output is:\n%s", rowCount, err, output)
		}
	})
}
