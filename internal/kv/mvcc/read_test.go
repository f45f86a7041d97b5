package mvcc

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// A commit timestamp from a faster clock may lie above the observed timestamp, although the commit was acknowledged.
func TestS5VersionIsUncertainIfPreparedByTheObservedTimestamp(t *testing.T) {
	for preparedAt, expected := range map[hlc.Timestamp]bool{105: true, 110: true, 111: false} {
		probe := Probe{Columns: kvrow.AllColumns, Timestamp: 100, ObservedTimestamp: 110, UncertaintyLimit: 150}
		probe.inspectVersion(version{timestamp: 140, preparedAt: preparedAt, changed: kvrow.AllColumns})
		if probe.IsUncertain != expected {
			t.Errorf("prepared at %d: got IsUncertain = %t, expected %t", preparedAt, probe.IsUncertain, expected)
		}
	}
}
