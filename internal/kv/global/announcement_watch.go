package global

import (
	"sync/atomic"
	"time"

	"regionsql/internal/kv/protocol"
)

// AnnouncementWatch tells a gateway when its node applied the announcement of a commit. By then the commit had its
// locks, and waited only for the holders of read leases, which a leader that fails cannot report.
type AnnouncementWatch struct {
	holder    *Holder
	txn       protocol.TxnID
	appliedAt atomic.Pointer[time.Time]
}

// WatchAnnouncement watches the announcements of txn, a transaction of this node, until Stop.
func (h *Holder) WatchAnnouncement(txn protocol.TxnID) *AnnouncementWatch {
	watch := &AnnouncementWatch{holder: h, txn: txn}
	h.watches.Store(txn, watch)
	return watch
}

// Stop ends the watch.
func (w *AnnouncementWatch) Stop() { w.holder.watches.Delete(w.txn) }

// GetAppliedTime returns the time of the latest announcement, or zero.
func (w *AnnouncementWatch) GetAppliedTime() time.Time {
	if appliedAt := w.appliedAt.Load(); appliedAt != nil {
		return *appliedAt
	}
	return time.Time{}
}

func (h *Holder) recordAnnouncement(txn protocol.TxnID) {
	if txn.Gateway != h.id.node {
		return
	}
	if watch, isWatched := h.watches.Load(txn); isWatched {
		watch.(*AnnouncementWatch).appliedAt.Store(new(time.Now()))
	}
}
