package subscription_test

import "testing"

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
