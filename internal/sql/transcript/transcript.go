// Package transcript runs the SQL scripts of tests. A statement has one line and the indented ones after it, and is
// followed by its expected output in lines that start with "-->".
//
// The output in testdata/portable is PostgreSQL's: after editing such a script, regenerate it with
// "go test -tags external -run Postgres -update". For the other scripts use "go test -update".
package transcript

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/postgres"
)

var updatesScripts = flag.Bool("update", false, "write the actual output into the SQL scripts")

const (
	outputPrefix = "--> "
	// shownStatementCount is the number of statements that a failure of CompareWithPostgres prints before the failed one.
	shownStatementCount = 4
	// localityMacro ends a CREATE TABLE that has an integer column id. It adds a region column that
	// spreads the rows over three regions, and the locality under test. PARTITION BY may follow it.
	localityMacro = "$LOCALITY"
	// parentRegionMacro is localityMacro for a table whose rows take their region from the foreign key in column p.
	parentRegionMacro = "$PARENT_LOCALITY"
	regionColumn      = `, region text GENERATED ALWAYS AS (CASE id % 3 WHEN 1 THEN 'us-west' WHEN 2 THEN 'eu-west' ` +
		`ELSE 'us-east' END) STORED) `
)

var localities = map[string]string{
	"global":          "WITH (locality = 'global')",
	"regional":        "WITH (home_region = 'us-west')",
	"regional_by_row": "WITH (locality = 'regional_by_row', region_column = 'region')",
}

// RunScripts runs testdata/*.sql, and testdata/portable/*.sql in each locality, each on a new database.
func RunScripts(t *testing.T) {
	connect := func(t *testing.T) *pgx.Conn { return pgwiretest.Start(t, pgwiretest.Options{}).Connect(t) }
	visitScripts(t, "testdata/*.sql", func(t *testing.T, path string) {
		runScript(t, connect(t), path, "", *updatesScripts)
	})
	for name, clause := range localities {
		t.Run(name, func(t *testing.T) {
			visitScripts(t, "testdata/portable/*.sql", func(t *testing.T, path string) {
				runScript(t, connect(t), path, clause, false)
			})
		})
	}
}

// RunScriptsOnCluster runs each of testdata/portable/*.sql on a new cluster of three regions.
func RunScriptsOnCluster(t *testing.T) {
	visitScripts(t, "testdata/portable/*.sql", func(t *testing.T, path string) {
		synctest.Test(t, func(t *testing.T) {
			runScript(t, servertest.Start(t, servertest.Options{NodesPerRegion: 1}).Connect(1), path,
				localities["regional_by_row"], false)
		})
	})
}

// RunScriptsOnPostgres runs each of testdata/portable/*.sql on a new PostgreSQL server.
func RunScriptsOnPostgres(t *testing.T) {
	visitScripts(t, "testdata/portable/*.sql", func(t *testing.T, path string) {
		runScript(t, ConnectToPostgres(t), path, "", *updatesScripts)
	})
}

// CompareWithPostgres runs statements on PostgreSQL and in each locality, and requires equal rows
// and tags. Only the class of an error has to match, since a statement may have several faults.
func CompareWithPostgres(t *testing.T, statements []string) {
	reference, connections := reconnectWithNotices(t, ConnectToPostgres(t)), map[string]*pgx.Conn{}
	for name := range localities {
		connections[name] = reconnectWithNotices(t, pgwiretest.Start(t, pgwiretest.Options{}).Connect(t))
	}
	run := func(connection *pgx.Conn, statement, localityClause string) (output, summary string) {
		output = strings.Join(runStatement(t, connection, statement, localityClause), "\n")
		if start := strings.Index("\n"+output, "\nERROR "); start >= 0 {
			return output, output[:start+len("ERROR 23")]
		}
		return output, output
	}
	for i, statement := range statements {
		expected, expectedSummary := run(reference, statement, "")
		for name, clause := range localities {
			if actual, summary := run(connections[name], statement, clause); summary != expectedSummary {
				t.Fatalf("%s, statement %d:\n%s\nexpected:\n%s\nactual:\n%s",
					name, i, strings.Join(statements[max(i-shownStatementCount, 0):i+1], ";\n"), expected, actual)
			}
		}
	}
}

// ConnectToPostgres returns a connection to a new PostgreSQL server.
func ConnectToPostgres(t *testing.T) *pgx.Conn {
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: map[string]string{"wal_level": "logical"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	connect := func(database string) *pgx.Conn {
		connection, err := pgx.Connect(t.Context(), server.URL+"&dbname="+database)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close(t.Context()) })
		return connection
	}
	runStatement(t, connect("postgres"), "CREATE DATABASE defaultdb", "")
	return connect("defaultdb")
}

