//go:build external

package executor_test

import (
	"fmt"
	"testing"

	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/transcript"
)

func TestNestedCasesOnPostgres(t *testing.T) {
	const runner = `CREATE FUNCTION %s(source text) RETURNS text %s LANGUAGE plpgsql AS $f$
		DECLARE statement text; result text;
		BEGIN
			FOREACH statement IN ARRAY string_to_array(source, ';') LOOP
				IF statement ~ 'SELECT|TABLE|RETURNING' THEN EXECUTE statement INTO result; ELSE EXECUTE statement; END IF;
			END LOOP;
			RETURN result;
		END $f$;`
	connection := transcript.ConnectToPostgres(t)
	servertest.Execute(t, connection, fmt.Sprintf(runner, "run", "VOLATILE")+fmt.Sprintf(runner, "run_stable", "STABLE")+`
		CREATE FUNCTION try_run(source text) RETURNS text LANGUAGE plpgsql AS $f$
		BEGIN RETURN run(source); EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $f$`)
	checkResults(t, connection, nestedCases)
}

func TestTriggerCasesOnPostgres(t *testing.T) {
	connection := transcript.ConnectToPostgres(t)
	servertest.Execute(t, connection, triggerSchema)
	checkResults(t, connection, triggerCases)
}
