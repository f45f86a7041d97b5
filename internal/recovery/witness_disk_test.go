package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil/disktest"
)

// Only one witness receives the second commit, and its report reaches only the gateway.
func TestS20ZeroLossIsCertifiedOnlyIfTheDiskOfARestartedWitnessIsCurrent(t *testing.T) {
	for _, disk := range []string{"current", "older", "older after a reboot", "older after two starts", "empty"} {
		t.Run(disk, func(t *testing.T) {
			options := servertest.Options{Configure: func(_ clusterid.NodeID, config *server.Config) {
				if disk == "older after a reboot" {
					config.LogMarker, config.WitnessMarker = nil, nil
				}
			}}
			runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) { checkWitnessRestart(t, cluster, disk) })
		})
	}
}

func checkWitnessRestart(t *testing.T, cluster *servertest.Cluster, disk string) {
	client, lost := cluster.Connect(7), cluster.ListNodes("eu-west")
	servertest.Execute(t, client, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west', durability = 'region')")
	servertest.Execute(t, client, "INSERT INTO orders VALUES (1)")
	witness := servertest.QueryValue[clusterid.NodeID](t, client,
		"SELECT min(id) FROM regionsql.ranges, unnest(witnesses) id WHERE id > 3 AND id <> ALL (read_replicas)")
	olderDisk, separated := cluster.CopyDisk(witness), append(slices.Clone(lost), witness)
	for _, other := range cluster.ListNodes() {
		for _, node := range separated {
			cluster.Network.SetBlocked(servertest.GetHost(node), servertest.GetHost(other), !slices.Contains(separated, other))
		}
	}
	servertest.Execute(t, client, "INSERT INTO orders VALUES (2)")
	killBeforeHeal(cluster, separated...)
	expectedOutput, expectedRowCount := fmt.Sprintf("Zero loss is not certified: node %d may have lost", witness), 1
	switch disk {
	case "current":
		expectedOutput, expectedRowCount = "Zero loss is certified", 2
	case "empty":
		cluster.Wipe(witness)
	default:
		cluster.ReplaceDisk(witness, olderDisk)
	}
	cluster.Restart(witness)
	wipeAndRestart(t, cluster, lost...)
	time.Sleep(5 * time.Second)
	if disk == "older after two starts" {
		cluster.Kill(witness)
		cluster.Restart(witness)
	}
	requireOutput(t, cluster, 1, acceptLoss("eu-west"), expectedOutput)
	expectTrue(t, cluster.Connect(1), fmt.Sprintf("SELECT count(*) = %d FROM orders", expectedRowCount))
}

func TestRecoveryReadsDamagedEntriesFromAnotherWitness(t *testing.T) {
	for _, damagedRegion := range []string{"us-east", "us-west"} {
		t.Run(damagedRegion, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
				const note = "only the logs have this row"
				client := cluster.Connect(7)
				servertest.Execute(t, client, "CREATE TABLE orders (note text) WITH (home_region = 'eu-west', durability = 'region')")
				servertest.Execute(t, client, "INSERT INTO orders VALUES ('"+note+"')")
				time.Sleep(time.Second)
				wipeAndRestart(t, cluster, cluster.ListNodes("eu-west")...)
				flipCount := 0
				for _, node := range cluster.ListNodes(damagedRegion) {
					flipCount += disktest.FlipText(t, cluster.GetDisk(node), "data/witness", note)
				}
				if flipCount == 0 {
					t.Fatal("no witness has the row")
				}
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Zero loss is certified")
				expectTrue(t, cluster.Connect(1), "SELECT min(note) = '"+note+"' FROM orders")
			})
		})
	}
}
