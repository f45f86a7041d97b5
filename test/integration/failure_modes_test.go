package integration

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// docs/failure-modes.md describes each scenario.

func TestUniqueValueIsInsertedByExactlyOneRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 20 * time.Millisecond})
		admin := cluster.Connect(1)
		servertest.Execute(t, admin, `CREATE TABLE users (region text, id int, code int UNIQUE, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		for code := range 6 {
			var successCount atomic.Int32
			var writers sync.WaitGroup
			for i, node := range cluster.ListNodes() {
				connection := cluster.Connect(node)
				writers.Go(func() {
					time.Sleep(time.Duration(i*code) * 30 * time.Millisecond)
					if _, err := connection.Exec(t.Context(), "INSERT INTO users VALUES ($1, $2, $2)", cluster.Regions[i], code); err == nil {
						successCount.Add(1)
					}
				})
			}
			if writers.Wait(); successCount.Load() != 1 {
				t.Errorf("%d regions inserted code %d, expected 1", successCount.Load(), code)
			}
		}
		for i, region := range cluster.Regions {
			servertest.Execute(t, admin, "INSERT INTO users VALUES ($1, 100, $2)", region, 100+i)
		}
		servertest.WaitUntilTrue(t, admin, 0, "SELECT count(*) = 9 FROM users WHERE id IN (SELECT code FROM users)")
	})
}

func TestInsertsDuringAddColumnGetItsDefault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 20 * time.Millisecond})
		admin := cluster.Connect(2)
		servertest.Execute(t, admin, "CREATE TABLE events (id int PRIMARY KEY)")
		var insertCount atomic.Int64
		var isStopped atomic.Bool
		var writers sync.WaitGroup
		for _, node := range cluster.ListNodes() {
			connection := cluster.Connect(node)
			writers.Go(func() {
				for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
					if _, err := connection.Exec(t.Context(), "INSERT INTO events (id) VALUES ($1)", insertCount.Add(1)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for _, column := range []string{"number int DEFAULT 7", "token uuid DEFAULT gen_random_uuid()"} {
			if _, err := admin.Exec(t.Context(), "ALTER TABLE events ADD "+column); err != nil {
				t.Error(err)
			}
		}
		isStopped.Store(true)
		writers.Wait()
		servertest.WaitUntilTrue(t, admin, 0, "SELECT count(token) = $1 FROM events WHERE number = 7", insertCount.Load())
	})
}
