//go:build external

package dml_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"regionsql/internal/sql/transcript"
)

func TestScriptsOnPostgres(t *testing.T) { transcript.RunScriptsOnPostgres(t) }

// In a template # is a small integer and ? is such an integer or NULL. No outcome depends on the
// order in which a statement visits its rows.
var mutationTemplates = []string{
	"INSERT INTO p (id, u, n) VALUES (#, ?, ?), (#, ?, #)",
	"INSERT INTO p (id, u, n) VALUES (#, ?, #), (#, ?, #), (#, ?, #) ON CONFLICT DO NOTHING RETURNING id",
	"INSERT INTO p (id, u, n) VALUES (#, ?, #) ON CONFLICT (id) DO UPDATE SET u = excluded.u, n = p.n + excluded.n RETURNING id, u, n",
	"INSERT INTO p (id, u, n) VALUES (#, ?, #) ON CONFLICT (u) DO UPDATE SET id = excluded.id WHERE p.n > #",
	"INSERT INTO c (id, p) VALUES (#, ?) ON CONFLICT (id) DO UPDATE SET p = excluded.p",
	"INSERT INTO c (id, p, u, n) SELECT id + #, id, u, # FROM p WHERE id > # ORDER BY id ON CONFLICT DO NOTHING",
	"INSERT INTO g (id, c) SELECT #, id FROM c WHERE id % 5 = #",
	"UPDATE p SET id = # WHERE id = #", "UPDATE p SET u = ? WHERE u = #", "UPDATE p SET n = n + # WHERE u > #",
	"UPDATE p SET n = n - ? WHERE id = # AND n >= #", "UPDATE c SET u = ?, n = # WHERE id = #", "UPDATE c SET id = # WHERE id = #",
	"UPDATE c SET u = p.u FROM p WHERE p.id = c.p AND p.n > #",
	"UPDATE p SET n = n - v.d FROM (VALUES (# % 6, ?::int), (6 + #, #)) v (k, d) WHERE id = k AND n >= v.d",
	"UPDATE p SET n = n - d FROM unnest(ARRAY[?, #, #, #]) k, (SELECT 1 + # / 2) v (d) WHERE id = k AND n - d >= 0 AND u IS NOT NULL",
	"UPDATE p SET n = n - # FROM (VALUES (#), (#), (?)) v (minimum) WHERE id = # AND n > minimum RETURNING id, u",
	"UPDATE c SET n = c.n + p.n FROM p WHERE p.id IN (#, #, ?) AND c.p = p.id AND c.n < 5 * p.n",
	"UPDATE c SET n = n + k * 0.5 FROM generate_series(#, 4 * #) k WHERE id = k",
	"WITH changed AS (UPDATE p SET n = n + 3 WHERE id = ANY (ARRAY[#, #, ?]) AND n < 30 RETURNING id, u) SELECT * FROM changed ORDER BY id",
	"UPDATE c SET n = n - 1 WHERE id IN (#, #, #) AND NOT EXISTS (SELECT FROM p WHERE p.id = c.n)",
	"DELETE FROM p WHERE id = #", "DELETE FROM p WHERE u IN (#, #)", "DELETE FROM c WHERE p = #", "DELETE FROM g WHERE id > #",
	"WITH gone AS (DELETE FROM c WHERE id = # RETURNING p) UPDATE p SET n = n + 1 WHERE id IN (SELECT p FROM gone)",
	`MERGE INTO p USING (VALUES (# % 6, ?::int), (6 + #, #)) v (k, d) ON id = k WHEN MATCHED AND n < d THEN UPDATE SET n = n + d
		WHEN MATCHED AND n > # THEN UPDATE SET n = n - 1 WHEN NOT MATCHED AND d > # THEN INSERT (id, n) VALUES (k, d)`,
	"MERGE INTO p USING (SELECT # AS k) v ON u = k WHEN MATCHED AND n > # THEN DELETE WHEN MATCHED THEN UPDATE SET id = # WHEN NOT MATCHED THEN INSERT VALUES (#, k, #)",
	"MERGE INTO c USING p ON c.id = p.id AND p.n > # WHEN MATCHED THEN UPDATE SET p = p.id, u = p.u WHEN NOT MATCHED AND p.n = # THEN INSERT (id, p, u, n) VALUES (id, id, u, n)",
	"MERGE INTO g USING c ON g.c = c.id WHEN MATCHED AND c.n > # THEN DELETE WHEN NOT MATCHED AND c.id > # THEN INSERT VALUES (#, c.id)",
	"CREATE UNIQUE INDEX extra ON c ((n + id)) WHERE n > #", "CREATE INDEX extra ON p (n DESC, u)", "DROP INDEX extra",
	"ALTER TABLE p ALTER n TYPE numeric(9)", "ALTER TABLE p ALTER n TYPE int", "ALTER TABLE c DROP n, ADD n int DEFAULT ?",
	"ALTER TABLE g ADD PRIMARY KEY (id, c)", "ALTER TABLE g DROP CONSTRAINT g_pkey",
}

