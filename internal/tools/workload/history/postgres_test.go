//go:build external

package history

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/report"
)

func startPostgreSQL(t *testing.T, isolation string) *client.Target {
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: map[string]string{"deadlock_timeout": "10ms", "fsync": "off"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	target, err := client.ProbeTarget(t.Context(), server.URL+"&default_transaction_isolation="+isolation)
	if err != nil {
		t.Fatal(err)
	}
	return target
}

// At SERIALIZABLE, PostgreSQL occasionally lets a transaction without writes see the second of two
// concurrent commits without the first (journal/measurements/history-checker.md). Only such a cycle is accepted.
func TestCheckerAcceptsPostgreSQLSerializable(t *testing.T) {
	config := Config{Seed: 1, Duration: 3 * time.Second, ClientsPerRegion: 16, ThinkTime: time.Microsecond}
	recorded := recordHistory(t, startPostgreSQL(t, "serializable"), config)
	if result := Check(recorded); slices.ContainsFunc(result.Violations, func(finding report.Finding) bool { return finding.Kind != notSerializable }) {
		t.Fatal(result.Err())
	} else if err := result.Err(); err != nil {
		t.Log(err)
	}
	// A defect in the checker's edges would produce many more cycles.
	const maxAnomalyCount = 5
	for range maxAnomalyCount {
		omitReaderOfConcurrentCommit(recorded)
	}
	if err := Check(recorded).Err(); err != nil {
		t.Error(err)
	}
}

// omitReaderOfConcurrentCommit finds a cycle, and removes the operations of a transaction on it that
// wrote nothing and missed a write that was unacknowledged when it started.
func omitReaderOfConcurrentCommit(h *History) {
	c := &checker{History: h, rows: map[Key]*row{}, isApplied: make([]bool, len(h.Transactions))}
	c.indexOperations()
	for _, row := range c.rowList {
		c.checkVersions(row)
	}
	for _, e := range findCycle(len(h.Transactions), c.listDependencies()) {
		if reader := h.Transactions[e.source]; !reader.hasWrite() && h.Transactions[e.target].End >= reader.Start {
			reader.Operations = nil
			return
		}
	}
}

// Snapshot isolation keeps every guarantee except serializability.
func TestCheckerFindsOnlyCyclesInPostgreSQLSnapshotIsolation(t *testing.T) {
	target := startPostgreSQL(t, "repeatable%20read")
	// Write skew needs transactions to interleave, which a loaded machine can delay.
	const maxRunCount = 30
	for seed := range uint64(maxRunCount) {
		result := recordAndCheck(t, target, Config{Seed: seed, Duration: 3 * time.Second, ClientsPerRegion: 16, ThinkTime: time.Microsecond})
		if slices.ContainsFunc(result.Violations, func(finding report.Finding) bool { return finding.Kind != notSerializable && finding.Kind != notStrict }) {
			t.Fatal(result.Err())
		}
		if len(result.Violations) > 0 {
			return
		}
	}
	t.Errorf("no cycle in %d runs at REPEATABLE READ", maxRunCount)
}
