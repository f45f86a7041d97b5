package plan_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/testutil"
)

// tracingTxn describes each read that passes through it.
type tracingTxn struct {
	kv.Txn
	regions  []string
	requests *[]string
}

func (t tracingTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	t.recordRequest(fmt.Sprintf("Get keys=%d", len(keys)), keys, options)
	return t.Txn.Get(ctx, keys, options, rows)
}

func (t tracingTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	var keys [][]byte
	for _, scan := range scans {
		if !scan.Done {
			keys = append(keys, scan.Span.Start)
		}
	}
	err, rowCount := t.Txn.Scan(ctx, scans, options), 0
	for _, scan := range scans {
		rowCount += len(scan.Pairs)
	}
	t.recordRequest(fmt.Sprintf("Scan spans=%d rows=%d", len(keys), rowCount), keys, options)
	return err
}

func (t tracingTxn) recordRequest(summary string, keys [][]byte, options kv.ReadOptions) {
	var homes []string
	for home, name := range append([]string{"global"}, t.regions...) {
		if slices.ContainsFunc(keys, func(key []byte) bool { return int(kvkey.GetPartition(key).Home) == home }) {
			homes = append(homes, name)
		}
	}
	columns := []kvrow.ColumnID{}
	for id := kvrow.ColumnID(1); id < 16; id++ {
		if options.Columns&id.Set() != 0 {
			columns = append(columns, id)
		}
	}
	lock := [...]string{"", " lock", " lock=nowait", " lock=skip"}[options.Lock]
	*t.requests = append(*t.requests, fmt.Sprintf("kv: %s homes=%v columns=%v%s", summary, homes, columns, lock))
}

// TestPlans prints the plan of each statement and the storage requests that it makes.
func TestPlans(t *testing.T) {
	datadriven.Walk(t, "testdata/plans", func(t *testing.T, path string) { checkPlans(t, path, nil) })
}

func checkPlans(t *testing.T, path string, getStatistics func(*schema.Table) *tablestats.Table) {
	database := newTestDatabase(t, "shop.sql")
	database.store.PageRows = 100_000
	database.getStatistics = getStatistics
	var requests []string
	database.configure = func(c *exec.Context) { c.Txn = tracingTxn{c.Txn, c.Regions, &requests} }
	datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
		var arguments, lines []string
		data.MaybeScanArgs(t, "arguments", &arguments)
		explanation, err := database.runStatement("EXPLAIN "+data.Input, arguments...)
		testutil.RequireNoError(t, err)
		for _, row := range explanation.rows {
			lines = append(lines, row[len("| "):len(row)-len(" |")])
		}
		requests = nil
		output, err := database.runStatement(data.Input, arguments...)
		testutil.RequireNoError(t, err)
		return fmt.Sprintf("%s\nresult rows: %d", strings.Join(append(lines, requests...), "\n"), len(output.rows))
	})
}
