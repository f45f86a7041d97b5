package subscription_test

import "testing"

// This is an expected failure of docs/known-issues.md. It is in this package because it needs a small maxCopyPartBytes.
// The resumed copy recognizes only identical rows, and the trigger of row 1000 has changed row 1 of an earlier part.
func TestResumedCopyStillGivesADuplicateKeyAfterAnUpdateByATrigger(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, note text)")
		f.execute(f.publisher, "INSERT INTO t SELECT i, repeat('a', 100) FROM generate_series(1, 3000) i")
		f.execute(f.subscriber, `ALTER TABLE t ADD CONSTRAINT late CHECK (id <> 3000);
			CREATE FUNCTION annotate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE public.t SET note = 'b' WHERE id = 1; RETURN NEW; END$$;
			CREATE TRIGGER annotate AFTER INSERT ON t FOR EACH ROW WHEN (NEW.id = 1000) EXECUTE FUNCTION annotate();
			ALTER TABLE t ENABLE ALWAYS TRIGGER annotate`, createSubscription)
		f.waitForFailure(`cannot copy the table public.t: .*"late`)
		f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT late", "ALTER SUBSCRIPTION s ENABLE")
		f.waitForFailure("duplicate key")
		f.execute(f.subscriber, "DELETE FROM t WHERE id = 1", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("t")
	})
}
