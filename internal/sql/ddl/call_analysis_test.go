package ddl_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// Each index calls to_key(int). The replacement of to_key(text) is refused only if a row's entry may have used that too.
func TestOnlyACalledOverloadIsADependency(t *testing.T) {
	const (
		helpers = `CREATE FUNCTION to_key(int) RETURNS int IMMUTABLE RETURN $1; CREATE FUNCTION to_key(text) RETURNS int IMMUTABLE RETURN 1;
			CREATE FUNCTION abs_value(int) RETURNS int IMMUTABLE RETURN abs($1); CREATE SCHEMA other;
			CREATE FUNCTION any_key(a anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT to_key(a)';`
		sql     = "CREATE FUNCTION get_key(a int) RETURNS int IMMUTABLE LANGUAGE sql AS "
		plpgsql = "CREATE FUNCTION get_key(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS "
		nested  = sql + "'SELECT to_key(abs_value(a))';"
	)
	for name, test := range map[string]struct {
		definitions string
		isCalled    bool
	}{
		"control":                     {nested, false},
		"polymorphic argument":        {"CREATE FUNCTION get_key(a anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT to_key(a)';", false},
		"polymorphic callee":          {sql + "'SELECT any_key(a)';", false},
		"polymorphic callee of text":  {sql + "'SELECT any_key(a) + any_key(a::text)';", true},
		"polymorphic stored callee":   {"CREATE FUNCTION get_key(a int) RETURNS int IMMUTABLE RETURN any_key(a) + any_key(a::text);", true},
		"polymorphic dynamic callee":  {plpgsql + "$$BEGIN EXECUTE 'SELECT any_key(1::text)' INTO a; RETURN any_key(a); END$$;", true},
		"polymorphic recursion":       {"CREATE FUNCTION get_key(a anyelement, b int = 1) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF b > 0 THEN RETURN get_key(a::text, 0); END IF; RETURN to_key(a); END';", true},
		"record argument":             {plpgsql + "'DECLARE r record; BEGIN SELECT a AS n INTO r; RETURN to_key(r.n); END';", false},
		"record of a loop":            {plpgsql + "'DECLARE r record; BEGIN FOR r IN SELECT a AS n LOOP RETURN to_key(r.n); END LOOP; END';", false},
		"record with two types":       {plpgsql + "'DECLARE r record; BEGIN SELECT a AS n INTO r; IF a > 0 THEN SELECT a::text AS n INTO r; END IF; RETURN to_key(r.n); END';", true},
		"record of a dynamic query":   {plpgsql + "$$DECLARE r record; BEGIN SELECT a AS n INTO r; EXECUTE 'SELECT 1::text AS n' INTO r; RETURN to_key(r.n); END$$;", true},
		"namesake of the same result": {nested + "CREATE FUNCTION other.abs_value(int) RETURNS int IMMUTABLE RETURN 2;", false},
		"namesake of another result":  {nested + "CREATE FUNCTION other.abs_value(int) RETURNS text IMMUTABLE RETURN 'a';", true},
	} {
		t.Run(name, func(t *testing.T) {
			connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
			servertest.Execute(t, connection, helpers+test.definitions+"CREATE TABLE t (n int); CREATE INDEX ON t (get_key(n)); INSERT INTO t VALUES (1)")
			_, err := connection.Exec(t.Context(), "CREATE OR REPLACE FUNCTION to_key(text) RETURNS int IMMUTABLE RETURN 2")
			if (err != nil) != test.isCalled || err != nil && servertest.GetSQLState(err) != pgerrcode.DependentObjectsStillExist {
				t.Errorf("replacing to_key(text) gives the error %v, expected isCalled = %t", err, test.isCalled)
			}
		})
	}
}
