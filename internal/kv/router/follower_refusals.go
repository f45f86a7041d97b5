package router

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A read that a follower on another node refuses costs two calls in a row. A follower refuses a hot row nearly always, and
// every row while its lease is suspended. So after consecutive refusals, reads go straight to the leader for a time.
// journal/design/follower-refusals.md has the measurements.

// refusalPolicy says after how many consecutive refusals the follower is bypassed, and for how long.
type refusalPolicy struct {
	maxRefusalCount int64
	bypassDuration  time.Duration
}

var (
	keyRefusalPolicy = refusalPolicy{2, time.Second}
	// A follower requests its lease only while reads reach it, so it is tried again within a heartbeat interval.
	groupRefusalPolicy = refusalPolicy{4, 50 * time.Millisecond}
)

// refusalRecord holds a count of consecutive refusals, or the timestamp at which a bypass ends. Concurrent updates may be lost.
type refusalRecord struct{ value atomic.Int64 }

func (r *refusalRecord) isBypassed(now hlc.Timestamp) bool { return r.value.Load() > int64(now) }

func (r *refusalRecord) recordResponse(isRefusal bool, policy refusalPolicy, now hlc.Timestamp) {
	switch value := r.value.Load(); {
	case !isRefusal:
		if value != 0 {
			r.value.Store(0)
		}
	case value > int64(now):
	case value >= policy.maxRefusalCount:
		r.value.Store(1)
	case value+1 < policy.maxRefusalCount:
		r.value.Store(value + 1)
	default:
		r.value.Store(int64(now.Add(policy.bypassDuration)))
	}
}

// followerRefusals indexes its records by hash. A collision only sends a read to the leader, or to a follower that refuses it.
type followerRefusals struct {
	keys   [4096]refusalRecord
	groups [256]refusalRecord
}

var refusalSeed = maphash.MakeSeed()

func (f *followerRefusals) findGroupRecord(group clusterid.GroupID) *refusalRecord {
	return &f.groups[uint64(group)%uint64(len(f.groups))]
}

// findKeyRecord returns nil unless read has one key, since a refusal does not name its cause.
func (f *followerRefusals) findKeyRecord(read *protocol.ReadRequest) *refusalRecord {
	if len(read.Keys) != 1 || len(read.Cursors) > 0 {
		return nil
	}
	hash := maphash.Bytes(refusalSeed, read.Keys[0]) + maphash.Comparable(refusalSeed, read.Columns)
	return &f.keys[hash%uint64(len(f.keys))]
}

// PickFollower returns the result of FindZoneFollower, or zero if that follower would probably refuse read.
func (r *Router) PickFollower(read *protocol.ReadRequest) clusterid.NodeID {
	follower := r.FindZoneFollower(read.Group)
	if follower == 0 || follower == r.Node {
		return follower
	}
	now, key := r.Clock.Latest(), r.refusals.findKeyRecord(read)
	if r.refusals.findGroupRecord(read.Group).isBypassed(now) || key != nil && key.isBypassed(now) {
		return 0
	}
	return follower
}

// recordFollowerResponse accounts for the last attempt of c, if a follower on another node got that.
func (r *Router) recordFollowerResponse(c *Call) {
	read, isRead := c.Request.(*protocol.ReadRequest)
	if !isRead || c.Follower == 0 || c.Follower == r.Node {
		return
	}
	now, isRefusal := r.Clock.Latest(), c.Response.Status.IsTransient()
	r.refusals.findGroupRecord(c.Group).recordResponse(isRefusal, groupRefusalPolicy, now)
	if key := r.refusals.findKeyRecord(read); key != nil {
		key.recordResponse(isRefusal, keyRefusalPolicy, now)
	}
}
