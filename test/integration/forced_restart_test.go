package integration

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

// restartingStore makes a real transaction restart its statement before a chosen read.
type restartingStore struct {
	kv.Store
	readsUntilRestart atomic.Int64
	hasRestarted      atomic.Bool
}

type restartingSession struct {
	kv.Session
	store *restartingStore
}

type restartingTxn struct {
	kv.Txn
	store *restartingStore
}

func (*restartingStore) SetForwardHandler(kv.ForwardHandler) {}

func (s *restartingStore) NewSession() kv.Session { return restartingSession{s.Store.NewSession(), s} }

func (s restartingSession) Begin(options kv.TxnOptions) kv.Txn {
	if isClient := options.SchemaUser != nil; !isClient {
		return s.Session.Begin(options)
	}
	return restartingTxn{s.Session.Begin(options), s.store}
}

// maybeRestart uses that a statement which has seen its timestamp restarts at every move of the snapshot.
func (t restartingTxn) maybeRestart(ctx context.Context) error {
	if t.store.readsUntilRestart.Add(-1) != 0 {
		return nil
	}
	time.Sleep(time.Until(t.ReadTimestamp().Time()) + time.Millisecond)
	err := t.RequireSnapshot(ctx, kv.CurrentSnapshot)
	t.store.hasRestarted.Store(errors.Is(err, kv.ErrRestartStatement))
	return err
}

func (t restartingTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	if err := t.maybeRestart(ctx); err != nil {
		return err
	}
	return t.Txn.Get(ctx, keys, options, rows)
}

func (t restartingTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	if err := t.maybeRestart(ctx); err != nil {
		return err
	}
	return t.Txn.Scan(ctx, scans, options)
}

func (t restartingTxn) Add(ctx context.Context, escrow *kv.Escrow) (kv.EscrowResult, error) {
	if err := t.maybeRestart(ctx); err != nil {
		return 0, err
	}
	return t.Txn.Add(ctx, escrow)
}

// get_option(n) is n. It reads a row in a stable function, and falsely_immutable(n) in an immutable one.
const restartSchema = `
CREATE TABLE options (id int PRIMARY KEY, value int);
INSERT INTO options SELECT id, id FROM generate_series(0, 9) id;
CREATE FUNCTION get_option(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT value FROM public.options WHERE id = n';
CREATE FUNCTION falsely_immutable(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT value FROM public.options WHERE id = n';
CREATE FUNCTION get_region() RETURNS text LANGUAGE sql STABLE AS $$ SELECT 'us-east' FROM public.options WHERE id = 1 $$;
CREATE FUNCTION list_options() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT value FROM public.options WHERE id IN (1, 2)';
CREATE FUNCTION get_or_zero(n int) RETURNS int LANGUAGE plpgsql STABLE AS
  'BEGIN RETURN 1 / (public.get_option(n) - n); EXCEPTION WHEN OTHERS THEN RETURN public.get_option(0); END';
CREATE DOMAIN quantity AS int CHECK (VALUE >= get_option(0));
CREATE TABLE events (id int PRIMARY KEY);
CREATE FUNCTION log_event(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO events VALUES (n) RETURNING get_option(1)';
CREATE FUNCTION try_log_event(n int) RETURNS int LANGUAGE plpgsql AS
  'BEGIN RETURN log_event(n); EXCEPTION WHEN OTHERS THEN RETURN log_event(n + get_option(1)); END';
CREATE TABLE stock (sku int PRIMARY KEY, available int CHECK (available >= get_option(0)), pack quantity DEFAULT get_option(2),
  reserved int CHECK (reserved <= get_option(9)));
CREATE TABLE shipments (region text DEFAULT get_region(), id int, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE offers (id int PRIMARY KEY, category int, price int);
CREATE INDEX ON offers (category);
CREATE INDEX ON offers (price);
INSERT INTO offers SELECT id, id % 50, id / 10 FROM generate_series(1, 2000) id;
CREATE TABLE orders (id int PRIMARY KEY, sku int REFERENCES stock INITIALLY DEFERRED);
CREATE FUNCTION reserve_unit() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN UPDATE stock SET available = available - get_option(1) WHERE sku = NEW.sku; RETURN NEW; END';
CREATE TRIGGER before_insert BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.id >= get_option(1)) EXECUTE FUNCTION reserve_unit();
CREATE TRIGGER after_insert AFTER INSERT ON orders FOR EACH ROW WHEN (NEW.id >= get_option(2)) EXECUTE FUNCTION reserve_unit();
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reserve_unit();
CREATE SEQUENCE numbers;
CREATE PROCEDURE log_and_reserve(n int) LANGUAGE plpgsql AS 'BEGIN PERFORM log_event(n + 1); UPDATE stock SET available = available - get_option(n) WHERE sku = 1; END';
CREATE TABLE truncated (n int);
CREATE FUNCTION log_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM log_event(TG_ARGV[0]::int); RETURN NULL; END';
CREATE TRIGGER before_truncate BEFORE TRUNCATE ON truncated EXECUTE FUNCTION log_trigger(1);
CREATE TRIGGER after_truncate AFTER TRUNCATE ON truncated EXECUTE FUNCTION log_trigger(2);
CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE low_parts PARTITION OF parts FOR VALUES FROM (0) TO (5);
CREATE FUNCTION run_between_writes(statement text, returns_rows bool) RETURNS text LANGUAGE plpgsql AS $$
DECLARE first_row record;
BEGIN
  INSERT INTO events VALUES (100);
  IF returns_rows THEN EXECUTE statement INTO first_row; ELSE EXECUTE statement; SELECT 0 INTO first_row; END IF;
  INSERT INTO events VALUES (200);
  RETURN first_row::text;
END $$;
CREATE FUNCTION find_first_price() RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE first_price int;
BEGIN
  SELECT (SELECT CASE WHEN o.id = 1 THEN price ELSE get_option(o.id) END FROM offers WHERE id = o.value) INTO first_price
    FROM options o WHERE id > 0 ORDER BY id;
  RETURN first_price;
END $$`

