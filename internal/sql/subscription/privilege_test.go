package subscription_test

import (
	"fmt"
	"testing"
)

func TestCodeOfATableRunsAsItsOwner(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
		f.execute(f.subscriber, `CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant; SET ROLE tenant;
			CREATE TABLE callers (name name, source text);
			CREATE FUNCTION record_caller(source text) RETURNS bool LANGUAGE sql AS
				'INSERT INTO public.callers VALUES (current_user, source) RETURNING true';
			CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.record_caller(TG_NAME); RETURN NEW; END';
			CREATE TABLE t (id int PRIMARY KEY CHECK (record_caller('check')), extra bool DEFAULT record_caller('default'));
			CREATE TRIGGER early BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION record_event();
			CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_event();
			ALTER TABLE t ENABLE ALWAYS TRIGGER early, ENABLE ALWAYS TRIGGER late; RESET ROLE`, createSubscription)
		f.waitUntilApplied()
		f.execute(f.publisher, "INSERT INTO t VALUES (2)")
		f.waitUntilApplied("(SELECT id FROM t)")
		f.checkRows("(SELECT name, source, count(*) FROM callers GROUP BY 1, 2)", "(tenant,check,2) (tenant,default,2) (tenant,early,2) (tenant,late,2)")
	})
}

func TestBuiltinFunctionsOfATableRunAsItsOwner(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1)")
		f.execute(f.subscriber, `CREATE ROLE tenant; CREATE TABLE events (operation text); GRANT ALL ON events TO tenant;
			CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.events VALUES (TG_OP); RETURN NULL; END';
			CREATE DOMAIN tenant_text AS text CHECK (current_user = 'tenant');
			CREATE TABLE t (id int PRIMARY KEY CHECK (current_user = 'tenant'), note tenant_text, author name DEFAULT current_user,
				serial_number serial, identity_number int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (id);
			CREATE SCHEMA partitions; CREATE TABLE partitions.t_1 PARTITION OF t DEFAULT; ALTER TABLE t OWNER TO tenant;
			CREATE TRIGGER on_row AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW WHEN (current_user = 'tenant') EXECUTE FUNCTION record_event();
			CREATE TRIGGER on_truncate AFTER TRUNCATE ON t WHEN (current_user = 'tenant') EXECUTE FUNCTION record_event();
			ALTER TABLE t ENABLE ALWAYS TRIGGER on_row, ENABLE ALWAYS TRIGGER on_truncate`, createSubscription)
		f.waitUntilApplied()
		f.execute(f.publisher, "INSERT INTO t VALUES (2), (3)", "UPDATE t SET note = 'changed'", "DELETE FROM t WHERE id = 3")
		f.waitUntilApplied("(SELECT id, note FROM t)")
		f.checkRows("(SELECT author, count(DISTINCT serial_number), count(DISTINCT identity_number) FROM t GROUP BY 1)", "(tenant,2,2)")
		f.execute(f.publisher, "TRUNCATE t")
		f.waitUntilApplied("(SELECT id FROM t)")
		f.checkRows("(SELECT DISTINCT operation FROM events)", "(DELETE) (INSERT) (TRUNCATE) (UPDATE)")
	})
}

func TestDefaultNeedsThePrivilegesOfTheTablesOwner(t *testing.T) {
	for name, call := range map[string]string{"function": "public.read_secret()", "sequence": "setval('public.numbers', 77)"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, oneRegion, func(f *fixture) {
				f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY)")
				f.execute(f.subscriber, `CREATE ROLE tenant; CREATE SEQUENCE numbers;
					CREATE FUNCTION read_secret() RETURNS bigint SECURITY DEFINER RETURN 77; REVOKE ALL ON FUNCTION read_secret FROM PUBLIC;
					CREATE TABLE t (id int PRIMARY KEY, extra bigint DEFAULT `+call+`); ALTER TABLE t OWNER TO tenant`, createSubscription)
				f.waitUntilApplied()
				f.execute(f.publisher, "INSERT INTO t VALUES (1)")
				f.waitForFailure("permission denied for " + name)
				f.checkRows("(SELECT count(*), (SELECT last_value FROM numbers) FROM t)", "(0,1)")
			})
		})
	}
}

func TestCodeOfEachPartitionRunsAsItsOwner(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
		f.execute(f.subscriber, `CREATE TABLE t (id int, n int) PARTITION BY LIST (id);
			CREATE FUNCTION require_role(n int, expected name) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
				$$ BEGIN IF current_user <> expected THEN RAISE 'runs as %, expected %', current_user, expected; END IF; RETURN n; END $$;
			CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
		for i, owner := range []string{"first_owner", "second_owner"} {
			f.execute(f.subscriber, fmt.Sprintf(`CREATE ROLE %s;
				CREATE TABLE t_%[2]d PARTITION OF t FOR VALUES IN (%[2]d) PARTITION BY LIST (require_role(n, '%[1]s'));
				CREATE TABLE leaf_%[2]d PARTITION OF t_%[2]d (CHECK (current_user = '%[1]s')) DEFAULT;
				CREATE INDEX ON leaf_%[2]d (require_role(id, '%[1]s'));
				CREATE TRIGGER keep_row BEFORE UPDATE ON leaf_%[2]d FOR EACH ROW WHEN (require_role(NEW.n, '%[1]s') > 0) EXECUTE FUNCTION keep_row();
				ALTER TABLE leaf_%[2]d ENABLE ALWAYS TRIGGER keep_row, OWNER TO %[1]s; ALTER TABLE t_%[2]d OWNER TO %[1]s`, owner, i+1))
		}
		f.execute(f.subscriber, "CREATE TABLE t_3 PARTITION OF t (CHECK (current_user = 'root')) DEFAULT", createSubscription)
		f.waitUntilApplied("t")
		f.execute(f.publisher, "UPDATE t SET n = 1", "DELETE FROM t WHERE id = 1", "UPDATE t SET id = id - 1", "INSERT INTO t VALUES (3, 2)")
		f.waitUntilApplied("t")
	})
}
