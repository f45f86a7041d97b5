package replication

import (
	"testing"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

func TestSnapshotOfLargeRowsHasBoundedReplies(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(3)
		c.write(regionalGroup, 3, 2<<20)
		c.dropFlushedEntries(1, 2)
		c.start(3)
		c.waitForReplicas(regionalGroup, 3)
		readChunk := func(transfer, number uint64) (reply chunkReply) {
			payload, err := c.nodes[3].transport.Call(t.Context(), 1, transport.Bulk, protocol.MethodReadChunk,
				codec.Append(nil, &chunkRequest{transfer: transfer, group: regionalGroup, number: number}))
			c.requireNoError(err)
			c.requireNoError(codec.Decode(payload, &reply))
			return reply
		}
		// Each cancellation frees an export slot.
		for transfer := range uint64(2 * maxExportCount) {
			if reply := readChunk(transfer, 0); reply.failure != "" || len(reply.data)*snapshotWindow > 20<<20 {
				t.Fatalf("a reply has %d bytes and failure %q, expected a window of at most 20 MiB",
					len(reply.data), reply.failure)
			}
			readChunk(transfer, cancellingChunkNumber)
		}
	})
}

// outdateVoterWithSmallDisk stops node 3, which then needs a snapshot and has space for only one copy of the group.
func outdateVoterWithSmallDisk(c *cluster) {
	c.write(regionalGroup, 10, 1000)
	c.waitForReplicas(regionalGroup, 3)
	c.dropFlushedEntries(3)
	c.crash(3)
	c.write(regionalGroup, 60, 100_000)
	c.dropFlushedEntries(1, 2)
	c.nodes[3].measureDisk = func() (freeBytes, reservedBytes uint64) {
		if machine := c.getMachine(3, regionalGroup); machine != nil && machine.store.DurableIndex() > 0 {
			return 0, 256 << 20
		}
		return 1 << 30, 256 << 20
	}
}

func TestS20SnapshotReplacesTheOldCopyOnlyWithAQuorumOfOtherVoters(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		member := c.getMemberID(3, regionalGroup)
		outdateVoterWithSmallDisk(c)
		c.isolate(2)
		time.Sleep(2 * memberLivenessTimeout)
		c.start(3)
		store := c.nodes[3].engine.Group(regionalGroup)
		oldIndex := store.DurableIndex()
		c.requireThroughout("node 3 keeps its old copy", 10*time.Second, func() bool {
			return oldIndex > 1 && store.DurableIndex() == oldIndex
		})
		c.network.Heal()
		c.waitUntil("node 3 has a snapshot", time.Minute, func() bool { return store.DurableIndex() > oldIndex })
		c.waitForPlacement(regionalGroup)
		if c.getMemberID(3, regionalGroup) != member {
			t.Error("node 3 has discarded its log")
		}
		c.crash(2)
		c.write(regionalGroup, 1, 10) // needs node 3
		c.waitForReplicas(regionalGroup, 3)
	})
}

func TestVoterKeepsItsVoteWhileItReplacesItsOldCopy(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		outdateVoterWithSmallDisk(c)
		c.start(3)
		store := c.nodes[3].engine.Group(regionalGroup)
		c.waitUntil("node 3 deletes its old copy", time.Minute, func() bool { return store.DurableIndex() == 0 })
		c.crash(1)
		c.write(regionalGroup, 1, 10) // needs node 3
		c.waitForReplicas(regionalGroup, 2, 3)
	})
}

func TestS20DrainingVoterDoesNotJustifyTheDeletionOfAnOldCopy(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		outdateVoterWithSmallDisk(c)
		c.requireNoError(c.nodes[2].manager.Drain(t.Context()))
		time.Sleep(memberLivenessTimeout)
		c.start(3)
		store := c.nodes[3].engine.Group(regionalGroup)
		oldIndex := store.DurableIndex()
		c.requireThroughout("node 3 keeps its old copy", 10*time.Second, func() bool {
			return oldIndex > 1 && store.DurableIndex() == oldIndex
		})
	})
}
