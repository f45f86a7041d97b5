package jobs

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/kvkey"
	"regionsql/internal/testutil"
)

func TestFreeWorkersShareOneSpan(t *testing.T) {
	const keyCount, keyDuration = 200, 100 * time.Millisecond
	newKey := func(number byte) []byte { return append(slices.Clip(sourcePrefix), number) }
	getNumber := func(key []byte) byte { return key[kvkey.IndexPrefixLength] }
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry(Config{Store: kvtest.NewStore(), FindMiddleKey: func(span kvkey.Span) []byte {
			return newKey(getNumber(span.Start) + (getNumber(span.End)-getNumber(span.Start))/2)
		}})
		t.Cleanup(r.Close)
		var mutex sync.Mutex
		var visitCounts [keyCount]int
		r.Register(Kind{
			Name: "test",
			Run: func(ctx context.Context, job *Execution) error {
				pgerror.Must(job.ProcessSpans(ctx, Pass{Spans: []kvkey.Span{{Start: newKey(0), End: newKey(keyCount)}}}))
				return finishJob(ctx, job)
			},
			RollBack: func(context.Context, kv.Txn, *Execution) error { return nil },
			ProcessSpan: func(_ context.Context, work *SpanWork) error {
				for number := getNumber(work.Span.Start); ; {
					time.Sleep(keyDuration)
					mutex.Lock()
					visitCounts[number]++
					mutex.Unlock()
					number++
					work.RecordProgress(newKey(number), 1, 1, nil)
					if number == getNumber(work.Span.End) || time.Now().After(work.Deadline) || work.TrySplit(newKey(number)) {
						return nil
					}
				}
			},
		})
		startTime := time.Now()
		createTestJob(t, r, 1)
		testutil.RequireNoError(t, r.Await(t.Context(), 1))
		if duration, limit := time.Since(startTime), keyCount*keyDuration/2; duration > limit {
			t.Errorf("the job took %v of virtual time, expected at most %v", duration, limit)
		}
		if slices.Min(visitCounts[:]) != 1 || slices.Max(visitCounts[:]) != 1 {
			t.Errorf("got the visit counts %v, expected 1 for each key", visitCounts)
		}
	})
}
