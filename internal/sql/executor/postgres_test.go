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
	servertest.Execute(t, connection, triggerSchema+`;
		CREATE FUNCTION double_value() RETURNS trigger LANGUAGE plpgsql AS $f$
		BEGIN NEW.n = 2 * NEW.n; IF NEW.n = 0 THEN RETURN NULL; END IF; RETURN NEW; END $f$;
		CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $f$
		BEGIN INSERT INTO log (note) SELECT concat(OLD.n, '>', NEW.n, ' of ', count(*)) FROM c; RETURN NULL; END $f$;
		CREATE TRIGGER a BEFORE INSERT OR UPDATE ON c FOR EACH ROW EXECUTE FUNCTION double_value();
		CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON c FOR EACH ROW EXECUTE FUNCTION log_change()`)
	checkResults(t, connection, triggerCases)
}
