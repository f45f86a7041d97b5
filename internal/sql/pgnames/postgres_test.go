//go:build external

package pgnames

import (
	"flag"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/tools/workload/postgres"
)

var updatesNames = flag.Bool("update", false, "write PostgreSQL's names into names.txt")

// namesQuery lists a function once for each number of arguments that its defaults allow. It omits the functions
// that SQL cannot call.
const namesQuery = `
	WITH overloads (kind, name, parameters, is_variadic) AS (
		SELECT 'function', proname, CASE WHEN repeats THEN proargtypes[:count - 2] || provariadic
			ELSE proargtypes[:count - 1] END, repeats
		FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) count,
			LATERAL (SELECT provariadic <> 0 AND count = pronargs) variadic_call (repeats)
		WHERE pronamespace = 'pg_catalog'::regnamespace
			AND NOT proargtypes::oid[] || prorettype && '{internal, cstring, trigger}'::regtype[]::oid[]
		UNION SELECT 'operator', oprname, array_remove(ARRAY[oprleft, oprright], 0), false FROM pg_operator
	), entries (kind, name, signature) AS (
		SELECT kind, name::text, concat('(',
			(SELECT string_agg(typname, ',' ORDER BY ordinality)
				FROM unnest(parameters) WITH ORDINALITY parameter (oid) JOIN pg_type USING (oid)),
			CASE WHEN is_variadic THEN '...' END, ')')
		FROM overloads
		UNION SELECT 'type', typname, NULL FROM pg_type
			WHERE typnamespace = 'pg_catalog'::regnamespace AND typcategory <> 'A'
		UNION SELECT 'setting', lower(name), NULL FROM pg_settings
		UNION SELECT 'relation', table_schema || '.' || table_name, NULL FROM information_schema.tables
	)
	SELECT string_agg(line || E'\n', '' ORDER BY line COLLATE "C") FROM (
		SELECT concat_ws(' ', kind, name, string_agg(signature, ' ' ORDER BY signature COLLATE "C"))
		FROM entries GROUP BY kind, name) lines (line)`

func TestNamesEqualPostgreSQL(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	connection, err := pgx.Connect(t.Context(), server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close(t.Context())
	var expected string
	if err := connection.QueryRow(t.Context(), namesQuery).Scan(&expected); err != nil {
		t.Fatal(err)
	}
	if *updatesNames {
		if err := os.WriteFile("names.txt", []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if namesText != expected {
		t.Error("names.txt differs from PostgreSQL's catalog; run this test with -update")
	}
}
