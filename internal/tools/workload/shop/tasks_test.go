package shop

import (
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/tools/workload/client"
)

func TestTaskRunsAloneOnlyAfterAConflict(t *testing.T) {
	exclusion := newTaskExclusion()
	var ranAlone []bool
	results := []error{client.ErrConnectionLost, &pgconn.PgError{Code: pgerrcode.DeadlockDetected}, nil}
	work := serializeAfterConflict(t.Context(), func(*client.Conn) error {
		isShared := exclusion.TryAcquire(1)
		if isShared {
			exclusion.Release(1)
		}
		ranAlone = append(ranAlone, !isShared)
		return results[len(ranAlone)-1]
	}, exclusion)
	for _, expected := range results {
		if err := work(nil); err != expected {
			t.Errorf("the attempt returned %v, expected %v", err, expected)
		}
	}
	if expected := []bool{false, false, true}; !slices.Equal(ranAlone, expected) {
		t.Errorf("whether each attempt ran alone: %v, expected %v", ranAlone, expected)
	}
}
