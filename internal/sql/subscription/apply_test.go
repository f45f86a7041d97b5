package subscription_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	withoutCopy = " WITH (enabled = false, copy_data = false)"
	createAudit = `CREATE TABLE audit (number serial, event text);
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO public.audit (event) VALUES (TG_LEVEL || '_' || TG_OP); RETURN NULL; END $$`
)

// applyTogether runs statements on the publisher while the subscription is disabled, so that they form one batch.
func (f *fixture) applyTogether(statements ...string) {
	f.Helper()
	f.execute(f.subscriber, "ALTER SUBSCRIPTION s DISABLE")
	time.Sleep(time.Second)
	f.execute(f.publisher, statements...)
	f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
	f.waitUntilApplied()
}

func TestChangeTakesOneOfEqualRows(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (amount numeric, note json); ALTER TABLE t REPLICA IDENTITY FULL")
		f.execute(f.subscriber, "CREATE TABLE t (amount numeric(12, 2), note json, local text DEFAULT 'default')", createAudit,
			"CREATE TRIGGER record AFTER UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION record(); ALTER TABLE t ENABLE ALWAYS TRIGGER record",
			createSubscription+withoutCopy)
		f.applyTogether("INSERT INTO t SELECT 10, NULL FROM generate_series(1, 4)")
		f.execute(f.subscriber, "ALTER TABLE t ALTER local SET DEFAULT 'replaced'")
		const oneRow = " WHERE ctid = (SELECT ctid FROM t WHERE note IS NULL LIMIT 1)"
		f.applyTogether("UPDATE t SET note = '[]'"+oneRow, "DELETE FROM t"+oneRow)
		f.checkRows("t", "(10.00,,default) (10.00,,default) (10.00,[],default)")
		f.checkRows("audit", "(1,ROW_UPDATE) (2,ROW_DELETE)")
	})
}

func TestOnlyRowTriggersFire(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE parts (id int PRIMARY KEY, n int)")
		f.execute(f.subscriber, createAudit, `CREATE TABLE t (id int PRIMARY KEY, n int);
			CREATE TRIGGER statement AFTER INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION record();
			CREATE TRIGGER skip BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION record();
			ALTER TABLE t ENABLE ALWAYS TRIGGER statement, ENABLE ALWAYS TRIGGER skip;
			CREATE TABLE parts (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
			CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10); CREATE TABLE high (n int, id int NOT NULL);
			ALTER TABLE parts ATTACH PARTITION high DEFAULT;
			CREATE TRIGGER record AFTER INSERT OR UPDATE ON low FOR EACH ROW EXECUTE FUNCTION record();
			ALTER TABLE low ENABLE REPLICA TRIGGER record`, createSubscription+withoutCopy)
		f.applyTogether("INSERT INTO t VALUES (1, 1)", "UPDATE t SET n = 2", "DELETE FROM t",
			"INSERT INTO parts VALUES (1, 1), (11, 1), (12, 1)", "UPDATE parts SET n = 2", "UPDATE parts SET id = 13 WHERE id = 1", "DELETE FROM parts WHERE id = 11")
		f.checkRows("t", "(1,1)")
		f.checkRows("high", "(2,12) (2,13)")
		f.checkRows("audit", "(1,ROW_UPDATE) (2,ROW_DELETE) (3,ROW_INSERT) (4,ROW_UPDATE)")
	})
}

