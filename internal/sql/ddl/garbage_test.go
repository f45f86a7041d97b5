package ddl_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestUnreachableGarbageDelaysNoSchemaChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		survivor, victim, store := cluster.Connect(1), cluster.Connect(3), cluster.GetStore(1)
		servertest.Execute(t, survivor, fmt.Sprintf(accountsTable, 100))
		for range 40 {
			servertest.Execute(t, survivor,
				"CREATE TABLE dropped (region text) WITH (locality = 'regional_by_row', region_column = 'region')")
			servertest.Execute(t, survivor, "DROP TABLE dropped")
		}
		time.Sleep(30 * time.Second) // The collections are then due during the change.
		var client sync.WaitGroup
		client.Go(func() { victim.Exec(t.Context(), "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid() UNIQUE") })
		for loadTable(t, store).Change == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cluster.Isolate(3)
		cluster.Kill(3)
		client.Wait()
		time.Sleep(45 * time.Second)
		if loadTable(t, store).Change != nil {
			t.Error("the change has not ended 45 s after the crash of its gateway")
		}
	})
}
