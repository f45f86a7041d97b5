package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

func TestStaleQueryReportsNoFutureTimestampAfterARestart(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		// Node 5 has run no transaction, so its first snapshot precedes a current global log.
		c.logs[clusterid.GlobalGroup].setStalled(true, 5)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { c.logs[clusterid.GlobalGroup].setStalled(false, 5) })
		reader := c.begin(5)
		reader.options.MaxStaleness, reader.options.RequiresConfirmedClock = 5*time.Second, true
		c.expectCode(reader.runStatement(func() error {
			_, err := reader.GetSchemaVersion(c.Context())
			return err
		}), "")
		if lead := reader.ReadTimestamp().Sub(c.nodes[5].clock.Now()); lead > 0 {
			c.Errorf("the read timestamp is %v ahead of the clock, expected none", lead)
		}
	})
}