// A statement for each change would take minutes, in round trips to the table's region.
func TestBeforeTriggersShareStatementsAndSeeEachChange(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, n int)")
		f.execute(f.subscriber, fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, n int) WITH (home_region = '%s');
			CREATE TABLE audit (event text, total int);
			CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				INSERT INTO public.audit VALUES (TG_OP, NULL);
				IF NEW.id < 3 THEN INSERT INTO public.audit SELECT TG_OP || NEW.id, sum(n) FROM public.t WHERE id < 3; END IF;
				RETURN NEW; END $$;
			CREATE TRIGGER record BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record();
			ALTER TABLE t ENABLE ALWAYS TRIGGER record`, f.cluster.Regions[2]), createSubscription+withoutCopy)
		f.applyTogether("INSERT INTO t SELECT i, 1 FROM generate_series(1, 3000) i", "UPDATE t SET n = 10", "UPDATE t SET n = 100 WHERE id = 1",
			"DELETE FROM t WHERE id > 1", "UPDATE t SET n = 0")
		f.waitUntilApplied("t")
		f.checkRows("(SELECT event, count(*), sum(total) FROM audit GROUP BY 1)",
			"(INSERT,3000,) (INSERT1,1,) (INSERT2,1,1) (UPDATE,3002,) (UPDATE1,3,122) (UPDATE2,1,11)")
		// Neither a stored row nor one of the same statement escapes the check of its key.
		f.execute(f.subscriber, "CREATE UNIQUE INDEX ON t (n)")
		f.execute(f.publisher, "INSERT INTO t VALUES (10, 1), (11, 0)")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s SKIP (lsn = '"+f.waitForFailure(`\(id\)=\(11\) of the transaction at (\S+): duplicate`)[1]+"')")
		f.execute(f.publisher, "INSERT INTO t VALUES (12, 2), (13, 2), (14, 3)")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		f.waitForFailure(`\(id\)=\(13\).*duplicate`)
	})
}

func TestKeyWithoutLocalPrimaryKey(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, n int)")
		f.execute(f.subscriber, "CREATE DOMAIN small AS int CHECK (VALUE < 5); CREATE TABLE t (id int, n small)", createSubscription+withoutCopy)
		f.applyTogether("INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
		f.applyTogether("UPDATE t SET n = n + 1", "DELETE FROM t WHERE id = 2")
		f.checkRows("t", "(1,2) (3,4)")
		f.execute(f.subscriber, "INSERT INTO t VALUES (1, 0)")
		f.execute(f.publisher, "UPDATE t SET n = 5 WHERE id = 1")
		f.waitForFailure("several rows have that key")
		f.execute(f.subscriber, "DELETE FROM t WHERE n = 0", "ALTER SUBSCRIPTION s ENABLE")
		f.waitForFailure("domain small")
	})
}

func TestSkippedTransactionsStaySkipped(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY)")
		f.execute(f.subscriber, `CREATE TABLE t (id int PRIMARY KEY CHECK (id NOT IN (1, 2)));
			CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'refused %', NEW.id; END $$;
			CREATE CONSTRAINT TRIGGER refuse AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id = 4) EXECUTE FUNCTION refuse();
			ALTER TABLE t ENABLE ALWAYS TRIGGER refuse`, createSubscription+withoutCopy)
		for id := 1; id <= 6; id++ {
			f.execute(f.publisher, fmt.Sprintf("INSERT INTO t VALUES (%d)", id))
		}
		for _, pattern := range []string{`\(id\)=\(1\) of the transaction at (\S+):`, `\(id\)=\(2\) of the transaction at (\S+):`, `the transaction at (\S+): refused 4`} {
			f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
			f.execute(f.subscriber, "ALTER SUBSCRIPTION s SKIP (lsn = '"+f.waitForFailure(pattern)[1]+"')")
		}
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied()
		f.checkRows("t", "(3) (5) (6)")
	})
}

// The publisher has no foreign keys, so it writes parents and children in any order.
func TestChildrenEndInTheirParentsRegion(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
		f.execute(f.publisher, `CREATE TABLE orders (id int PRIMARY KEY, region text);
			CREATE TABLE lines (id int PRIMARY KEY, order_id int); CREATE TABLE notes (line_id int, n int, PRIMARY KEY (line_id, n))`)
		f.execute(f.subscriber, "CREATE TABLE orders (id int PRIMARY KEY, region text)"+byRow+")",
			"CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders, region text)"+byRow+", region_from = 'order_id')",
			"CREATE TABLE notes (line_id int REFERENCES lines, n int, region text, PRIMARY KEY (line_id, n))"+byRow+", region_from = 'line_id')",
			createSubscription+withoutCopy)
		insertOrder := func(id, region int) string {
			return fmt.Sprintf("INSERT INTO orders VALUES (%d, '%s');", id, f.cluster.Regions[region])
		}
		for _, transactions := range [][]string{
			{insertOrder(1, 1) + "INSERT INTO lines VALUES (1, 1); INSERT INTO notes VALUES (1, 1)"},
			{"DELETE FROM orders; UPDATE notes SET n = 2;" + insertOrder(1, 2)},
			{"UPDATE orders SET id = id", "DELETE FROM orders", insertOrder(1, 1), "INSERT INTO lines VALUES (2, 1)"},
			// The parents are in a later part of the transaction.
			{"INSERT INTO notes SELECT 3, i FROM generate_series(1, 10001) i; INSERT INTO lines VALUES (3, 2);" + insertOrder(2, 2)},
			{"DELETE FROM notes WHERE n > 2"},
			// Each orphan gets its parent after a restart of the worker.
			{"DELETE FROM orders WHERE id = 1", "INSERT INTO notes VALUES (4, 1)"},
			{insertOrder(1, 0), "INSERT INTO lines VALUES (4, 2)"},
			{"UPDATE orders SET id = id + 10; UPDATE orders SET id = 13 - id"},
		} {
			f.applyTogether(transactions...)
			f.waitUntilApplied("orders", "(SELECT id, order_id FROM lines)", "(SELECT line_id, n FROM notes)")
			// The sums keep the joins from relying on the regions.
			f.checkRows("(SELECT l.* FROM lines l JOIN orders o ON o.id + 0 = order_id + 0 WHERE o.region <> l.region)", "")
			f.checkRows("(SELECT n.* FROM notes n JOIN lines l ON l.id + 0 = line_id + 0 WHERE l.region <> n.region)", "")
		}
	})
}

func TestClientMovesOrphansToTheirParent(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
		f.execute(f.publisher, `CREATE TABLE lines (order_id int PRIMARY KEY); INSERT INTO lines SELECT generate_series(1, 7);
			CREATE TABLE notes (line_id int PRIMARY KEY); INSERT INTO notes SELECT * FROM lines`)
		f.execute(f.subscriber, "CREATE TABLE orders (id int PRIMARY KEY, region text)"+byRow+")",
			"CREATE TABLE lines (order_id int PRIMARY KEY REFERENCES orders, region text)"+byRow+", region_from = 'order_id')",
			"CREATE TABLE notes (line_id int PRIMARY KEY REFERENCES lines, region text)"+byRow+", region_from = 'line_id')")
		// This transaction has begun before the first orphan.
		early := f.connectToSubscriber(3)
		f.execute(early, "BEGIN", "INSERT INTO orders VALUES (7, 'eu-west')")
		f.execute(f.subscriber, createSubscription)
		servertest.WaitUntilTrue(f, f.subscriber, time.Minute, "SELECT count(*) = 7 FROM notes")
		if _, err := early.Exec(f.Context(), "COMMIT"); err != nil {
			f.execute(early, "INSERT INTO orders VALUES (7, 'eu-west')")
		}
		f.execute(f.subscriber, "DROP SUBSCRIPTION s", "ALTER TABLE lines ADD quantity int", "CREATE INDEX ON lines (quantity)",
			"INSERT INTO orders VALUES (1, 'eu-west'), (12, 'eu-west')", "UPDATE orders SET id = 2 WHERE id = 12",
			"INSERT INTO orders VALUES (3, 'eu-west') ON CONFLICT DO NOTHING",
			"MERGE INTO orders USING (SELECT 4 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, 'eu-west')")
		_, err := servertest.CopyIn(f.Context(), f.subscriber.PgConn(), strings.NewReader("5\teu-west\n"), "COPY orders FROM STDIN")
		testutil.RequireNoError(f, err)
		f.checkError("WITH o AS (INSERT INTO orders VALUES (6, 'eu-west')) INSERT INTO lines VALUES (6, 'eu-west')", pgerrcode.UniqueViolation)
		const validate = "ALTER TABLE lines VALIDATE CONSTRAINT lines_order_id_fkey"
		f.checkError(validate, pgerrcode.ForeignKeyViolation)
		f.execute(f.subscriber, "INSERT INTO orders VALUES (6, 'eu-west')")
		for id := 1; id <= 7; id++ {
			f.checkRows(fmt.Sprintf("(SELECT l.region, n.region FROM lines l, notes n WHERE order_id = %d AND line_id = %[1]d)", id), "(eu-west,eu-west)")
		}

		plansMove := func() bool {
			rows, _ := f.subscriber.Query(f.Context(), "EXPLAIN INSERT INTO orders VALUES (8, 'eu-west')") // CollectRows returns the error.
			lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
			testutil.RequireNoError(f, err)
			return strings.Contains(strings.Join(lines, ""), "Move of orphans")
		}
		if !plansMove() {
			f.Error("the plan of a new parent has no move of children")
		} else if f.execute(f.subscriber, validate); plansMove() {
			f.Error("the plan of a new parent has a move of children after the validation")
		}
	})
}

func TestPublishedRegionOfChild(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
		const orders, lines = "CREATE TABLE orders (id int PRIMARY KEY, region text)", "CREATE TABLE lines (order_id int REFERENCES orders, region text)"
		f.execute(f.publisher, orders, lines, "ALTER TABLE lines REPLICA IDENTITY FULL")
		f.execute(f.subscriber, orders+byRow+")", lines+byRow+", region_from = 'order_id')", createSubscription+withoutCopy)
		f.applyTogether(fmt.Sprintf("INSERT INTO orders VALUES (1, '%s'); INSERT INTO lines SELECT * FROM orders", f.cluster.Regions[1]))
		f.applyTogether(fmt.Sprintf("UPDATE orders SET region = '%s'; UPDATE lines SET region = '%[1]s'", f.cluster.Regions[2]))
		f.waitUntilApplied("orders", "lines")
		f.execute(f.publisher, fmt.Sprintf("INSERT INTO lines VALUES (1, '%s')", f.cluster.Regions[0]))
		f.waitForFailure(`the transaction at \S+: .*violates foreign key constraint`)
	})
}

func TestCopyInPartsStartsAgain(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE large (id int PRIMARY KEY, note text); CREATE TABLE child (id int REFERENCES large); CREATE TABLE mixed (id int)")
		f.execute(f.publisher, `INSERT INTO large SELECT i, repeat(E'a\n', 100) FROM generate_series(1, 5000) i;
			INSERT INTO child VALUES (1); INSERT INTO mixed SELECT id FROM large`)
		f.execute(f.subscriber, "ALTER TABLE large ADD CONSTRAINT early CHECK (id < 5000)",
			"INSERT INTO mixed VALUES (0); ALTER TABLE mixed ADD CONSTRAINT early CHECK (id < 5000) NOT VALID", createSubscription)
		f.waitForFailure("cannot copy the table public.large")
		f.checkRows("(SELECT count(*) > 1000 FROM large)", "(t)")
		f.execute(f.publisher, "DELETE FROM large WHERE id = 2")
		f.execute(f.subscriber, "ALTER TABLE large DROP CONSTRAINT early", "ALTER SUBSCRIPTION s ENABLE")

		// A small table with rows of its own has one transaction.
		f.waitForFailure("cannot copy the table public.mixed")
		f.checkRows("mixed", "(0)")
		f.execute(f.subscriber, "ALTER TABLE mixed DROP CONSTRAINT early", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("large", "child", "(SELECT * FROM mixed WHERE id > 0)")
		servertest.WaitUntilTrue(f, f.subscriber, time.Minute, "SELECT count(*) = 5001 FROM mixed")
	})
}

func TestCopyInPartsResumesBesideOtherRows(t *testing.T) {
	const columns = " (id int PRIMARY KEY, amount numeric(6, 2), note text, details json)"
	const auditTrigger = "CREATE TRIGGER record AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION record(); ALTER TABLE t ENABLE ALWAYS TRIGGER record"
	for name, definition := range map[string]string{
		"rows":    "CREATE TABLE t" + columns + "; INSERT INTO t VALUES (0)",
		"trigger": "CREATE TABLE t" + columns + ";" + auditTrigger,
		"regions": "CREATE TABLE t (region text DEFAULT 'eu-west'," + columns[2:] + " WITH (locality = 'regional_by_row', region_column = 'region');" + auditTrigger,
		"partitions": "CREATE TABLE t" + columns + ` PARTITION BY RANGE (id); CREATE TABLE high PARTITION OF t DEFAULT;
			CREATE TABLE low (details json, note text, amount numeric(6, 2), id int NOT NULL);
			ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (MINVALUE) TO (100); INSERT INTO t VALUES (0)`,
		"second subscription": "CREATE TABLE t" + columns + ";",
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, threeRegions, func(f *fixture) {
				f.executeOnBoth("CREATE TABLE a (id int PRIMARY KEY)", "CREATE TABLE z (id int PRIMARY KEY)")
				f.execute(f.publisher, "CREATE TABLE t"+columns, "INSERT INTO a VALUES (1); INSERT INTO z VALUES (1)",
					`INSERT INTO t SELECT i, i / 7.0, (ARRAY[NULL, '', repeat(E'a\n\t', 50)])[1 + i % 3], '{"a":  1}' FROM generate_series(1, 3000) i`)
				f.execute(f.subscriber, createAudit, definition, "ALTER TABLE t ADD CONSTRAINT early CHECK (id <> 2000), ADD CONSTRAINT late CHECK (id <> 3000)")
				if name == "second subscription" {
					f.execute(f.subscriber, strings.Replace(createSubscription, " s ", " other ", 1)+withoutCopy)
				}
				f.execute(f.subscriber, createSubscription)
				for round, constraint := range []string{"early", "late"} {
					f.waitForFailure(`cannot copy the table public.t: .*"` + constraint)
					f.checkRows("(SELECT count(*) > 1000 FROM t)", "(t)")
					// Each statement concerns both a copied and a missing row.
					f.execute(f.publisher, fmt.Sprintf(`DELETE FROM t WHERE id IN (10 + %d, 2980 + %[1]d); UPDATE t SET amount = amount + 1 WHERE id %% 5 = 0;
						UPDATE t SET id = 4000 + %[1]d WHERE id = 20 + %[1]d; UPDATE t SET id = 20 + %[1]d WHERE id = 2990 + %[1]d;
						INSERT INTO t VALUES (5000 + %[1]d); INSERT INTO a VALUES (2 + %[1]d); INSERT INTO z VALUES (2 + %[1]d)`, round))
					f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT "+constraint, "ALTER SUBSCRIPTION s ENABLE")
				}
				if name == "second subscription" {
					f.execute(f.subscriber, "DROP SUBSCRIPTION other")
				}
				f.waitUntilApplied("a", "z", "(SELECT id, amount, note, details FROM t WHERE id > 0)")
				if strings.Contains(definition, auditTrigger) { // Four rows were deleted after the snapshot of the copy.
					f.checkRows("(SELECT count(*) - (SELECT count(*) FROM t) FROM audit)", "(4)")
				} else if strings.Contains(definition, "VALUES (0)") {
					f.checkRows("(SELECT id FROM t WHERE id <= 0)", "(0)")
				}
				f.execute(f.subscriber, "DELETE FROM t WHERE id = 1")
				f.execute(f.publisher, "DELETE FROM t WHERE id = 1")
				f.waitForFailure("the row does not exist")
			})
		})
	}
}

