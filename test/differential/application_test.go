//go:build external

package differential

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	regionsqlURL = flag.String("regionsql-url", "", "a running regionsql for BenchmarkApplication, which keeps its tables")
	postgresURL  = flag.String("postgres-url", "", "a running PostgreSQL for BenchmarkApplication, which keeps its tables")
)

// finalOrderBy matches an ORDER BY outside all parentheses.
var finalOrderBy = regexp.MustCompile(`ORDER BY ([^()]|\([^()]*\))*$`)

// BenchmarkApplication compares the queries of ORMs and reports on a million skewed orders. Each execution sends
// the text with its literals, so PostgreSQL plans for the actual values.
func BenchmarkApplication(b *testing.B) {
	connections := loadApplication(b)
	for _, name := range []string{"application_queries_1", "application_queries_2"} {
		b.Run(name, func(b *testing.B) {
			var ratios []float64
			for _, entry := range strings.Split(readTestdata(b, name+".sql"), "-- ")[1:] {
				queryName, text, _ := strings.Cut(entry, "\n")
				b.Run(queryName, func(b *testing.B) {
					requireEqualResults(b, connections, Statement{Text: text, IsOrdered: finalOrderBy.MatchString(text)})
					ratios = append(ratios, compareTextTimes(b, connections, text))
				})
			}
			printRatios(name, ratios)
		})
	}
	// PostgreSQL builds an index on one core, and then with its default of two further workers.
	for _, workerCount := range []string{"0", "2"} {
		b.Run("create_index/postgres_workers="+workerCount, func(b *testing.B) {
			runSetup(b, connections[1], "SET max_parallel_maintenance_workers = "+workerCount)
			compareTimes(b, connections, func(connection *pgconn.PgConn) {
				runSetup(b, connection, "CREATE INDEX measured ON orders (user_id, created_at)", "DROP INDEX measured")
			})
		})
	}
}

func loadApplication(b *testing.B) [2]*pgconn.PgConn {
	urls := [2]string{*regionsqlURL, *postgresURL}
	if urls[0] == "" {
		urls[0] = startSingleNode(b)
	}
	if urls[1] == "" {
		urls[1] = startPostgres(b, timingSettings)
	}
	connections := [2]*pgconn.PgConn{connectTo(b, urls[0]), connectTo(b, urls[1])}
	for _, connection := range connections {
		runSetup(b, connection, "SET timezone = 'UTC'")
		if runStatement(b, connection, Statement{Text: "TABLE tenants"}).code != "" {
			runSetup(b, connection, strings.Split(readTestdata(b, "application_schema.sql"), ";")...)
			time.Sleep(foldDelay)
		}
		runSetup(b, connection, "VACUUM ANALYZE")
	}
	return connections
}

func compareTextTimes(b *testing.B, connections [2]*pgconn.PgConn, text string) (ratio float64) {
	return compareTimes(b, connections, func(connection *pgconn.PgConn) { runSetup(b, connection, text) })
}

func printRatios(name string, ratios []float64) {
	if len(ratios) == 0 {
		return
	}
	slices.Sort(ratios)
	countWithin3, _ := slices.BinarySearch(ratios, 3)
	fmt.Printf("%s: %d of %d within 3 times PostgreSQL's time; median ratio %.2f, highest %.2f\n",
		name, countWithin3, len(ratios), ratios[len(ratios)/2], slices.Max(ratios))
}
