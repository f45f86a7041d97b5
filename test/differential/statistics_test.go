package differential

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/kvrow"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
)

var planningWorkload = (*Generator).GeneratePlanningWorkload

// generateStatistics returns no statistics, or those of an empty, tiny or huge table.
func generateStatistics(random *rand.Rand, relation *schema.Table) *tablestats.Table {
	if random.IntN(8) == 0 {
		return nil
	}
	rowCount := math.Floor(math.Pow(10, 8*random.Float64()-1))
	generated := &tablestats.Table{RowCount: rowCount, RowBytes: 2000 * random.Float64()}
	generated.Columns = map[kvrow.ColumnID]*tablestats.Column{}
	for _, column := range relation.Columns {
		generated.Columns[column.ID] = &tablestats.Column{
			NullFraction:  float64(random.IntN(3)*random.IntN(2)) / 2,
			DistinctCount: math.Pow(1+rowCount, random.Float64()),
			MaxFraction:   float64(random.IntN(2)),
		}
	}
	return generated
}

func connectWithRandomStatistics(t *testing.T, seed uint64) *pgconn.PgConn {
	store, random := kvtest.NewStore(regions...), rand.New(rand.NewPCG(seed, 1))
	store.PageRows = 1 << (seed % 6)
	config := sql.Config{Store: store, GetTableStatistics: func(relation *schema.Table) *tablestats.Table {
		return generateStatistics(random, relation)
	}}
	return pgwiretest.Start(t, pgwiretest.Options{Engine: config}).Connect(t).PgConn()
}

func (r *trace) replayWithRandomStatistics(t *testing.T, seed uint64) {
	r.replay(t, []*pgconn.PgConn{connectWithRandomStatistics(t, seed)}, false)
}

func TestStatisticsChangeNoResult(t *testing.T) {
	compareWithPlainTables(t, planningWorkload, 10, (*trace).replayWithRandomStatistics)
}

func TestPlanningWorkloadCoversEachOperator(t *testing.T) {
	var plans strings.Builder
	for seed := range uint64(4) {
		connection := connectWithRandomStatistics(t, seed)
		workload := planningWorkload(NewGenerator(seed, regions), statementsPerSeed)
		for _, table := range workload.Tables {
			runSetup(t, connection, append([]string{table.Create + table.Locality}, table.Indexes...)...)
		}
		for _, statement := range workload.Statements {
			statement.Text = "EXPLAIN " + statement.Text
			plans.WriteString(strings.Join(runStatement(t, connection, statement).rows, "\n"))
		}
	}
	const minCount = 3
	for _, operator := range []string{"Incremental Sort", "Streaming Aggregate", "Hash Aggregate", "Merge Append",
		"Hash Join", "Hash Left Join", "Lookup Join", "Lookup Left Join", "range: day_before"} {
		if count := strings.Count(plans.String(), operator); count < minCount {
			t.Errorf("%q occurs in %d plans, expected at least %d", operator, count, minCount)
		}
	}
}
