// Package commit is the gateway's side of the commit protocols, as a state machine without I/O. Each
// state names the operation whose result it awaits. The caller performs that and passes the result to Step.
//
//	local:          Planning -> Validating -> Preparing ------------> Committed
//	                                             `-> InDoubt -------> Committed or Unknown
//	global:         Planning -> PreparingGlobal -> Deciding --------> CommitWait -> Committed
//	                                                  `-> LoggingAbort --> CommitWait or Unknown
//
// After a refusal the machine goes back to Planning through Locking, Rechecking or BackingOff, or ends in
// Aborted. A local commit also passes AwaitingDependencies if it has assignments, or if a leader needs its outcome.
// testdata/ has a script for each path.
package commit

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// maxRechecks bounds how often a commit compares old reads by value before it fails.
const maxRechecks = 2

// maxPrecedingExpiries bounds the expired attempts after which a commit still tries to precede holds (S16).
const maxPrecedingExpiries = 3

// State says what the caller must do next, with the arguments in Effects.
type State uint8

const (
	// Planning awaits Event.Plan.
	Planning State = iota
	// Validating awaits one Result: the timestamp, at most Effects.Timestamp, through which this node's
	// replica shows Effects.GlobalReads unchanged (S8).
	Validating
	// Preparing sends Messages once. They wait for no lock, and a client cannot cancel them.
	Preparing
	// InDoubt sends Effects.Query to Effects.QueriedGroups. It awaits one Result: Committed, with the
	// highest timestamp, if all have logged the attempt, Aborted if one never will, and else any other status.
	InDoubt
	// AwaitingDependencies sends Messages once, and waits for at most the clock bound. It and DependencyWait,
	// which waits until every clock has passed Effects.Timestamp, follow a commit: a client cannot cancel them.
	AwaitingDependencies
	DependencyWait
	// Locking sends one message until a leader answers it. It waits for locks.
	Locking
	// PreparingGlobal sends Messages, if any, once. They wait for locks.
	PreparingGlobal
	// Deciding sends one message until it may have arrived. It awaits a Result even with an Event.Err.
	Deciding
	// LoggingAbort sends one message until a leader answers it. A client cannot cancel it.
	LoggingAbort
	// CommitWait waits until every clock has passed Effects.Timestamp (S10). A client cannot cancel it.
	CommitWait
	// ConflictWait does the same for the timestamp of a conflicting version, so that a retry sees that.
	ConflictWait
	// Rechecking moves the transaction's snapshot to the present.
	Rechecking
	// BackingOff waits before another request to Effects.Refusal.Home.
	BackingOff

	// Committed, Aborted and Unknown are final.
	Committed
	Aborted
	Unknown
)

// IsFinal reports whether the commit has ended.
func (s State) IsFinal() bool { return s >= Committed }

// Options are fixed for a commit.
type Options struct {
	// Region is that of the gateway.
	Region clusterid.RegionID
	// IsBulk is set if the writes are staged runs, which only the global log can commit (S15).
	IsBulk      bool
	LockOptions protocol.LockOptions
}

// Event is the result of the operation that a state awaits.
type Event struct {
	Plan Plan
	// Results answers Effects.Messages, in order.
	Results []Result
	// Err is the timeout, cancellation or failure that ended the operation.
	Err error
}

// Result is the part of a protocol.Response that the commit depends on.
type Result struct {
	Status       protocol.Status
	Timestamp    hlc.Timestamp
	NeedsOutcome bool
	// ConflictingRead only reaches Effects.Refusal.
	ConflictingRead *protocol.Read
}

// Message is a request for the leader of a group.
type Message struct {
	Request protocol.Request
	Group   clusterid.GroupID
	Home    clusterid.RegionID
}

// Refusal says which group answered with which status other than OK.
type Refusal struct {
	Result
	Group clusterid.GroupID
	Home  clusterid.RegionID
}

// Effects is what the caller must do after a step. It is valid until the next one.
type Effects struct {
	State State
	// Notice is sent first, unless it has no Groups.
	Notice        protocol.Finish
	Messages      []Message
	GlobalReads   []protocol.Read
	Query         *protocol.QueryRequest
	QueriedGroups []clusterid.GroupID
	Timestamp     hlc.Timestamp
	// Kind is that of the latest attempt.
	Kind kv.CommitKind
	// In Aborted, Err or else Refusal is the reason. In Unknown, Refusal.Home did not answer.
	Refusal Refusal
	Err     error
}

// Machine runs one commit at a time.
type Machine struct {
	options  Options
	attempts *Attempts
	plan     Plan
	effects  Effects

	recheckCount, expiryCount int
	// hasReleasedHolds is set once a deadlock of a deferred hold has been ended without an error.
	hasReleasedHolds bool
	// attemptStart precedes every prepare timestamp of a local attempt, and validThrough bounds them.
	attemptStart, validThrough hlc.Timestamp
	// commitTimestamp is the highest prepare timestamp of a local attempt.
	commitTimestamp hlc.Timestamp
	// decision is the request that commits a global attempt.
	decision *protocol.CommitRequest
	// interruption is the lock timeout or cancellation that ended the wait for the decision, if any.
	interruption error
}

