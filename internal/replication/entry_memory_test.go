package replication

import (
	"bytes"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/testutil"
)

func TestSmallEntriesDoNotAliasALargeEnvelope(t *testing.T) {
	small, large := []byte("small"), bytes.Repeat([]byte{1}, 100_000)
	buildAppend := func(data []byte) *raftMessage {
		return &raftMessage{Message: raftpb.Message{Type: raftpb.MsgApp, Entries: []raftpb.Entry{{Data: data}}}}
	}
	payload := codec.Append(nil, &envelope{messages: []message{
		{kindRaft, 2, buildAppend(small)},
		{kindEntryBatch, 3, &entryBatch{shipping.EntryBatch{Entries: [][]byte{small, nil}}}},
		{kindRaft, 4, buildAppend(large)},
	}})
	var decoded envelope
	testutil.RequireNoError(t, codec.Decode(payload, &decoded))
	decoded.detachEntries(len(payload))
	clear(payload)
	appended, shipped := decoded.messages[0].body.(*raftMessage).Entries, decoded.messages[1].body.(*entryBatch).Entries
	if !bytes.Equal(appended[0].Data, small) || !bytes.Equal(shipped[0], small) || shipped[1] != nil {
		t.Errorf("got %q and %q after the payload was cleared, expected copies of %q", appended[0].Data, shipped, small)
	}
	if decoded.messages[2].body.(*raftMessage).Entries[0].Data[0] != 0 {
		t.Error("the large entry was copied")
	}
}

func TestReplicasWithStalledStoresBoundTheirBacklog(t *testing.T) {
	runCluster(t, 1, []int{4}, func(t *testing.T, c *cluster) {
		const maxSize, entrySize = 200_000, 10_000
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.createGroup(regionalGroup, threeVoters, 4)
		stalledNodes := []clusterid.NodeID{3, 4}
		for _, id := range c.listNodes() {
			c.inspectGroup(id, regionalGroup, func(g *Group) { g.manager.storeBacklog.maxSize = maxSize })
		}
		for _, id := range stalledNodes {
			c.nodes[id].tableSyncDelay.Store(int64(8 * time.Second))
			_, err := c.nodes[id].engine.StartFlush()
			c.requireNoError(err)
		}
		for range 3 * maxSize / entrySize {
			c.write(regionalGroup, 1, entrySize)
			time.Sleep(tickInterval)
		}
		c.write(clusterid.GlobalGroup, 1, 10)
		c.waitForReplicas(clusterid.GlobalGroup, stalledNodes...)
		for _, id := range stalledNodes {
			c.inspectGroup(id, regionalGroup, func(g *Group) {
				if size := g.getUnflushedSize(); size > maxSize+2*entrySize || !g.manager.storeBacklog.isExceeded {
					t.Errorf("node %d has %d unflushed bytes, expected a backlog of about %d", id, size, maxSize)
				}
			})
			c.nodes[id].tableSyncDelay.Store(0)
		}
		c.waitForReplicas(regionalGroup, stalledNodes...)
	})
}
