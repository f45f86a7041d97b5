package pgwire_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestMediumStatementIsRefusedBeyondTheMemoryLimit(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection, "CREATE TABLE batch_rows (id int)")
	limitMemory(t, 1<<20)
	expectCode(t, <-startStatement(t, connection, "INSERT INTO batch_rows VALUES (0)"+strings.Repeat(", ((((1))))", 1500)),
		"53200")
	servertest.Execute(t, connection, "INSERT INTO batch_rows VALUES (0)")
}

func TestSavepointsAreRefusedBeyondTheMemoryLimit(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	limitMemory(t, 16<<20)
	_, err := connection.Exec(t.Context(), "BEGIN")
	for i := 0; err == nil && i < 1000; i++ {
		_, err = connection.Exec(t.Context(),
			"SAVEPOINT s; SELECT set_config('app.text', repeat(md5(random()::text), 2000), true) IS NULL")
	}
	expectCode(t, err, "53200")
	servertest.Execute(t, connection, "ROLLBACK")
}

func TestFunctionIsRefusedBeforeItExceedsTheMemoryLimit(t *testing.T) {
	const maxAllocatedBytes = 90 << 20
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	limitMemory(t, 16<<20)
	for _, expression := range []string{
		"string_to_array(repeat(',', 4000000), ',')",
		"string_to_table(repeat('a', 4000000), NULL)",
		"regexp_split_to_array(repeat(',', 2000000), ',')",
		"array_fill(1, ARRAY[4000000])",
		"('{' || repeat('1,', 1000000) || '1}')::int[]",
		"('[' || repeat('1,', 1000000) || '1]')::jsonb",
		"regexp_replace(repeat('a', 1000), 'a', repeat('b', 60000), 'g')",
		"array_to_string(array_fill(1, ARRAY[1000]), repeat('b', 60000))",
		"array_fill(repeat('b', 60000), ARRAY[1000])::text",
		"format(repeat('%1$s', 1000), repeat('b', 60000))",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := <-startStatement(t, connection, "SELECT "+expression+" IS NULL LIMIT 1")
		runtime.ReadMemStats(&after)
		allocatedBytes := after.TotalAlloc - before.TotalAlloc
		if servertest.GetSQLState(err) != "53200" || allocatedBytes > maxAllocatedBytes {
			t.Errorf("%s allocated %d bytes and returned %v, expected 53200 within %d bytes",
				expression, allocatedBytes, err, maxAllocatedBytes)
		}
	}
}

func TestOversizedValueKeepsTheSavepoints(t *testing.T) {
	const largeArray = "array_fill(repeat('x', 1000000), ARRAY[100])"
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection, "CREATE TABLE kept (id int)")
	servertest.Execute(t, connection, "BEGIN; INSERT INTO kept VALUES (1); SAVEPOINT s")
	for _, statement := range []string{
		"SELECT count(*) FROM (SELECT DISTINCT " + largeArray + " FROM kept) large",
		"INSERT INTO kept VALUES (2) RETURNING " + largeArray,
	} {
		expectCode(t, <-startStatement(t, connection, statement), "54000")
		servertest.Execute(t, connection, "ROLLBACK TO s")
	}
	servertest.Execute(t, connection, "COMMIT")
	expectValue(t, connection, "SELECT sum(id) FROM kept", 1)
}

func TestStatementCacheIsBoundedByItsPlans(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	const statementCount, constantBytes = 100, 3 << 20
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection,
		"CREATE VIEW constants AS SELECT '"+strings.Repeat("x", constantBytes)+"'::text AS body")
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range statementCount {
		servertest.Execute(t, connection, fmt.Sprintf("SELECT octet_length(body) AS column%d FROM constants", i))
	}
	for range 2 { // A pool keeps its statement for one more collection.
		runtime.GC()
	}
	runtime.ReadMemStats(&after)
	if growth := int(after.HeapAlloc) - int(before.HeapAlloc); growth > statementCount*constantBytes*2/3 {
		t.Errorf("the heap grew by %d bytes, expected the cache to evict plans", growth)
	}
}

func TestCommasInStringsReserveNoJSONNodes(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	limitMemory(t, 64<<20)
	expectValue(t, connection, `SELECT length(to_jsonb(repeat(',', 1000000) || '"' || repeat(',', 1000000))::text)`, 2000004)
}
