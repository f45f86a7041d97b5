package host

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

const (
	requestsPerSample = 32
	maxSampledKeys    = 512
	// maxPointRequestKeys is far below the rows of a job's batch.
	maxPointRequestKeys = 16
	// hotKeyWindow is the age up to which a sample counts in ListHotKeys.
	hotKeyWindow = 30 * time.Second
)

// requestSampler estimates a replica's request count, and keeps the keys of recent requests.
type requestSampler struct {
	mutex       sync.Mutex
	sampleCount uint64
	// pointSampleCount counts the samples for which isPointRequest holds.
	pointSampleCount atomic.Uint64
	samples          [maxSampledKeys]keySample
}

type keySample struct {
	key []byte
	// isPoint is false if key is the start of a scan.
	isPoint bool
	time    time.Time
	// load is what the sample would stand for if it were the only one in a second.
	load KeyLoad
}

func (s *requestSampler) maybeRecord(request protocol.Request) {
	if rand.Uint32N(requestsPerSample) != 0 {
		return
	}
	key, isPoint := drawKey(request)
	if key == nil {
		return
	}
	load := KeyLoad{SampleCount: 1, RequestsPerSecond: requestsPerSample}
	switch takesLocks, isGlobalTxn := classifyRequest(request); {
	case isGlobalTxn:
		load.GlobalWritesPerSecond = requestsPerSample
	case takesLocks:
		load.LocalWritesPerSecond = requestsPerSample
	}
	s.record(key, isPoint, load)
	if isPointRequest(request) && kvkey.GetPartition(key).Home != clusterid.GlobalHome {
		s.pointSampleCount.Add(1)
	}
}

// isPointRequest reports whether request, which has a key, uses only a few single keys.
func isPointRequest(request protocol.Request) bool {
	switch request := request.(type) {
	case *protocol.PrepareRequest:
		return len(request.Writes) <= maxPointRequestKeys &&
			!slices.ContainsFunc(request.Writes, func(write protocol.Write) bool { return write.Kind == protocol.Bulk })
	case *protocol.ReadRequest:
		return len(request.Cursors) == 0 && len(request.Keys) <= maxPointRequestKeys
	}
	return true
}

// CountPointRequests estimates how many requests for a few keys the node's regional replicas have received. Those come
// from clients, because background work uses scans and large batches.
func (h *Host) CountPointRequests() (requestCount uint64) {
	for _, r := range h.getReplicas() {
		requestCount += r.requests.pointSampleCount.Load() * requestsPerSample
	}
	return requestCount
}

func (s *requestSampler) record(key []byte, isPoint bool, load KeyLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot := &s.samples[s.sampleCount%maxSampledKeys]
	*slot = keySample{append(slot.key[:0], key...), isPoint, time.Now(), load}
	s.sampleCount++
}

// sampleLockWaitsLocked attributes the waits of one tick to the key of a random waiter.
func (r *Replica) sampleLockWaitsLocked() {
	if r.state.Leader == nil {
		return
	}
	count, awaited := r.state.Leader.Locks.SampleWaiters(rand.Float64())
	if count > 0 {
		load := KeyLoad{MeanWaiters: float64(count) * tickInterval.Seconds()}
		r.lockWaits.record(awaited.Start, awaited.IsPoint(), load)
	}
}

func classifyRequest(request protocol.Request) (takesLocks, isGlobalTxn bool) {
	switch request := request.(type) {
	case *protocol.EscrowRequest:
		return true, request.IsGlobalTxn
	case *protocol.PrepareRequest:
		return true, request.Mode == protocol.Global
	case *protocol.ReadRequest:
		return request.TakesLocks(), request.IsGlobalTxn
	}
	return false, false
}

// drawKey returns a random key of request, or nil.
func drawKey(request protocol.Request) (key []byte, isPoint bool) {
	switch request := request.(type) {
	case *protocol.EscrowRequest:
		return request.Write.Key, true
	case *protocol.PrepareRequest:
		if count := len(request.Writes); count > 0 {
			return request.Writes[rand.IntN(count)].Key, true
		}
	case *protocol.ReadRequest:
		if count := len(request.Keys); count > 0 {
			return request.Keys[rand.IntN(count)], true
		} else if count := len(request.Cursors); count > 0 {
			return request.Cursors[rand.IntN(count)].Span.Start, false
		}
	}
	return nil, false
}

// CountRequests estimates how many requests this node's replica of group has received.
func (h *Host) CountRequests(group clusterid.GroupID) uint64 {
	r := h.findReplica(group)
	if r == nil {
		return 0
	}
	r.requests.mutex.Lock()
	defer r.requests.mutex.Unlock()
	return r.requests.sampleCount * requestsPerSample
}

// ListSampledKeys returns routing keys of recent requests to this node's replica of group.
func (h *Host) ListSampledKeys(group clusterid.GroupID) (keys [][]byte) {
	r := h.findReplica(group)
	if r == nil {
		return nil
	}
	r.requests.mutex.Lock()
	defer r.requests.mutex.Unlock()
	for _, sample := range r.requests.samples[:min(r.requests.sampleCount, maxSampledKeys)] {
		keys = append(keys, kvkey.AppendRoutingKey(nil, sample.key))
	}
	return keys
}

// KeyLoad estimates the recent requests for one key. A request for several keys counts for one of them.
type KeyLoad struct {
	Key               []byte
	SampleCount       int
	RequestsPerSecond float64
	// These count the requests that lock, by whether their transaction commits through the global log.
	LocalWritesPerSecond, GlobalWritesPerSecond float64
	// MeanWaiters is the time that requests waited for a lock, per second.
	MeanWaiters float64
}

// Add returns the sum of two loads of l.Key.
func (l KeyLoad) Add(other KeyLoad) KeyLoad { return l.addScaled(other, 1) }

func (l KeyLoad) addScaled(other KeyLoad, factor float64) KeyLoad {
	l.SampleCount += other.SampleCount
	l.RequestsPerSecond += factor * other.RequestsPerSecond
	l.LocalWritesPerSecond += factor * other.LocalWritesPerSecond
	l.GlobalWritesPerSecond += factor * other.GlobalWritesPerSecond
	l.MeanWaiters += factor * other.MeanWaiters
	return l
}

func (s *requestSampler) addLoads(loads map[string]KeyLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The next slot holds the oldest sample, or the zero time.
	now := time.Now()
	window := max(min(hotKeyWindow, now.Sub(s.samples[s.sampleCount%maxSampledKeys].time)), time.Millisecond)
	for _, sample := range s.samples[:] {
		if sample.isPoint && now.Sub(sample.time) <= window {
			load := KeyLoad{Key: bytes.Clone(sample.key)}.addScaled(sample.load, 1/window.Seconds())
			loads[string(sample.key)] = load.Add(loads[string(sample.key)])
		}
	}
}

// ListHotKeys returns at most limit keys of this node's replicas, the most requested first.
func (h *Host) ListHotKeys(limit int) []KeyLoad {
	loads := map[string]KeyLoad{}
	for _, r := range h.getReplicas() {
		r.requests.addLoads(loads)
		r.lockWaits.addLoads(loads)
	}
	sorted := slices.SortedFunc(maps.Values(loads), func(a, b KeyLoad) int {
		return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond)
	})
	return sorted[:min(len(sorted), limit)]
}
