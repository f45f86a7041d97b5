package pgcatalog_test

import "testing"

func TestDumpedViewKeepsItsColumns(t *testing.T) {
	for _, statements := range []string{
		"CREATE VIEW v (payer, payee) AS SELECT 1 AS payee, 2 AS payer",
		`CREATE VIEW v AS SELECT 1 AS total; ALTER VIEW v RENAME total TO "Gross"`,
		"CREATE VIEW v (a) AS VALUES (1, 2)",
		"CREATE VIEW v (a, b) AS SELECT 1, 2 UNION ALL SELECT 3, 4",
		"CREATE VIEW v (b, a) AS SELECT g AS a, -g AS b FROM generate_series(1, 3) g ORDER BY b LIMIT 2",
		"CREATE VIEW v AS SELECT * FROM gateway_region() AS name",
		"CREATE VIEW v AS SELECT gateway_region.* FROM gateway_region()",
		"CREATE VIEW v AS SELECT gateway_region FROM (SELECT gateway_region())",
	} {
		for _, mode := range []string{"''", "on", "off"} {
			connection := connectToSample(t)
			expected := runQuery(t, connection, statements+"; SELECT to_json(v) FROM v")
			definition := runQuery(t, connection, "SET LOCAL application_name = pg_dump; "+
				"SET LOCAL regionsql.dump_locality = "+mode+"; SELECT pg_get_viewdef('v')")
			actual := runQuery(t, connection, "CREATE VIEW restored AS"+definition+"SELECT to_json(r) FROM restored r")
			if actual != expected || expected[0] != '{' {
				t.Errorf("%s\nwas dumped as%s\nreturned %s\nexpected %s", statements, definition, actual, expected)
			}
		}
	}
}
