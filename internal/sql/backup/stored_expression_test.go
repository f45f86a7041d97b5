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

// replaceStoredText edits the expressions of all relations, as if an earlier release had created them.
func replaceStoredText(t *testing.T, cluster *servertest.Cluster, replacer *strings.Replacer) {
	session := cluster.GetStore(1).NewSession()
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
		if err != nil {
			return err
		}
		editor := catalog.Edit()
		for _, original := range catalog.FilterTables(nil) {
			relation := schema.Clone(original)
			texts := []*string{&relation.Query}
			for i := range relation.Columns {
				texts = append(texts, &relation.Columns[i].Default, &relation.Columns[i].Generated)
			}
			for i := range relation.Checks {
				texts = append(texts, &relation.Checks[i].Expression)
			}
			for i := range relation.Indexes {
				index := &relation.Indexes[i]
				index.EvaluationVersion = 0
				texts = append(texts, &index.Predicate, &index.Columns[0].Expression)
			}
			for _, text := range texts {
				*text = replacer.Replace(*text)
			}
			editor.Put(relation)
		}
		return editor.Save(txn)
	}))
}

func expectSQLStates(t *testing.T, cluster *servertest.Cluster, expectedCode string, statements ...string) {
	t.Helper()
	connection := cluster.Connect(1)
	for _, statement := range statements {
		if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != expectedCode {
			t.Errorf("%s returned %v, expected SQLSTATE %q", statement, err, expectedCode)
		}
	}
}

func TestStoredCallsOfRetiredFunctionsKeepWorking(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, singleNode)
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE files (id int PRIMARY KEY, unused int,
				body bytea CHECK (strpos(body::text, 'x') > 0), label text DEFAULT pg_size_pretty(5::bigint),
				size text GENERATED ALWAYS AS (pg_size_pretty(id::bigint)) STORED);
			CREATE UNIQUE INDEX ON files (strpos(body::text, 'x')) WHERE strpos(body::text, 'x') > 0;
			CREATE VIEW offsets AS SELECT strpos(body::text, 'x') FROM files; INSERT INTO files (id, body) VALUES (1, 'x')`)
		replaceStoredText(t, cluster, strings.NewReplacer("::text", "", "::bigint", ""))
		expectSQLStates(t, cluster, "", "INSERT INTO files (id, body) VALUES (2, 'aax')",
			"ALTER TABLE files DROP unused, ADD note uuid DEFAULT gen_random_uuid()")
		expectSQLStates(t, cluster, pgerrcode.UniqueViolation, "INSERT INTO files (id, body) VALUES (3, 'xa')")
		expectSQLStates(t, cluster, pgerrcode.CheckViolation, "INSERT INTO files (id, body) VALUES (3, 'a')")
		expectSQLStates(t, cluster, pgerrcode.UndefinedFunction, "SELECT strpos(body, 'x') FROM files",
			"CREATE INDEX ON files (strpos(body, 'x'))", "ALTER TABLE files ADD CHECK (strpos(body, 'x') > 0)",
			"ALTER TABLE files ADD n int GENERATED ALWAYS AS (strpos(body, 'x')) STORED",
			"CREATE VIEW other AS SELECT strpos(body, 'x') FROM files")
		expectTrue(t, cluster.Connect(1), "SELECT sum(strpos) = 4 FROM offsets",
			"SELECT label = '5 bytes' AND size = '2 bytes' FROM files WHERE id = 2")
	})
}

func TestInvalidStoredExpressionsFailOnlyTheirEvaluation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, twoRegions)
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE users (id int PRIMARY KEY, visits int,
				name text DEFAULT upper('c') CONSTRAINT is_named CHECK (upper(name) <> ''),
				region text GENERATED ALWAYS AS (CASE WHEN upper(id::text) = '1' THEN 'us-east' ELSE 'us-west' END) STORED)
				WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE UNIQUE INDEX by_name ON users (upper(name)); CREATE INDEX by_id ON users (id) WHERE upper(name) = 'A';
			INSERT INTO users VALUES (1, 0, 'a'), (2, 0, 'b'), (3, 0, 'c')`)
		replaceStoredText(t, cluster, strings.NewReplacer("upper", "removed"))
		for range 2 { // Before and after the upgrade of the indexes.
			expectTrue(t, cluster.Connect(1), "SELECT sum(id) = 6 FROM users", "SELECT name = 'b' FROM users WHERE id = 2")
			time.Sleep(5 * time.Second)
		}
		data := takeBackup(t, cluster.Connect(1))
		cluster.Kill(cluster.ListNodes()...)
		cluster = servertest.Start(t, twoRegions)
		restoreBackup(t, cluster.Connect(1), data)
		expectSQLStates(t, cluster, "", "DELETE FROM users WHERE id = 3")
		for _, repair := range []string{"ALTER TABLE users ALTER region DROP EXPRESSION",
			"ALTER TABLE users DROP CONSTRAINT is_named", "DROP INDEX by_id", "DROP INDEX by_name"} {
			expectSQLStates(t, cluster, pgerrcode.UndefinedFunction, "UPDATE users SET name = 'b' WHERE id = 1")
			expectSQLStates(t, cluster, "", repair)
		}
		expectSQLStates(t, cluster, pgerrcode.UndefinedFunction, "INSERT INTO users (id, region) VALUES (4, 'us-east')")
		expectSQLStates(t, cluster, "", "INSERT INTO users VALUES (4, 0, 'd', 'us-east')")
		expectTrue(t, cluster.Connect(1), "SELECT string_agg(name, '' ORDER BY id) = 'abd' FROM users")
	})
}
