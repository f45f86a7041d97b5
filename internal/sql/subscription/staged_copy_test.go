package subscription_test

import (
	"bytes"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
)

const (
	createLargeTable = "CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t SELECT i, repeat('a', 100) FROM generate_series(1, 3000) i"
	addLateCheck     = "ALTER TABLE t ADD CONSTRAINT late CHECK (id <> 3000)"
)

// interruptCopy subscribes, and resumes the copy after the constraint of addLateCheck has stopped its last part.
func (f *fixture) interruptCopy() {
	f.Helper()
	f.execute(f.subscriber, addLateCheck, createSubscription)
	f.waitForFailure(`cannot copy the table public.t: .*"late`)
	f.checkRows("(SELECT count(*) BETWEEN 1000 AND 2999 FROM t)", "(t)")
	f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT late", "ALTER SUBSCRIPTION s ENABLE")
}

func TestCopyCommitsInPartsWhateverItsTable(t *testing.T) {
	const createTrigger = `CREATE TABLE t (id int PRIMARY KEY, note text);
		CREATE FUNCTION annotate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = 'b'; RETURN NEW; END$$;
		CREATE FUNCTION update_first() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE public.t SET note = 'b' WHERE id = 1; RETURN NEW; END$$;
		CREATE TRIGGER change `
	const enableTrigger = "; ALTER TABLE t ENABLE ALWAYS TRIGGER change"
	for name, test := range map[string]struct{ publisher, subscriber, expected string }{
		"no primary key": {"SELECT", "CREATE TABLE t (id int, note text); INSERT INTO t VALUES (1, 'b')", "(3001,3000,1)"},
		"local key":      {"SELECT", "CREATE TABLE t (key serial PRIMARY KEY, id int, note text); INSERT INTO t (id, note) VALUES (1, 'b')", "(3001,3000,1)"},
		"no updates":     {"ALTER PUBLICATION p SET (publish = 'insert')", "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (0, 'b')", "(3001,3001,1)"},
		"changed rows":   {"SELECT", createTrigger + "BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION annotate()" + enableTrigger, "(3000,3000,3000)"},
		"other row": {
			"SELECT", createTrigger + "AFTER INSERT ON t FOR EACH ROW WHEN (NEW.id = 1000) EXECUTE FUNCTION update_first()" + enableTrigger, "(3000,3000,1)",
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, oneRegion, func(f *fixture) {
				f.execute(f.publisher, createLargeTable, test.publisher)
				f.execute(f.subscriber, test.subscriber)
				f.interruptCopy()
				f.waitUntilApplied()
				f.checkRows("(SELECT count(*), count(DISTINCT id), count(*) FILTER (WHERE note = 'b') FROM t)", test.expected)
			})
		})
	}
}

func TestCopyInPartsFiresEachStatementTriggerOnce(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, createLargeTable)
		f.execute(f.subscriber, `CREATE TABLE t (id int, note text); CREATE TABLE firings (name text, row_count int); CREATE TABLE totals (n int);
			CREATE FUNCTION log_firing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.firings SELECT TG_NAME, count(*) FROM public.t; RETURN NULL; END';
			CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.totals SELECT count(*) FROM added; RETURN NULL; END';
			CREATE TRIGGER first BEFORE INSERT ON t EXECUTE FUNCTION log_firing(); CREATE TRIGGER last AFTER INSERT ON t EXECUTE FUNCTION log_firing();
			CREATE TRIGGER total AFTER INSERT ON t REFERENCING NEW TABLE added EXECUTE FUNCTION add_total();
			CREATE TRIGGER nested AFTER INSERT ON totals EXECUTE FUNCTION log_firing(); ALTER TABLE totals ENABLE ALWAYS TRIGGER nested;
			ALTER TABLE t ENABLE ALWAYS TRIGGER first, ENABLE ALWAYS TRIGGER last, ENABLE ALWAYS TRIGGER total`)
		f.interruptCopy()
		f.waitUntilApplied("t")
		f.checkRows("(SELECT * FROM firings WHERE name <> 'nested')", "(first,0) (last,3000)")
		f.checkRows("(SELECT sum(n), count(*) = (SELECT count(*) FROM firings WHERE name = 'nested') FROM totals)", "(3000,t)")
	})
}

func TestCopyWithoutACommittedPartTakesANewSnapshot(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, createLargeTable)
		f.execute(f.subscriber, "CREATE TABLE t (id int CHECK (id <> 1), note text); INSERT INTO t VALUES (0)", createSubscription)
		f.waitForFailure("cannot copy the table public.t: .*t_id_check")
		f.execute(f.publisher, "DELETE FROM t WHERE id = 1")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("(SELECT * FROM t WHERE id > 0)")
	})
}

func TestStagedCopyLoadsEachRowOnceWhileNodesFail(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, createLargeTable)
		f.execute(f.subscriber, `CREATE TABLE t (id int, note text);
			CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NEW; END';
			CREATE TRIGGER delay BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.id % 200 = 0) EXECUTE FUNCTION delay();
			ALTER TABLE t ENABLE ALWAYS TRIGGER delay`, createSubscription)
		for _, node := range f.cluster.ListNodes() {
			time.Sleep(4 * time.Second)
			f.cluster.Restart(node)
			f.cluster.WaitUntilReady(node)
		}
		f.publisher, f.subscriber = f.cluster.Connect(1), f.connectToSubscriber(1)
		f.execute(f.publisher, "DELETE FROM t WHERE id IN (1, 3000)")
		f.waitUntilApplied("t")
	})
}

// countLargeValues returns the number of values on node that are as large as a staged chunk, and how many of them have text.
func (f *fixture) countLargeValues(node clusterid.NodeID, text string) (count, readableCount int) {
	host := f.cluster.GetServer(node).Placement().Host
	for group := range host.GetTopology().Groups {
		testutil.RequireNoError(f, host.Engine.Group(group).Scan(storage.AllKeys, false, func(_ []byte, row kvrow.Row, _ hlc.Timestamp) bool {
			if len(row) > 32<<10 {
				if count++; bytes.Contains(row, []byte(text)) {
					readableCount++
				}
			}
			return true
		}))
	}
	return count, readableCount
}

func TestStagedRowsAreEncryptedAndRemoved(t *testing.T) {
	for name, ending := range map[string]string{"finished": "ALTER SUBSCRIPTION s ENABLE", "dropped": "DROP SUBSCRIPTION s"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, threeRegions, func(f *fixture) {
				f.execute(f.publisher, createLargeTable)
				f.execute(f.subscriber, `CREATE TABLE t (id int, note text, region text DEFAULT 'eu-west')
					WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0); INSERT INTO t VALUES (0)`, addLateCheck, createSubscription)
				f.waitForFailure(`"late`)
				time.Sleep(15 * time.Second)
				if count, readableCount := f.countLargeValues(1, "aaaaaaaa"); count != 2 || readableCount != 0 {
					t.Errorf("the worker's region has %d chunks of which %d are readable, expected 2 and 0", count, readableCount)
				}
				f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT late", ending)
				servertest.WaitUntilTrue(f, f.subscriber, time.Minute, "SELECT NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')")
				time.Sleep(80 * time.Second)
				if count, _ := f.countLargeValues(1, ""); count != 0 {
					t.Errorf("%d chunks remain", count)
				}
			})
		})
	}
}
