package replication

import (
	"testing"
	"time"

	"regionsql/internal/base/codec"
)

func TestReadReplicaLoadsTheTailOfFormatVersion4(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4)
		c.write(regionalGroup, 3, 10)
		c.waitForReplicas(regionalGroup, 4)
		var tail logTail
		c.inspectGroup(4, regionalGroup, func(g *Group) { tail.Entries = g.entryCache.ListDataAfter(0, maxBatchSize) })
		c.crash(threeVoters...)
		c.wipe(4)
		c.start(4)
		c.requireNoError(c.nodes[4].engine.SetLogTail(regionalGroup, codec.Append(nil, &tail)))
		for _, isTailExpected := range []bool{true, false} {
			c.requireNoError(c.nodes[4].engine.Flush())
			c.crash(4)
			c.start(4)
			time.Sleep(time.Second)
			c.waitForReplicas(regionalGroup, 4)
			if data, err := c.nodes[4].engine.GetLogTail(regionalGroup); err != nil || (data != nil) != isTailExpected {
				t.Errorf("got a tail of %d bytes and error %v; isTailExpected = %t", len(data), err, isTailExpected)
			}
		}
	})
}
