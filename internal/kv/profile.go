package kv

import (
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// ReadLock is what a plain read locks so that it is still valid at the commit. A higher one covers more.
type ReadLock uint8

const (
	NoReadLock ReadLock = iota
	// HoldUpdateLock is added to the hold of an escrow update, for a transaction that goes on to read the row.
	// It does not apply to the statement's reads.
	HoldUpdateLock
	// SharedReadLock suits a transaction that writes elsewhere.
	SharedReadLock
	// RowUpdateLock is an exclusive lock on the rows, for a transaction that goes on to change one. Shared
	// locks would deadlock when their holders all upgrade them.
	RowUpdateLock
	// SpanUpdateLock also covers absent keys, for a transaction that goes on to insert one.
	SpanUpdateLock
)

// A statement has a score for each index and ReadLock, and takes the highest lock with minLockingScore. A conflict
// adds conflictScore. A contended lock adds one if the transaction needed it, and otherwise subtracts one.
const (
	conflictScore = 4
	// minLockingScore takes two conflicts to reach.
	minLockingScore = conflictScore + 1
	maxScore        = 8 * conflictScore
	// conflictLifetime is the time without contention after which a score below minLockingScore expires.
	conflictLifetime = 30 * time.Second
	// lockLifetime replaces it for a statement that locks. Learning the lock again fails transactions, and
	// those of a small application may not overlap for minutes (journal/design/vendure.md).
	lockLifetime = 10 * time.Minute
)

// StatementProfile is what a gateway has learned about the conflicts of the statements with one
// fingerprint. The zero value is ready, and safe for concurrent use.
type StatementProfile struct {
	// HasWaited is set if the latest locking read of the statement had to wait.
	HasWaited atomic.Bool
	// UncontendedHolds predicts that the statement's escrow updates meet no exact lock.
	UncontendedHolds Predictor
	// BeginsWriter predicts that a block which begins with the statement commits writes, without a conflict.
	BeginsWriter Predictor
	// RepeatedScan predicts that a later statement scans the span of this one's first scan again, without locks.
	RepeatedScan Predictor
	// RepeatedColumns is the ColumnSet of the latest such scan.
	RepeatedColumns atomic.Uint64
	// UpdatedCounters, unless nil, are those that later statements have added to, in rows that this one has read by key.
	UpdatedCounters atomic.Pointer[Counters]
	// presenceScore rises when the statement finds a key that it would have inserted.
	presenceScore atomic.Int32

	// lastExpiry spares the statements without conflicts the mutex.
	lastExpiry atomic.Int64
	mutex      sync.Mutex
	scores     map[scoreKey]lockScore
}

// Counters are the columns of an index that a hold depends on.
type Counters struct {
	Index   kvkey.IndexID
	Columns kvrow.ColumnSet
}

// RecordUpdatedCounters adds to the known columns of the same index, and replaces those of another.
func (p *StatementProfile) RecordUpdatedCounters(updated Counters) {
	known := p.UpdatedCounters.Load()
	if known != nil && known.Index == updated.Index {
		updated.Columns |= known.Columns
	}
	if known == nil || *known != updated {
		p.UpdatedCounters.Store(new(updated))
	}
}

type scoreKey struct {
	index kvkey.IndexID
	lock  ReadLock
}

type lockScore struct {
	value     int
	expiresAt hlc.Timestamp
}

func (s lockScore) getValue(now hlc.Timestamp) int {
	if now >= s.expiresAt {
		return 0
	}
	return s.value
}

// A wrong assumption of absence costs about three times what a right one saves.
const (
	presencePenalty  = 4
	maxPresenceScore = 16 * presencePenalty
)

// ExpectsAbsence reports whether the keys that the statement inserts have lately been absent.
func (p *StatementProfile) ExpectsAbsence() bool { return p.presenceScore.Load() <= presencePenalty }

// RecordAbsence records whether all keys of one execution were absent. Concurrent calls may be lost.
func (p *StatementProfile) RecordAbsence(areAbsent bool) {
	switch score := p.presenceScore.Load(); {
	case !areAbsent:
		p.presenceScore.Store(min(score+presencePenalty, maxPresenceScore))
	case score > 0:
		p.presenceScore.Store(score - 1)
	}
}

// GetReadLock returns the lock that the statement's reads of index take.
func (p *StatementProfile) GetReadLock(index kvkey.IndexID, isRetry bool, now hlc.Timestamp) ReadLock {
	for lock := SpanUpdateLock; lock >= SharedReadLock; lock-- {
		if p.TakesLock(index, lock, isRetry, now) {
			return lock
		}
	}
	return NoReadLock
}

// TakesLock reports whether the statement has learned lock for index. A retry acts on a single conflict.
func (p *StatementProfile) TakesLock(index kvkey.IndexID, lock ReadLock, isRetry bool, now hlc.Timestamp) bool {
	if now >= hlc.Timestamp(p.lastExpiry.Load()) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	score := p.scores[scoreKey{index, lock}].getValue(now)
	return score >= minLockingScore || (isRetry && score > 0)
}

// GetHighestReadLock returns the highest lock that the statement takes in any index.
func (p *StatementProfile) GetHighestReadLock(now hlc.Timestamp) (highest ReadLock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, score := range p.scores {
		if score.getValue(now) >= minLockingScore {
			highest = max(highest, key.lock)
		}
	}
	return highest
}

// RecordConflict records that a transaction failed, which the lock needed on index would have prevented.
func (p *StatementProfile) RecordConflict(index kvkey.IndexID, needed ReadLock, now hlc.Timestamp) {
	p.addScore(scoreKey{index, needed}, conflictScore, now)
}

// RecordNeededLock records that a transaction needed the contended lock that it took on index, or a higher one.
func (p *StatementProfile) RecordNeededLock(index kvkey.IndexID, needed ReadLock, now hlc.Timestamp) {
	p.addScore(scoreKey{index, needed}, 1, now)
}

// RecordUnneededLock records that the lock taken on index only cost a transaction time.
func (p *StatementProfile) RecordUnneededLock(index kvkey.IndexID, taken ReadLock, now hlc.Timestamp) {
	p.addScore(scoreKey{index, taken}, -1, now)
}

func (p *StatementProfile) addScore(key scoreKey, change int, now hlc.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now >= hlc.Timestamp(p.lastExpiry.Load()) {
		p.scores = map[scoreKey]lockScore{}
	}
	score := p.scores[key]
	score.value = min(max(score.getValue(now)+change, 0), maxScore)
	switch {
	case score.value < minLockingScore:
		score.expiresAt = now.Add(conflictLifetime)
	case change > 0:
		score.expiresAt = now.Add(lockLifetime)
	}
	p.lastExpiry.Store(max(p.lastExpiry.Load(), int64(score.expiresAt)))
	p.scores[key] = score
}