const (
	resetRestartRows = `DELETE FROM orders; DELETE FROM events; DELETE FROM shipments WHERE region = 'us-east'; DELETE FROM parts;
DELETE FROM stock; INSERT INTO stock VALUES (1, 50, 1, 0), (2, 50, 1, 0), (3, 0, 1, 0)`
	listRestartRows = `TABLE stock ORDER BY 1; TABLE events ORDER BY 1; TABLE orders ORDER BY 1; TABLE parts ORDER BY 1;
SELECT id FROM shipments WHERE region = 'us-east' ORDER BY 1`
)

func alterNewTable(action string) string {
	return "CREATE TABLE altered (n int); INSERT INTO altered VALUES (1), (2); ALTER TABLE altered " + action +
		"; TABLE altered ORDER BY n; DROP TABLE altered"
}

var restartedStatements = []string{
	// Escrow, and the guarded lock.
	"UPDATE stock SET available = available - get_option(2) WHERE sku = 1",
	"UPDATE stock SET available = available - falsely_immutable(2) WHERE sku = 1",
	"UPDATE stock SET available = available - 1 WHERE sku = get_option(1)",
	"UPDATE stock SET available = available - 1 WHERE sku = 1 AND available >= get_option(5)",
	"UPDATE stock SET available = available - 1 WHERE sku = 1 AND pack = get_option(1) RETURNING get_option(3)",
	"UPDATE stock SET available = available - 1, pack = get_option(3) WHERE sku = 1",
	"UPDATE stock SET available = available - 1, reserved = 4 WHERE sku = 1",
	"UPDATE stock SET available = available - 1 WHERE sku = 3",
	"UPDATE stock SET available = available - 1 WHERE sku IN (get_option(1), get_option(2))",
	"UPDATE stock SET available = available - get_option(item) FROM unnest(ARRAY[1, 2]) item WHERE sku = get_option(item)",
	"UPDATE stock SET available = available - get_or_zero(1) - 1 WHERE sku = 1 AND available >= get_option(1) RETURNING available",
	"UPDATE stock SET available = available - log_event(sku) WHERE sku < get_option(3)",
	// Other writes.
	"INSERT INTO stock (sku, available) VALUES (get_option(4), 1), (5, get_option(1)) RETURNING pack",
	"INSERT INTO stock VALUES (1, 1) ON CONFLICT (sku) DO UPDATE SET pack = get_option(4) WHERE stock.available > get_option(1)",
	"WITH shipment AS (INSERT INTO shipments VALUES (get_region(), 1)) UPDATE stock SET pack = 7 WHERE sku = 1",
	"WITH removed AS (DELETE FROM stock WHERE sku = get_option(3)) INSERT INTO shipments (id) VALUES (1)",
	"MERGE INTO stock USING list_options() item ON sku = item + 2 WHEN MATCHED THEN UPDATE SET pack = get_option(5) " +
		"WHEN NOT MATCHED THEN INSERT VALUES (item + 2, get_option(1))",
	"INSERT INTO orders VALUES (1, 1), (2, 2)",
	"INSERT INTO parts VALUES (get_option(1)), (get_option(2))",
	"INSERT INTO parts VALUES (get_option(7))",
	"SELECT log_event(1), try_log_event(1), get_option(2)::quantity",
	// Statements around a query.
	"EXECUTE reserve (log_event(1), get_option(2))",
	"EXECUTE list_stock (log_event(1))",
	"DO 'BEGIN PERFORM log_event(1); UPDATE stock SET available = available - get_option(1) WHERE sku = 1; END'",
	"COPY (SELECT log_event(sku) FROM stock) TO STDOUT",
	"EXPLAIN (ANALYZE, TIMING OFF, SUMMARY OFF, COSTS OFF) SELECT log_event(1)",
	"CALL log_and_reserve(log_event(1))",
	"CREATE TABLE copied AS SELECT log_event(sku) n FROM stock; TABLE copied ORDER BY 1; DROP TABLE copied",
	"CREATE MATERIALIZED VIEW copied AS SELECT get_option(sku) n FROM stock WITH NO DATA; REFRESH MATERIALIZED VIEW copied; " +
		"TABLE copied ORDER BY 1; DROP MATERIALIZED VIEW copied",
	alterNewTable("ADD m int DEFAULT try_log_event(7) CHECK (get_option(1) = 1)"),
	alterNewTable("ADD m int DEFAULT get_option(3); CREATE INDEX ON altered (falsely_immutable(n))"),
	alterNewTable("ALTER n TYPE bigint USING log_event(n)"),
	alterNewTable("ADD CHECK (log_event(n) > 0)"),
	"TRUNCATE truncated",
	"INSERT INTO orders VALUES (1, 1), (2, 2); SET CONSTRAINTS ALL IMMEDIATE",
	"DECLARE c CURSOR WITH HOLD FOR SELECT get_option(sku) FROM stock; FETCH c; FETCH ALL c; CLOSE c",
	"SELECT setval('numbers', 1); INSERT INTO events SELECT nextval('numbers') + get_option(1) FROM stock",
	"SELECT set_config('app.n', '1', false); SELECT set_config('app.n', current_setting('app.n') || get_option(sku), false) FROM stock",
	// Plan choice.
	"SELECT count(*) FROM offers WHERE category = 1 AND price > get_option(1)",
	"SELECT count(*) FROM offers WHERE (category = 1 OR falsely_immutable(1) = 2) AND price > 198",
	"SELECT id FROM offers WHERE category = 1 ORDER BY price LIMIT get_option(1) OFFSET get_option(2)",
	"SELECT sku FROM stock WHERE available > get_option(1)::quantity ORDER BY sku LIMIT get_option(1) FOR UPDATE SKIP LOCKED",
	// Subqueries that run ahead of their consumer.
	"SELECT find_first_price()",
	"SELECT price FROM options o, LATERAL (SELECT price + (SELECT count(*) FROM stock WHERE o.id > 1) price FROM offers " +
		"WHERE id = o.value AND (o.id = 1 OR get_option(o.id) > 0) OFFSET 0) offer WHERE o.id > 0 LIMIT 1",
	"WITH shared AS MATERIALIZED (SELECT sku, get_option(sku) FROM stock) " +
		"SELECT id, (SELECT count(*) FROM offers, shared WHERE offers.id = o.id AND sku <= o.id) FROM options o WHERE id < 4 ORDER BY id",
	"SELECT sum(get_option(sku)) FILTER (WHERE get_option(1) = 1) FROM stock GROUP BY get_option(pack) HAVING get_option(1) > 0",
}

