package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

// envelope is one transport payload: everything that a node has for a peer, from all groups.
type envelope struct {
	sender diskProgress
	// startSequence is the last log frame that the sender found on its disk when its process started.
	startSequence    uint64
	unverifiedStarts []processStart
	// mirrorSequence numbers the envelopes that travel on two paths; it is zero on the others.
	mirrorSequence uint64
	messages       []message
}

func (e *envelope) Code(c *codec.Codec) {
	e.sender.Code(c)
	codec.Uint(c, &e.startSequence)
	codec.Messages(c, &e.unverifiedStarts)
	codec.Uint(c, &e.mirrorSequence)
	codec.Messages(c, &e.messages)
}

type messageKind uint8

const (
	kindRaft messageKind = iota
	kindEntryBatch
	kindSubscription
	kindMembershipProbe
	kindRemoval
	kindLagReport
	kindDiskCheckResult
	kindCommitNotice
	kindLogEndRequest
	kindLogEndReply
	kindCopyStateRequest
	kindCopyState
	kindLeaseGrant
	kindDeferredEntryBatch
)

var messageConstructors = [...]func() messageBody{
	kindRaft:             func() messageBody { return new(raftMessage) },
	kindEntryBatch:       func() messageBody { return new(entryBatch) },
	kindSubscription:     func() messageBody { return new(subscription) },
	kindMembershipProbe:  func() messageBody { return new(membershipProbe) },
	kindRemoval:          func() messageBody { return new(removal) },
	kindLagReport:        func() messageBody { return new(lagReport) },
	kindDiskCheckResult:  func() messageBody { return new(diskCheckResult) },
	kindCommitNotice:     func() messageBody { return new(commitNotice) },
	kindLogEndRequest:    func() messageBody { return new(logEndRequest) },
	kindLogEndReply:      func() messageBody { return new(logEndReply) },
	kindCopyStateRequest: func() messageBody { return new(copyStateRequest) },
	kindCopyState:        func() messageBody { return new(copyState) },
	kindLeaseGrant:       func() messageBody { return new(leaseGrant) },

	kindDeferredEntryBatch: func() messageBody { return &entryBatch{shipping.EntryBatch{IsDeferred: true}} },
}

type messageBody interface {
	codec.Message
	getKind() messageKind
}

type message struct {
	kind  messageKind
	group clusterid.GroupID // zero in a check result
	body  messageBody
}

func (m *message) Code(c *codec.Codec) {
	codec.Uint(c, &m.kind)
	codec.Uint(c, &m.group)
	if int(m.kind) >= len(messageConstructors) {
		c.Fail()
		return
	}
	if c.Decoding() {
		m.body = messageConstructors[m.kind]()
	}
	m.body.Code(c)
}

// raftMessage is a message of the Raft library with the fields that leases add to it.
type raftMessage struct {
	raftpb.Message
	// sentAt is the leader's monotonic time in a heartbeat, and is echoed by the response.
	sentAt time.Duration
	// closed is the leader's closed timestamp, in a heartbeat.
	closed shipping.ClosedTimestamp
	// eligibility is the sender's, in a heartbeat response.
	eligibility eligibility
	// requestsLease asks for a follower lease, in a heartbeat response.
	requestsLease bool
	// ceiling is at or above every timestamp that the leader served or closed, in MsgTimeoutNow. In a heartbeat
	// response it is the sender's durable ceiling (S24).
	ceiling hlc.Timestamp
}

func (*raftMessage) getKind() messageKind { return kindRaft }

func (m *raftMessage) Code(c *codec.Codec) {
	codec.Int(c, &m.Type)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.LogTerm)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Commit)
	switch m.Type {
	case raftpb.MsgApp:
		codeEntries(c, m.Index, &m.Entries)
	case raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		codec.Bool(c, &m.Reject)
		codec.Uint(c, &m.RejectHint)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		codec.Bytes(c, &m.Context)
	case raftpb.MsgHeartbeat:
		codec.Int(c, &m.sentAt)
		m.closed.Code(c)
	case raftpb.MsgHeartbeatResp:
		codec.Int(c, &m.sentAt)
		codec.Uint(c, &m.eligibility)
		codec.Bool(c, &m.requestsLease)
		codec.Int(c, &m.ceiling)
	case raftpb.MsgTimeoutNow:
		codec.Int(c, &m.ceiling)
	case raftpb.MsgSnap:
		if c.Decoding() {
			m.Snapshot = new(raftpb.Snapshot)
		}
		codeSnapshotMetadata(c, &m.Snapshot.Metadata)
	default:
		c.Fail()
	}
}

// codeEntries codes consecutive entries that follow previousIndex.
func codeEntries(c *codec.Codec, previousIndex uint64, entries *[]raftpb.Entry) {
	codec.Slice(c, entries, func(c *codec.Codec, entry *raftpb.Entry) {
		codec.Uint(c, &entry.Term)
		codec.Int(c, &entry.Type)
		codec.Bytes(c, &entry.Data)
	})
	if c.Decoding() {
		for i := range *entries {
			(*entries)[i].Index = previousIndex + 1 + uint64(i)
		}
	}
}

