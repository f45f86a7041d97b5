// Package objectstoretest checks the contract of an objectstore.Store.
package objectstoretest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/objectstore"
)

// CheckConditionalWrites has concurrent writers replace each version of an object, which at most one may do.
func CheckConditionalWrites(t *testing.T, store objectstore.Store) {
	const name, writerCount, versionCount = "index", 8, 20
	if err := store.CheckExists(t.Context(), name); !objectstore.IsNotFound(err) {
		t.Fatalf("CheckExists returned %v before the first write, expected 58P01", err)
	}
	var current []byte
	for version := range versionCount {
		var winnerCount atomic.Int64
		putVersion := func(writer int) {
			err := store.PutIfEqual(t.Context(), name, current, fmt.Append(nil, version, writer))
			if err == nil {
				winnerCount.Add(1)
			} else if !pgerror.IsRetryable(err) {
				t.Error(err)
			}
		}
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() { putVersion(writer) })
		}
		writers.Wait()
		putVersion(writerCount) // It succeeds if the others have all failed.
		if winnerCount.Load() != 1 {
			t.Fatalf("%d writers stored version %d, expected 1", winnerCount.Load(), version)
		}
		var err error
		if current, err = store.Get(t.Context(), name); err != nil {
			t.Fatal(err)
		}
	}
	if err := store.CheckExists(t.Context(), name); err != nil {
		t.Error(err)
	}
}
