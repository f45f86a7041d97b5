package ddl_test

import (
	"cmp"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// interleavingStore calls beforeSession, once it is set, before each transaction of a job.
type interleavingStore struct {
	*kvtest.Store
	beforeSession atomic.Pointer[func()]
	// turn admits one call of beforeSession at a time, during which no other transaction starts.
	turn chan struct{}
}

func newInterleavingStore(store *kvtest.Store) *interleavingStore {
	return &interleavingStore{Store: store.NewGateway(clusterid.PrimaryRegion), turn: make(chan struct{}, 1)}
}

func (s *interleavingStore) NewSession() kv.Session {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if callback := s.beforeSession.Load(); callback != nil {
		(*callback)()
	}
	return s.Store.NewSession()
}

// Each write gives a row without a parent a key that the validation has not listed.
func TestNoOrphanEscapesOnlineValidation(t *testing.T) {
	const addKey = "ALTER TABLE t ADD CONSTRAINT valid_code FOREIGN KEY (code) REFERENCES codes"
	const moveOrphan = "UPDATE t SET id = id + 1 WHERE code = 99"
	for name, test := range map[string]struct{ setup, change, write string }{
		"new key, moved row":      {"", addKey, moveOrphan},
		"existing key, moved row": {addKey + " NOT VALID", "ALTER TABLE t VALIDATE CONSTRAINT valid_code", moveOrphan},
		"deferred key, new row": {"", addKey + " DEFERRABLE INITIALLY DEFERRED",
			"WITH old AS (DELETE FROM t WHERE code = 99) INSERT INTO t SELECT max(id) + 1, 99 FROM t"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := kvtest.NewStore()
				interleaving := newInterleavingStore(store)
				writer, changer := connect(t, store), connect(t, interleaving)
				servertest.Execute(t, writer, `CREATE TABLE t (id int PRIMARY KEY, code int);
					INSERT INTO t VALUES (1, 10), (2, 99);
					CREATE TABLE codes (code int PRIMARY KEY); INSERT INTO codes VALUES (10); `+test.setup)
				synctest.Wait()
				refusalCount := 0
				interleaving.beforeSession.Store(new(func() {
					_, err := writer.Exec(t.Context(), test.write)
					if servertest.GetSQLState(err) == pgerrcode.ForeignKeyViolation {
						refusalCount++
					}
				}))
				_, err := changer.Exec(t.Context(), test.change)
				interleaving.beforeSession.Store(nil)
				synctest.Wait()
				if servertest.GetSQLState(err) != pgerrcode.ForeignKeyViolation || refusalCount == 0 {
					orphanCount := servertest.QueryValue[int](t, writer, "SELECT count(*) FROM t WHERE code = 99")
					t.Errorf("error %v, %d refused writes and %d orphans; expected SQLSTATE 23503 and a refusal",
						err, refusalCount, orphanCount)
				}
			})
		})
	}
}

func TestParentConversionDuringValidationLeavesNoOrphan(t *testing.T) {
	for skippedCount, isInterleaved := int64(0), true; isInterleaved; skippedCount++ {
		synctest.Test(t, func(t *testing.T) {
			c := newInterleavedChange(t, `CREATE TABLE codes (code text PRIMARY KEY); INSERT INTO codes VALUES ('A');
				CREATE TABLE t (code text); INSERT INTO t VALUES ('A');
				ALTER TABLE t ADD CONSTRAINT valid_code FOREIGN KEY (code) REFERENCES codes NOT VALID`)
			var err, conversionErr error
			isInterleaved, err = c.runChange(t, "ALTER TABLE t VALIDATE CONSTRAINT valid_code", skippedCount, func() {
				_, conversionErr = c.writer.Exec(t.Context(), "ALTER TABLE codes ALTER code TYPE text USING lower(code)")
			})
			if isInterleaved && servertest.GetSQLState(cmp.Or(err, conversionErr)) != pgerrcode.ForeignKeyViolation {
				t.Errorf("after %d transactions the errors are %v and %v, expected one with SQLSTATE 23503",
					skippedCount, err, conversionErr)
			}
		})
	}
}
