package pgwire_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// limitMemory leaves about spareBytes of heap until the test ends.
func limitMemory(t *testing.T, spareBytes int64) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	previous := debug.SetMemoryLimit((int64(statistics.HeapAlloc) + spareBytes) * 100 / 80)
	t.Cleanup(func() { debug.SetMemoryLimit(previous) })
}

func TestLargeStringIsRefusedBeforeItIsAllocated(t *testing.T) {
	const stringBytes = 60 << 20
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	limitMemory(t, stringBytes/2)
	for _, expression := range []string{
		"repeat('x', %d)", "lpad('x', %d)", "replace(repeat('x', 1024), 'x', repeat('y', %d / 1024))",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expectCode(t, <-startStatement(t, connection, "SELECT "+fmt.Sprintf(expression, stringBytes)), "53200")
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= stringBytes {
			t.Errorf("%s allocated %d bytes, expected less than its result", expression, allocatedBytes)
		}
	}
}

func TestSmallPreparedStatementsAreRefusedBeyondTheMemoryLimit(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	limitMemory(t, 32<<20)
	var err error
	for i := 0; err == nil && i < 9000; i++ {
		text := fmt.Sprintf("SELECT *, 0 AS column%d FROM pg_class, pg_attribute, pg_type", i)
		_, err = connection.PgConn().Prepare(t.Context(), fmt.Sprint("statement", i), text, nil)
	}
	expectCode(t, err, "53200")
	servertest.Execute(t, connection, "DEALLOCATE ALL")
	expectValue(t, connection, "SELECT 1", 1)
}
