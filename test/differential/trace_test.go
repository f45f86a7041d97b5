package differential

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed")
	seedCount = flag.Uint64("seeds", 0, "number of seeds; 0 selects each test's default")
	regions   = []string{"us-east", "us-west", "eu-west"}
)

const statementsPerSeed = 300

func runSeeds(t *testing.T, defaultCount uint64, run func(t *testing.T, seed uint64)) {
	if *seedCount > 0 {
		defaultCount = *seedCount
	}
	for seed := *firstSeed; seed < *firstSeed+defaultCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// outcome is what a client observes of a statement: a SQLSTATE, or else the rest.
type outcome struct {
	code, message string
	summary       string
	rows          []string
}

func (o outcome) equals(other outcome) bool {
	return o.code == other.code && o.summary == other.summary && slices.Equal(o.rows, other.rows)
}

func runStatement(t testing.TB, connection *pgconn.PgConn, statement Statement) outcome {
	result := connection.ExecParams(t.Context(), statement.Text, statement.Parameters, nil, nil, nil).Read()
	if serverError, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return outcome{code: serverError.Code, message: serverError.Message}
	} else if result.Err != nil {
		t.Fatalf("%s: %v", statement.Text, result.Err)
	}
	observed := outcome{summary: result.CommandTag.String()}
	for _, field := range result.FieldDescriptions {
		observed.summary += fmt.Sprintf(" %s:%d", field.Name, field.DataTypeOID)
	}
	for _, row := range result.Rows {
		fields := make([]string, len(row))
		for i, field := range row {
			if fields[i] = fmt.Sprintf("%q", field); field == nil {
				fields[i] = "NULL"
			}
		}
		observed.rows = append(observed.rows, "("+strings.Join(fields, " ")+")")
	}
	if !statement.IsOrdered {
		slices.Sort(observed.rows)
	}
	return observed
}

func runSetup(t testing.TB, connection *pgconn.PgConn, texts ...string) {
	for _, text := range texts {
		err := connection.Exec(t.Context(), text).Close()
		// A group refuses a move until it has cleaned up after the previous one.
		for attempt := 1; attempt < 60 && err != nil && strings.Contains(err.Error(), pgerrcode.ObjectInUse); attempt++ {
			time.Sleep(time.Second)
			err = connection.Exec(t.Context(), text).Close()
		}
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
}

// trace is the statements of one seed with their outcomes on a reference server.
type trace struct {
	Workload
	outcomes []outcome
}

type workloadGenerator func(g *Generator, statementCount int) Workload

var (
	queryWorkload    = (*Generator).GenerateQueryWorkload
	boundaryWorkload = (*Generator).GenerateBoundaryWorkload
)

// recordTrace runs the statements of seed on tables without locality or secondary indexes.
func recordTrace(t *testing.T, generate workloadGenerator, seed uint64, reference *pgconn.PgConn) *trace {
	recorded := &trace{Workload: generate(NewGenerator(seed, regions), statementsPerSeed)}
	for _, table := range recorded.Tables {
		runSetup(t, reference, table.Create)
	}
	rowCount, errorCount := 0, 0
	for _, statement := range recorded.Statements {
		observed := runStatement(t, reference, statement)
		recorded.outcomes, rowCount = append(recorded.outcomes, observed), rowCount+len(observed.rows)
		if observed.code != "" && !pgerrcode.IsIntegrityConstraintViolation(observed.code) {
			errorCount++
		}
	}
	if rowCount < statementsPerSeed || errorCount > statementsPerSeed/10 {
		t.Fatalf("the trace tests too little: %d result rows and %d invalid statements", rowCount, errorCount)
	}
	return recorded
}

// replay runs the statements on connections in turn, and stops at the first outcome that differs.
func (r *trace) replay(t *testing.T, connections []*pgconn.PgConn, splitsRanges bool) {
	for _, table := range r.Tables {
		setup := append([]string{table.Create + table.Locality}, table.Indexes...)
		if splitsRanges {
			setup = append(setup, table.Splits...)
		}
		t.Log(strings.Join(setup, ";\n"))
		runSetup(t, connections[0], setup...)
	}
	for i, statement := range r.Statements {
		actual, expected := runStatement(t, connections[i%len(connections)], statement), r.outcomes[i]
		if !actual.equals(expected) {
			t.Fatalf("statement %d: %s\nactual:   %.600s\nexpected: %.600s", i, statement.Text, fmt.Sprint(actual), fmt.Sprint(expected))
		}
	}
}

func (r *trace) replayInMemory(t *testing.T, seed uint64) {
	store := kvtest.NewStore(regions...)
	store.PageRows = 1 << (seed % 6)
	connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
	r.replay(t, []*pgconn.PgConn{connection.PgConn()}, false)
}

// replayOnCluster uses one gateway in each region of a cluster that runs in virtual time.
func (r *trace) replayOnCluster(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: regions, Seed: seed})
		var connections []*pgconn.PgConn
		for _, region := range regions {
			nodes := cluster.ListNodes(region)
			connections = append(connections, cluster.Connect(nodes[int(seed)%len(nodes)]).PgConn())
		}
		r.replay(t, connections, true)
	})
}

type replayFunc func(r *trace, t *testing.T, seed uint64)

func compareWithPlainTables(t *testing.T, generate workloadGenerator, defaultSeedCount uint64, replay replayFunc) {
	runSeeds(t, defaultSeedCount, func(t *testing.T, seed uint64) {
		reference := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t).PgConn()
		replay(recordTrace(t, generate, seed, reference), t, seed)
	})
}

// Localities, indexes, range splits and the choice of gateway must not change any result.
func TestClusterAgainstPlainTables(t *testing.T) {
	compareWithPlainTables(t, queryWorkload, 1, (*trace).replayOnCluster)
}

func TestIndexesAgainstPlainTables(t *testing.T) {
	compareWithPlainTables(t, queryWorkload, 10, (*trace).replayInMemory)
}

func TestBoundaryValuesAgainstPlainTables(t *testing.T) {
	compareWithPlainTables(t, boundaryWorkload, 20, (*trace).replayInMemory)
}
