//go:build external

package differential

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server"
)

// foldDelay exceeds the age at which a replica moves rows from memory to its storage engine.
const foldDelay = 6 * time.Second

func startSingleNode(b *testing.B) (url string) {
	const password, anyPort = "secret", "127.0.0.1:0"
	node, err := server.Start(server.Config{DataDirectory: b.TempDir(), Region: "local", Zone: "a", SingleNode: true, RootPassword: password,
		ListenAddress: anyPort, SQLAddress: anyPort, HTTPAddress: anyPort, CacheBytes: 1 << 30})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { node.Close() })
	if err := node.WaitUntilReady(b.Context()); err != nil {
		b.Fatal(err)
	}
	return fmt.Sprintf("postgres://root:%s@%s/defaultdb?sslmode=disable", password, node.SQLAddress())
}

// timingSettings give PostgreSQL the cache, the memory budget and the one core for a statement that regionsql has.
var timingSettings = map[string]string{
	"shared_buffers": "1GB", "work_mem": "256MB", "max_parallel_workers_per_gather": "0", "jit": "off",
}

func readTestdata(b *testing.B, name string) string {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		b.Fatal(err)
	}
	return string(text)
}

func readTemplate(b *testing.B, name string, rowCount int) string {
	return strings.NewReplacer("@>", "@>", "@", fmt.Sprint(rowCount)).Replace(readTestdata(b, name))
}

// BenchmarkFeatures runs each statement alternately on a single node and on PostgreSQL, checks that
// the results agree, and reports the median times. Both servers use one core for a statement.
func BenchmarkFeatures(b *testing.B) {
	connections := [2]*pgconn.PgConn{connectTo(b, startSingleNode(b)), connectTo(b, startPostgres(b, timingSettings))}
	for _, rowCount := range []int{100, 20_000, 200_000} {
		b.Run(fmt.Sprintf("rows=%d", rowCount), func(b *testing.B) {
			for _, connection := range connections {
				runSetup(b, connection, strings.Split(readTemplate(b, "timing_schema.sql", rowCount), ";")...)
			}
			time.Sleep(foldDelay)
			for _, entry := range strings.Split(readTemplate(b, "timing_statements.sql", rowCount), "-- ")[1:] {
				name, text, _ := strings.Cut(entry, "\n")
				b.Run(name, func(b *testing.B) { comparePreparedTimes(b, connections, text) })
			}
		})
	}
}

func requireEqualResults(b *testing.B, connections [2]*pgconn.PgConn, statement Statement) {
	actual, expected := runStatement(b, connections[0], statement), runStatement(b, connections[1], statement)
	if !actual.equals(expected) || expected.code != "" {
		b.Fatalf("actual:   %.600s\nexpected: %.600s", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func comparePreparedTimes(b *testing.B, connections [2]*pgconn.PgConn, text string) {
	requireEqualResults(b, connections, Statement{Text: text})
	for _, connection := range connections {
		if _, err := connection.Prepare(b.Context(), "", text, nil); err != nil {
			b.Fatal(err)
		}
	}
	compareTimes(b, connections, func(connection *pgconn.PgConn) {
		if _, err := connection.ExecPrepared(b.Context(), "", nil, nil, nil).Close(); err != nil {
			b.Fatal(err)
		}
	})
}

// compareTimes calls run alternately for regionsql and PostgreSQL, and reports the median times and their ratio.
func compareTimes(b *testing.B, connections [2]*pgconn.PgConn, run func(*pgconn.PgConn)) (ratio float64) {
	var durations [2][]time.Duration
	for b.Loop() {
		for i, connection := range connections {
			startTime := time.Now()
			run(connection)
			durations[i] = append(durations[i], time.Since(startTime))
		}
	}
	var medians [2]float64
	for i, unit := range [...]string{"regionsql-ms", "postgres-ms"} {
		slices.Sort(durations[i])
		medians[i] = durations[i][len(durations[i])/2].Seconds() * 1000
		b.ReportMetric(medians[i], unit)
	}
	b.ReportMetric(medians[0]/medians[1], "ratio")
	b.ReportMetric(0, "ns/op")
	return medians[0] / medians[1]
}