// describeResults returns the rows and the command tags of source, or its SQLSTATE.
func describeResults(t *testing.T, connection *pgx.Conn, source string) (description string) {
	results, err := connection.PgConn().Exec(t.Context(), source).ReadAll()
	if err != nil {
		servertest.Execute(t, connection, "ROLLBACK")
		return "ERROR " + servertest.GetSQLState(err)
	}
	for _, result := range results {
		description += fmt.Sprintf("%s %s; ", result.Rows, result.CommandTag)
	}
	return description
}

func TestRestartAtEachReadChangesNoResult(t *testing.T) {
	forms := map[string]func(statement string) []string{
		"alone": func(statement string) []string { return []string{statement} },
		"in a block": func(statement string) []string {
			return []string{"BEGIN; INSERT INTO events VALUES (100)", statement, "INSERT INTO events VALUES (200); COMMIT"}
		},
		"in a function": func(statement string) []string {
			if strings.HasPrefix(statement, "EXECUTE") || strings.HasPrefix(statement, "COPY") || strings.Contains(statement, "; ") { // A function cannot run these.
				return []string{"SELECT log_event(100); " + statement}
			}
			returnsRows := strings.Contains(statement, "SELECT") || strings.Contains(statement, "RETURNING")
			return []string{fmt.Sprintf("SELECT run_between_writes($$%s$$, %t)", statement, returnsRows)}
		},
	}
	for name, listRequests := range forms {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				observer, store := cluster.Connect(1), &restartingStore{Store: cluster.GetStore(1)}
				servertest.Execute(t, observer, "ALTER ROLE root PASSWORD '"+pgwiretest.Password+"'")
				servertest.Execute(t, observer, restartSchema)
				connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
				servertest.Execute(t, connection, "ANALYZE offers")
				servertest.Execute(t, connection, `PREPARE list_stock (int) AS SELECT sku FROM stock WHERE sku > $1 ORDER BY sku;
					PREPARE reserve (int, int) AS UPDATE stock SET available = available - $2 WHERE sku = $1`)
				runWithRestart := func(statement string, readNumber int64) (description string) {
					servertest.Execute(t, observer, resetRestartRows)
					store.readsUntilRestart.Store(readNumber)
					store.hasRestarted.Store(false)
					for _, request := range listRequests(statement) {
						if description += describeResults(t, connection, request); strings.Contains(description, "ERROR") {
							break
						}
					}
					return description + describeResults(t, observer, listRestartRows)
				}
				for _, statement := range restartedStatements {
					checkEachRestart(t, store, statement, runWithRestart)
				}
			})
		})
	}
}

func checkEachRestart(t *testing.T, store *restartingStore, statement string, runWithRestart func(string, int64) string) {
	expected := runWithRestart(statement, 0)
	if strings.Contains(expected, "ERROR") && !strings.Contains(expected, "ERROR 23514") {
		t.Errorf("%s: got %s without a restart", statement, expected)
	}
	for readNumber := int64(1); ; readNumber++ {
		actual := runWithRestart(statement, readNumber)
		if store.readsUntilRestart.Load() > 0 && readNumber > 1 {
			return
		} else if !store.hasRestarted.Load() {
			t.Fatalf("%s: read %d did not restart", statement, readNumber)
		} else if actual != expected {
			t.Errorf("%s\nwith a restart at read %d: %s\nexpected: %s", statement, readNumber, actual, expected)
		}
	}
}
