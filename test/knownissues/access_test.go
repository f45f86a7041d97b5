//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

const removalHint = "if that is fixed, remove this test here and from docs/known-issues.md"

func TestRangeBoundaryStillTakesAnUnreplicatedKeyToAnotherRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE patients (name text PRIMARY KEY, age int) WITH (home_region = 'us-east', read_replicas = 0)")
		servertest.Execute(t, connection, "SELECT regionsql.split_range('patients', 'private' || '-name-1')")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('patients', 'private' || '-name-1')")
		time.Sleep(10 * time.Second)
		if cluster.FindOnDisk(t, 9, []byte("private-name-")) == "" {
			t.Errorf("another region's disk has no key, expected the range boundary; %s", removalHint)
		}
	})
}
