package pgcatalog_test

import (
	"strings"
	"testing"
)

func TestDumpedDefaultNeedsNoExtension(t *testing.T) {
	connection := connectToSample(t)
	for expression, expected := range map[string]string{
		"uuid_generate_v4()":                "gen_random_uuid()",
		"uuidv4()":                          "gen_random_uuid()",
		"public.uuid_generate_v4()":         "gen_random_uuid()",
		"public.gen_random_uuid()":          "gen_random_uuid()",
		`"My Schema".uuid_generate_v4()`:    "gen_random_uuid()",
		"concat('uuidv4()', uuidv4())":      "concat('uuidv4()', gen_random_uuid())",
		"concat(pg_catalog.uuidv4(), 'it')": "concat(gen_random_uuid(), 'it')",
	} {
		actual := runQuery(t, connection, `CREATE SCHEMA IF NOT EXISTS "My Schema"; DROP TABLE IF EXISTS keyed; `+
			"CREATE TABLE keyed (id text DEFAULT "+expression+"); INSERT INTO keyed DEFAULT VALUES; "+
			"SET LOCAL application_name = pg_dump; "+
			"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'keyed'::regclass")
		if actual != expected {
			t.Errorf("DEFAULT %s was dumped as %s, expected %s", expression, actual, expected)
		}
	}
}

func TestDumpedViewNeedsNoExtension(t *testing.T) {
	connection := connectToSample(t)
	for _, query := range []string{
		"SELECT uuid_generate_v4(), uuidv4()::text",
		"SELECT CASE WHEN false THEN NULL ELSE public.uuid_generate_v4() END",
		"SELECT uuid_generate_v4 FROM (SELECT uuid_generate_v4())",
		"SELECT uuid_generate_v4.* FROM uuid_generate_v4()",
		"SELECT * FROM uuid_generate_v4() AS id",
	} {
		expected := runQuery(t, connection, "DROP VIEW IF EXISTS v, restored; CREATE VIEW v AS "+query+
			"; SELECT json_object_keys(to_json(v)) FROM v")
		definition := runQuery(t, connection, "SET LOCAL application_name = pg_dump; SELECT pg_get_viewdef('v')")
		actual := runQuery(t, connection, "CREATE VIEW restored AS"+definition+
			"SELECT json_object_keys(to_json(r)) FROM restored r")
		if actual != expected || strings.Contains(definition, "v4()") || !strings.Contains(definition, "gen_random_uuid()") {
			t.Errorf("%s\nwas dumped as%s\nwith columns %s\nexpected %s", query, definition, actual, expected)
		}
	}
}

func TestDumpedViewKeepsColumnNamesOfRowsFrom(t *testing.T) {
	connection := connectToSample(t)
	for _, query := range []string{
		"SELECT * FROM ROWS FROM (generate_series(1, 1), uuid_generate_v4())",
		"SELECT * FROM ROWS FROM (uuidv4(), generate_series(1, 1))",
		"SELECT x.uuid_generate_v4 FROM ROWS FROM (generate_series(1, 1), uuid_generate_v4()) x",
	} {
		expected := runQuery(t, connection, "DROP VIEW IF EXISTS v, restored; CREATE VIEW v AS "+query+
			"; SELECT json_object_keys(to_json(v)) FROM v")
		definition := runQuery(t, connection, "SET LOCAL application_name = pg_dump; SELECT pg_get_viewdef('v')")
		actual := runQuery(t, connection, "CREATE VIEW restored AS"+definition+
			"SELECT json_object_keys(to_json(r)) FROM restored r")
		if actual != expected {
			t.Errorf("%s\nwas dumped as%s\nwith columns %s\nexpected %s", query, definition, actual, expected)
		}
	}
}
