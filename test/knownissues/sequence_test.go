//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// Node 3 has the rows, but not the global entries that reserved their values, which exceed what the recovery skips.
func TestPartialRecoveryStillGivesRepeatedValuesOfASequenceWithoutAColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const insert = "INSERT INTO invoices (unowned) SELECT nextval('numbers') FROM generate_series(1, 5000)"
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		connection := cluster.Connect(3)
		recoverPartially := func(name string) {
			_, err := cluster.Recover(t.Context(), 3, servertest.RecoverOptions{Name: name, AcceptsDataLoss: true, AcceptsPartialTransactions: true})
			testutil.RequireNoError(t, err)
		}
		servertest.Execute(t, connection, `CREATE SEQUENCE numbers AS smallint;
			CREATE TABLE invoices (owned smallserial, unowned smallint)`)
		registry := cluster.GetServer(3).Placement().Registry
		registry.Merge(&topology.GroupFence{Group: clusterid.GlobalGroup, Version: 1, ClusterEpoch: 1}) // It stops only the global replica.
		servertest.Execute(t, cluster.Connect(1), insert)
		time.Sleep(time.Second)
		cluster.Kill(1, 2)
		registry.Merge(&topology.GroupFence{Group: clusterid.GlobalGroup, Version: 2})
		recoverPartially("global")
		cluster.Wipe(1)
		cluster.Wipe(2)
		cluster.Restart(1, 2)
		time.Sleep(10 * time.Second)
		recoverPartially("us-east")
		servertest.Execute(t, connection, insert)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(DISTINCT owned) = 10000 FROM invoices")
		if servertest.QueryValue[bool](t, connection, "SELECT count(DISTINCT unowned) = 10000 FROM invoices") {
			t.Errorf("the unowned sequence returned 10000 distinct values, expected duplicates; %s", removalHint)
		}
	})
}

// No default or trigger connects the sequence with the column, so the range of that column does not limit the skip.
func TestSequenceInAFunctionStillGivesValuesBeyondItsColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ids; CREATE TABLE items (id int) WITH (locality = 'global');
			CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS $$ INSERT INTO items VALUES (nextval('ids')) $$`)
		cluster.Kill(1, 2)
		_, err := cluster.Recover(t.Context(), 3, servertest.RecoverOptions{
			Name: "global", AcceptsDataLoss: true, DestroyedRegions: []string{"us-east", "us-west"}, Timeout: 2 * time.Minute,
		})
		testutil.RequireNoError(t, err)
		_, err = connection.Exec(t.Context(), "SELECT add_item()")
		if servertest.GetSQLState(err) != pgerrcode.NumericValueOutOfRange {
			t.Errorf("the function gives the error %v, expected 22003; %s", err, removalHint)
		}
	})
}
