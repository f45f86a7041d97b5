package pgwire_test

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// Each statement takes minutes without the timeout.
func TestStatementTimeoutEndsPlanningAndComparisons(t *testing.T) {
	const documents, document = "array_fill(to_jsonb(1), ARRAY[100000])", "to_jsonb(array_fill(1, ARRAY[20000]))"
	// The elements are equal in value but not in text, so each comparison parses them.
	const arrays = ` FROM (SELECT array_fill(to_jsonb(array_fill(1, ARRAY[20000])), ARRAY[1000]),
		array_fill(to_jsonb(array_fill(1.0, ARRAY[20000])), ARRAY[1000]) OFFSET 0) arrays (a, b)`
	for name, statement := range map[string]string{
		"planning":       "PREPARE p AS SELECT coalesce(''" + strings.Repeat(", md5(repeat('x', 50000000))", 2000) + ")",
		"keys":           "SELECT to_jsonb(array_fill(1, ARRAY[100000])) ?| array_fill('a'::text, ARRAY[100000])",
		"patterns":       "SELECT repeat('A', 1000000) ILIKE ANY (array_fill('b'::text, ARRAY[100000]))",
		"array_position": "SELECT array_position(" + documents + ", " + document + ")",
		"array_remove":   "SELECT array_remove(" + documents + ", " + document + ")",
		"array_replace":  "SELECT array_replace(" + documents + ", " + document + ", NULL)",
		"arrays":         "SELECT a = b" + arrays,
		"records":        "SELECT ARRAY[ROW(a)] < ARRAY[ROW(b)]" + arrays,
		"fields":         "SELECT ROW(ROW(a)) = ROW(ROW(b))" + arrays,
		"greatest":       "SELECT cardinality(greatest(a, b))" + arrays,
		"max":            "SELECT cardinality(max(v))" + arrays + ", LATERAL (VALUES (a), (b)) pair (v)",
		"sort": `SELECT cardinality(array_agg(n ORDER BY v)) FROM generate_series(1, 300) n,
			LATERAL (SELECT CASE n % 2 WHEN 0 THEN (SELECT ` + document + `)
			ELSE (SELECT to_jsonb(array_fill(1.0, ARRAY[20000]))) END) documents (v)`,
		"overlap": "SELECT ARRAY[" + document + "] && " + documents,
	} {
		t.Run(name, func(t *testing.T) {
			connection := startNode(t, kvtest.NewStore()).Connect(t)
			servertest.Execute(t, connection, "SET statement_timeout = '200ms'")
			expectCode(t, <-startStatement(t, connection, statement), "57014")
		})
	}
}

func TestPlanningStopsAtTheMemoryLimit(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	limitBytes := 2*int64(statistics.HeapAlloc) + 128<<20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	constants := strings.Repeat(", repeat('x', 65000)", int(limitBytes/65000))
	expectCode(t, <-startStatement(t, connection, "SELECT coalesce(''"+constants+")"), "53200")
}

func TestAdjacentCommentsAreBounded(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	for _, comments := range []string{
		strings.Repeat("/**/", 100), strings.Repeat("/*", 100) + " " + strings.Repeat("*/ ", 100), strings.Repeat("/*", 100),
	} {
		expectFailure(t, connection, "SELECT "+comments+" 1", "54001")
	}
	expectValue(t, connection, "SELECT "+strings.Repeat("/* */", 100)+"length('"+strings.Repeat("/*", 100)+"')", 200)
}
