package jobs

import (
	"context"
	"encoding/hex"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

const testHome clusterid.RegionID = 2

var (
	sourcePrefix = kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: testHome}, kvkey.FirstUserKeyspace, 1)
	targetKey    = kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: testHome}, kvkey.FirstUserKeyspace, 2)
)

func allowAll(uint32) error { return nil }

func finishJob(ctx context.Context, job *Execution) error {
	return job.CommitAndFinish(ctx, func(kv.Txn) error { return nil })
}

// newTestRegistry has one row under sourcePrefix, on which jobs run processBatch.
func newTestRegistry(t *testing.T, store kv.Store, processBatch func(kv.Txn) error) *Registry {
	r := NewRegistry(Config{Store: store})
	t.Cleanup(r.Close)
	r.Register(Kind{
		Name: "test",
		Run: func(ctx context.Context, job *Execution) error {
			pgerror.Must(job.ProcessSpans(ctx, Pass{Spans: []kvkey.Span{kvkey.PrefixSpan(sourcePrefix)}}))
			return finishJob(ctx, job)
		},
		RollBack:     func(context.Context, kv.Txn, *Execution) error { return nil },
		ProcessBatch: func(_ context.Context, txn kv.Txn, _ *Batch) error { return processBatch(txn) },
	})
	commitOrFail(t, r, func(txn kv.Txn) error { return txn.Put(getNextKey(sourcePrefix), kvrow.NewRow(nil), kvrow.AllColumns) })
	return r
}

func commitOrFail(t *testing.T, r *Registry, body func(kv.Txn) error) {
	t.Helper()
	testutil.RequireNoError(t, r.runTransaction(t.Context(), kv.TxnOptions{}, body))
}

func createTestJob(t *testing.T, r *Registry, id int64) {
	commitOrFail(t, r, func(txn kv.Txn) error { return r.Create(txn, Definition{ID: id, Kind: "test"}) })
	r.WakeCoordinator()
}

func TestNoBatchCommitsAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		r := newTestRegistry(t, kvtest.NewStore(), func(txn kv.Txn) error {
			<-resumed
			return txn.Put(targetKey, kvrow.NewRow(nil), kvrow.AllColumns)
		})
		expectTarget := func(isExpected bool) {
			commitOrFail(t, r, func(txn kv.Txn) error {
				row, err := getRow(t.Context(), txn, targetKey, kv.ReadOptions{})
				if (row != nil) != isExpected {
					t.Errorf("the batch's row exists: %t, expected %t", row != nil, isExpected)
				}
				return err
			})
		}
		createTestJob(t, r, 1)
		synctest.Wait()
		testutil.RequireNoError(t, r.Pause(t.Context(), 1, allowAll))
		close(resumed)
		synctest.Wait()
		expectTarget(false)
		testutil.RequireNoError(t, r.Resume(t.Context(), 1, allowAll))
		testutil.RequireNoError(t, r.Await(t.Context(), 1))
		expectTarget(true)
	})
}

func TestOnlyTransientErrorsAreRetried(t *testing.T) {
	for name, test := range map[string]struct {
		code, expectedCode string
		duration           time.Duration
	}{
		"long outage":     {pgerror.RegionUnavailable, "", 10 * time.Minute},
		"unknown outcome": {pgerrcode.StatementCompletionUnknown, "", time.Second},
		"brief shortage":  {pgerrcode.OutOfMemory, "", resourceTimeout / 2},
		"long shortage":   {pgerrcode.DiskFull, pgerrcode.DiskFull, resourceTimeout * 3 / 2},
		"violation":       {pgerrcode.CheckViolation, pgerrcode.CheckViolation, time.Nanosecond},
		"panic":           {"", pgerrcode.InternalError, time.Nanosecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				invariant.AllowPanics(t)
				startTime := time.Now()
				r := newTestRegistry(t, kvtest.NewStore(), func(kv.Txn) error {
					if time.Since(startTime) >= test.duration {
						return nil
					} else if test.code == "" {
						panic("a bug in an expression")
					}
					return pgerror.New(test.code, "a value with the byte \xff")
				})
				createTestJob(t, r, 1)
				if err := r.Await(t.Context(), 1); pgerror.GetCode(err) != test.expectedCode {
					t.Errorf("the job ended with %v, expected SQLSTATE %q", err, test.expectedCode)
				}
			})
		})
	}
}

