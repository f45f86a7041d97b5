//go:build external

package calls

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/tools/workload/postgres"
)

var (
	firstSeed   = flag.Int("seed", 1, "first seed; each seed generates 5,000 calls")
	callCount   = flag.Int("calls", 50_000, "number of calls")
	targetNames = flag.String("only", "", "regular expression that selects functions, operators and casts by name")
	recordPath  = flag.String("record", "", "file to which the reported differences are appended as regression cases")
	rewrite     = flag.Bool("rewrite", false, "record PostgreSQL's results in testdata/*.txt")
)

const (
	callsPerSeed        = 5000
	reportedCountByName = 3
)

// startPostgres returns a function that connects to a database that sorts by bytes and classifies
// characters by Unicode, as regionsql does.
func startPostgres(t *testing.T) func(*testing.T) *pgconn.PgConn {
	settings := map[string]string{"fsync": "off", "jit": "off", "log_min_messages": "fatal", "max_connections": "500"}
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	config, err := pgconn.ParseConfig(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	connect := func(t *testing.T) *pgconn.PgConn {
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close(context.Background()) })
		return connection
	}
	const createDatabase = "CREATE DATABASE unicode TEMPLATE template0 ENCODING UTF8 LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'"
	if err := connect(t).Exec(t.Context(), createDatabase).Close(); err != nil {
		t.Fatal(err)
	}
	config.Database = "unicode"
	if err := connect(t).Exec(t.Context(), `CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp";
		CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent; CREATE EXTENSION hstore`).Close(); err != nil {
		t.Fatal(err)
	}
	createTypes(t, connect(t))
	return connect
}

type comparison struct {
	query            string
	expected, actual outcome
	// queryReference runs a further query on PostgreSQL.
	queryReference func(query string) outcome
}

// report collects the comparisons of all seeds.
type report struct {
	mutex                                sync.Mutex
	valueCount, errorCount, refusalCount int
	// refusalCounts and differences are keyed by the name of the target, exclusionCounts by the reason.
	refusalCounts, exclusionCounts map[string]int
	differences                    map[string][]comparison
}

func (r *report) addComparison(name string, c comparison) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.actual.result == c.expected.result {
		if c.expected.message == "" {
			r.valueCount++
		} else {
			r.errorCount++
		}
		return
	}
	switch reason := findExclusion(name, c); {
	case c.actual.result == "error "+pgerrcode.FeatureNotSupported:
		r.refusalCount++
		r.refusalCounts[name]++
	case reason != "":
		r.exclusionCounts[reason]++
	default:
		r.differences[name] = append(r.differences[name], c)
	}
}

// reportDifferences fails the test with the shortest differences of each target, and returns them in
// the format of the regression cases.
func (r *report) reportDifferences(t *testing.T) (cases string) {
	for _, name := range slices.Sorted(maps.Keys(r.differences)) {
		differences := r.differences[name]
		slices.SortFunc(differences, func(a, b comparison) int { return len(a.query) - len(b.query) })
		message := fmt.Sprintf("%s: %d differences", name, len(differences))
		for _, c := range differences[:min(len(differences), reportedCountByName)] {
			message += fmt.Sprintf("\n%s\n  expected: %.300s %.80s\n  actual:   %.300s %.80s",
				c.query, c.expected.result, c.expected.message, c.actual.result, c.actual.message)
			cases += formatCase(c.query, c.expected)
		}
		t.Error(message)
	}
	return cases
}

func appendToFile(t *testing.T, path, text string) {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteString(text); err != nil {
		t.Fatal(err)
	}
}

func TestRandomCallsAgainstPostgres(t *testing.T) {
	connect := startPostgres(t)
	selection := regexp.MustCompile(*targetNames)
	targets := slices.DeleteFunc(listTargets(), func(target target) bool { return !selection.MatchString(target.name) })
	if len(targets) == 0 {
		t.Fatalf("-only %q selects no function, operator or cast", *targetNames)
	}
	r := &report{
		refusalCounts: map[string]int{}, exclusionCounts: map[string]int{}, differences: map[string][]comparison{},
	}
	t.Run("seed", func(t *testing.T) {
		for index := range (*callCount + callsPerSeed - 1) / callsPerSeed {
			seed := *firstSeed + index
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				reference, engine := connect(t), startEngine(t)
				queryReference := func(query string) outcome { return runQuery(t, reference, query) }
				for name, query := range generateQueries(uint64(seed), targets, callsPerSeed) {
					r.addComparison(name, comparison{query, queryReference(query), runQuery(t, engine, query), queryReference})
				}
			})
		}
	})
	cases := r.reportDifferences(t)
	if *recordPath != "" {
		appendToFile(t, *recordPath, cases)
	}
	t.Logf("%d targets: %d equal results, %d equal errors", len(targets), r.valueCount, r.errorCount)
	t.Logf("%d refused with 0A000: %v", r.refusalCount, r.refusalCounts)
	t.Logf("excluded: %v", r.exclusionCounts)
	// About 0.2% of all calls are refused, but far more of some targets.
	if maxRefusalCount := *callCount / 100; *targetNames == "" && r.refusalCount > maxRefusalCount {
		t.Errorf("%d calls were refused with 0A000, expected at most %d", r.refusalCount, maxRefusalCount)
	}
}

func TestRecordedResultsEqualPostgres(t *testing.T) {
	connect := startPostgres(t)
	checkRecordedResults(t, connect(t), *rewrite)
}
