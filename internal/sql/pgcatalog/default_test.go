package pgcatalog_test

import "testing"

// The expected spellings are PostgreSQL's, which Active Record matches with regular expressions.
func TestDefaultsHavePostgresSpelling(t *testing.T) {
	connection := connectToSample(t)
	for definition, expected := range map[string]string{
		"timestamp DEFAULT current_timestamp":    "CURRENT_TIMESTAMP",
		"timestamp DEFAULT current_timestamp(3)": "CURRENT_TIMESTAMP(3)",
		"date DEFAULT current_date":              "CURRENT_DATE",
		"text DEFAULT 'current_date E''a'''":     "'current_date E''a'''::text",
		`text DEFAULT 'a\\b''\'`:                 `'a\\b''\'::text`,
		`bytea DEFAULT '\x01'`:                   `'\x01'::bytea`,
		`jsonb DEFAULT '{"size": "15\""}'`:       `'{"size": "15\""}'::jsonb`,
		"float8 DEFAULT 1.0e-07":                 "0.00000010",
		"float8 DEFAULT -1.5e3":                  "'-1500'::numeric",
		"interval DEFAULT '2 days'":              "'P2D'::interval",
	} {
		actual := runQuery(t, connection, "DROP TABLE IF EXISTS t; CREATE TABLE t (c "+definition+`);
			SET LOCAL IntervalStyle = iso_8601;
			SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass`)
		if actual != expected {
			t.Errorf("%s is printed as %s, expected %s", definition, actual, expected)
		}
	}
}
