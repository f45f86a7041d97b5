package ddl_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

func connect(t *testing.T, store kv.Store) *pgx.Conn {
	return pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
}

// pausingStore blocks new sessions, and so a job, once a write has committed while isArmed is set.
type pausingStore struct {
	*kvtest.Store
	isArmed, isPaused atomic.Bool
	resumed           chan struct{}
}

func (s *pausingStore) NewSession() kv.Session {
	if s.isPaused.Load() {
		<-s.resumed
	}
	return s.Store.NewSession()
}

// Each case runs statements between the commit of a schema.Change and its backfill.
func TestStatementsDuringChange(t *testing.T) {
	type step struct{ statement, code string }
	for name, test := range map[string]struct {
		change step
		steps  []step
	}{
		"deleting a duplicate keeps the other row's entry": {step{"CREATE UNIQUE INDEX ON t (code)", ""}, []step{
			{"INSERT INTO t VALUES (3, 10)", ""}, {"DELETE FROM t WHERE id = 1", ""}, {"INSERT INTO t VALUES (4, 10)", pgerrcode.UniqueViolation}}},
		"a new duplicate fails the backfill": {step{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)", pgerrcode.UniqueViolation}, []step{
			{"INSERT INTO t VALUES (3, 10)", ""}}},
		"writers enforce the new constraints": {step{"ALTER TABLE t ADD CHECK (id > 0), ALTER code SET NOT NULL, ADD FOREIGN KEY (code) REFERENCES codes ON DELETE CASCADE", ""}, []step{
			{"UPDATE t SET id = 0", pgerrcode.CheckViolation}, {"INSERT INTO t VALUES (3)", pgerrcode.NotNullViolation},
			{"UPDATE t SET code = code + 1", pgerrcode.ForeignKeyViolation}, {"DELETE FROM codes", pgerrcode.ForeignKeyViolation},
			{"SELECT 1; DROP TABLE codes CASCADE", pgerrcode.ObjectInUse}}},
		"escrow enforces a new check": {step{"ALTER TABLE t ADD CHECK (code < 25)", ""}, []step{
			{"UPDATE t SET code = code + 4 WHERE id = 2", ""}, {"UPDATE t SET code = code + 1 WHERE id = 2", pgerrcode.CheckViolation}}},
		"the new column is invisible": {step{"ALTER TABLE t ADD number serial UNIQUE", ""}, []step{
			{"SELECT number FROM t", pgerrcode.UndefinedColumn}, {"INSERT INTO t VALUES (3, 30)", ""}, {"UPDATE t SET code = 0 WHERE id = 1", ""}}},
		"the function of a conversion is kept": {step{"ALTER TABLE t ALTER code TYPE bigint USING scale_code(code)", ""}, []step{
			{"SELECT 1; CREATE OR REPLACE FUNCTION scale_code(int) RETURNS int IMMUTABLE RETURN $1 * 3", pgerrcode.ObjectInUse}}},
		"another table changes":     {step{"CREATE INDEX ON t (code)", ""}, []step{{"CREATE TABLE other (id serial)", ""}}},
		"the index's name is taken": {step{"CREATE INDEX other ON t (code)", pgerrcode.DuplicateTable}, []step{{"CREATE TABLE other ()", ""}}},
		"a view needs the old type": {step{"ALTER TABLE t ALTER id TYPE text", pgerrcode.FeatureNotSupported}, []step{{"CREATE VIEW v AS SELECT id FROM t", ""}}},
		"the table is replaced":     {step{"CREATE INDEX ON t (code)", pgerrcode.ObjectInUse}, []step{{"DROP TABLE t; CREATE TABLE t (code int)", ""}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := kvtest.NewStore()
				pausing := &pausingStore{Store: store.NewGateway(clusterid.PrimaryRegion), resumed: make(chan struct{})}
				pausing.BeforeCommit = func() error { pausing.isPaused.Store(pausing.isArmed.Load()); return nil }
				writer, changer := connect(t, store), connect(t, pausing)
				servertest.Execute(t, writer, `CREATE TABLE t (id int PRIMARY KEY, code int); INSERT INTO t VALUES (1, 10), (2, 20);
					CREATE TABLE codes (code int PRIMARY KEY); INSERT INTO codes VALUES (10), (20);
					CREATE FUNCTION scale_code(int) RETURNS int IMMUTABLE RETURN $1 * 2`)
				run := func(connection *pgx.Conn, s step) {
					if _, err := connection.Exec(t.Context(), s.statement); servertest.GetSQLState(err) != s.code {
						t.Errorf("%s returned %v, expected SQLSTATE %q", s.statement, err, s.code)
					}
				}
				pausing.isArmed.Store(true)
				go run(changer, test.change)
				if synctest.Wait(); loadTable(t, store).Change == nil {
					t.Error("the change is not in progress")
				}
				for _, s := range test.steps {
					run(writer, s)
				}
				close(pausing.resumed)
				if synctest.Wait(); loadTable(t, store).Change != nil {
					t.Error("the change is still in progress")
				}
				checkIndexes(t, store)
			})
		})
	}
}

func TestRefreshWaitsForAnIndexBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		pausing := &pausingStore{Store: store.NewGateway(clusterid.PrimaryRegion), resumed: make(chan struct{})}
		pausing.BeforeCommit = func() error { pausing.isPaused.Store(pausing.isArmed.Load()); return nil }
		refresher, builder := connect(t, store), connect(t, pausing)
		servertest.Execute(t, refresher, `CREATE TABLE source AS SELECT 1 AS code;
			CREATE MATERIALIZED VIEW t AS TABLE source; INSERT INTO source VALUES (2)`)
		pausing.isArmed.Store(true)
		var build sync.WaitGroup
		build.Go(func() { servertest.Execute(t, builder, "CREATE INDEX ON t (code)") })
		synctest.Wait()
		servertest.Execute(t, refresher, "SET lock_timeout = '2s'")
		if _, err := refresher.Exec(t.Context(), "REFRESH MATERIALIZED VIEW t"); servertest.GetSQLState(err) != pgerrcode.LockNotAvailable {
			t.Errorf("a refresh during the build returned %v, expected a lock timeout", err)
		}
		time.AfterFunc(time.Second, func() { close(pausing.resumed) })
		servertest.Execute(t, refresher, "REFRESH MATERIALIZED VIEW t")
		build.Wait()
		if count := servertest.QueryValue[int](t, refresher, "SELECT count(*) FROM t"); count != 2 || len(loadTable(t, store).Indexes) != 2 {
			t.Errorf("got %d rows and %d indexes, expected 2 of each", count, len(loadTable(t, store).Indexes))
		}
		checkIndexes(t, store)
	})
}

func TestOnlyUnreferencedStorageIsCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		connection := connect(t, store)
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)")
		for _, test := range []struct {
			statement  string
			entryCount int
		}{
			{"BEGIN; DROP TABLE t; ROLLBACK", 2}, {"ALTER TABLE t ALTER code TYPE bigint", 2}, {"TRUNCATE t", 0},
			{"ALTER TABLE t SET (locality = 'global')", 0}, {"ALTER TABLE t DROP code", 1}, {"DROP TABLE t", 0},
		} {
			servertest.Execute(t, connection, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
			layout := table.NewLayout(loadTable(t, store), store.InitialRegions())
			servertest.Execute(t, connection, test.statement)
			time.Sleep(2 * time.Minute)
			entryCount := 0
			readTable(t, store, func(txn kv.Txn, _ *schema.Table) {
				for _, index := range layout.Indexes {
					entryCount += len(readEntries(t, txn, index))
				}
			})
			if entryCount != test.entryCount {
				t.Errorf("%s left %d entries in the old indexes, expected %d", test.statement, entryCount, test.entryCount)
			}
		}
	})
}

func TestJobDoesNotRetryARaisedError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := connect(t, kvtest.NewStore())
		servertest.Execute(t, connection, `SET statement_timeout = '10s'; CREATE TABLE t AS SELECT 1 AS id; CREATE FUNCTION refuse(id int, code text)
			RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE USING ERRCODE = code; END$$`)
		for _, code := range []string{"40001", "08006", "53100", "57P01", "58R01"} {
			if _, err := connection.Exec(t.Context(), "CREATE INDEX ON t (refuse(id, '"+code+"'))"); servertest.GetSQLState(err) != code {
				t.Errorf("CREATE INDEX returned %v, expected SQLSTATE %s", err, code)
			}
		}
	})
}
