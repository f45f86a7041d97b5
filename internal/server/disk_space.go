package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/transport"
)

// A replica cannot refuse a committed entry, so gateways must refuse the writes. A node whose disk is down to its
// reserve keeps telling all of them. Its notices expire, so a node that is stopped or cut off blocks nothing.
const (
	diskCheckInterval  = 100 * time.Millisecond
	diskNoticeLifetime = time.Second
	// The temporary file of a large deletion, and the rewrite of a committed bulk transaction, may use the reserve
	// down to this fraction of it.
	deletionReserveDivisor = 2
	// The flush of the admitted writes may use the reserve down to this fraction of it, and half of that beside imports.
	flushReserveDivisor = 2
	// A node drops its read replicas this fraction of the reserve before it reaches that, so that they never
	// cause a refusal. It rebuilds them once it has had more space for readReplicaRebuildDelay.
	readReplicaMarginDivisor = 4
	readReplicaRebuildDelay  = 5 * time.Minute
)

// measureReserve returns zeros if the size of the disk is unknown.
func (n *instance) measureReserve() (freeBytes, reservedBytes uint64) {
	freeBytes, totalBytes := n.measureDisk()
	return freeBytes, placement.GetReservedBytes(totalBytes)
}

// hasDiskSpace implements txn.Config.HasDiskSpace.
func (n *instance) hasDiskSpace(isGrowth bool) bool {
	freeBytes, reservedBytes := n.measureReserve()
	if !isGrowth {
		return freeBytes >= reservedBytes/deletionReserveDivisor
	}
	return freeBytes >= reservedBytes+n.diskReservations.sumBytes()
}

// isDiskFull does not count the files of imports, which replace the old rows or give way at half of the reserve.
// It leaves space for the committed versions that are only in memory and in the log.
func (n *instance) isDiskFull(l *layers, importBytes uint64) bool {
	freeBytes, reservedBytes := n.measureReserve()
	marginBytes := reservedBytes / flushReserveDivisor
	marginBytes -= min(importBytes, marginBytes/2)
	return reservedBytes > 0 && (freeBytes+importBytes < reservedBytes+n.diskReservations.sumBytes() ||
		freeBytes < marginBytes+l.host.CountUnflushedBytes())
}

func (n *instance) hasSpaceForReadReplicas() bool {
	freeBytes, reservedBytes := n.measureReserve()
	return freeBytes >= reservedBytes+reservedBytes/readReplicaMarginDivisor
}

// limitReadReplicas drops and rebuilds this node's read replicas until ctx ends.
func (n *instance) limitReadReplicas(ctx context.Context, l *layers) {
	var rebuildAt time.Time
	areDropped := false
	for ctxtime.WaitForTick(ctx, diskCheckInterval) == nil {
		if !n.hasSpaceForReadReplicas() {
			rebuildAt = time.Now().Add(readReplicaRebuildDelay)
		}
		if areDropped == time.Now().Before(rebuildAt) {
			continue
		}
		areDropped = !areDropped
		if areDropped {
			l.host.Logger.Warn("dropping this node's read replicas, because its disk is nearly full")
		}
		if err := l.replication.SetDropsReadReplicas(areDropped); err != nil {
			l.host.Logger.Error("cannot start this node's replicas", "error", err)
		}
	}
}

// fullDiskNotices holds when each node last reported a full disk.
type fullDiskNotices struct {
	mutex      sync.Mutex
	receivedAt map[clusterid.NodeID]time.Time
}

func (f *fullDiskNotices) recordNotice(request transport.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.receivedAt[request.From] = time.Now()
}

func (f *fullDiskNotices) listNodes() []clusterid.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.receivedAt, func(_ clusterid.NodeID, receivedAt time.Time) bool {
		return time.Since(receivedAt) > diskNoticeLifetime
	})
	return slices.Sorted(maps.Keys(f.receivedAt))
}

// trackFullDisks sends and receives the notices until ctx ends.
func (n *instance) trackFullDisks(ctx context.Context, l *layers) {
	notices := &fullDiskNotices{receivedAt: map[clusterid.NodeID]time.Time{}}
	n.transport.Handle(protocol.MethodNotifyFullDisk, notices.recordNotice)
	n.transport.Handle(protocol.MethodReserveDiskSpace, func(call transport.Request) {
		n.serveDiskReservation(call, call.From == l.host.Node)
	})
	var importBytes uint64
	var importTime time.Time
	for ctxtime.WaitForTick(ctx, diskCheckInterval) == nil {
		n.diskReservations.releaseRewritten(l.host)
		if _, reservedBytes := n.measureReserve(); reservedBytes > 0 { // A disk of unknown size takes no reservation.
			n.diskReservations.inferMissing(l.host)
		}
		fullDisks := notices.listNodes()
		// The store deletes the rows that an import has replaced in the background.
		if current := l.storage.CountImportBytes(); current >= importBytes || time.Since(importTime) > diskNoticeLifetime {
			importBytes, importTime = current, time.Now()
		}
		if n.isDiskFull(l, importBytes) {
			fullDisks = append(fullDisks, l.host.Node)
			for _, peer := range l.host.GetTopology().ListNodes() {
				n.transport.Send(peer.ID, transport.Control, protocol.MethodNotifyFullDisk, nil)
			}
		}
		l.gateway.SetFullDisks(fullDisks)
	}
}