func TestResumedCopyNeitherHidesAConflictNorRepeatsATrigger(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, note text)")
		f.execute(f.publisher, "INSERT INTO t SELECT i, repeat('a', 100) FROM generate_series(1, 3000) i")
		f.execute(f.subscriber, `INSERT INTO t VALUES (3000, 'local'); CREATE TABLE diverted (id int);
			CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.diverted VALUES (NEW.id); RETURN NULL; END';
			CREATE TRIGGER divert BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.id = 1000) EXECUTE FUNCTION divert();
			ALTER TABLE t ENABLE ALWAYS TRIGGER divert`, createSubscription)
		for range 2 {
			f.waitForFailure(`cannot copy the table public.t: duplicate key .*\(3000\)`)
			f.checkRows("(SELECT count(*) BETWEEN 1000 AND 2998, (SELECT count(*) FROM diverted) FROM t)", "(t,1)")
			f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		}
		f.waitForFailure("duplicate key")
		f.execute(f.subscriber, "DELETE FROM t WHERE id = 3000", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("(SELECT * FROM t WHERE id <> 1000)")
		f.checkRows("diverted", "(1000)")
	})
}

// The result is that of an uninterrupted copy, followed by the changes.
func TestResumedCopyPrecedesTheChangesOfItsInterruption(t *testing.T) {
	const columns = " (id int PRIMARY KEY, note text)"
	for name, definition := range map[string]string{
		"plain": "CREATE TABLE t" + columns,
		"partitions": "CREATE TABLE t" + columns + ` PARTITION BY RANGE (id); CREATE TABLE high PARTITION OF t DEFAULT;
			CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO (100)`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, oneRegion, func(f *fixture) {
				f.execute(f.publisher, "CREATE TABLE t"+columns, "INSERT INTO t SELECT i, repeat('a', 100) FROM generate_series(1, 3000) i")
				f.execute(f.subscriber, definition, `ALTER TABLE t ADD CONSTRAINT late CHECK (id <> 3000); CREATE TABLE diverted (id int);
					CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.diverted VALUES (NEW.id); RETURN NULL; END';
					CREATE FUNCTION annotate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = NEW.note || '!'; RETURN NEW; END$$;
					CREATE TRIGGER divert BEFORE INSERT OR UPDATE ON t FOR EACH ROW WHEN (NEW.note = 'divert') EXECUTE FUNCTION divert();
					CREATE TRIGGER annotate BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.note = 'new') EXECUTE FUNCTION annotate();
					ALTER TABLE t ENABLE ALWAYS TRIGGER divert, ENABLE ALWAYS TRIGGER annotate`, createSubscription)
				f.waitForFailure(`cannot copy the table public.t: .*"late`)
				f.checkRows("(SELECT count(*) > 1000 FROM t)", "(t)")
				f.execute(f.publisher, `UPDATE t SET note = 'new' WHERE id IN (1, 2, 2999); UPDATE t SET id = 4000, note = 'new' WHERE id = 3;
					UPDATE t SET id = 4001, note = 'divert' WHERE id = 4; INSERT INTO t VALUES (5000, 'divert')`)
				f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT late", "ALTER SUBSCRIPTION s ENABLE")
				f.waitUntilApplied("(SELECT * FROM t WHERE id BETWEEN 5 AND 2998 OR id = 3000)")
				f.checkRows("(SELECT id, left(note, 4) FROM t WHERE id NOT BETWEEN 5 AND 2998 AND id <> 3000)",
					"(1,new!) (2,new!) (2999,new!) (4,aaaa) (4000,new!)")
				f.checkRows("diverted", "(4001) (5000)")
				f.execute(f.publisher, "UPDATE t SET note = 'new' WHERE id = 5")
				f.waitUntilApplied()
				f.checkRows("(SELECT note FROM t WHERE id = 5)", "(new!)")
			})
		})
	}
}

