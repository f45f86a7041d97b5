package ddl_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
	"regionsql/internal/testutil"
)

// The test measures the CPU time of the process, so it is not parallel.
func TestManyChecksTakeLinearTime(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	createTable := func(name string, checkCount int) (cpuTime time.Duration, err error) {
		startTime := testutil.GetCPUTime(t)
		checks := strings.Repeat(", CHECK (n > 0)", checkCount)
		_, err = connection.Exec(t.Context(), "CREATE TABLE "+name+" (n int"+checks+")")
		return testutil.GetCPUTime(t) - startTime, err
	}
	shortTime, err := createTable("few", 1000)
	testutil.RequireNoError(t, err)
	longTime, err := createTable("many", 10_000)
	testutil.RequireNoError(t, err)
	t.Logf("1,000 checks took %v of CPU, and 10,000 took %v", shortTime, longTime)
	if longTime > 40*shortTime {
		t.Error("10 times as many checks took over 40 times as long")
	}
}

// The timeout expires while the block reserves an OID. Unless it stops among its checks, the last gives 42703.
func TestStatementIsCanceledAmongItsChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
		servertest.Execute(t, connection, "SET statement_timeout = '10ms'; BEGIN")
		store.BeforeCommit = func() error {
			time.Sleep(time.Second)
			return nil
		}
		_, err := connection.Exec(t.Context(), "CREATE TABLE t (n int"+strings.Repeat(", CHECK (n > 0)", 100)+", CHECK (absent > 0))")
		testutil.ExpectError(t, err, pgerrcode.QueryCanceled)
	})
}
