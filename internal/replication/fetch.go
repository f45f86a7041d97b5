package replication

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// When its source has dropped the next entry, a standby or a witness fetches it from the group's witnesses, which
// read their disks, or from its standbys, whose feeds reach back to their durable checkpoints. If none has the entry,
// a standby takes a snapshot, and a witness starts a new range.

// maxFetchSize is requested once per round trip, which keeps a fetch from filling the link.
const maxFetchSize = 2 << 20

type fetchRequest struct {
	group         clusterid.GroupID
	previousIndex uint64
}

func (r *fetchRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.previousIndex)
}

// fetchReply has no entries if the node lacks the one after previousIndex.
type fetchReply struct {
	shipping.EntryBatch
	copies copyState
}

func (r *fetchReply) Code(c *codec.Codec) {
	r.EntryBatch.Code(c)
	r.copies.Code(c)
}

func (m *Manager) handleFetchRequest(call transport.Request) {
	var request fetchRequest
	if codec.Decode(call.Payload, &request) != nil || !m.lockIfRunning() {
		call.Reply(nil)
		return
	}
	defer m.mu.Unlock()
	if placement := m.topology.Groups[request.group]; placement != nil && !m.mayHoldCopy(placement, call.From) {
		call.Reply(nil)
		return
	}
	m.tasks.Go(func() { call.Reply(codec.Append(nil, m.readRetainedEntries(request))) })
}

// readRetainedEntries waits for the disk. The caller does not hold Manager.mu.
func (m *Manager) readRetainedEntries(request fetchRequest) *fetchReply {
	id, index := request.group, request.previousIndex
	m.lock()
	reply := &fetchReply{shipping.EntryBatch{PreviousIndex: index}, *m.describeCopies(id)}
	// The entry cache of a fenced voter may have entries that are not committed.
	if g := m.groups[id]; g != nil && !g.isFenced && g.entryCache.GetBase() <= index && index < g.entryCache.GetLastIndex() {
		reply.Entries = g.entryCache.ListDataAfter(index, maxFetchSize)
		if reply.EarlierClosed = g.closed; g.closed.Index > reply.GetLastIndex() {
			reply.EarlierClosed = g.entryCache.FindClosed(reply.GetLastIndex())
		}
	}
	m.mu.Unlock()
	if len(reply.Entries) > 0 {
		return reply
	}
	var err error
	reply.Entries, reply.EarlierClosed.Timestamp, err = m.witnessStore.Read(id, index+1, maxFetchSize)
	reply.EarlierClosed.Index = reply.GetLastIndex()
	if err != nil && !errors.Is(err, witness.ErrNotRetained) {
		m.config.Logger.Error("cannot read a witnessed log", "error", err)
	}
	return reply
}

// entryFetcher asks the witnesses and standbys of one group in turn. Its user does not hold Manager.mu.
type entryFetcher struct {
	manager   *Manager
	placement *topology.Group
	// nodes begins with the one that last had entries.
	nodes []clusterid.NodeID
}

func (m *Manager) newEntryFetcher(placement *topology.Group) *entryFetcher {
	others := slices.DeleteFunc(listExportNodes(placement),
		func(node clusterid.NodeID) bool { return node == m.config.Node })
	return &entryFetcher{m, placement, append([]clusterid.NodeID{m.config.Node}, others...)}
}

// fetchAfter returns entries that follow index. If no node has them, it returns the later checkpoints of the standbys.
func (f *entryFetcher) fetchAfter(ctx context.Context, index uint64) (_ *shipping.EntryBatch, checkpoints []uint64) {
	for i, node := range f.nodes {
		switch reply, err := f.callNode(ctx, node, fetchRequest{f.placement.ID, index}); {
		case err != nil:
		case len(reply.Entries) > 0:
			f.nodes[0], f.nodes[i] = f.nodes[i], f.nodes[0]
			return &reply.EntryBatch, nil
		case reply.copies.checkpointIndex > index && slices.Contains(f.placement.Standbys, node):
			checkpoints = append(checkpoints, reply.copies.checkpointIndex)
		}
	}
	return nil, checkpoints
}

func (f *entryFetcher) callNode(ctx context.Context, node clusterid.NodeID, request fetchRequest) (*fetchReply, error) {
	m := f.manager
	if node == m.config.Node {
		return m.readRetainedEntries(request), nil
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	payload, err := m.config.Transport.Call(ctx, node, transport.Bulk, protocol.MethodFetchEntries, codec.Append(nil, &request))
	if err != nil {
		return nil, err
	}
	reply := new(fetchReply)
	return reply, codec.Decode(payload, reply)
}

// fetchDroppedEntries brings the replica to baseIndex, through which source has dropped its entries.
func (g *Group) fetchDroppedEntries(source clusterid.NodeID, baseIndex uint64) {
	m := g.manager
	if !g.isListedAsStandby() || g.entryCache.GetLastIndex() == 0 {
		g.startSnapshotFetch(source)
		return
	}
	if g.isFetching || m.now < g.nextFetchAt {
		return
	}
	g.isFetching = true
	fetcher := m.newEntryFetcher(g.placement)
	needsEntries := func() bool {
		return !g.isStopped && !g.isFenced && g.entryCache.GetLastIndex() < baseIndex && !g.isEntryCacheFull()
	}
	g.startTask(func() {
		m.lock()
		defer m.mu.Unlock()
		isMissing := false
		for !isMissing && needsEntries() {
			var fetched *shipping.EntryBatch
			index := g.entryCache.GetLastIndex()
			g.callUnlocked(func() { fetched, _ = fetcher.fetchAfter(g.ctx, index) })
			if isMissing = fetched == nil; !isMissing && needsEntries() {
				g.appendShipped(fetched)
				g.markChanged()
				m.dispatchAndUnlock(applyInBackground)
				m.lock()
			}
		}
		if g.isFetching = false; isMissing && needsEntries() {
			g.startSnapshotFetch(source)
		} else {
			g.subscriber.ScheduleRewind()
		}
	})
}

// fetchDroppedEntries brings the witness to baseIndex, through which its source has dropped its entries.
func (w *groupWitness) fetchDroppedEntries(baseIndex uint64) {
	if w.isFetching {
		return
	}
	w.isFetching = true
	m := w.manager
	fetcher := m.newEntryFetcher(w.placement)
	needsEntries := func() bool { return m.ctx.Err() == nil && w.isListed() && w.lastIndex < baseIndex }
	m.tasks.Go(func() {
		m.lock()
		defer m.mu.Unlock()
		for needsEntries() {
			index := w.lastIndex
			m.mu.Unlock()
			fetched, checkpoints := fetcher.fetchAfter(m.ctx, index)
			m.lock()
			if fetched == nil {
				// The new range starts at the earliest checkpoint. A standby without one will get at least baseIndex.
				if len(checkpoints) < max(len(fetcher.placement.Standbys), 1) {
					checkpoints = append(checkpoints, baseIndex)
				}
				fetched = &shipping.EntryBatch{PreviousIndex: slices.Min(checkpoints)}
			}
			if !needsEntries() || w.lastIndex == index && !w.appendShipped(fetched) {
				break
			}
		}
		w.isFetching = false
		w.subscriber.ScheduleRewind()
	})
}