func TestTruncationCascadesToPartitionsAndPendingTables(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (id int REFERENCES parent) PARTITION BY LIST (id)",
			"CREATE TABLE leaf PARTITION OF child DEFAULT")
		f.execute(f.subscriber, createSubscription+withoutCopy)
		const insertRows = "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)"
		f.applyTogether(insertRows, "TRUNCATE parent CASCADE", insertRows)

		f.execute(f.subscriber, "ALTER SUBSCRIPTION s DISABLE")
		f.executeOnBoth("CREATE TABLE pending (id int REFERENCES parent)")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s REFRESH PUBLICATION")
		f.applyTogether("TRUNCATE parent CASCADE", "INSERT INTO parent VALUES (2); INSERT INTO pending VALUES (2)")
		f.waitUntilApplied("parent", "child", "pending")

		f.execute(f.subscriber, "CREATE TABLE unpublished (id int REFERENCES parent)")
		f.execute(f.publisher, "TRUNCATE parent CASCADE")
		f.waitForFailure("cannot truncate a table referenced in a foreign key constraint")
	})
}

func TestTableWithoutColumns(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t SELECT FROM generate_series(1, 2)")
		f.execute(f.subscriber, "CREATE TABLE t (local int DEFAULT 7)", createSubscription)
		f.waitUntilApplied()
		f.applyTogether("INSERT INTO t SELECT FROM generate_series(1, 2)", "DELETE FROM t WHERE ctid = (SELECT ctid FROM t LIMIT 1)")
		f.checkRows("t", "(7) (7) (7)")
	})
}

