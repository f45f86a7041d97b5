package server_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// The second lookup finds an uncertain write, and each restart finds its snapshot older than the bound.
func TestRestartDoesNotRenewTheStalenessBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, `CREATE TABLE stock (region text, sku int, sold int, PRIMARY KEY (region, sku))
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, reader, "INSERT INTO stock VALUES ('us-east', 1, 0), ('eu-west', 1, 0)")
		time.Sleep(5 * time.Second)
		var updates sync.WaitGroup
		var isFinished atomic.Bool
		defer updates.Wait()
		defer isFinished.Store(true)
		for region, writer := range map[string]*pgx.Conn{"us-east": cluster.Connect(1), "eu-west": cluster.Connect(3)} {
			updates.Go(func() {
				for !isFinished.Load() {
					servertest.Execute(t, writer, "UPDATE stock SET sold = sold + 1 WHERE region = $1 AND sku = 1", region)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		servertest.Execute(t, reader, "SET statement_timeout = '5s'")
		servertest.Execute(t, reader, `SELECT /*+ max_staleness(1ms) */ (SELECT sold FROM stock WHERE region = 'us-east' AND sku = 1),
			(SELECT pg_sleep(0.3)), (SELECT sold FROM stock WHERE region = 'eu-west' AND sku = 1)`)
	})
}
