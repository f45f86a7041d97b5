package changelog

import (
	"encoding/binary"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// FeedSpan holds one global row for each feed. Its columns from FirstOwnerColumn on belong to package feed.
var FeedSpan = kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.FeedKeyspace, 1))

// The columns of a row of FeedSpan. One without confirmedColumn demands nothing.
const (
	confirmedColumn kvrow.ColumnID = iota + 1
	homesColumn
	includesIndexesColumn
	FirstOwnerColumn
)

// HomeSet has bit n set for the home n. The zero value stands for all homes.
type HomeSet uint64

// NewHomeSet returns the set of homes, or of all if homes is empty.
func NewHomeSet(homes []clusterid.RegionID) (set HomeSet) {
	for _, home := range homes {
		set |= 1 << home
	}
	return set
}

// Contains reports whether s has home.
func (s HomeSet) Contains(home clusterid.RegionID) bool { return s == 0 || s&(1<<home) != 0 }

// Demand is what feeds need of a log. The zero value needs nothing.
type Demand struct {
	// Confirmed is the timestamp above which all changes are needed.
	Confirmed hlc.Timestamp
	// IncludesIndexes is set if the entries of secondary indexes are needed too.
	IncludesIndexes bool
}

// NewFeedRow starts the row of a feed that needs the changes of homes, and those of the global group.
func NewFeedRow(demand Demand, homes HomeSet) kvrow.Row {
	row := kvrow.NewRow(nil)
	if demand.Confirmed == 0 {
		return row
	}
	row = row.AppendInt(confirmedColumn, int64(demand.Confirmed)).AppendInt(homesColumn, int64(homes))
	if demand.IncludesIndexes {
		row = row.AppendInt(includesIndexesColumn, 1)
	}
	return row
}

// SumDemands returns what the rows of FeedSpan need of a group in home.
func SumDemands(feeds []kv.Pair, home clusterid.RegionID) (sum Demand) {
	for _, pair := range feeds {
		confirmed, isValid := pair.Row.GetInt(confirmedColumn)
		homes, _ := pair.Row.GetInt(homesColumn)
		if !isValid || home != clusterid.GlobalHome && !HomeSet(homes).Contains(home) {
			continue
		}
		if sum.Confirmed == 0 || hlc.Timestamp(confirmed) < sum.Confirmed {
			sum.Confirmed = hlc.Timestamp(confirmed)
		}
		_, includesIndexes := pair.Row.GetInt(includesIndexesColumn)
		sum.IncludesIndexes = sum.IncludesIndexes || includesIndexes
	}
	return sum
}

// IndexID is the keyspace and the index of a key, which are the same in every home.
type IndexID uint64

// NewIndexID returns the IndexID of the keys that have keyspace and index.
func NewIndexID(keyspace, index uint32) IndexID { return IndexID(keyspace)<<32 | IndexID(index) }

// GetIndexID returns the IndexID of key.
func GetIndexID(key []byte) IndexID {
	return IndexID(binary.BigEndian.Uint64(key[kvkey.IndexPrefixLength-8:]))
}

// GetOperationIndex returns the index that has the operation records of id.
func (id IndexID) GetOperationIndex() IndexID {
	return NewIndexID(uint32(id>>32), kvkey.OperationIndex)
}

// IndexSet is immutable.
type IndexSet map[IndexID]bool

// GetMode returns the mode of key. An index that secondaryIndexes lacks counts as primary, so that set may be outdated.
func (d Demand) GetMode(key []byte, secondaryIndexes IndexSet) Mode {
	switch {
	case kvkey.GetPartition(key).Home == internalHome, FeedSpan.Contains(key):
		return Skipped
	case kvkey.IsOperationRecord(key):
		return NewRowOnly
	case !secondaryIndexes[GetIndexID(key)]:
		return BothRows
	case d.IncludesIndexes:
		return NewRowOnly
	}
	return Skipped
}
