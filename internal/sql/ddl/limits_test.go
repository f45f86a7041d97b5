package ddl_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The test measures the CPU time of the process, so it is not parallel.
func TestManyChecksTakeLinearTimeAndCanBeCanceled(t *testing.T) {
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

	servertest.Execute(t, connection, "SET statement_timeout = '10ms'")
	canceledTime, err := createTable("canceled", 10_000)
	if servertest.GetSQLState(err) != pgerrcode.QueryCanceled || canceledTime > longTime/2 {
		t.Errorf("got %v after %v of CPU, expected 57014 in much less than %v", err, canceledTime, longTime)
	}
}
