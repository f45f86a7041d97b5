package dml_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/sql"
)

const shopSchema = `
	CREATE TABLE products (sku bigint PRIMARY KEY, sold int NOT NULL DEFAULT 0) WITH (locality = 'global');
	CREATE TABLE stock (region text, sku bigint REFERENCES products, warehouse int NOT NULL DEFAULT 1, shelf int DEFAULT 1,
		available int NOT NULL CHECK (available >= 0), reserved int DEFAULT 0, even int DEFAULT 0 CHECK (even % 2 = 0),
		PRIMARY KEY (region, sku)) WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE INDEX ON stock (shelf);
	CREATE TABLE cart (region text, shopper bigint, sku bigint REFERENCES products, quantity int NOT NULL CHECK (quantity > 0),
		PRIMARY KEY (region, shopper, sku)) WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE sessions (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), region text DEFAULT 'us-east')
		WITH (locality = 'regional_by_row', region_column = 'region');
	INSERT INTO products SELECT generate_series(1, 10);
	INSERT INTO stock (region, sku, available) VALUES ('us-east', 1, 1000);
	INSERT INTO cart VALUES ('us-east', 9, 1, 1), ('us-east', 9, 2, 1), ('us-east', 9, 3, 1)`

func openDatabase(t testing.TB, setup string) (*kvtest.Store, *pgx.Conn) {
	store := kvtest.NewStore()
	connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
	if _, err := connection.Exec(t.Context(), setup); err != nil {
		t.Fatal(err)
	}
	return store, connection
}

// The bubble keeps the garbage collector's timer, and so its reads, out of the counts.
func TestStatementsMakeFewCalls(t *testing.T) { synctest.Test(t, testStatementsMakeFewCalls) }

func testStatementsMakeFewCalls(t *testing.T) {
	type calls struct{ gets, scans, adds, rowsRead, writes int64 }
	const key = " WHERE region = 'us-east' AND sku = 1"
	store, connection := openDatabase(t, shopSchema)
	takeCalls := func() calls {
		return calls{store.Gets.Swap(0), store.Scans.Swap(0), store.Adds.Swap(0), store.RowsRead.Swap(0), store.Puts.Swap(0) + store.Deletes.Swap(0)}
	}
	if _, err := connection.Exec(t.Context(), "SELECT 1 FROM products"); err != nil {
		t.Fatal(err)
	}
	takeCalls()
	for _, test := range []struct {
		statement string
		expected  calls
	}{
		{"INSERT INTO cart VALUES ('us-east', 1, 1, 1), ('us-east', 1, 2, 1), ('us-east', 2, 1, 1)", calls{gets: 2, rowsRead: 5, writes: 3}},
		{"INSERT INTO cart VALUES ('us-east', 1, 1, 1) ON CONFLICT (region, shopper, sku) DO UPDATE SET quantity = 2", calls{gets: 1, rowsRead: 1, writes: 1}},
		{"DELETE FROM cart WHERE region = 'us-east' AND shopper = 1", calls{scans: 1, rowsRead: 2, writes: 2}},
		{"INSERT INTO sessions DEFAULT VALUES", calls{gets: 1, rowsRead: 1, writes: 1}},
		{"INSERT INTO sessions VALUES ('00000000-0000-0000-0000-000000000001')", calls{gets: 1, rowsRead: 3, writes: 1}},
		{"UPDATE stock SET available = available - 2" + key + " AND available >= 2 RETURNING sku", calls{adds: 1}},
		{"UPDATE stock SET reserved = reserved + 2" + key + " AND reserved + 2 <= available", calls{adds: 1}},
		{"UPDATE stock SET available = available - 1" + key + " RETURNING warehouse", calls{gets: 1, rowsRead: 1, adds: 1}},
		{"UPDATE stock SET available = available - 1" + key + " RETURNING available", calls{gets: 1, rowsRead: 1, writes: 1}},
		{"UPDATE stock s SET available = available - c.quantity FROM cart c WHERE c.region = 'us-east' AND c.shopper = 9" +
			" AND s.region = c.region AND s.sku = c.sku AND available >= c.quantity RETURNING s.sku", calls{scans: 1, rowsRead: 3, adds: 3}},
		{"UPDATE stock SET available = available - n FROM unnest('{1,1}'::int[], '{2,2}'::int[]) l (id, n) WHERE region = 'us-east' AND sku = id", calls{adds: 1}},
		{"UPDATE stock SET available = available - 1 WHERE region = 'us-east' AND sku IN (1, 2) AND available > 0 RETURNING warehouse", calls{gets: 1, rowsRead: 2, adds: 1}},
		{"UPDATE stock SET available = available - 1 WHERE sku = ANY ('{1}')", calls{gets: 1, rowsRead: 3, adds: 1}},
		{"UPDATE stock SET available = available - 1 WHERE (region, sku) IN (VALUES ('us-east', 1), ('us-east', 2))", calls{gets: 1, rowsRead: 2, adds: 1}},
		{"UPDATE stock SET available = available - 1 WHERE region = 'us-east' AND sku IN (SELECT unnest('{1,2}'::int[]))", calls{gets: 1, rowsRead: 2, adds: 1}},
		{"UPDATE stock SET available = available - 1 FROM generate_series(1, 33) id WHERE region = 'us-east' AND sku = id", calls{gets: 1, rowsRead: 33, writes: 1}},
		{"UPDATE stock SET available = available - 1 FROM generate_series(1, 5) id WHERE region = 'us-west' AND sku = id", calls{adds: 5}},
		{"UPDATE stock SET available = available * 2" + key, calls{gets: 1, rowsRead: 1, writes: 1}},
		{"UPDATE stock SET even = even + 2" + key, calls{gets: 1, rowsRead: 1, writes: 1}},
		{"UPDATE stock SET shelf = shelf + 1" + key, calls{gets: 1, rowsRead: 1, writes: 3}},
		{"UPDATE stock SET warehouse = 1" + key, calls{gets: 1, rowsRead: 1}},
		{"UPDATE products SET sold = sold + 1 WHERE sku = 1", calls{gets: 1, rowsRead: 1, writes: 1}},
	} {
		if _, err := connection.Exec(t.Context(), test.statement); err != nil {
			t.Fatalf("%s: %v", test.statement, err)
		}
		if actual := takeCalls(); actual != test.expected {
			t.Errorf("%s: calls are %+v, expected %+v", test.statement, actual, test.expected)
		}
	}
}

