package faults

import (
	"context"
	"sync"
	"testing"
)

// Without its index a table is read by scans, whose locks cover the availability probes of every region.
func TestIsolationDuringFullScans(t *testing.T) {
	runSeeds(t, func(config *Config) {
		dropIndex := sync.OnceFunc(func() {
			if err := config.Target.ExecuteAll(context.Background(), "DROP INDEX history_regional_bucket_idx"); err != nil {
				t.Error(err)
			}
		})
		// The first event follows the creation of the tables, and precedes the first fault.
		reportEvent := config.ReportEvent
		config.Faults, config.ReportEvent = []string{"isolate"}, func(message string) { dropIndex(); reportEvent(message) }
	})
}
