package ddl_test

import (
	"runtime"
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

// The timeout expires while the block reserves an OID, just before the checks. The test counts the allocations of
// the process from then on, so it is not parallel.
func TestStatementIsCanceledAmongItsChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
		var before, after runtime.MemStats
		store.BeforeCommit = func() error {
			time.Sleep(time.Second)
			runtime.ReadMemStats(&before)
			return nil
		}
		createTable := func(timeout string) (allocationCount uint64, _ error) {
			servertest.Execute(t, connection, "BEGIN; SET LOCAL statement_timeout = '"+timeout+"'")
			_, err := connection.Exec(t.Context(), "CREATE TABLE t (n int"+strings.Repeat(", CHECK (n > 0)", 1000)+")")
			runtime.ReadMemStats(&after)
			servertest.Execute(t, connection, "ROLLBACK")
			return after.Mallocs - before.Mallocs, err
		}
		fullCount, err := createTable("1h")
		testutil.RequireNoError(t, err)
		canceledCount, err := createTable("10ms")
		testutil.ExpectError(t, err, pgerrcode.QueryCanceled)
		t.Logf("the statement made %d allocations, and %d when it was canceled", fullCount, canceledCount)
		if canceledCount > fullCount/100 {
			t.Error("expected at most 1% of the allocations after the cancellation")
		}
	})
}