// stalledExportStore refuses the commits that require the export of testHome while isStalled is set.
type stalledExportStore struct {
	*kvtest.Store
	isStalled atomic.Bool
}

type stalledExportTxn struct {
	kv.Txn
	store     *stalledExportStore
	isRefused bool
}

func (s *stalledExportStore) NewSession() kv.Session { return s }

func (s *stalledExportStore) Begin(options kv.TxnOptions) kv.Txn {
	return &stalledExportTxn{Txn: s.Store.Begin(options), store: s}
}

func (t *stalledExportTxn) RequireExport(region clusterid.RegionID, _ hlc.Timestamp) {
	t.isRefused = t.isRefused || region == testHome && t.store.isStalled.Load()
}

func (t *stalledExportTxn) Commit(ctx context.Context) error {
	if t.isRefused {
		return pgerror.New(pgerror.RegionUnavailable, "the export is stalled")
	}
	return t.Txn.Commit(ctx)
}

func TestX2JobRecordsOnlyExportedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stalledExportStore{Store: kvtest.NewStore()}
		store.isStalled.Store(true)
		r := newTestRegistry(t, store, func(kv.Txn) error { return nil })
		kind := *r.findKind("test")
		kind.Run = func(ctx context.Context, job *Execution) error {
			pgerror.Must(job.ProcessSpans(ctx, Pass{Spans: []kvkey.Span{kvkey.PrefixSpan(sourcePrefix)}}))
			time.Sleep(2 * minCheckpointInterval)
			return finishJob(ctx, job)
		}
		r.Register(kind)
		createTestJob(t, r, 1)
		time.Sleep(time.Minute)
		statuses, err := r.ListStatuses(t.Context(), kv.StatementOptions{})
		if err != nil || statuses[0].State != "running" || statuses[0].RowCount != 0 {
			t.Errorf("the statuses are %+v (%v), expected a running job without a checkpoint", statuses, err)
		}
		store.isStalled.Store(false)
		testutil.RequireNoError(t, r.Await(t.Context(), 1))
	})
}

func TestHistoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegistry(t, kvtest.NewStore(), func(kv.Txn) error { return nil })
		for id := int64(1); id <= maxHistoryLength+historyTrimLength; id++ {
			createTestJob(t, r, id)
			time.Sleep(time.Millisecond)
		}
		for _, expectedCount := range []int{maxHistoryLength + historyTrimLength, maxHistoryLength} {
			time.Sleep(minHistoryAge * 2 / 3)
			statuses, err := r.ListStatuses(t.Context(), kv.StatementOptions{})
			if err != nil || len(statuses) != expectedCount || statuses[0].ID != maxHistoryLength+historyTrimLength {
				t.Errorf("the history has %d jobs (%v), expected the latest %d", len(statuses), err, expectedCount)
			}
		}
	})
}

func TestRecordOfALaterFormatIsKeptButNotRun(t *testing.T) {
	// Format 2, ID 1, the kind "test", epoch 5, and a field 99.
	const encodedRecord, unknownField = "080210011a04746573744805", "980601"
	synctest.Test(t, func(t *testing.T) {
		r, record := newTestRegistry(t, kvtest.NewStore(), func(kv.Txn) error { return nil }), new(jobspb.Record)
		testutil.RequireNoError(t, proto.Unmarshal(pgerror.Must(hex.DecodeString(encodedRecord+unknownField)), record))
		commitOrFail(t, r, func(txn kv.Txn) error { return putActiveRecord(txn, record, kvrow.AllColumns) })
		time.Sleep(2 * scanInterval)
		testutil.RequireNoError(t, r.Pause(t.Context(), 1, allowAll))
		paused := pgerror.Must(r.loadRecord(t.Context(), 1))
		if paused.Kind != "test" || paused.Epoch != 6 || hex.EncodeToString(paused.ProtoReflect().GetUnknown()) != unknownField {
			t.Errorf("the paused record is %v, expected epoch 6 and the unknown field", paused)
		}
	})
}

func TestPeriodicTaskIsRepeatedAfterAPanic(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		r, callCount := newTestRegistry(t, kvtest.NewStore(), nil), 0
		r.RunPeriodicTask("a test", func(context.Context) error {
			if callCount++; callCount == 1 {
				panic("a bug in a task")
			}
			r.Close()
			return nil
		})
		if callCount != 2 {
			t.Errorf("the task ran %d times, expected 2", callCount)
		}
	})
}
