package schema

import (
	"encoding/binary"
	"slices"

	"regionsql/internal/kvkey"
)

// CurrentEvaluationVersion must increase in each release that changes the result of an immutable expression.
// That release must also ignore the Index.UpgradedHomes of its predecessors.
const CurrentEvaluationVersion = 1

// IsOutdated reports whether the entries of x depend on expressions that an earlier release evaluated.
func (x *Index) IsOutdated() bool {
	isExpression := func(column IndexColumn) bool { return column.Expression != "" }
	return x.EvaluationVersion < CurrentEvaluationVersion &&
		(x.Predicate != "" || slices.ContainsFunc(x.Columns, isExpression))
}

// MarkUpToDate records that this release has computed all entries of x.
func (x *Index) MarkUpToDate() {
	if x.IsOutdated() {
		x.EvaluationVersion, x.UpgradedHomes = CurrentEvaluationVersion, nil
	}
}

// HasOutdatedIndexes reports whether IsOutdated holds for any index.
func (c *Catalog) HasOutdatedIndexes() bool { return len(c.outdatedIndexes) > 0 }

// FindOutdatedIndex returns the index of key if it is outdated in the home of key, and otherwise nil.
func (c *Catalog) FindOutdatedIndex(key []byte) *Index {
	index := c.outdatedIndexes[getStorageID(key)]
	if index == nil || slices.Contains(index.UpgradedHomes, kvkey.GetPartition(key).Home) {
		return nil
	}
	return index
}

func getStorageID(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[kvkey.KeyspacePrefixLength:kvkey.IndexPrefixLength])
}
