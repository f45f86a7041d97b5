package table_test

import (
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

func TestSequenceAcrossNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		nodes := []*table.Sequences{
			table.NewSequences(store, new(schema.Cache)), table.NewSequences(store.NewGateway(2), new(schema.Cache)),
		}
		defer nodes[0].Close()
		defer nodes[1].Close()
		relation := &schema.Table{Sequence: &schema.Sequence{Increment: 1, Minimum: 1, Maximum: math.MaxInt64, Restart: 1, StateID: 1}}
		const valuesPerClient, maxReservations = 5000, 5
		var values [4][]int64
		var clients sync.WaitGroup
		for i := range values {
			clients.Go(func() {
				for range valuesPerClient {
					values[i] = append(values[i], pgerror.Must(nodes[i%2].NextValue(t.Context(), relation)).Value)
				}
				if !slices.IsSorted(values[i]) {
					t.Errorf("the values of client %d do not increase", i)
				}
			})
		}
		clients.Wait()
		all := slices.Concat(values[:]...)
		if slices.Sort(all); len(slices.Compact(all)) != len(values)*valuesPerClient {
			t.Error("a value was returned twice")
		}
		if count := store.Puts.Load(); count > maxReservations {
			t.Errorf("a node made %d reservations, expected at most %d", count, maxReservations)
		}
		synctest.Wait()
		pgerror.Raise(nodes[0].SetValue(t.Context(), table.SequenceCall{Relation: relation}, table.SequencePosition{LastValue: 1e9, IsCalled: true}))
		if next := pgerror.Must(nodes[1].NextValue(t.Context(), relation)).Value; next != 1e9+1 {
			t.Errorf("after setval on another node the next value is %d, expected 1000000001", next)
		}
	})
}
