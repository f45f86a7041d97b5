package replication

import (
	"testing"
	"time"
)

// Node 2 runs from a copy on another machine, and node 3 loses power just after it has confirmed that copy.
func TestS12VoterRemembersTheCopyOfADiskThatItHasConfirmed(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(2 * progressSaveInterval)
		member, moved := c.getMemberID(2, regionalGroup), c.nodes[2]
		c.crash(1, 2)
		original := c.copyDisk(2)
		time.Sleep(3*progressSaveInterval + tickInterval)
		c.reboot(2)
		c.start(2)
		c.waitUntil("node 3 confirms the copy", time.Second, func() (isConfirmed bool) {
			c.inspectGroup(2, regionalGroup, func(g *Group) {
				isConfirmed = g != nil && g.member != nil && g.member.hasDiskCheckResult(3)
			})
			return isConfirmed
		})
		c.reboot(2, 3)
		moved.disk = original
		moved.savedMarkers.sequences.Clear()
		c.start(2, 3)
		time.Sleep(5 * time.Second)
		if c.getMemberID(2, regionalGroup) == member {
			t.Error("node 3 has accepted the original disk, expected it to remember the copy")
		}
	})
}
