package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

func TestUnchangedDiskProgressIsReportedOncePerSecond(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		time.Sleep(3 * time.Second)
		const duration = 4 * time.Second
		m, sendTimes := c.nodes[6].manager, map[time.Duration]bool{}
		for range duration / tickInterval {
			time.Sleep(tickInterval)
			m.lock()
			sendTimes[m.getPeer(5).resultSentAt] = true
			m.mu.Unlock()
		}
		// The node writes one frame per second, whose report may follow a repetition of the previous one.
		if count, minimum := len(sendTimes), int(duration/progressSaveInterval); count < minimum || count > 2*minimum+1 {
			t.Errorf("got %d reports in %v, expected %d to %d", count, duration, minimum, 2*minimum+1)
		}
	})
}

func TestWitnessAsksForCheckpointsOnlyWhileItHasEntries(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		const standby clusterid.NodeID = 4
		// countReplies changes the last reply in a field that each new one resets.
		countReplies := func() (count int) {
			m := c.nodes[5].manager
			for range 3 {
				m.lock()
				replies := m.witnesses[regionalGroup].replies
				reply := replies[standby]
				reply.witnessedClosed = 1
				replies[standby] = reply
				m.mu.Unlock()
				time.Sleep(copyStateInterval)
				m.lock()
				if replies[standby].witnessedClosed != 1 {
					count++
				}
				m.mu.Unlock()
			}
			return count
		}
		c.waitForReplicas(regionalGroup, standby)
		time.Sleep(maxUnflushedDuration + 5*time.Second)
		if count := countReplies(); count != 0 {
			t.Errorf("a witness without entries got %d replies in 3 s", count)
		}
		c.write(regionalGroup, 1, 100)
		time.Sleep(copyStateInterval)
		if count := countReplies(); count != 3 {
			t.Errorf("a witness with an entry got %d replies in 3 s, expected 3", count)
		}
	})
}

func TestWitnessReleasesEntriesAfterTheRemovalOfALaggingStandby(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.crash(6)
		placement := *c.topology.Groups[regionalGroup]
		placement.Standbys = []clusterid.NodeID{4, 6}
		c.publishPlacement(&placement)
		c.write(regionalGroup, 3, 100)
		c.waitForReplicas(regionalGroup, 4)
		c.dropFlushedEntries(4)
		hasEntries := func() bool {
			return c.describeWitness(5).GetLastRange().FirstIndex <= c.getStatus(4, regionalGroup).DurableIndex
		}
		c.requireThroughout("the witness retains the entries for node 6", 3*copyStateInterval, hasEntries)
		c.placeWitnesses(4, 5)
		c.waitUntil("the witness releases the entries", 3*copyStateInterval, func() bool { return !hasEntries() })
	})
}

func TestWitnessReleasesEntriesThatArriveAfterTheirCheckpoint(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.isolate(5)
		c.write(regionalGroup, 3, 100)
		c.waitForReplicas(regionalGroup, 4)
		c.requireNoError(c.nodes[4].engine.Flush())
		standby, m := c.nodes[4].manager, c.nodes[5].manager
		standby.refreshDurableIndexes()
		standby.lock()
		reply := standby.describeCopies(regionalGroup)
		standby.mu.Unlock()
		m.lock()
		m.witnesses[regionalGroup].handleMessage(4, reply)
		m.mu.Unlock()
		c.network.Heal()
		c.waitUntil("the witness releases the entries", 5*copyStateInterval, func() bool {
			return c.describeWitness(5).GetLastRange().FirstIndex > reply.checkpointIndex
		})
	})
}