// countGets returns the number of point requests of statement, after a first run that is rolled back.
func countGets(t *testing.T, store *kvtest.Store, connection *pgx.Conn, statement string) int64 {
	for _, text := range []string{"BEGIN; " + statement + "; ROLLBACK", statement} {
		store.Gets.Store(0)
		if _, err := connection.Exec(t.Context(), text); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
	return store.Gets.Load()
}

func TestHelperThatReadsNoWrittenTableKeepsTheBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, connection := openDatabase(t, `CREATE TABLE items (id int PRIMARY KEY, name text, slug text); CREATE TABLE prefixes (prefix text);
			CREATE FUNCTION make_slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT string_agg(word, '-') FROM regexp_split_to_table($1, ' ') word $$;
			CREATE FUNCTION get_prefix() RETURNS text STABLE LANGUAGE sql AS 'SELECT max(prefix) FROM prefixes';
			CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)';
			CREATE FUNCTION set_slug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				NEW.slug := concat(get_prefix(), make_slug(NEW.name)); NEW.name := fold_case(get_prefix()); RETURN NEW; END $$;
			CREATE TRIGGER set_slug BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION set_slug()`)
		if count := countGets(t, store, connection, "INSERT INTO items SELECT generate_series(1, 100), 'red shoe'"); count > 10 {
			t.Errorf("%d point requests for 100 rows, expected at most 10", count)
		}
	})
}

func TestVolatileFilterThatUsesNoTableKeepsTheBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, connection := openDatabase(t, `CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items SELECT n, n FROM generate_series(1, 100) n;
			CREATE FUNCTION get_size(int) RETURNS int LANGUAGE sql AS 'SELECT abs($1)';
			CREATE FUNCTION is_positive(x int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN get_size(x) > 0; END'`)
		if count := countGets(t, store, connection, "UPDATE items SET v = v + 1 WHERE is_positive(v)"); count > 10 {
			t.Errorf("%d point requests for 100 rows, expected at most 10", count)
		}
	})
}

// An index on the changed columns forces the exclusive lock, which is the reference.
func TestEscrowMatchesExclusiveLock(t *testing.T) {
	const definition = `CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.t (id int PRIMARY KEY, a smallint CHECK (a > -40), b numeric(4,2), CHECK (a - 2 * b <= 150));
		INSERT INTO %[1]s.t VALUES (1, 0, 0);`
	store, connection := openDatabase(t, fmt.Sprintf(definition, "escrow")+fmt.Sprintf(definition, "locked")+"CREATE INDEX ON locked.t (a, b)")
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	generateNumber := func() string { return fmt.Sprint(random.IntN(40), pick("", "", "", ".5", ".25", ".125")) }
	const statementCount = 1500
	for range statementCount {
		set := pick("a = a + %[1]s", "a = a - %[1]s", "b = %[1]s + b", "b = b - %[1]s", "a = a - %[1]s, b = b + 2 * %[1]s")
		guard := pick("a", "b", "a + b", "3 * a - b", "b * 0.5 + 1", "a - a") + pick(" < ", " <= ", " > ", " >= ", " = ") + pick("", "-") + generateNumber()
		clauses := fmt.Sprintf(set, generateNumber()) + " WHERE id = 1 AND " + guard
		var outcomes [2]string
		for i, table := range []string{"escrow.t", "locked.t"} {
			tag, updateError := connection.Exec(t.Context(), "UPDATE "+table+" SET "+clauses)
			if err := connection.QueryRow(t.Context(), "SELECT t::text FROM "+table).Scan(&outcomes[i]); err != nil {
				t.Fatal(err)
			}
			outcomes[i] += fmt.Sprint(tag, updateError)
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("SET %s: outcome is %s, expected %s", clauses, outcomes[0], outcomes[1])
		}
	}
	if addCount := store.Adds.Load(); addCount < statementCount/3 {
		t.Errorf("only %d of %d statements used escrow", addCount, statementCount)
	}
}
