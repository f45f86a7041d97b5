package table

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// A node that starts will get the same statements as the others of its region. So it reserves a block of each sequence
// that they use, of their size, and its first nextval waits for no global commit.

const (
	// demandRetention is how long a sequence counts as in use after a draw.
	demandRetention = time.Minute
	// maxDemandCount bounds the sequences that a starting node reserves values of.
	maxDemandCount = 64
)

// SequenceDemand is the result of ListDemand.
type SequenceDemand struct {
	// BlockSizes is keyed by the OID of a sequence.
	BlockSizes map[schema.OID]int64
}

// Code implements codec.Message.
func (d *SequenceDemand) Code(c *codec.Codec) { codec.Map(c, &d.BlockSizes, codec.Uint, codec.Int) }

// ListDemand returns the sequences that this node has recently drawn from.
func (s *Sequences) ListDemand() *SequenceDemand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	demand := &SequenceDemand{BlockSizes: map[schema.OID]int64{}}
	for _, cache := range s.caches {
		if time.Since(cache.lastDrawnAt) < demandRetention {
			demand.BlockSizes[cache.relation] = cache.blockSize
		}
	}
	return demand
}

// ReserveForDemand starts a reservation for each of the most used sequences in demands that this node has not used.
func (s *Sequences) ReserveForDemand(ctx context.Context, demands []SequenceDemand) error {
	blockSizes := map[schema.OID]int64{}
	for _, demand := range demands {
		for oid, size := range demand.BlockSizes {
			blockSizes[oid] = max(blockSizes[oid], size)
		}
	}
	if len(blockSizes) == 0 {
		return nil
	}
	oids := slices.SortedFunc(maps.Keys(blockSizes), func(a, b schema.OID) int { return cmp.Compare(blockSizes[b], blockSizes[a]) })
	return s.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		catalog, err := s.catalogs.GetCatalog(ctx, txn)
		if err != nil {
			return err
		}
		for _, oid := range oids[:min(len(oids), maxDemandCount)] {
			if relation := catalog.GetTable(oid); relation != nil && relation.Sequence != nil {
				s.startFirstFetch(relation, blockSizes[oid])
			}
		}
		return nil
	})
}

func (s *Sequences) startFirstFetch(relation *schema.Table, blockSize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stateID := relation.Sequence.StateID; s.caches[stateID] == nil {
		// With this lastFetched, the size neither grows nor shrinks.
		s.caches[stateID] = &sequenceCache{blockSize: blockSize, lastFetched: time.Now().Add(-targetBlockLifetime)}
		s.startFetchLocked(relation, s.caches[stateID], 0)
	}
}
