package dml_test

import (
	"context"
	"testing"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// replayingTxn repeats the first answer to each read and discards writes, so that a benchmark
// measures the SQL layer only.
type replayingTxn struct {
	kv.Txn
	rows        map[string]kvrow.Row
	scan        kv.Scan
	lastChanged kvrow.ColumnSet
}

func (t *replayingTxn) Get(ctx context.Context, keys [][]byte, _ kv.ReadOptions, rows []kvrow.Row) error {
	for i, key := range keys {
		var isKnown bool
		if rows[i], isKnown = t.rows[string(key)]; !isKnown {
			pgerror.Raise(t.Txn.Get(ctx, keys[i:i+1], kv.ReadOptions{Columns: kvrow.AllColumns}, rows[i:i+1]))
			t.rows[string(key)] = rows[i]
		}
	}
	return nil
}

func (t *replayingTxn) Scan(ctx context.Context, scans []kv.Scan, _ kv.ReadOptions) error {
	if !t.scan.Done {
		pgerror.Raise(t.Txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}))
		t.scan = scans[0]
	}
	scans[0] = t.scan
	return nil
}

func (t *replayingTxn) Put(_ []byte, _ kvrow.Row, changed kvrow.ColumnSet) error {
	t.lastChanged = changed
	return nil
}

func (t *replayingTxn) Delete([]byte) error { return nil }

func (t *replayingTxn) Add(context.Context, *kv.Escrow) (kv.EscrowResult, error) {
	return kv.EscrowApplied, nil
}

// prepareStatement returns a function that executes text on shopSchema.
func prepareStatement(t testing.TB, text string) (txn *replayingTxn, execute func()) {
	store, _ := openDatabase(t, shopSchema)
	txn = &replayingTxn{Txn: store.Begin(kv.TxnOptions{}), rows: map[string]kvrow.Row{}}
	txn.BeginStatement(kv.StatementOptions{})
	environment := &plan.Environment{Catalog: pgerror.Must(new(schema.Cache).GetCatalog(t.Context(), txn.Txn)), Database: schema.DefaultDatabaseName,
		User: schema.RootRoleOID, SearchPath: []string{schema.PublicNamespaceName}, Regions: store.InitialRegions(), CompileMutation: dml.Compile}
	statement := pgerror.Must(plan.Compile(environment, pgerror.Must(parse.ParseOne(text)).Node, nil))
	c := &exec.Context{Txn: txn, Regions: store.InitialRegions(), LocalRegion: clusterid.PrimaryRegion}
	c.Ctx = t.Context()
	return txn, func() {
		cursor := pgerror.Must(statement.Start(c, nil))
		if cursor.RowCount() == 0 {
			t.Fatalf("%s affected no row", text)
		}
		cursor.Close()
	}
}

func TestUpdateReportsOnlyChangedColumns(t *testing.T) {
	txn, execute := prepareStatement(t, "UPDATE stock SET warehouse = 2, reserved = 0 WHERE region = 'us-east' AND sku = 1")
	execute()
	if expected := kvrow.ColumnID(3).Set(); txn.lastChanged != expected {
		t.Errorf("changed columns are %b, expected %b", txn.lastChanged, expected)
	}
}

func BenchmarkMutations(b *testing.B) {
	for _, benchmark := range [][2]string{
		{"escrow", "UPDATE stock SET available = available - 2 WHERE region = 'us-east' AND sku = 1 AND available >= 2"},
		{"update", "UPDATE stock SET warehouse = 2 WHERE region = 'us-east' AND sku = 1"},
		{"insert3", "INSERT INTO cart VALUES ('us-east', 1, 1, 1), ('us-east', 1, 2, 1), ('us-east', 1, 3, 1)"},
		{"upsert", "INSERT INTO cart VALUES ('us-east', 9, 1, 1) ON CONFLICT (region, shopper, sku) DO UPDATE SET quantity = cart.quantity + 1"},
		{"delete3", "DELETE FROM cart WHERE region = 'us-east' AND shopper = 9"},
	} {
		b.Run(benchmark[0], func(b *testing.B) {
			_, execute := prepareStatement(b, benchmark[1])
			b.ReportAllocs()
			for b.Loop() {
				execute()
			}
		})
	}
}
