//go:build knownissues

package knownissues

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestClientsParentStillMissesTheOrphansOfASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		subscriber := cluster.Connect(1)
		servertest.Execute(t, subscriber, "CREATE DATABASE publisher")
		config := subscriber.Config()
		config.Database = "publisher"
		publisher, err := pgx.ConnectConfig(t.Context(), config)
		testutil.RequireNoError(t, err)
		defer publisher.Close(t.Context())
		servertest.Execute(t, publisher, `CREATE TABLE lines (order_id int PRIMARY KEY); INSERT INTO lines VALUES (1);
			CREATE PUBLICATION p FOR ALL TABLES`)
		servertest.Execute(t, subscriber, fmt.Sprintf(`CREATE TABLE orders (id int PRIMARY KEY, region text) WITH (%[1]s);
			CREATE TABLE lines (order_id int PRIMARY KEY REFERENCES orders, region text) WITH (%[1]s, region_from = 'order_id')`,
			"locality = 'regional_by_row', region_column = 'region'"))
		servertest.Execute(t, subscriber, fmt.Sprintf(
			"CREATE SUBSCRIPTION s CONNECTION 'host=%s user=root password=%s dbname=publisher sslmode=disable' PUBLICATION p",
			servertest.GetHost(1), servertest.RootPassword))
		servertest.WaitUntilTrue(t, subscriber, time.Minute, "SELECT count(*) = 1 FROM lines")
		servertest.Execute(t, subscriber, "DROP SUBSCRIPTION s")

		servertest.Execute(t, subscriber, "INSERT INTO orders VALUES (1, 'eu-west')")
		const query = "SELECT count(*) FROM orders o JOIN lines ON order_id = id WHERE id = 1"
		if rowCount := servertest.QueryValue[int](t, subscriber, query); rowCount != 0 {
			t.Errorf("the join has %d rows, expected the wrong 0; if that is fixed, remove this test here and from docs/known-issues.md", rowCount)
		}
	})
}
