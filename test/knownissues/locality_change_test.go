//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// The control changes read_replicas, which also rewrites the table.
func TestChangeOfHomeRegionStillGivesLocalWritesThatNeedTheNewHome(t *testing.T) {
	for parameter, expectedCode := range map[string]string{"home_region = 'eu-west'": pgerror.RegionUnavailable, "read_replicas = 2": ""} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{})
			operator, writer, blocker := cluster.Connect(1), cluster.Connect(4), cluster.Connect(4)
			servertest.Execute(t, writer, "CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (home_region = 'us-west')")
			servertest.Execute(t, writer, "INSERT INTO stock SELECT id, 1 FROM generate_series(1, 1000) id")
			// The lock delays the last batch, as a large table would.
			servertest.Execute(t, blocker, "BEGIN; UPDATE stock SET amount = amount + 1 WHERE id = 1000")
			change := make(chan sample, 1)
			go func() { change <- runTransaction(t, operator, "ALTER TABLE stock SET ("+parameter+")") }()
			time.Sleep(3 * time.Second)
			cluster.Isolate(cluster.ListNodes("eu-west")...)
			servertest.Execute(t, blocker, "ROLLBACK")
			time.Sleep(4 * time.Second)
			if update := runTransaction(t, writer, "UPDATE stock SET amount = amount + 1 WHERE id = 1"); update.code != expectedCode {
				t.Errorf("SQLSTATE %q during the change to %s, expected %q; %s", update.code, parameter, expectedCode, removalHint)
			}
			cluster.Network.Heal()
			<-change
		})
	}
}
