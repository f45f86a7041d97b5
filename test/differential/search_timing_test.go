//go:build external

package differential

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var productCount = flag.Int("products", 100_000, "the rows of BenchmarkSearch, a multiple of 10,000")

// formatWord returns the word of a rank, which has 4 to 9 letters.
func formatWord(rank string) string {
	return fmt.Sprintf("translate(left(encode(sha256((%s)::text::bytea), 'base64'), 4 + (%[1]s) %% 6), '0123456789+/', 'aeiouaeiouae')", rank)
}

// BenchmarkSearch is BenchmarkFeatures for GIN indexes. A name has five of 20,000 words, with Zipf frequencies: the word
// of rank r is in about one of 2r names.
func BenchmarkSearch(b *testing.B) {
	const batchSize = 10_000
	connections := [2]*pgconn.PgConn{connectTo(b, startSingleNode(b)), connectTo(b, startPostgres(b, timingSettings))}
	var words []string
	for i := range 5 {
		words = append(words, formatWord(fmt.Sprintf("floor(20000 ^ ((hashtext(n || '-%d') & 1048575) / 1048576::float8))::int", i)))
	}
	for i, connection := range connections {
		runSetup(b, connection, "CREATE EXTENSION pg_trgm", `CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL,
			words tsvector GENERATED ALWAYS AS (to_tsvector('english', name)) STORED)`)
		for start := 0; start < *productCount; start += batchSize {
			runSetup(b, connection, fmt.Sprintf("INSERT INTO products SELECT n, lower(concat_ws(' ', %s)) FROM generate_series(%d, %d) n",
				strings.Join(words, ", "), start+1, start+batchSize))
		}
		for _, key := range []string{"words", "name gin_trgm_ops"} {
			startTime := time.Now()
			runSetup(b, connection, "CREATE INDEX ON products USING gin ("+key+")")
			fmt.Printf("%s indexed %s in %.1f s\n", [...]string{"regionsql", "PostgreSQL"}[i], key, time.Since(startTime).Seconds())
		}
		runSetup(b, connection, "VACUUM ANALYZE")
	}
	time.Sleep(foldDelay)
	const rankedSearch = "SELECT id, name FROM products WHERE words @@ to_tsquery(%s) ORDER BY ts_rank(words, to_tsquery(%[1]s)) DESC, id LIMIT 20"
	for _, search := range []struct {
		name, statement, operand string
	}{
		{"rare_word", rankedSearch, formatWord("9001")},
		{"common_word", rankedSearch, formatWord("101")},
		{"two_common_words", rankedSearch, formatWord("101") + " || '&' || " + formatWord("52")},
		{"rare_and_common_word", rankedSearch, formatWord("3") + " || '&' || " + formatWord("2003")},
		{"either_word", rankedSearch, formatWord("3001") + " || '|' || " + formatWord("2003")},
		{"prefix", rankedSearch, "left(" + formatWord("2003") + ", 4) || ':*'"},
		{"substring", "SELECT id, name FROM products WHERE name ILIKE %s ORDER BY id LIMIT 20", "'%' || substr(" + formatWord("1001") + ", 2, 6) || '%'"},
		{"misspelled_word", "SELECT id, name FROM products WHERE %s <%% name ORDER BY %[1]s <<-> name, id LIMIT 20", formatWord("1001") + " || 'x'"},
		{"similar_name", "SELECT id, name FROM products WHERE name %% %s ORDER BY name <-> %[1]s, id LIMIT 20", "(SELECT name FROM products WHERE id = 77)"},
	} {
		operand := connections[1].ExecParams(b.Context(), "SELECT quote_literal("+search.operand+")", nil, nil, nil, nil).Read()
		if operand.Err != nil {
			b.Fatal(operand.Err)
		}
		b.Run(search.name, func(b *testing.B) {
			comparePreparedTimes(b, connections, fmt.Sprintf(search.statement, operand.Rows[0][0]))
		})
	}
}