func visitScripts(t *testing.T, pattern string, visit func(t *testing.T, path string)) {
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no script matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			visit(t, path)
		})
	}
}

func runScript(t *testing.T, connection *pgx.Conn, path, localityClause string, updates bool) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	connection = reconnectWithNotices(t, connection)
	var updated strings.Builder
	lines := strings.SplitAfter(string(content), "\n")
	for i := 0; i < len(lines); {
		statement, lineNumber, expected, actual := lines[i], i+1, "", ""
		for i++; i < len(lines) && strings.HasPrefix(lines[i], " "); i++ {
			statement += lines[i]
		}
		for ; i < len(lines) && strings.HasPrefix(lines[i], outputPrefix); i++ {
			expected += lines[i]
		}
		if strings.TrimSpace(statement) != "" && !strings.HasPrefix(statement, "--") {
			for _, line := range runStatement(t, connection, statement, localityClause) {
				actual += outputPrefix + strings.ReplaceAll(line, "\n", "\n"+outputPrefix) + "\n"
			}
		}
		updated.WriteString(statement + actual)
		if actual != expected && !updates {
			t.Errorf("%s:%d: %sexpected:\n%sactual:\n%s", path, lineNumber, statement, expected, actual)
		}
	}
	if updates {
		if err := os.WriteFile(path, []byte(updated.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func expandMacros(statement, localityClause string) string {
	if definition, key, isPartitioned := strings.Cut(statement, localityMacro+" PARTITION BY"); isPartitioned {
		return definition + regionColumn + "PARTITION BY" + key + " " + localityClause
	}
	childClause := strings.Replace(localityClause, "region_column", "region_from = 'p', region_column", 1)
	statement = strings.ReplaceAll(statement, parentRegionMacro, ", region text DEFAULT 'us-west') "+childClause)
	return strings.ReplaceAll(statement, localityMacro, regionColumn+localityClause)
}

// noticesKey names the lines of the pending notices in pgconn.PgConn.CustomData.
const noticesKey = "notices"

// closeSessionAndWait returns once the server has closed the socket of connection, which follows the end of its session.
func closeSessionAndWait(t *testing.T, connection *pgx.Conn) {
	hijacked, err := connection.PgConn().Hijack()
	testutil.RequireNoError(t, err)
	defer hijacked.Conn.Close()
	hijacked.Frontend.Send(&pgproto3.Terminate{})
	testutil.RequireNoError(t, hijacked.Frontend.Flush())
	_, _ = io.Copy(io.Discard, hijacked.Conn) // A reset also means that the server has closed the socket.
}

// reconnectWithNotices replaces original by a connection that keeps the notices of RAISE for runStatement.
func reconnectWithNotices(t *testing.T, original *pgx.Conn) *pgx.Conn {
	config := original.Config()
	closeSessionAndWait(t, original)
	config.OnNotice = func(connection *pgconn.PgConn, notice *pgconn.Notice) {
		if position, _, _ := strings.Cut(notice.Where, "\n"); strings.HasSuffix(position, " at RAISE") {
			lines, _ := connection.CustomData()[noticesKey].([]string)
			connection.CustomData()[noticesKey] = append(lines, notice.Severity+": "+notice.Message)
		}
	}
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// runStatement returns the notices, and then the rows and the tag, or the error. Constraint violations include their detail.
func runStatement(t *testing.T, connection *pgx.Conn, statement, localityClause string) (lines []string) {
	results, err := connection.PgConn().Exec(t.Context(), expandMacros(statement, localityClause)).ReadAll()
	lines, _ = connection.PgConn().CustomData()[noticesKey].([]string)
	delete(connection.PgConn().CustomData(), noticesKey)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		lines = append(lines, "ERROR "+failure.Code+": "+failure.Message)
		if strings.HasPrefix(failure.Code, "23") && failure.Detail != "" {
			lines = append(lines, failure.Detail)
		}
		return lines
	} else if err != nil {
		t.Fatalf("%s: %v", statement, err)
	}
	for _, row := range results[0].Rows {
		values := make([]string, len(row))
		for i, value := range row {
			values[i] = string(value)
			if value == nil {
				values[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(values, " | "))
	}
	if tag := results[0].CommandTag; !tag.Select() || len(lines) == 0 {
		lines = append(lines, tag.String())
	}
	return lines
}
