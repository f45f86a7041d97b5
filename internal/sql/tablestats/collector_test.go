package tablestats

import (
	"log/slog"
	"testing"

	"regionsql/internal/base/invariant"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql/schema"
)

func TestPanicOfASampleKeepsThePreviousStatistics(t *testing.T) {
	invariant.AllowPanics(t)
	collector, catalog, previous := NewCollector(kvtest.NewStore(), slog.New(slog.DiscardHandler)), new(schema.Catalog), new(Table)
	relation := &schema.Table{Object: schema.Object{OID: 1}} // It lacks a primary index.
	collector.GetEntry(catalog, relation.OID).statistics.Store(previous)
	initialCount := invariant.CountRecoveredPanics()
	collector.Refresh(t.Context(), catalog, relation)
	statistics, count := collector.GetEntry(catalog, relation.OID).GetStatistics(), invariant.CountRecoveredPanics()-initialCount
	if statistics != previous || count != 1 {
		t.Errorf("got the statistics %v and %d counted panics, expected the previous ones and one", statistics, count)
	}
}
