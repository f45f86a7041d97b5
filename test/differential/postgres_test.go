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

func compareWithPostgres(t *testing.T, defaultSeedCount uint64, replay func(*trace, *testing.T, uint64)) {
	url := startPostgres(t, map[string]string{"fsync": "off", "jit": "off", "max_connections": "500"})
	runSeeds(t, defaultSeedCount, func(t *testing.T, seed uint64) {
		reference := connectTo(t, url)
		runSetup(t, reference, fmt.Sprintf("CREATE SCHEMA seed%d; SET search_path = seed%[1]d", seed))
		replay(recordTrace(t, seed, reference), t, seed)
	})
}

func TestEngineAgainstPostgres(t *testing.T)  { compareWithPostgres(t, 50, (*trace).replayInMemory) }
func TestClusterAgainstPostgres(t *testing.T) { compareWithPostgres(t, 3, (*trace).replayOnCluster) }