// Start begins the commit of the transaction of attempts. It reuses m's memory.
func (m *Machine) Start(attempts *Attempts, options Options) *Effects {
	*m = Machine{options: options, attempts: attempts, effects: Effects{Messages: m.effects.Messages[:0]}}
	return &m.effects
}

// Step advances the commit. now is the gateway's clock after the awaited operation. Planning and
// PreparingGlobal put it into requests, and the other states ignore it.
func (m *Machine) Step(event *Event, now hlc.Timestamp) *Effects {
	m.effects.Notice = protocol.Finish{}
	switch m.effects.State {
	case Preparing:
		m.handleLocalPrepares(event)
	case InDoubt:
		m.handleQueries(event)
	case AwaitingDependencies:
		m.handleDependencies(event)
	case DependencyWait:
		m.handleDependencyWait(event)
	case Deciding:
		m.handleDecision(event)
	case LoggingAbort:
		m.handleAbortRecord(event)
	case CommitWait:
		m.handleCommitWait(event)
	default:
		m.stepUndecided(event, now)
	}
	if m.effects.State.IsFinal() {
		// An idle session must not keep its last transaction's rows.
		m.clearMessages()
		m.plan, m.decision, m.effects.GlobalReads = Plan{}, nil, nil
	}
	return &m.effects
}

// stepUndecided handles the states in which nothing can have committed, so that any error aborts.
func (m *Machine) stepUndecided(event *Event, now hlc.Timestamp) {
	invariant.Assert(!m.effects.State.IsFinal(), "a commit takes no step after its outcome")
	if event.Err != nil {
		m.abort(event.Err)
		return
	}
	switch m.effects.State {
	case Planning:
		m.plan = event.Plan
		m.startAttempt(now)
	case Validating:
		m.handleValidation(event.Results[0])
	case Locking:
		m.handleLocks(event)
	case PreparingGlobal:
		m.handleGlobalPrepares(event, now)
	case ConflictWait:
		m.effects.State = Aborted
	case Rechecking, BackingOff:
		m.effects.State = Planning
	}
}

func (m *Machine) startAttempt(now hlc.Timestamp) {
	if m.needsGlobalLog() {
		m.effects.Kind = kv.GlobalCommit
		m.startGlobalAttempt(now)
		return
	}
	m.effects.Kind = kv.LocalCommit
	m.startLocalAttempt(now)
}

func (m *Machine) needsGlobalLog() bool {
	return m.options.IsBulk || len(m.plan.GlobalWrites) > 0 || m.attempts.HasLocksIn(clusterid.GlobalGroup) ||
		slices.ContainsFunc(m.plan.Participants, m.isRemote)
}

func (m *Machine) isRemote(participant *Participant) bool {
	return participant.Home != m.options.Region
}

func (m *Machine) clearMessages() {
	clear(m.effects.Messages)
	m.effects.Messages = m.effects.Messages[:0]
}

// sendMessage enters state with message as the only one.
func (m *Machine) sendMessage(state State, message Message) {
	m.clearMessages()
	m.effects.State, m.effects.Messages = state, append(m.effects.Messages, message)
}

// addPrepare completes the prepare of participant and adds it to the messages.
func (m *Machine) addPrepare(participant *Participant, attempt protocol.AttemptNumber, mode protocol.PrepareMode) {
	prepare := &participant.Prepare
	prepare.Txn, prepare.Attempt, prepare.Mode = m.attempts.txn, attempt, mode
	prepare.LockOptions = m.options.LockOptions
	m.attempts.AddGroup(prepare.Group)
	m.effects.Messages = append(m.effects.Messages, Message{prepare, prepare.Group, participant.Home})
}

// findRefusal returns the most decisive refusal among results: one that ends the transaction, else a
// definite one, else Unknown. Its status is OK if there is none.
func (m *Machine) findRefusal(results []Result) Refusal {
	invariant.Assert(len(results) == len(m.effects.Messages), "each message has a result")
	var refusal Refusal
	for i, result := range results {
		if getDecisiveness(result.Status) > getDecisiveness(refusal.Status) {
			refusal = Refusal{result, m.effects.Messages[i].Group, m.effects.Messages[i].Home}
		}
	}
	return refusal
}

func getDecisiveness(status protocol.Status) int {
	switch status {
	case protocol.OK:
		return 0
	case protocol.Unknown:
		return 1
	case protocol.Conflict, protocol.Deadlock, protocol.OverBudget, protocol.Aborted:
		return 3
	}
	return 2
}

// retryAfterRefusal leads to the next attempt, or aborts.
func (m *Machine) retryAfterRefusal(refusal Refusal) {
	m.effects.Refusal = refusal
	switch {
	case refusal.Status == protocol.TooOld && m.recheckCount < maxRechecks:
		m.recheckCount++
		m.effects.State = Rechecking
	case refusal.Status == protocol.Expired:
		m.expiryCount++
		m.options.LockOptions.FollowsHolds = m.expiryCount > maxPrecedingExpiries
		m.effects.State = BackingOff
	case refusal.Status.IsTransient():
		m.effects.State = BackingOff
	default:
		m.abort(nil)
	}
}

// abort ends the commit because of err, or of Effects.Refusal if err is nil.
func (m *Machine) abort(err error) {
	m.effects.State, m.effects.Err = Aborted, err
	m.effects.Notice = m.attempts.Abort()
}
