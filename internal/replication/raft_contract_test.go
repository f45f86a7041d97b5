package replication

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/testutil"
)

// These tests pin the behaviour of the Raft library that journal/design/dependency-contracts.md relies on.

// libraryCluster runs three Raft instances without a Manager, and passes each message through raftMessage.Code.
type libraryCluster struct {
	t        *testing.T
	logs     map[uint64]*raftLog
	nodes    map[uint64]*raft.RawNode
	isolated uint64
	sent     []raftpb.Message
}

// startLibraryCluster elects member 1.
func startLibraryCluster(t *testing.T) *libraryCluster {
	c, voters := &libraryCluster{t: t, logs: map[uint64]*raftLog{}, nodes: map[uint64]*raft.RawNode{}}, []uint64{1, 2, 3}
	for _, id := range voters {
		c.logs[id] = newRaftLog(&baseRecord{
			member: id, hardState: raftpb.HardState{Term: 1, Commit: 1},
			base: raftpb.SnapshotMetadata{Index: 1, Term: 1, ConfState: raftpb.ConfState{Voters: voters}},
		})
		c.nodes[id] = newRawNode(c.logs[id], slog.New(slog.DiscardHandler))
	}
	testutil.RequireNoError(t, c.nodes[1].Campaign())
	c.deliverMessages()
	return c
}

func (c *libraryCluster) deliverMessages() {
	for isIdle := false; !isIdle; {
		isIdle = true
		for id, node := range c.nodes {
			for ; node.HasReady(); isIdle = false {
				for _, message := range node.Ready().Messages {
					c.deliverMessage(id, message)
				}
			}
		}
	}
}

func (c *libraryCluster) deliverMessage(from uint64, message raftpb.Message) {
	switch {
	case message.To == raft.LocalAppendThread:
		testutil.RequireNoError(c.t, c.logs[from].Append(message.Entries))
	case message.To == raft.LocalApplyThread:
		c.logs[from].committedIndex = message.Entries[len(message.Entries)-1].Index
	case message.To == from:
		testutil.RequireNoError(c.t, c.nodes[from].Step(message))
	default:
		c.sent = append(c.sent, message)
		c.checkEncoding(message)
		// member.receiveBase handles a MsgSnap without the library.
		if from != c.isolated && message.To != c.isolated && message.Type != raftpb.MsgSnap {
			testutil.RequireNoError(c.t, c.nodes[message.To].Step(message))
		}
	}
	for _, response := range message.Responses {
		c.deliverMessage(from, response)
	}
}

func (c *libraryCluster) checkEncoding(message raftpb.Message) {
	var decoded raftMessage
	testutil.RequireNoError(c.t, codec.Decode(codec.Append(nil, &raftMessage{Message: message}), &decoded))
	actual, _ := decoded.Marshal()
	if expected, err := message.Marshal(); err != nil || !bytes.Equal(actual, expected) {
		c.t.Errorf("decoded %+v, expected %+v", decoded.Message, message)
	}
}

func TestEncodingKeepsEveryFieldThatTheLibrarySends(t *testing.T) {
	c := startLibraryCluster(t)
	c.isolated = 3
	testutil.RequireNoError(t, c.nodes[1].Propose([]byte("entry")))
	c.deliverMessages()
	c.nodes[1].TransferLeader(2)
	c.deliverMessages()
	c.logs[2].compact(3, 3)
	c.isolated = 0
	c.nodes[2].Tick()
	c.deliverMessages()
	for _, expected := range []raftpb.MessageType{
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgApp, raftpb.MsgAppResp,
		raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow, raftpb.MsgSnap,
	} {
		if !slices.ContainsFunc(c.sent, func(message raftpb.Message) bool { return message.Type == expected }) {
			t.Errorf("the library sent no %v", expected)
		}
	}
	for _, message := range c.sent {
		if message.Type == raftpb.MsgVote && (string(message.Context) == transferContext) != (message.From == 2) {
			t.Errorf("member %d campaigned with the context %q, expected %q only from member 2", message.From, message.Context, transferContext)
		}
	}
}

func TestHeartbeatWithoutASenderOnlyCommits(t *testing.T) {
	c := startLibraryCluster(t)
	c.isolated = 2
	node, before := c.nodes[2], c.nodes[2].BasicStatus()
	testutil.RequireNoError(t, node.Step(raftpb.Message{
		Type: raftpb.MsgApp, From: 1, Term: before.Term, LogTerm: before.Term, Index: before.Commit,
		Entries: []raftpb.Entry{{Term: before.Term, Index: before.Commit + 1}},
	}))
	testutil.RequireNoError(t, node.Campaign())
	c.deliverMessages()
	testutil.RequireNoError(t, node.Step(raftpb.Message{Type: raftpb.MsgHeartbeat, Term: before.Term, Commit: before.Commit + 1}))
	c.deliverMessages()
	before.Commit++
	if after := node.BasicStatus(); after.HardState != before.HardState || after.Lead != raft.None {
		t.Errorf("got %+v, expected %+v without a leader", after, before.HardState)
	}
}

// leadership.convergeMembership counts one entry for each proposal, and proposes again once that has committed.
func TestRefusedMembershipChangeBecomesAnEmptyEntry(t *testing.T) {
	c := startLibraryCluster(t)
	previousIndex := c.logs[1].getLastIndex()
	for _, learner := range []uint64{4, 5} {
		testutil.RequireNoError(t, c.nodes[1].ProposeConfChange(raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode, NodeID: learner}))
	}
	c.deliverMessages()
	if entries := c.logs[1].getCommittedAfter(previousIndex); len(entries) != 2 || entries[1].Type != raftpb.EntryNormal || entries[1].Data != nil {
		t.Errorf("got the entries %+v, expected a membership change and an empty entry", entries)
	}
}

// A member gets MsgStorageAppendResp before its sync, so it can apply and store an entry that its log then loses.
func TestFollowerRestartsWithAStoreAheadOfItsLog(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		member, node := c.getMemberID(3, regionalGroup), c.nodes[3]
		node.syncDelay.Store(int64(2 * time.Second))
		c.write(regionalGroup, 3, 10)
		c.waitForReplicas(regionalGroup, 3)
		c.requireNoError(node.engine.Flush())
		c.reboot(3)
		node.syncDelay.Store(0)
		c.isolate(3)
		c.start(3)
		c.inspectGroup(3, regionalGroup, func(g *Group) {
			if lastIndex := g.member.log.getLastIndex(); lastIndex >= g.appliedIndex {
				t.Errorf("the log ends at %d, expected less than the applied index %d", lastIndex, g.appliedIndex)
			}
		})
		c.network.Heal()
		time.Sleep(diskCheckTimeout)
		c.crash(1)
		c.write(regionalGroup, 1, 10)
		c.waitForReplicas(regionalGroup, 2, 3)
		if c.getMemberID(3, regionalGroup) != member {
			t.Error("node 3 changed its Raft identity")
		}
	})
}
