package frontier

import "testing"

// Replicas may have dropped outcomes by the logged watermark, so a recovery must still require its ComputedAt.
func TestDelayedReportLowersNoEarlyWatermark(t *testing.T) {
	logged := Watermark{Resolved: 190, ComputedAt: 200}
	merged := Watermarks{2: logged}.Merge(Watermarks{2: {Resolved: 140, ComputedAt: 150}})
	if merged[2] != logged {
		t.Errorf("the watermark is %+v after a delayed report, expected %+v", merged[2], logged)
	}
}
