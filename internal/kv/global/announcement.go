package global

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
)

// maxAnnouncedKeys is the size above which a write announces one span per index.
const maxAnnouncedKeys = 32

// announcement suspends the leases on spans until the transaction's commit or withdrawal (S13).
type announcement struct {
	txn   protocol.TxnID
	spans []kvkey.Span
	// commit is set on the proposing leader until the announcement is applied.
	commit *commitOperation
}

func (*announcement) GetKind() replica.CommandKind { return replica.KindAnnounce }

func (a *announcement) Code(c *codec.Codec) {
	a.txn.Code(c)
	codec.Messages(c, &a.spans)
}

type withdrawCommand struct{ txn protocol.TxnID }

func (*withdrawCommand) GetKind() replica.CommandKind { return replica.KindWithdraw }
func (w *withdrawCommand) Code(c *codec.Codec)        { w.txn.Code(c) }

// getLeasedSpans returns spans that cover the leased keys among writes.
func getLeasedSpans(writes []protocol.Write) (spans []kvkey.Span) {
	var cover kvkey.Cover
	for _, write := range writes {
		switch {
		case kvkey.GetPartition(write.Key) != kvkey.LeasedGlobal:
		case write.Kind == protocol.Bulk || len(writes) <= maxAnnouncedKeys:
			spans = append(spans, write.GetSpan())
		default:
			cover.Add(write.Key)
		}
	}
	return append(spans, cover.ListSpans()...)
}

func (m *Machine) applyAnnouncement(announced *announcement, index uint64) {
	m.resolveAnnouncement(announced.txn)
	m.announcements[announced.txn] = announced
	// A read that misses the announcement ends before this step continues, and so before the acknowledgement.
	spans := m.announcedSpans
	m.pauseEntry(func() { spans.add(announced) })
	m.applied.NeedsAcknowledgement = true
	m.holder.recordAnnouncement(announced.txn)
	if announced.commit != nil {
		announced.commit.wait = m.getOrAddHolderWait(index)
		announced.commit = nil
	}
}

func (m *Machine) resolveAnnouncement(txn protocol.TxnID) {
	if announced := m.announcements[txn]; announced != nil {
		delete(m.announcements, txn)
		spans := m.announcedSpans
		m.pauseEntry(func() { spans.remove(announced) })
	}
}

// announcementIndex finds the announcements that overlap a span. While the log is late every read asks it,
// so a search through thousands of announcements would keep the log late. The zero value is empty.
type announcementIndex struct {
	// mutex is separate from the replica's, which every read needs: the index takes half the time of a small commit.
	mutex latch.Latch
	// keyCounts holds the number of announcements of each single key.
	keyCounts btree.Map[string, int]
	// ranges holds the other spans. They are few, since large commits are paced.
	ranges []announcedRange
}

type announcedRange struct {
	kvkey.Span
	source *announcement
}

func (x *announcementIndex) add(announced *announcement) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, span := range announced.spans {
		if !span.IsPoint() {
			x.ranges = append(x.ranges, announcedRange{span, announced})
			continue
		}
		key := string(span.Start)
		previousCount, _ := x.keyCounts.Set(key, 1)
		if previousCount > 0 {
			x.keyCounts.Set(key, previousCount+1)
		}
	}
}

func (x *announcementIndex) remove(announced *announcement) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasRanges := false
	for _, span := range announced.spans {
		if !span.IsPoint() {
			hasRanges = true
			continue
		}
		previousCount, _ := x.keyCounts.Delete(string(span.Start))
		if previousCount > 1 {
			x.keyCounts.Set(string(span.Start), previousCount-1)
		}
	}
	if hasRanges {
		x.ranges = slices.DeleteFunc(x.ranges, func(r announcedRange) bool { return r.source == announced })
	}
}

func (x *announcementIndex) overlaps(span kvkey.Span) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	hasKey := false
	x.keyCounts.Ascend(string(span.Start), func(key string, _ int) bool {
		hasKey = span.Contains([]byte(key))
		return false
	})
	return hasKey || slices.ContainsFunc(x.ranges, func(r announcedRange) bool { return r.Overlaps(span) })
}

// holderWait tracks which timestamp the writes that one log entry announces must exceed.
type holderWait struct {
	index uint64
	// unacknowledged holds the lease expiry of each holder that has not acknowledged index.
	unacknowledged         map[holderID]hlc.Timestamp
	maxLeasedReadTimestamp hlc.Timestamp
	// bound is the highest of those timestamps as of the last updateBound. It never rises.
	bound hlc.Timestamp
}

// getOrAddHolderWait returns the wait for an announcement that is being applied at index. Announcements
// share one unless a lease lies between them in the log.
func (m *Machine) getOrAddHolderWait(index uint64) *holderWait {
	l := m.leadership
	if l.sharedWait == nil || l.sharedWait.index != index {
		l.sharedWait = &holderWait{index: index, unacknowledged: maps.Clone(m.leases), bound: hlc.MaxTimestamp}
		for _, received := range m.acknowledgements {
			l.sharedWait.acknowledge(received)
		}
		l.holderWaits = append(l.holderWaits, l.sharedWait)
	}
	return l.sharedWait
}

func (w *holderWait) acknowledge(received Acknowledgement) {
	if received.index < w.index {
		return
	}
	_, isAwaited := w.unacknowledged[received.holder]
	if isAwaited {
		delete(w.unacknowledged, received.holder)
		w.maxLeasedReadTimestamp = max(w.maxLeasedReadTimestamp, received.maxLeasedReadTimestamp)
	}
}

func (w *holderWait) updateBound() {
	w.bound = w.maxLeasedReadTimestamp
	for _, expiry := range w.unacknowledged {
		w.bound = max(w.bound, expiry)
	}
}

// updateHolderWaits updates the bounds, and drops the waits that a commit at closed has passed.
func (l *leadership) updateHolderWaits(closed hlc.Timestamp) {
	for _, wait := range l.holderWaits {
		wait.updateBound()
	}
	l.holderWaits = slices.DeleteFunc(l.holderWaits, func(wait *holderWait) bool { return wait.bound < closed })
}
