package txn

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A local transaction's exclusive locks may precede the escrow holds of global transactions (S16).
// That is optimistic: the transaction fails if one of those takes effect before it commits, or if it
// turns out to be global itself. Its retries must then wait for the holds instead.
const (
	// maxPrecedingKeys is the size from which a request is unlikely to be part of a short transaction.
	maxPrecedingKeys = 16
	// maxPrecedenceFailures is the number of failed attempts after which a transaction waits.
	maxPrecedenceFailures = 3
	// precedenceFailureLifetime is how long a gateway expects the retry of another connection's transaction.
	precedenceFailureLifetime = 5 * time.Second
	maxFailedFingerprints     = 1 << 16
)

// recordLockHome notes that the transaction is about to lock a row homed in home. The first such
// row outside this region makes it a global transaction.
func (t *transaction) recordLockHome(home kv.RegionID) error {
	if t.locksOtherHomes || home == t.gateway.host.Region {
		return nil
	}
	if t.locksOtherHomes = true; t.hasPreceded() {
		return t.fail(newSerializationError("pending updates of a locked row by cross-region transactions"))
	}
	// The notice yields the holds on a draining row, so a transaction that keeps its locks sends none.
	// It also makes the waiters for the transaction's exclusive locks yield theirs.
	if t.isGlobalTxn() && t.mayYield() {
		t.sendNotice(t.attempts.AnnounceGlobalCommit())
	}
	return nil
}

func (t *transaction) isGlobalTxn() bool { return t.locksOtherHomes && !t.options.CommitsDirectly }
func (t *transaction) hasPreceded() bool { return t.stableThrough != 0 }

// classifyLocks sets IsGlobalTxn and MayPrecede in the requests of batch.
func (t *transaction) classifyLocks(batch *readBatch) error {
	for _, c := range batch.calls {
		if c.read.TakesLocks() {
			if err := t.recordLockHome(c.Home); err != nil {
				return err
			}
		}
	}
	mayPrecede := !t.locksOtherHomes && !t.isBulk() && t.session.precedenceFailureCount < maxPrecedenceFailures
	for _, c := range batch.calls {
		c.read.IsGlobalTxn = t.isGlobalTxn()
		keys := c.read.Keys
		c.read.MayPrecede = mayPrecede && c.read.LockRows == kv.LockWait && len(keys) > 0 && len(keys) <= maxPrecedingKeys && !t.hasFailedElsewhere(keys)
	}
	return nil
}

// hasFailedElsewhere reports whether the transaction looks like the retry of one that has used up
// its attempts on other connections.
func (t *transaction) hasFailedElsewhere(keys [][]byte) bool {
	failures, now := &t.gateway.precedenceFailures, t.gateway.host.Clock.Latest()
	return now < hlc.Timestamp(failures.lastExpiry.Load()) && slices.ContainsFunc(keys, func(key []byte) bool {
		return failures.count(computeFingerprint(t.reads, key), now) >= maxPrecedenceFailures
	})
}

// computeFingerprint identifies a lock on key across the attempts of a transaction, by the first
// regional span in reads that it did not lock exclusively. A collision only makes a request wait.
func computeFingerprint(reads []protocol.Read, key []byte) uint32 {
	fingerprint := crc32.ChecksumIEEE(key)
	index := slices.IndexFunc(reads, func(read protocol.Read) bool { return kv.GetPartition(read.Span.Start).Home != kv.GlobalHome })
	if index < 0 || isExclusive(reads[index]) {
		return fingerprint
	}
	return crc32.Update(fingerprint, crc32.IEEETable, reads[index].Span.Start)
}

func isExclusive(read protocol.Read) bool {
	return read.Locked && read.Span.IsPoint() && read.Columns == kv.AllColumns
}

// recordStability keeps the lowest bound on V that a leader has reported and that is still ahead.
func (t *transaction) recordStability(response *protocol.Response) {
	if reported := response.StableThrough; reported != 0 && (reported < t.stableThrough || t.stableThrough <= t.gateway.host.Clock.Latest()) {
		t.stableThrough = reported
	}
}

// limitToStability lowers validThrough to the reported bound. If that has passed, the leader's
// refusal brings a new one.
func (t *transaction) limitToStability(validThrough, now hlc.Timestamp) hlc.Timestamp {
	if t.stableThrough <= now {
		return validThrough
	}
	return min(validThrough, t.stableThrough)
}

// reportPrecedenceFailure tells the region's gateways, since a connection pool may hand the retry to any.
func (t *transaction) reportPrecedenceFailure() {
	t.session.precedenceFailureCount++
	report := precedenceFailureReport{count: 1}
	if t.locksOtherHomes {
		report.count = maxPrecedenceFailures
	}
	for _, read := range t.reads {
		if isExclusive(read) && len(report.fingerprints) < maxContendedKeys {
			report.fingerprints = append(report.fingerprints, computeFingerprint(t.reads, read.Span.Start))
		}
	}
	host, payload := t.gateway.host, codec.Append(nil, &report)
	t.gateway.precedenceFailures.add(&report, host.Clock.Now())
	for _, node := range host.GetTopology().ListRegionNodes(host.Region) {
		if node.ID != host.Node {
			host.Transport.Send(node.ID, transport.Foreground, protocol.MethodPrecedenceFailure, payload)
		}
	}
}

func (g *Gateway) servePrecedenceFailure(request transport.Request) {
	if report := new(precedenceFailureReport); codec.Decode(request.Payload, report) == nil {
		g.precedenceFailures.add(report, g.host.Clock.Now())
	}
}

type precedenceFailureReport struct {
	fingerprints []uint32
	count        int
}

func (r *precedenceFailureReport) Code(c *codec.Codec) {
	codec.Slice(c, &r.fingerprints, codec.Uint)
	codec.Int(c, &r.count)
}

// precedenceFailures counts the region's recent failures by fingerprint.
type precedenceFailures struct {
	lastExpiry atomic.Int64

	mutex       sync.Mutex
	entries     map[uint32]precedenceFailure
	nextSweepAt hlc.Timestamp
}

type precedenceFailure struct {
	count     int
	expiresAt hlc.Timestamp
}

func (f *precedenceFailures) count(fingerprint uint32, now hlc.Timestamp) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.findLocked(fingerprint, now).count
}

func (f *precedenceFailures) findLocked(fingerprint uint32, now hlc.Timestamp) precedenceFailure {
	if entry := f.entries[fingerprint]; now < entry.expiresAt {
		return entry
	}
	return precedenceFailure{}
}

func (f *precedenceFailures) add(report *precedenceFailureReport, now hlc.Timestamp) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	expiresAt := now.Add(precedenceFailureLifetime)
	f.lastExpiry.Store(int64(expiresAt))
	if f.entries == nil || len(f.entries) >= maxFailedFingerprints {
		f.entries = map[uint32]precedenceFailure{}
	} else if now >= f.nextSweepAt {
		f.nextSweepAt = expiresAt
		maps.DeleteFunc(f.entries, func(_ uint32, entry precedenceFailure) bool { return now >= entry.expiresAt })
	}
	for _, fingerprint := range report.fingerprints {
		entry := f.findLocked(fingerprint, now)
		f.entries[fingerprint] = precedenceFailure{entry.count + report.count, cmp.Or(entry.expiresAt, expiresAt)}
	}
}
