package ddl_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestKeyConversionKeepsConcurrentIncrements(t *testing.T) {
	const rowCount, writerCount = 200, 4
	for name, alteration := range map[string]string{
		"text":       "ALTER sku TYPE text",
		"numeric":    "ALTER sku TYPE numeric(12,0)",
		"renumbered": "ALTER sku TYPE bigint USING sku + 1",
		"region":     "ALTER region TYPE text USING replace(region, 'east', 'west')",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, `CREATE TABLE t (region text, sku int, sold int,
					PRIMARY KEY (region, sku)) WITH (locality = 'regional_by_row', region_column = 'region')`)
				servertest.Execute(t, connection,
					"INSERT INTO t SELECT 'us-east', generate_series(1, $1::int), 0", rowCount)

				var acknowledgedCount atomic.Int64
				var isStopped atomic.Bool
				var writers sync.WaitGroup
				for number := range writerCount {
					writer, random := cluster.Connect(1), rand.New(rand.NewPCG(1, uint64(number)))
					writers.Go(func() {
						for !isStopped.Load() {
							const update = "UPDATE t SET sold = sold + 1 WHERE region = 'us-east' AND sku = '%d'"
							tag, err := writer.Exec(t.Context(), fmt.Sprintf(update, 1+random.IntN(rowCount)))
							if err != nil {
								t.Error(err)
								return
							}
							acknowledgedCount.Add(tag.RowsAffected())
							time.Sleep(10 * time.Millisecond)
						}
					})
				}
				_, err := connection.Exec(t.Context(), "ALTER TABLE t "+alteration)
				isStopped.Store(true)
				writers.Wait()
				if err != nil {
					t.Fatal(err)
				}

				stored := servertest.QueryValue[int64](t, connection, "SELECT sum(sold) FROM t")
				if stored != acknowledgedCount.Load() || stored == 0 {
					t.Errorf("sum(sold) is %d after %d acknowledged increments", stored, acknowledgedCount.Load())
				}
			})
		})
	}
}
