package host

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// maxCapturedBytes bounds what one flush of a replica adds to its change log.
	maxCapturedBytes = 16 << 20
	// MaxChangeWait is how long a changelog.ReadRequest waits for the log to advance.
	MaxChangeWait = 500 * time.Millisecond
)

// FeedList is the rows of changelog.FeedSpan.
type FeedList struct {
	Rows []kv.Pair
	// KnownThrough is the timestamp through which Rows reflects the global log, and this node's regional replicas know
	// all global commits. It is zero while the global replica is not loaded.
	KnownThrough hlc.Timestamp
}

// ListFeeds reads this node's replica of the global group, without waiting for it to be current.
func (h *Host) ListFeeds() FeedList {
	decided, r := h.globalDecided.Get(), h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	rows, err := r.scanLatestLocked(changelog.FeedSpan)
	if err != nil {
		h.OnStorageError(err)
	}
	if err != nil || !r.state.IsLoaded {
		return FeedList{}
	}
	return FeedList{rows, min(decided, r.global.GetAppliedTimestamp())}
}

// SetSecondaryIndexes names indexes whose entries the change logs omit, unless a feed includes indexes.
func (h *Host) SetSecondaryIndexes(indexes changelog.IndexSet) { h.secondaryIndexes.Store(&indexes) }

// captureChanges updates the change log through limit, at or below which the group's log can add no version. It
// returns how far the replica may flush. The caller holds flushMutex, and has read feeds before limit.
func (r *Replica) captureChanges(feeds FeedList, limit hlc.Timestamp) (flushLimit hlc.Timestamp, err error) {
	step := changelog.Step{
		DemandKnownThrough: feeds.KnownThrough, Through: mvcc.AlignFlushTimestamp(min(limit, feeds.KnownThrough)),
		MaxBytes: maxCapturedBytes, DividesCommits: r.host.GetTopology().IsVersionActive(clusterversion.Version6),
		HasDiskSpace: r.host.HasSpaceForRewrites,
	}
	// The replicas of a regional group in its home region are its present and future voters.
	if home := r.state.Group.Partition.Home; home == clusterid.GlobalHome || home == r.host.Region {
		step.Demand = changelog.SumDemands(feeds.Rows, home)
	}
	if indexes := r.host.secondaryIndexes.Load(); indexes != nil {
		step.SecondaryIndexes = *indexes
	}
	flushLimit, err = r.changes.Update(r.state.Versions, step)
	if step.Confirmed != 0 && err == nil {
		r.captured.advance(flushLimit)
	}
	return min(flushLimit, limit), err
}

func (h *Host) serveChanges(caller transport.Request, request *changelog.ReadRequest) {
	go func() {
		response := h.readChanges(request)
		codec.EncodeTemporarily(&response, caller.Reply)
	}()
}

func (h *Host) readChanges(request *changelog.ReadRequest) (response changelog.ReadResponse) {
	r := h.findReplica(request.Group)
	if r == nil {
		return changelog.ReadResponse{Next: request.After}
	}
	ctx, cancel := context.WithTimeout(h.ctx, MaxChangeWait)
	defer cancel()
	_ = r.captured.await(ctx, request.After.GetResolved()+1, nil) // After the timeout, Next shows the lack of progress.
	changes, next, err := r.changes.Read(request.After, &request.Filter, request.MaxBytes)
	if err == nil {
		return changelog.ReadResponse{Next: next, Changes: changes}
	}
	if !errors.Is(err, changelog.ErrTrimmed) {
		h.OnStorageError(err)
	}
	return changelog.ReadResponse{IsTrimmed: errors.Is(err, changelog.ErrTrimmed), Next: request.After}
}

// CountRetainedBytes returns the size of the changes above confirmed in this node's logs of homes and of the global group.
// lacksSpace is set if one of those cannot store its next changes.
func (h *Host) CountRetainedBytes(confirmed hlc.Timestamp, homes changelog.HomeSet) (byteCount uint64, lacksSpace bool) {
	for _, r := range h.getReplicas() {
		if home := r.state.Group.Partition.Home; home == clusterid.GlobalHome || homes.Contains(home) {
			logBytes, _ := r.changes.CountBytesAfter(confirmed) // A read of the log reports an unreadable store.
			byteCount, lacksSpace = byteCount+logBytes, lacksSpace || r.changes.LacksSpace()
		}
	}
	return byteCount, lacksSpace
}

// TryDiscardChanges frees this node's change logs, unless that would leave some unconfirmed changes with less than a
// majority of their group's voters. It counts only the nodes that isCounted accepts.
func (h *Host) TryDiscardChanges(ctx context.Context, isCounted func(clusterid.NodeID) bool) (isDiscarded bool) {
	var logs []*changelog.Log
	for id, r := range h.getReplicas() {
		confirmed, hasChanges := r.changes.GetUnconfirmedStart()
		if !hasChanges {
			continue
		}
		request := &changelog.ReadRequest{Group: id, After: changelog.Position{Timestamp: confirmed}}
		group := h.GetTopology().Groups[id]
		if group == nil || !group.HasQuorum(func(voter clusterid.NodeID) bool {
			return voter != h.Node && isCounted(voter) && h.canServeChanges(ctx, voter, request)
		}) {
			return false
		}
		logs = append(logs, r.changes)
	}
	for _, log := range logs {
		log.RequestDiscard()
	}
	return true
}

func (h *Host) canServeChanges(ctx context.Context, node clusterid.NodeID, request *changelog.ReadRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, MaxChangeWait+pollTimeout)
	defer cancel()
	var response changelog.ReadResponse
	reply, err := h.Transport.Call(ctx, node, transport.Bulk, protocol.MethodReadChanges, codec.Append(nil, request))
	return err == nil && codec.Decode(reply, &response) == nil && response.Next.Compare(request.After) > 0
}

// RetainsChanges reports whether a feed may have yet to confirm a change of group, which must then not retire (S33).
func (h *Host) RetainsChanges(group clusterid.GroupID) bool {
	r := h.findReplica(group)
	if r == nil {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.changes.RetainsChanges(r.state.Versions.Newest())
}
