package txn

import (
	"fmt"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
)

// snapshotState says what a snapshot guarantees. It only advances:
//
//	unset -> stale -> provisional -> fresh -> fixed
//	           |                                ^
//	           +---------> staleFixed ----------+
//
// A transaction may skip states of the first line, but takes a snapshot before it fixes one.
type snapshotState uint8

const (
	// snapshotUnset precedes the first read.
	snapshotUnset snapshotState = iota
	// snapshotStale may lag by the staleness bound of each statement, and may move back.
	snapshotStale
	// snapshotStaleFixed moves only to become fresh.
	snapshotStaleFixed
	// snapshotProvisional is fresh by a clock that may lie below acknowledged commits (provisional_snapshot.go).
	snapshotProvisional
	// snapshotFresh moves forward when a read meets an uncertain write (S5) or locks a newer row.
	snapshotFresh
	// snapshotFixed is fresh, and no read without locks moves it.
	snapshotFixed
)

// snapshotTransitions lists the successors of each state.
var snapshotTransitions = [...][]snapshotState{
	snapshotUnset:       {snapshotStale, snapshotProvisional, snapshotFresh},
	snapshotStale:       {snapshotStaleFixed, snapshotProvisional, snapshotFresh},
	snapshotStaleFixed:  {snapshotFixed},
	snapshotProvisional: {snapshotFresh, snapshotFixed},
	snapshotFresh:       {snapshotFixed},
	snapshotFixed:       nil,
}

// snapshot is the timestamp at which a transaction reads. snapshot.go has the operations that move it.
type snapshot struct {
	state snapshotState
	// timestamp is zero in snapshotUnset. Every read of the readSet is valid at it.
	timestamp hlc.Timestamp
	// uncertaintyLimit bounds the timestamps of the commits acknowledged before the first fresh read.
	// It is zero exactly while isStale.
	uncertaintyLimit   hlc.Timestamp
	observedTimestamps []observedTimestamp `prefetch:"follow"`
	// refreshTarget, if it is above timestamp, is where refreshSnapshot has deferred a move to.
	refreshTarget hlc.Timestamp
	// newerSchemaTimestamp, if it is above timestamp, is where that move would have found another schema.
	newerSchemaTimestamp hlc.Timestamp
	// clockCheck is that of the reading from which uncertaintyLimit comes, or zero once it has passed.
	clockCheck transport.ClockCheck
	// wasStale is set once a bounded-stale snapshot has moved to the present.
	wasStale bool
	// wasRefreshed is set by refreshSnapshot.
	wasRefreshed bool
	// verifiesReadsAtLimit is set by endUncertainty.
	verifiesReadsAtLimit bool
}

// observedTimestamp is a leader's clock at the transaction's first read in its group (S5).
type observedTimestamp struct {
	group clusterid.GroupID
	time  hlc.Timestamp
}

func (s *snapshot) setState(next snapshotState) {
	if next != s.state && !slices.Contains(snapshotTransitions[s.state], next) {
		invariant.AssertLocal(false, fmt.Sprintf("snapshot state %d has no transition to %d", s.state, next))
	}
	s.state = next
	invariant.AssertLocal(s.timestamp != 0, "a snapshot has a timestamp in every state but snapshotUnset")
	invariant.AssertLocal(s.isStale() == (s.uncertaintyLimit == 0), "exactly the fresh snapshots have an uncertaintyLimit")
}

// markFresh ends the staleness of a snapshot whose timestamp has reached the clock.
func (s *snapshot) markFresh(uncertaintyLimit hlc.Timestamp, isProvisional bool) {
	s.uncertaintyLimit = uncertaintyLimit
	switch {
	case s.isFixed():
		s.setState(snapshotFixed)
	case isProvisional:
		s.setState(snapshotProvisional)
	default:
		s.setState(snapshotFresh)
	}
}

func (s *snapshot) markFixed() {
	if s.isStale() {
		s.setState(snapshotStaleFixed)
	} else {
		s.setState(snapshotFixed)
	}
}

// isStale is also true before the first read.
func (s *snapshot) isStale() bool { return s.state < snapshotProvisional }

func (s *snapshot) isFixed() bool { return s.state == snapshotFixed || s.state == snapshotStaleFixed }

// isUncertain reports whether an acknowledged commit may lie above the snapshot (S5).
func (s *snapshot) isUncertain() bool { return s.timestamp < s.uncertaintyLimit }

func (s *snapshot) isRefreshDeferred() bool { return s.timestamp < s.refreshTarget }

func (s *snapshot) findObservedTimestamp(group clusterid.GroupID) hlc.Timestamp {
	for _, known := range s.observedTimestamps {
		if known.group == group {
			return known.time
		}
	}
	return 0
}
