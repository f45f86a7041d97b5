package topology

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Record is a *Node, *Group, *Partition, *Region, *GroupFence, *ExportPolicy, *RecoveryPoint or *ClusterVersion:
// one row of kvkey.TopologyKeyspace.
//
// Each change raises a record's version by one, and no record is ever deleted, so views from any
// sources combine by keeping the higher version. The records that a cluster is initialized with
// have version 0 and no row; every node receives them when it joins.
type Record interface {
	codec.Message
	GetKey() []byte
	GetVersion() uint64
	getKind() recordKind
	mergeInto(t *Topology) (isNewer bool)
}

type recordKind uint8

const (
	kindNode recordKind = iota + 1
	// kindGroupV1 is a Group without Standbys and Witnesses, as format versions 1 to 4 store it. It is only decoded.
	kindGroupV1
	kindPartition
	kindRegion
	kindGroupFence
	kindGroup
	kindExportPolicy
	kindRecoveryPoint
	kindClusterVersion
)

const recordColumn kvrow.ColumnID = 1

// RecordSpan contains the keys of all records.
var RecordSpan = kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.TopologyKeyspace, 1))

func makeKey(kind recordKind, id uint32) []byte {
	return binary.BigEndian.AppendUint32(append(bytes.Clone(RecordSpan.Start), byte(kind)), id)
}

func (n *Node) GetKey() []byte { return makeKey(kindNode, uint32(n.ID)) }

// GetKey is the same for both encodings, so that a new version replaces the row of an earlier release.
func (g *Group) GetKey() []byte { return makeKey(kindGroupV1, uint32(g.ID)) }
func (p *Partition) GetKey() []byte {
	return makeKey(kindPartition, uint32(p.ID.Home)<<8|uint32(p.ID.Class))
}

func (n *Node) GetVersion() uint64      { return n.Version }
func (g *Group) GetVersion() uint64     { return g.Version }
func (p *Partition) GetVersion() uint64 { return p.Version }

func (*Node) getKind() recordKind      { return kindNode }
func (*Group) getKind() recordKind     { return kindGroup }
func (*Partition) getKind() recordKind { return kindPartition }

func (n *Node) mergeInto(t *Topology) bool      { return putIfNewer(t.Nodes, n.ID, n) }
func (g *Group) mergeInto(t *Topology) bool     { return putIfNewer(t.Groups, g.ID, g) }
func (p *Partition) mergeInto(t *Topology) bool { return putIfNewer(t.Partitions, p.ID, p) }

func putIfNewer[K comparable, R Record](records map[K]R, id K, record R) bool {
	if known, exists := records[id]; exists && known.GetVersion() >= record.GetVersion() {
		return false
	}
	records[id] = record
	return true
}

// Merge returns t with those of records that are newer than its own, or t itself if none is.
func (t *Topology) Merge(records ...Record) *Topology {
	merged := &Topology{
		Regions: t.Regions, VoterCount: t.VoterCount,
		Nodes:      maps.Collect(maps.All(t.Nodes)),
		Groups:     maps.Collect(maps.All(t.Groups)),
		Partitions: maps.Collect(maps.All(t.Partitions)),

		changedRegions:   maps.Collect(maps.All(t.changedRegions)),
		addedRegionCount: t.addedRegionCount,
		fences:           maps.Collect(maps.All(t.fences)),
		exportPolicies:   maps.Collect(maps.All(t.exportPolicies)),
		recoveryPoints:   maps.Collect(maps.All(t.recoveryPoints)),
		clusterVersion:   t.clusterVersion,
	}
	changed := false
	for _, record := range records {
		changed = record.mergeInto(merged) || changed
	}
	if !changed {
		return t
	}
	merged.buildDirectory(t.handedOver)
	return merged
}

// ListRecords returns all records, in no particular order.
func (t *Topology) ListRecords() (records []Record) {
	for _, node := range t.Nodes {
		records = append(records, node)
	}
	for _, group := range t.Groups {
		records = append(records, group)
	}
	for _, partition := range t.Partitions {
		records = append(records, partition)
	}
	for _, region := range t.changedRegions {
		records = append(records, region)
	}
	for _, fence := range t.fences {
		records = append(records, fence)
	}
	for _, policy := range t.exportPolicies {
		records = append(records, policy)
	}
	for _, point := range t.recoveryPoints {
		records = append(records, point)
	}
	if t.clusterVersion != nil {
		records = append(records, t.clusterVersion)
	}
	return records
}

// Edit returns a copy of n with the next version.
func (n *Node) Edit() *Node {
	next := *n
	next.Version++
	return &next
}

// Edit returns a copy of g with the next version.
func (g *Group) Edit() *Group {
	next := *g
	next.Version, next.Voters, next.ReadReplicas = g.Version+1, slices.Clone(g.Voters), slices.Clone(g.ReadReplicas)
	next.Standbys, next.Witnesses = slices.Clone(g.Standbys), slices.Clone(g.Witnesses)
	return &next
}

// Edit returns a copy of p with the next version.
func (p *Partition) Edit() *Partition {
	return &Partition{ID: p.ID, Version: p.Version + 1, Entries: slices.Clone(p.Entries), Moves: slices.Clone(p.Moves)}
}

// EncodeRow returns the row that stores record.
func EncodeRow(record Record) kvrow.Row {
	return kvrow.NewRow(nil).AppendBytes(recordColumn, codec.Append(nil, &taggedRecord{record}))
}

// DecodeRow is the inverse of EncodeRow.
func DecodeRow(row kvrow.Row) (Record, error) {
	var tagged taggedRecord
	fields := row.Fields()
	fields.Next()
	if err := codec.Decode(fields.Bytes, &tagged); err != nil {
		return nil, fmt.Errorf("decode a topology record: %w", err)
	}
	return tagged.record, nil
}