// contentsQuery reads through the secondary indexes too.
const contentsQuery = `SELECT 'p', id, u, n, 0 FROM p UNION ALL SELECT 'c', id, u, n, p FROM c UNION ALL SELECT 'g', id, c, 0, 0 FROM g
	UNION ALL SELECT 'pu', id, u, 0, 0 FROM p WHERE u BETWEEN 0 AND 99 UNION ALL SELECT 'pn', id, u, n, 0 FROM p WHERE n BETWEEN 0 AND 99
	UNION ALL SELECT 'cp', id, 0, 0, p FROM c WHERE p BETWEEN 0 AND 99 ORDER BY 1, 2, 3`

func TestRandomMutationsMatchPostgres(t *testing.T) {
	compareRandomMutations(t, "$LOCALITY", mutationTemplates)
}

func TestRandomMutationsOfDerivedRegionsMatchPostgres(t *testing.T) {
	compareRandomMutations(t, "$PARENT_LOCALITY", append([]string{
		"SELECT id FROM c WHERE p IN (#, #, ?) ORDER BY id", "UPDATE c SET p = ? WHERE p = #",
		"INSERT INTO c (id, p) SELECT #, id FROM p WHERE id >= # ORDER BY id LIMIT 1",
		"INSERT INTO s (id) VALUES (#) RETURNING k",
		"INSERT INTO s (id) VALUES (#), (#) ON CONFLICT DO NOTHING RETURNING k",
		"INSERT INTO s (id, k) VALUES (#, # * 20 + 1)", "DELETE FROM s WHERE id > #",
		"SELECT setval('s_k_seq', # * 20 + 1)",
	}, mutationTemplates...))
}

// compareRandomMutations ends the definition of table c with childLocality, a macro of package transcript.
func compareRandomMutations(t *testing.T, childLocality string, templates []string) {
	statements := []string{
		"CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE, n int CHECK (n BETWEEN 0 AND 40) $LOCALITY",
		`CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE,
			u int REFERENCES p (u) ON DELETE SET NULL ON UPDATE SET NULL, n int ` + childLocality,
		"CREATE INDEX ON c (p)",
		"CREATE TABLE g (id int, c int REFERENCES c $LOCALITY",
		"CREATE TABLE s (id int, k int GENERATED BY DEFAULT AS IDENTITY (INCREMENT 20) PRIMARY KEY $LOCALITY",
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		statements = append(statements, fillTemplate(random, templates), contentsQuery)
	}
	transcript.CompareWithPostgres(t, statements)
}

