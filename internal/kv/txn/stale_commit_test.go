package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// An UPDATE that changes no value locks its row and buffers no write. The change of source is
// acknowledged first, but lies above the clocks of the east.
func TestUpdateWithoutChangesDoesNotCommitOnAStaleRead(t *testing.T) {
	const skew = -45 * time.Millisecond
	runCluster(t, map[clusterid.NodeID]time.Duration{1: skew, 2: skew, 3: skew}, func(c *testCluster) {
		source, derived := newKey(partitionW, "source"), newKey(partitionB, "derived")
		c.begin(4).put(source, 1).commit()
		c.begin(2).put(derived, 1).commit()
		copyUnchangedValue := func() error {
			writer := c.begin(2)
			writer.options.MaxStaleness = 5 * time.Second
			expectEqual(c, "stale value", writer.get(source), 1)
			writer.options.MaxStaleness = 0
			writer.lock(derived)
			return writer.tryCommit()
		}
		time.Sleep(time.Second)
		c.expectCode(copyUnchangedValue(), "")
		c.begin(4).put(source, 2).commit()
		c.expectCode(copyUnchangedValue(), "40001")
	})
}