// Each node takes the region of its parent, so the changes also form chains and cycles.
func TestRandomChangesKeepChildrenWithTheirParents(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
		f.execute(f.publisher, `CREATE TABLE roots (id int PRIMARY KEY, region text); CREATE TABLE items (id int PRIMARY KEY, parent int);
			CREATE TABLE leaves (id int PRIMARY KEY, parent int); CREATE TABLE nodes (id int PRIMARY KEY, parent int)`)
		f.execute(f.subscriber, "CREATE TABLE roots (id int PRIMARY KEY, region text)"+byRow+")")
		relations := [][2]string{{"items", "roots"}, {"leaves", "items"}, {"nodes", "nodes"}}
		for _, relation := range relations {
			f.execute(f.subscriber, fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, parent int REFERENCES %s,
				region text DEFAULT (ARRAY['%s'])[1 + floor(random() * 3)])%s, region_from = 'parent')`,
				relation[0], relation[1], strings.Join(f.cluster.Regions, "', '"), byRow))
		}
		f.execute(f.subscriber, createSubscription+withoutCopy)
		random := rand.New(rand.NewPCG(1, 0))
		for range 12 {
			var statements []string
			for range 25 {
				table, column, value := "roots", "region", "'"+f.cluster.Regions[random.IntN(3)]+"'"
				if choice := random.IntN(4); choice < len(relations) {
					table, column, value = relations[choice][0], "parent", fmt.Sprint(random.IntN(6))
				}
				upsert := "INSERT INTO %[1]s VALUES (%[2]d, %[4]s) ON CONFLICT (id) DO UPDATE SET %[3]s = %[4]s"
				formats := []string{upsert, upsert, upsert, "DELETE FROM %[1]s WHERE id = %[2]d",
					"UPDATE %[1]s SET id = (id + 1) %% 6 WHERE id = %[2]d AND NOT EXISTS (SELECT FROM %[1]s WHERE id = (%[2]d + 1) %% 6)"}
				statements = append(statements, fmt.Sprintf(formats[random.IntN(len(formats))], table, random.IntN(6), column, value))
			}
			f.applyTogether(statements...)
			for _, relation := range relations {
				f.waitUntilApplied("roots", "(SELECT id, parent FROM "+relation[0]+")")
				f.checkRows(fmt.Sprintf("(SELECT c.* FROM %s c JOIN %s p ON p.id + 0 = c.parent + 0 WHERE p.region <> c.region)", relation[0], relation[1]), "")
			}
		}
	})
}
