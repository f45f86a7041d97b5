package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// A frame of the write-ahead log is a sequence of records, each preceded by its kind.
type recordKind = byte

const (
	recordEntries recordKind = iota
	recordBase
	recordDiscard
	recordDisk
	recordProgress
	recordCeiling
	recordIncarnationHistory
	recordConfirmation
	recordLeaderCommit
)

var recordConstructors = [...]func() record{
	recordEntries:            func() record { return new(entriesRecord) },
	recordBase:               func() record { return new(baseRecord) },
	recordDiscard:            func() record { return new(discardRecord) },
	recordDisk:               func() record { return new(diskRecord) },
	recordProgress:           func() record { return new(progressRecord) },
	recordCeiling:            func() record { return new(ceilingRecord) },
	recordIncarnationHistory: func() record { return new(incarnationHistoryRecord) },
	recordConfirmation:       func() record { return new(confirmationRecord) },
	recordLeaderCommit:       func() record { return new(leaderCommitRecord) },
}

type record interface {
	codec.Message
	getKind() recordKind
}

func codeHardState(c *codec.Codec, state *raftpb.HardState) {
	codec.Uint(c, &state.Term)
	codec.Uint(c, &state.Vote)
	codec.Uint(c, &state.Commit)
}

// entriesRecord sets a group's hard state. Its entries, if any, replace those after previousIndex.
type entriesRecord struct {
	group         clusterid.GroupID
	hardState     raftpb.HardState
	previousIndex uint64
	entries       []raftpb.Entry
}

func (*entriesRecord) getKind() recordKind { return recordEntries }

func (r *entriesRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codeHardState(c, &r.hardState)
	codec.Uint(c, &r.previousIndex)
	codeEntries(c, r.previousIndex, &r.entries)
}

// baseRecord holds all of a raftLog except its entries. It is repeated before each truncation.
type baseRecord struct {
	group      clusterid.GroupID
	member     uint64
	hardState  raftpb.HardState
	base       raftpb.SnapshotMetadata
	stateIndex uint64
	// dropsEntries invalidates the entries of earlier records.
	dropsEntries bool
}

func (*baseRecord) getKind() recordKind { return recordBase }

func (r *baseRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.member)
	codeHardState(c, &r.hardState)
	codeSnapshotMetadata(c, &r.base)
	codec.Uint(c, &r.stateIndex)
	codec.Bool(c, &r.dropsEntries)
}

// discardRecord deletes a group's Raft state.
type discardRecord struct{ group clusterid.GroupID }

func (*discardRecord) getKind() recordKind { return recordDiscard }

func (r *discardRecord) Code(c *codec.Codec) { codec.Uint(c, &r.group) }

// diskRecord holds the persistent part of a diskIdentity. It is repeated before each truncation.
type diskRecord struct {
	node            clusterid.NodeID
	disk            uint32
	verifiedProcess uint64
	joinedGroups    []clusterid.GroupID
}

func (*diskRecord) getKind() recordKind { return recordDisk }

func (r *diskRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.node)
	codec.Uint(c, &r.disk)
	codec.Uint(c, &r.verifiedProcess)
	codec.Slice(c, &r.joinedGroups, codec.Uint)
}

// progressRecord holds what this node remembers of a peer's disk.
type progressRecord struct {
	node          clusterid.NodeID
	progress      diskProgress
	previousDisks []diskProgress
}

func (*progressRecord) getKind() recordKind { return recordProgress }

func (r *progressRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.node)
	r.progress.Code(c)
	codec.Messages(c, &r.previousDisks)
}

// ceilingRecord holds this node's timestamp ceiling (S24). It is repeated before each truncation.
type ceilingRecord struct{ ceiling hlc.Timestamp }

func (*ceilingRecord) getKind() recordKind { return recordCeiling }

func (r *ceilingRecord) Code(c *codec.Codec) { codec.Int(c, &r.ceiling) }
