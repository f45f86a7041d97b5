//go:build external

package differential

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/tools/workload/postgres"
)

func startPostgres(t testing.TB, settings map[string]string) (url string) {
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	return server.URL
}

func connectTo(t testing.TB, url string) *pgconn.PgConn {
	connection, err := pgconn.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func compareWithPostgres(t *testing.T, generate workloadGenerator, defaultSeedCount uint64, replay replayFunc) {
	// PostgreSQL's merge join of timestamp with timestamptz loses rows in the hour that daylight saving skips.
	settings := map[string]string{"fsync": "off", "jit": "off", "max_connections": "500", "enable_mergejoin": "off"}
	url := startPostgres(t, settings)
	runSeeds(t, defaultSeedCount, func(t *testing.T, seed uint64) {
		reference := connectTo(t, url)
		runSetup(t, reference, fmt.Sprintf("CREATE SCHEMA seed%d; SET search_path = seed%[1]d", seed))
		replay(recordTrace(t, generate, seed, reference), t, seed)
	})
}

func TestEngineAgainstPostgres(t *testing.T) {
	compareWithPostgres(t, queryWorkload, 50, (*trace).replayInMemory)
}

func TestClusterAgainstPostgres(t *testing.T) {
	compareWithPostgres(t, queryWorkload, 3, (*trace).replayOnCluster)
}

func TestBoundaryValuesAgainstPostgres(t *testing.T) {
	compareWithPostgres(t, boundaryWorkload, 50, (*trace).replayInMemory)
}

func TestRandomStatisticsAgainstPostgres(t *testing.T) {
	compareWithPostgres(t, planningWorkload, 50, (*trace).replayWithRandomStatistics)
}
