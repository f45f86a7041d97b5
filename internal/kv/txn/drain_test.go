package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

type responseChannel chan *protocol.Response

func (c responseChannel) Respond(response *protocol.Response) { c <- response }

// Node 5 applies a burst of large commits entry by entry. Its closed timestamp must never cover a
// commit that it lacks.
func TestS4LargeBatchIsCutBelowItsRemainingWrites(t *testing.T) {
	const commitCount, rowBytes = 8, 600 << 10
	for group, partition := range map[clusterid.GroupID]kvkey.Partition{groupA: partitionA, clusterid.GlobalGroup: kvkey.UnleasedGlobal} {
		runCluster(t, nil, func(c *testCluster) {
			log, leader := c.logs[group], c.nodes[c.topology.Groups[group].Voters[0]].host
			log.setStalled(true, 5)
			responses := make(responseChannel, commitCount)
			log.update(func() {
				for number := range commitCount {
					id := protocol.TxnID{Gateway: leader.Node, Start: leader.Clock.Now()}
					writes := []protocol.Write{{Key: newNumberedKey(partition, number), Changed: kvrow.AllColumns, Value: newLargeRow(1, rowBytes)}}
					var request protocol.Request = &protocol.PrepareRequest{Group: group, Txn: id, Attempt: 1, ValidThrough: hlc.MaxTimestamp, Writes: writes}
					if group == clusterid.GlobalGroup {
						request = &protocol.CommitRequest{Txn: id, OldestPrepare: id.Start, Writes: writes}
					}
					leader.Router.Start(leader.Node, request, responses)
				}
			})
			var commitTimestamps []hlc.Timestamp
			for range commitCount {
				commitTimestamps = append(commitTimestamps, (<-responses).Timestamp)
			}
			time.Sleep(50 * time.Millisecond)
			log.update(func() {
				appliedCount := 0
				for _, entry := range log.entries[log.applied[5]:log.commitIndex] {
					if appliedCount += len(entry.data) / rowBytes; len(entry.data) > 3*rowBytes {
						c.Errorf("group %d logged an entry of %d bytes", group, len(entry.data))
					}
					log.applyNext(5)
					for _, status := range c.nodes[5].host.ListStatuses() {
						if status.Group == group && appliedCount < commitCount && status.Closed >= commitTimestamps[appliedCount] {
							c.Errorf("group %d closed commit %d before applying it", group, appliedCount)
						} else if status.Group == group && appliedCount > 0 && status.Closed < commitTimestamps[appliedCount-1] {
							c.Errorf("group %d applied commit %d without closing it", group, appliedCount-1)
						}
					}
				}
				expectEqual(c, "applied commits", appliedCount, commitCount)
			})
		})
	}
}