// The partitions of c have other column orders and keys than their parent, and one has partitions of its own.
func TestRandomMutationsOfPartitionsMatchPostgres(t *testing.T) {
	statements := []string{
		"CREATE TABLE p (id int PRIMARY KEY, n int $LOCALITY", "INSERT INTO p SELECT i, i % 4 FROM generate_series(0, 11) i",
		"CREATE TABLE c (id int NOT NULL, k int, p int REFERENCES p ON DELETE SET NULL, n int CHECK (n < 30), UNIQUE (id, k) $LOCALITY PARTITION BY RANGE (k)",
		"CREATE TABLE low PARTITION OF c FOR VALUES FROM (MINVALUE) TO (3)", "CREATE TABLE rest PARTITION OF c DEFAULT",
		"CREATE TABLE middle PARTITION OF c FOR VALUES FROM (3) TO (7) PARTITION BY LIST (id)",
		"CREATE TABLE listed PARTITION OF middle FOR VALUES IN (0, 1, 2, 3, NULL)", "CREATE TABLE unlisted PARTITION OF middle DEFAULT",
		"CREATE TABLE high (n int CONSTRAINT c_n_check CHECK (n < 30), k int, p int, id int PRIMARY KEY $LOCALITY",
		"ALTER TABLE c ATTACH PARTITION high FOR VALUES FROM (9) TO (11)", "CREATE INDEX ON c (n)",
	}
	templates := []string{
		"INSERT INTO c VALUES (#, #, ?, #), (#, #, #, #) RETURNING id, k, tableoid::regclass", "INSERT INTO low VALUES (#, ?, #, #)",
		"INSERT INTO c VALUES (#, #, ?, #), (#, #, #, #) ON CONFLICT DO NOTHING", "INSERT INTO middle VALUES (#, #, #, #)",
		"INSERT INTO c VALUES (#, #, #, #) ON CONFLICT (id, k) DO UPDATE SET n = c.n + excluded.n RETURNING id, k, n",
		"UPDATE c SET n = n + # WHERE k = #", "UPDATE c SET k = # WHERE id = # AND k = # RETURNING id, k, tableoid::regclass",
		"UPDATE c SET n = p.n FROM p WHERE p.id = c.p AND c.k > #", "UPDATE middle SET id = id + 12 WHERE id = #", "UPDATE low SET k = # WHERE id = #",
		"UPDATE c SET k = k + 1 WHERE (id, k) IN (SELECT id, k FROM c WHERE n >= # ORDER BY k DESC, id LIMIT 1 FOR UPDATE SKIP LOCKED)",
		"DELETE FROM c WHERE k <= # AND id = #", "DELETE FROM c USING p WHERE p.id = c.k AND p.n = # AND c.id > #", "DELETE FROM p WHERE id = # + 8",
		"WITH gone AS (DELETE FROM c WHERE k = # RETURNING id, n) INSERT INTO c (id, k, n) SELECT id, #, n FROM gone ON CONFLICT DO NOTHING",
		`MERGE INTO c USING (VALUES (# % 6, #), (6 + #, #)) v (i, j) ON id = i AND k = j WHEN MATCHED AND n > # THEN DELETE
			WHEN MATCHED THEN UPDATE SET k = #, n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (i, j, ?, #)`,
		"MERGE INTO c USING p ON p.id = c.p WHEN MATCHED AND p.n = # THEN DELETE WHEN MATCHED AND c.k > # THEN UPDATE SET n = p.n",
		"SELECT id, k FROM c WHERE k IN (#, #, ?) ORDER BY 1, 2", "SELECT count(*), min(k), max(n) FROM c WHERE k >= # AND k < # + 3",
		"SELECT id, k FROM c WHERE k > # AND id = # ORDER BY k", "SELECT n FROM c WHERE k <> # ORDER BY n DESC LIMIT 3",
		"SELECT p.id, count(c) FROM p LEFT JOIN c ON c.k = p.id + # GROUP BY 1 ORDER BY 1",
		"SELECT (SELECT sum(n) FROM c WHERE k = p.id) FROM p WHERE id < # ORDER BY id",
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 700 {
		statements = append(statements, fillTemplate(random, templates), "SELECT tableoid::regclass::text, id, k, p, n FROM c ORDER BY 1, 2, 3")
	}
	transcript.CompareWithPostgres(t, statements)
}

var placeholder = regexp.MustCompile(`[#?]`)

// fillTemplate returns one of templates with random values.
func fillTemplate(random *rand.Rand, templates []string) string {
	return placeholder.ReplaceAllStringFunc(templates[random.IntN(len(templates))], func(symbol string) string {
		if symbol == "?" && random.IntN(5) == 0 {
			return "NULL"
		}
		return fmt.Sprint(random.IntN(12))
	})
}

// Each statement changes one row, and each table has one child per key, so PostgreSQL's result does not depend on
// the physical order of rows.
func TestRandomReferentialActionsMatchPostgres(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	chooseAction := func() string {
		return choose("CASCADE", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT")
	}
	var statements []string
	for range 135 {
		for number := range 4 {
			definition := "id int PRIMARY KEY, a int UNIQUE DEFAULT 1, b int UNIQUE"
			for range min(number, 1) * (1 + random.IntN(3)) {
				definition += fmt.Sprintf(", FOREIGN KEY (%s) REFERENCES t%d (%s) ON UPDATE %s ON DELETE %s",
					choose("a", "b"), random.IntN(number+1), choose("a", "b"), chooseAction(), chooseAction())
			}
			statements = append(statements, fmt.Sprintf("CREATE TABLE t%d (%s $LOCALITY", number, definition),
				fmt.Sprintf("INSERT INTO t%d SELECT n, n, (n + %d) %% 4 FROM generate_series(0, 3) n", number, random.IntN(2)))
		}
		for range 8 {
			mutation := choose("DELETE FROM t%d", "UPDATE t%d SET a = 7", "UPDATE t%d SET a = a + 4, b = b + 4")
			statements = append(statements, "BEGIN", fmt.Sprintf(mutation+" WHERE id = %d", random.IntN(2), random.IntN(4)),
				"SELECT 1, * FROM t1 UNION ALL SELECT 2, * FROM t2 UNION ALL SELECT 3, * FROM t3 ORDER BY 1, 2", "ROLLBACK")
		}
		statements = append(statements, "DROP TABLE t0, t1, t2, t3")
	}
	transcript.CompareWithPostgres(t, statements)
}

// Each statement has up to three mutations that read one another. The ids are in the same order physically, by key and
// by region. No delete has a check, which could block its row.
func TestRandomEventOrdersMatchPostgres(t *testing.T) {
	random := rand.New(rand.NewPCG(*eventOrderSeed, 1))
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	placeholder := regexp.MustCompile(`[#@]`)
	generateMutation := func(tableNumber int, input string) string {
		condition := "true"
		if input != "" {
			condition = strings.ReplaceAll(choose("true", "EXISTS (TABLE m)", "(SELECT count(*) FROM m) > 0",
				"(TABLE m LIMIT 1) >= 0", "# IN (TABLE m)", "# <= ANY (TABLE m)"), " m", " "+input)
		}
		template := choose("DELETE FROM t%d WHERE id >= @ AND %s", "DELETE FROM t%d WHERE id = @ AND %s",
			"UPDATE t%d SET p = p + 4 WHERE id >= @ AND %s", "UPDATE t%d SET p = #, b = b + 4 WHERE id = @ AND %s",
			"UPDATE t%d SET b = # WHERE id = @ AND %s",
			"INSERT INTO t%d (id, p, b) SELECT * FROM (VALUES (8, #, NULL::int), (11, NULL, #)) v WHERE %s")
		return placeholder.ReplaceAllStringFunc(fmt.Sprintf(template, tableNumber, condition), func(symbol string) string {
			if symbol == "@" {
				return choose("0", "1", "2", "5")
			}
			return fmt.Sprint(random.IntN(6))
		})
	}
	var statements []string
	for range 60 {
		for number := range 4 {
			definition, locality := "id int PRIMARY KEY, p int UNIQUE, b int UNIQUE DEFAULT 1", "$LOCALITY"
			for _, column := range []string{"p", "b", "b"}[:min(number, 1)*(1+random.IntN(3))] {
				parent := random.IntN(number + 1)
				if column == "p" && number == 3 && parent < 3 {
					locality = "$PARENT_LOCALITY"
				}
				definition += fmt.Sprintf(", FOREIGN KEY (%s) REFERENCES t%d (%s) ON UPDATE %s ON DELETE %s", column, parent,
					choose("p", "b"), choose("CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT"),
					choose("CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"))
			}
			statements = append(statements, fmt.Sprintf("CREATE TABLE t%d (%s %s", number, definition, locality), fmt.Sprintf(
				"INSERT INTO t%d (id, p, b) SELECT n + n / 3 * 2, n, n FROM generate_series(0, %d) n", number, 3-number/2))
		}
		for range 20 {
			tables := random.Perm(4)
			statement := fmt.Sprintf("WITH m0 AS (%s RETURNING p), m1 AS (%s RETURNING p) %s", generateMutation(tables[0], ""),
				generateMutation(tables[1], choose("", "m0")),
				choose(generateMutation(tables[2], choose("", "m0", "m1")), "SELECT 1", "TABLE m0 LIMIT 1", "TABLE m1"))
			statements = append(statements, "BEGIN", statement, "SELECT 1, id, p, b FROM t1 UNION ALL "+
				"SELECT 2, id, p, b FROM t2 UNION ALL SELECT 3, id, p, b FROM t3 ORDER BY 1, 2", "ROLLBACK")
		}
		statements = append(statements, "DROP TABLE t0, t1, t2, t3")
	}
	transcript.CompareWithPostgres(t, statements)
}

var eventOrderSeed = flag.Uint64("event-order-seed", 1, "seed of TestRandomEventOrdersMatchPostgres")
