package server

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	witnessSyncs        = newCounter("witness_syncs", "Syncs of the witnessed logs, the global one included.")
	witnessWrittenBytes = newCounter("witness_written_bytes", "Bytes written to the witnessed logs.")
	witnessLogBytes     = newGauge("witness_log_bytes", "Size of the entries that a witness retains.", "group")
	witnessClosedLag    = newGauge("witness_closed_timestamp_lag_seconds",
		"Clock minus the closed timestamp that a witness, or a replaced one, has synced.", "group")
)

func (c *nodeCollector) collectWitnesses(samples chan<- prometheus.Metric) {
	statistics := c.layers.replication.GetWitnessStatistics()
	samples <- witnessSyncs.makeSample(float64(statistics.SyncCount))
	samples <- witnessWrittenBytes.makeSample(float64(statistics.WrittenBytes))
	for group, state := range c.layers.replication.DescribeWitnessedLogs() {
		samples <- witnessLogBytes.makeSample(float64(state.SizeBytes), fmt.Sprint(group))
		if closed := state.GetLastRange().Closed; closed != 0 {
			samples <- witnessClosedLag.makeSample(c.instance.Clock.Physical().Sub(closed).Seconds(), fmt.Sprint(group))
		}
	}
}
