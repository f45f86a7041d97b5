package integration

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

const randomKeyTable = `CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), region text)
	WITH (locality = 'regional_by_row', region_column = 'region')`

func TestS19RevealedRandomKeyIsNotInsertedElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		producer := cluster.Connect(cluster.ListNodes("us-east")[0])
		consumer := cluster.Connect(cluster.ListNodes("eu-west")[0])
		servertest.Execute(t, producer, randomKeyTable)
		servertest.Execute(t, producer, "SET local_only = on")
		servertest.Execute(t, producer, "BEGIN")
		servertest.Execute(t, producer, "INSERT INTO orders (region) VALUES ('us-east')")
		id := servertest.QueryValue[string](t, producer, "SELECT id::text FROM orders WHERE region = 'us-east'")
		var insert sync.WaitGroup
		insert.Go(func() {
			_, err := consumer.Exec(t.Context(), "INSERT INTO orders VALUES ($1, 'eu-west')", id)
			if servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
				t.Errorf("the duplicate returned %v, expected a unique violation", err)
			}
		})
		time.Sleep(20 * time.Second)
		servertest.Execute(t, producer, "COMMIT")
		insert.Wait()
	})
}

func TestS19RandomKeyIsNotCommittedAfterItsLockWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		consumer := cluster.Connect(cluster.ListNodes("eu-west")[0])
		producer := cluster.Connect(cluster.ListNodes("us-east")[0])
		servertest.Execute(t, producer, randomKeyTable)
		servertest.Execute(t, producer, "BEGIN")
		id := servertest.QueryValue[string](t, producer,
			"INSERT INTO orders (region) VALUES ('us-west') RETURNING id::text")
		for _, node := range cluster.ListNodes("us-west") {
			cluster.Kill(node)
		}
		for _, node := range cluster.ListNodes("us-west") {
			cluster.Restart(node)
		}
		time.Sleep(15 * time.Second)
		servertest.Execute(t, consumer, "INSERT INTO orders VALUES ($1, 'eu-west')", id)
		if _, err := producer.Exec(t.Context(), "COMMIT"); servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
			t.Errorf("COMMIT returned %v, expected a serialization failure", err)
		}
	})
}