func codeSnapshotMetadata(c *codec.Codec, metadata *raftpb.SnapshotMetadata) {
	codec.Uint(c, &metadata.Index)
	codec.Uint(c, &metadata.Term)
	codec.Slice(c, &metadata.ConfState.Voters, codec.Uint)
	codec.Slice(c, &metadata.ConfState.Learners, codec.Uint)
}

// commitNotice tells a follower that the entry at index, of the given term, is committed. Unlike an
// empty append, it has no response.
type commitNotice struct{ term, index uint64 }

func (*commitNotice) getKind() messageKind { return kindCommitNotice }

func (n *commitNotice) Code(c *codec.Codec) {
	codec.Uint(c, &n.term)
	codec.Uint(c, &n.index)
}

// leaseGrant grants or renews a follower lease.
type leaseGrant struct {
	term uint64
	// proposed is the closed timestamp of the leader's last entry, and published that of its last released one.
	proposed, published shipping.ClosedTimestamp
}

func (*leaseGrant) getKind() messageKind { return kindLeaseGrant }

func (g *leaseGrant) Code(c *codec.Codec) {
	codec.Uint(c, &g.term)
	g.proposed.Code(c)
	g.published.Code(c)
}

type entryBatch struct{ shipping.EntryBatch }

func (b *entryBatch) getKind() messageKind {
	if b.IsDeferred {
		return kindDeferredEntryBatch
	}
	return kindEntryBatch
}

type subscription struct{ shipping.Subscription }

func (*subscription) getKind() messageKind { return kindSubscription }

// copyStateRequest is sent by a witness, or a former one, to the nodes whose progress releases its entries.
// A recovered member sends it too (outside_copies.go).
type copyStateRequest struct{}

func (*copyStateRequest) getKind() messageKind { return kindCopyStateRequest }

func (*copyStateRequest) Code(*codec.Codec) {}

// copyState describes the sender's replica and witnessed log of a group.
type copyState struct {
	// checkpointIndex is durable, and zero except on a standby. witnessedClosed is what it reports as a witness.
	checkpointIndex uint64
	witnessedClosed hlc.Timestamp
	// committed has the highest index and the highest term that either copy knows to be committed.
	committed logEnd
}

func (*copyState) getKind() messageKind { return kindCopyState }

func (r *copyState) Code(c *codec.Codec) {
	codec.Uint(c, &r.checkpointIndex)
	codec.Int(c, &r.witnessedClosed)
	codec.Uint(c, &r.committed.term)
	codec.Uint(c, &r.committed.index)
}

// membershipProbe is sent to the voters by a member that no leader contacts.
type membershipProbe struct {
	member uint64
	// includedAt is a committed index whose configuration includes member, or zero to ask to join.
	includedAt uint64
}

func (*membershipProbe) getKind() messageKind { return kindMembershipProbe }

func (p *membershipProbe) Code(c *codec.Codec) {
	codec.Uint(c, &p.member)
	codec.Uint(c, &p.includedAt)
}

// removal answers the presence of a member that a committed entry has removed.
type removal struct{ member uint64 }

func (*removal) getKind() messageKind { return kindRemoval }

func (r *removal) Code(c *codec.Codec) { codec.Uint(c, &r.member) }

// lagReport gives the global leader a replica's delay from proposal to apply.
type lagReport struct{ lag time.Duration }

func (*lagReport) getKind() messageKind { return kindLagReport }

func (r *lagReport) Code(c *codec.Codec) { codec.Int(c, &r.lag) }

// diskCheckResult tells a process whether its disk is older than the sender remembers (S12).
type diskCheckResult struct {
	process        uint32
	isRolledBack   bool
	isProofRefuted bool // the sender has confirmed a process of another copy of the disk
	needsReply     bool // the sender waits for the recipient's check result
	needsObserver  bool // the recipient must save the sender's progress
}

func (*diskCheckResult) getKind() messageKind { return kindDiskCheckResult }

func (v *diskCheckResult) Code(c *codec.Codec) {
	codec.Uint(c, &v.process)
	codec.Bool(c, &v.isRolledBack)
	codec.Bool(c, &v.isProofRefuted)
	codec.Bool(c, &v.needsReply)
	codec.Bool(c, &v.needsObserver)
}

// logEndRequest is sent by a recovered member that is not yet verified.
type logEndRequest struct {
	verifiedProcesses []uint32 // from Manager.listVerifiedProcesses
}

func (*logEndRequest) getKind() messageKind { return kindLogEndRequest }

func (r *logEndRequest) Code(c *codec.Codec) { codec.Slice(c, &r.verifiedProcesses, codec.Uint) }

// logEndReply describes the sender's Raft log; it is zero if there is none.
type logEndReply struct {
	logEnd
	// isComplete states that the log has every entry that committed before the requester restarted.
	isComplete bool
	voters     voterReport
}

func (*logEndReply) getKind() messageKind { return kindLogEndReply }

func (r *logEndReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.term)
	codec.Uint(c, &r.index)
	codec.Bool(c, &r.isComplete)
	r.voters.Code(c)
}
