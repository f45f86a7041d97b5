package topology

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/kvkey"
)

// taggedRecord is a record preceded by its kind.
type taggedRecord struct{ record Record }

func (t *taggedRecord) Code(c *codec.Codec) { codeRecord(c, &t.record) }

func codeRecord(c *codec.Codec, record *Record) {
	var kind recordKind
	if !c.Decoding() {
		kind = (*record).getKind()
	}
	codec.Uint(c, &kind)
	switch {
	case !c.Decoding():
	case kind == kindNode:
		*record = new(Node)
	case kind == kindGroupV1:
		group := &Group{ExportState: Unexported}
		group.codeV1(c)
		*record = group
		return
	case kind == kindGroup:
		*record = new(Group)
	case kind == kindPartition:
		*record = new(Partition)
	case kind == kindRegion:
		*record = new(Region)
	case kind == kindGroupFence:
		*record = new(GroupFence)
	case kind == kindExportPolicy:
		*record = new(ExportPolicy)
	case kind == kindRecoveryPoint:
		*record = new(RecoveryPoint)
	case kind == kindClusterVersion:
		*record = new(ClusterVersion)
	default:
		c.Fail()
		*record = new(Node)
	}
	(*record).Code(c)
}

// Code implements codec.Message.
func (t *Topology) Code(c *codec.Codec) {
	if c.Decoding() {
		*t = Topology{}
	}
	initialRegions := t.GetInitialRegions()
	codec.Slice(c, &initialRegions, codec.String)
	codec.Int(c, &t.VoterCount)
	records := t.ListRecords()
	codec.Slice(c, &records, codeRecord)
	if c.Decoding() {
		t.Regions = initialRegions
		*t = *t.Merge(records...)
	}
}

// Code implements codec.Message.
func (n *Node) Code(c *codec.Codec) {
	codec.Uint(c, &n.ID)
	codec.Uint(c, &n.Version)
	codec.Uint(c, &n.Region)
	codec.String(c, &n.Zone)
	codec.String(c, &n.Address)
	codec.String(c, &n.State)
	codec.Int(c, &n.StateTime)
}

// Code implements codec.Message.
func (g *Group) Code(c *codec.Codec) {
	g.codeV1(c)
	codec.Slice(c, &g.Standbys, codec.Uint)
	codec.Slice(c, &g.Witnesses, codec.Uint)
	codec.Uint(c, &g.ExportState)
}

func (g *Group) codeV1(c *codec.Codec) {
	codec.Uint(c, &g.ID)
	codec.Uint(c, &g.Version)
	codePartitionID(c, &g.Partition)
	codec.Slice(c, &g.Voters, codec.Uint)
	codec.Slice(c, &g.ReadReplicas, codec.Uint)
	codec.Slice(c, &g.InitialMembers, codec.Uint)
	codec.Bool(c, &g.OwnsPartitionInitially)
}

// Code implements codec.Message.
func (p *Partition) Code(c *codec.Codec) {
	codePartitionID(c, &p.ID)
	codec.Uint(c, &p.Version)
	codec.Messages(c, &p.Entries)
	codec.Messages(c, &p.Moves)
}

// Code implements codec.Message.
func (e *DirectoryEntry) Code(c *codec.Codec) {
	e.Span.Code(c)
	codec.Uint(c, &e.Group)
}

// Code implements codec.Message.
func (m *Move) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	m.Span.Code(c)
	codec.Uint(c, &m.Source)
	codec.Uint(c, &m.Target)
}

func codePartitionID(c *codec.Codec, partition *kvkey.Partition) {
	codec.Uint(c, &partition.Home)
	codec.Uint(c, &partition.Class)
}
