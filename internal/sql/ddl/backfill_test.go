package ddl_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// delayingStore delays the start of each read-write transaction while isDelaying is set, and counts those that wait.
type delayingStore struct {
	kv.Store
	isDelaying   atomic.Bool
	waitingCount atomic.Int64
	onWait       func(waitingCount int64)
}

type delayingSession struct {
	kv.Session
	store *delayingStore
}

func (s *delayingStore) NewSession() kv.Session { return delayingSession{s.Store.NewSession(), s} }

func (s delayingSession) Begin(options kv.TxnOptions) kv.Txn {
	if !options.ReadOnly && s.store.isDelaying.Load() {
		s.store.onWait(s.store.waitingCount.Add(1))
		time.Sleep(100 * time.Millisecond)
		s.store.waitingCount.Add(-1)
	}
	return s.Session.Begin(options)
}

func TestConcurrentBatchesAreBoundedInBytes(t *testing.T) {
	const maxTransactionCount = 17 // Batches of at least 1 MiB, and the job's checkpoint.
	synctest.Test(t, func(t *testing.T) {
		store := &delayingStore{Store: kvtest.NewStore(), onWait: func(waitingCount int64) {
			if waitingCount == maxTransactionCount+1 {
				t.Errorf("over %d transactions run at once", maxTransactionCount)
			}
		}}
		connection := connect(t, store)
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, version int, body text)")
		servertest.Execute(t, connection, "INSERT INTO t SELECT n, n, repeat('x', 4096) FROM generate_series(1, 8000) n")
		store.isDelaying.Store(true)
		servertest.Execute(t, connection, "ALTER TABLE t ALTER version TYPE numeric")
		store.isDelaying.Store(false)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT sum(version) = sum(id) FROM t")
		time.Sleep(time.Second)
	})
}
