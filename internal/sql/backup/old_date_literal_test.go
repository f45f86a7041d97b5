package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

// storeAmbiguousDates gives the table orders the literals of release 0.1.0, which stored them as they were written.
func storeAmbiguousDates(t *testing.T, cluster *servertest.Cluster) {
	replacer := strings.NewReplacer("2020-01-02", "01/02/2020", "2020-01-15", "01/15/2020")
	session := cluster.GetStore(1).NewSession()
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
		if err != nil {
			return err
		}
		editor, orders := catalog.Edit(), schema.Clone(catalog.FindTable(schema.PublicNamespaceOID, "orders"))
		for i := range orders.Columns {
			orders.Columns[i].Generated = replacer.Replace(orders.Columns[i].Generated)
			if orders.Columns[i].Name == "placed" {
				orders.Columns[i].Default = replacer.Replace(orders.Columns[i].Default)
			}
		}
		for i := range orders.Checks {
			orders.Checks[i].Expression = replacer.Replace(orders.Checks[i].Expression)
		}
		for _, view := range catalog.FilterTables((*schema.Table).HasQuery) {
			view = schema.Clone(view)
			view.Query = replacer.Replace(view.Query)
			editor.Put(view)
		}
		for i := range orders.Indexes {
			index := &orders.Indexes[i]
			index.EvaluationVersion, index.Predicate = 0, replacer.Replace(index.Predicate)
			index.Columns[0].Expression = replacer.Replace(index.Columns[0].Expression)
		}
		editor.Put(orders)
		return editor.Save(txn)
	}))
}

func TestOldIndexLiteralsIgnoreDateStyle(t *testing.T) {
	for name, index := range map[string]string{
		"predicate":   "(code) WHERE placed > '2020-01-02'",
		"typed":       "(code) WHERE placed > date '2020-01-02'",
		"text":        "(code) WHERE placed > '2020-01-02'::text::date",
		"timestamptz": "(code) WHERE paid > '2020-01-02 00:00+03'",
		"array":       "(code) WHERE placed = ANY ('{2020-01-15}')",
		"expression":  "((placed - '2020-01-02'::date))",
		"generated":   "(age)",
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := servertest.Start(t, singleNode)
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, `CREATE TABLE orders (id int PRIMARY KEY, code text DEFAULT 'a',
						placed date DEFAULT '2020-01-15', paid timestamptz DEFAULT '2020-01-15 00:00+00',
						age int GENERATED ALWAYS AS (placed - '2020-01-02'::date) STORED);
					CREATE UNIQUE INDEX ON orders `+index+"; INSERT INTO orders VALUES (1)")
				storeAmbiguousDates(t, cluster)
				servertest.Execute(t, connection, "SELECT FROM orders")
				time.Sleep(5 * time.Second)
				servertest.Execute(t, connection, "INSERT INTO orders VALUES (2) ON CONFLICT "+
					strings.ReplaceAll(index, "2020-01-02", "01/02/2020")+" DO NOTHING")
				servertest.Execute(t, connection, "SET DateStyle = 'ISO, DMY'")
				_, err := connection.Exec(t.Context(), "INSERT INTO orders VALUES (3)")
				if servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
					t.Errorf("the duplicate returned %v, expected 23505", err)
				}
				// The literal of a query still follows DateStyle, and so differs from that of the index.
				expectTrue(t, connection, "SELECT count(*) = 0 FROM orders WHERE code = 'a' AND placed > '01/02/2020'",
					"SELECT count(*) = 1 FROM orders WHERE placed - '01/02/2020'::date = -17",
					"SELECT count(*) = 1 FROM orders WHERE code = 'a' AND placed > '02/01/2020'")
			})
		})
	}
}

func TestOldLiteralsOfViewsChecksAndDefaultsIgnoreDateStyle(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, singleNode)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE orders (placed date DEFAULT '2020-01-02' CHECK (placed >= '2020-01-02'));
			CREATE VIEW first_orders AS SELECT '2020-01-02'::text::date AS converted FROM orders WHERE placed = '2020-01-02'`)
		storeAmbiguousDates(t, cluster)
		servertest.Execute(t, connection, "SET DateStyle = 'ISO, DMY'")
		// As in PostgreSQL, a cast from text follows the reader.
		expectTrue(t, connection, "INSERT INTO orders DEFAULT VALUES RETURNING placed = '2020-01-02'", "SELECT converted = '2020-02-01' FROM first_orders")
	})
}
