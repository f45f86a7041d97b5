package plan_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
	"regionsql/internal/testutil"
)

// testDatabase runs each statement in its own transaction on an in-memory store, without a session.
type testDatabase struct {
	t       testing.TB
	store   *kvtest.Store
	cache   schema.Cache
	manager *ddl.Manager
	// configure, unless nil, adjusts the context of each statement.
	configure     func(*exec.Context)
	getStatistics func(*schema.Table) *tablestats.Table
}

// utcSession answers the only question that these statements ask of a session: its time zone.
type utcSession struct{ builtin.Session }

func (utcSession) GetSetting(string) (string, error) { return "UTC", nil }

func readScript(t testing.TB, name string) string {
	script, err := os.ReadFile("testdata/" + name)
	testutil.RequireNoError(t, err)
	return string(script)
}

func newTestDatabase(t testing.TB, scriptName string) *testDatabase {
	d := &testDatabase{t: t, store: kvtest.NewStore()}
	d.manager = ddl.NewManager(ddl.Config{Store: d.store, Catalogs: &d.cache})
	statements, err := parse.Parse(readScript(t, scriptName))
	testutil.RequireNoError(t, err)
	for _, statement := range statements {
		if _, err := d.runStatement(statement.Text); err != nil {
			t.Fatalf("%s: %v", statement.Text, err)
		}
	}
	return d
}

func (d *testDatabase) beginStatement() (*exec.Context, *plan.Environment) {
	c := &exec.Context{Txn: d.store.Begin(kv.TxnOptions{}), Regions: d.store.InitialRegions(), LocalRegion: d.store.LocalRegion()}
	c.Ctx, c.Session = context.Background(), utcSession{}
	c.Txn.BeginStatement(kv.StatementOptions{})
	catalog, err := d.cache.GetCatalog(c.Ctx, c.Txn)
	testutil.RequireNoError(d.t, err)
	if d.configure != nil {
		d.configure(c)
	}
	return c, &plan.Environment{Catalog: catalog, Database: schema.DefaultDatabaseName, User: schema.RootRoleOID,
		SearchPath: []string{schema.PublicNamespaceName}, Regions: c.Regions, CompileMutation: dml.Compile,
		Statistics: &plan.Statistics{GetTable: d.getStatistics, LocalRegion: c.LocalRegion}}
}

func (d *testDatabase) compileStatement(text string, parameterTypes ...types.Type) (*exec.Statement, error) {
	parsed, err := parse.ParseOne(text)
	testutil.RequireNoError(d.t, err)
	c, environment := d.beginStatement()
	defer c.Txn.Rollback()
	environment.Source = text
	return plan.Compile(environment, parsed.Node, parameterTypes)
}

func (d *testDatabase) parseArguments(statement *exec.Statement, arguments []string) (values []types.Value) {
	for i, t := range statement.ParameterTypes {
		value, err := types.ParseText(nil, t, arguments[i])
		testutil.RequireNoError(d.t, err)
		values = append(values, value)
	}
	return values
}

func (d *testDatabase) runStatement(text string, arguments ...string) (result, error) {
	parsed, err := parse.ParseOne(text)
	testutil.RequireNoError(d.t, err)
	if ddl.GetTag(parsed.Node) != "" {
		return result{}, d.changeSchema(parsed)
	}
	statement, err := d.compileStatement(text)
	if err != nil {
		return result{}, err
	}
	return d.runCompiled(statement, arguments...)
}

func (d *testDatabase) changeSchema(parsed parse.Statement) error {
	c, environment := d.beginStatement()
	defer c.Txn.Rollback()
	if _, err := d.manager.Execute(&ddl.Request{Context: c, Environment: environment, Statement: parsed.Node}); err != nil {
		return err
	}
	return c.Txn.Commit(c.Ctx)
}

func (d *testDatabase) runCompiled(statement *exec.Statement, arguments ...string) (output result, err error) {
	c, _ := d.beginStatement()
	defer c.Txn.Rollback()
	cursor, err := statement.Start(c, d.parseArguments(statement, arguments))
	if err != nil {
		return output, err
	}
	defer cursor.Close()
	for _, column := range statement.Columns {
		output.header = append(output.header, formatColumn(column.Name, column.Type))
	}
	for {
		row, ok, err := cursor.Next()
		if err != nil {
			return output, err
		} else if !ok {
			return output, c.Txn.Commit(c.Ctx)
		}
		fields := make([][]byte, len(row))
		for i, value := range row {
			if !value.IsNull() {
				fields[i] = types.AppendText([]byte{}, nil, statement.Columns[i].Type, value)
			}
		}
		output.addRow(fields)
	}
}

// result is the output of a statement as the data-driven tests print it.
type result struct{ header, rows []string }

func formatColumn(name string, t types.Type) string { return fmt.Sprintf("%s: %s", name, t) }

func (r *result) addRow(fields [][]byte) {
	texts := make([]string, len(fields))
	for i, field := range fields {
		if texts[i] = string(field); field == nil {
			texts[i] = "NULL"
		}
	}
	r.rows = append(r.rows, "| "+strings.Join(texts, " | ")+" |")
}

func (r result) format(isOrdered bool) string {
	if !isOrdered {
		slices.Sort(r.rows)
	}
	return strings.TrimSpace(strings.Join(r.header, ", ") + "\n" + strings.Join(r.rows, "\n"))
}
