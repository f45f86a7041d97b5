package jobs

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/kvkey"
)

func TestPanicInEachPartOfAJobFailsOnlyThatJob(t *testing.T) {
	invariant.AllowPanics(t)
	for name, kind := range map[string]Kind{
		"Run": {Run: func(context.Context, *Execution) error { panic("injected bug") }},
		"RunTransaction": {Run: func(ctx context.Context, job *Execution) error {
			return job.RunTransaction(ctx, kv.TxnOptions{}, func(kv.Txn) error { panic("injected bug") })
		}},
		"StartInGroup": {Run: func(_ context.Context, job *Execution) error {
			var group errgroup.Group
			job.StartInGroup(&group, func() error { panic("injected bug") })
			return group.Wait()
		}},
		"ProcessSpan": {
			Run: func(ctx context.Context, job *Execution) error {
				_, err := job.ProcessSpans(ctx, Pass{Spans: []kvkey.Span{kvkey.PrefixSpan(sourcePrefix)}})
				return err
			},
			ProcessSpan: func(context.Context, *SpanWork) error { panic("injected bug") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newTestRegistry(t, kvtest.NewStore(), func(kv.Txn) error { return nil })
				kind.Name, kind.RollBack = "panicking", func(context.Context, kv.Txn, *Execution) error { return nil }
				r.Register(kind)
				commitOrFail(t, r, func(txn kv.Txn) error { return r.Create(txn, Definition{ID: 1, Kind: kind.Name}) })
				createTestJob(t, r, 2)
				if err := r.Await(t.Context(), 1); pgerror.GetCode(err) != pgerrcode.InternalError {
					t.Errorf("the panicking job ended with %v, expected XX000", err)
				}
				if err := r.Await(t.Context(), 2); err != nil {
					t.Errorf("the other job ended with %v", err)
				}
			})
		})
	}
}

func TestPanicInTheSearchForJobsSkipsNoOtherKind(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegistry(t, kvtest.NewStore(), nil)
		var callCounts [2]atomic.Int64
		for i, name := range []string{"first", "second"} {
			r.Register(Kind{Name: name, Discover: func(context.Context) error {
				callCounts[i].Add(1)
				panic("injected bug")
			}})
		}
		time.Sleep(2 * scanInterval)
		synctest.Wait()
		if first, second := callCounts[0].Load(), callCounts[1].Load(); first < 2 || first != second {
			t.Errorf("the searches ran %d and %d times, expected equal numbers above 1", first, second)
		}
	})
}
