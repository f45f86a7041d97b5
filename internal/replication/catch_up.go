package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
)

// This file applies shipping.Pacer to snapshots and Raft appends.

// minBacklogEntryCount is 3 s of a busy global log. Appends clear fewer entries within as long.
const minBacklogEntryCount = uint64(3 * time.Second / globalCloseInterval)

// awaitCatchUpCredit waits for credit and spends it. The caller does not hold Manager.mu.
func (g *Group) awaitCatchUpCredit(node clusterid.NodeID, byteCount int) (err error) {
	g.manager.lock()
	defer g.manager.mu.Unlock()
	for err == nil && g.pacer.RequestCredit(node) <= 0 {
		g.callUnlocked(func() { err = ctxtime.Sleep(g.ctx, tickInterval) })
	}
	g.pacer.SpendCredit(node, byteCount)
	return err
}

// maybeWithholdAppend adds message to f.withheld if it continues that, or begins with committed entries.
func (l *leadership) maybeWithholdAppend(f *follower, message *raftpb.Message) bool {
	withheldCount := uint64(len(f.withheld.Entries))
	if withheldCount > 0 && message.Index == f.withheld.Index+withheldCount {
		f.withheld.Entries, f.withheld.Commit = append(f.withheld.Entries, message.Entries...), message.Commit
		return true
	}
	f.withheld = raftpb.Message{}
	if len(message.Entries) == 0 || message.Index >= l.member.log.committedIndex {
		return false
	}
	f.withheld = *message
	f.withheld.Entries = slices.Clone(message.Entries)
	return true
}

// sendWithheldAppend sends as many of the entries of f.withheld as the credit allows.
func (l *leadership) sendWithheldAppend(f *follower) {
	node := getNode(f.withheld.To)
	for len(f.withheld.Entries) > 0 {
		credit := min(l.group.pacer.RequestCredit(node), maxBatchSize)
		if credit <= 0 {
			return
		}
		part := f.withheld
		count, size := 0, 0
		for count < len(part.Entries) && size < credit {
			size += part.Entries[count].Size()
			count++
		}
		part.Entries, f.withheld.Entries = part.Entries[:count], part.Entries[count:]
		f.withheld.Index, f.withheld.LogTerm = part.Entries[count-1].Index, part.Entries[count-1].Term
		l.group.pacer.SpendCredit(node, size)
		l.member.send(&raftMessage{Message: part})
	}
	f.withheld.Entries = nil
}

// updateBacklog sets hasBacklog if a paced append is far behind the leader's commit index. The leader has the busiest
// link, so another replica fills the entry cache sooner. It continues until the appends catch up, or the entry cache would stall.
func (m *member) updateBacklog(message *raftMessage) {
	switch lastIndex := m.log.getLastIndex(); {
	case message.Commit <= lastIndex || m.manager.isInLocalRegion(getNode(message.From)):
		m.hasBacklog = false
	case message.Commit > lastIndex+minBacklogEntryCount:
		m.hasBacklog = true
	}
}
