package dml

import (
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// ListSortedIndexes returns the indexes that a job of any release may build from sorted entries for source.Change, and whose
// writers therefore keep a deletion log (S32). That is all of its new indexes, or none.
func ListSortedIndexes(source *schema.Table, regions []string) []*table.Index {
	return listSortedIndexes(source, regions, len(schema.ListRegionNames(regions)) > 1)
}

// CanSortEntries reports whether the job of source.Change builds ListSortedIndexes from sorted entries. Unlike in release
// 0.4.0, the result is the same for any number of regions, because that can change while the job runs.
func CanSortEntries(source *schema.Table, regions []string) bool {
	return len(listSortedIndexes(source, regions, true)) > 0
}

func listSortedIndexes(source *schema.Table, regions []string, hasSeveralRegions bool) (indexes []*table.Index) {
	change := source.Change
	if change == nil || len(change.Fill) > 0 || source.Locality.Kind == schema.Global {
		return nil
	}
	for i, index := range table.NewLayout(change.Target, regions).Indexes {
		if source.HasStorage(index.StorageID) {
			continue
		}
		needsOtherHomes := index.Unique && index.SpansHomes && hasSeveralRegions && !isUniqueWithinHome(source, change.Target.Indexes[i])
		if index.IsPrimary() || needsOtherHomes {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// DeriveEntries is Backfill for a change with ListSortedIndexes, but passes the entries to add instead of writing them.
// It passes a row that needs an entry record to deferRow instead.
func DeriveEntries(
	environment *plan.Environment, c *exec.Context, source *schema.Table, rows []kv.Pair,
	add func(sourceKey, key []byte, value kvrow.Row, isUnique bool), deferRow func(sourceKey []byte),
) error {
	b, err := newBackfillWriter(environment, c, source)
	if err != nil {
		return err
	}
	defer restrictBackfill(environment, c, source)()
	decoder := b.layout.Primary().NewDecoder(b.rebuild.readOrdinals)
	for _, pair := range rows {
		if err := decoder.Decode(pair.Key, pair.Row, b.oldRow); err != nil {
			return err
		}
		stepCount := b.state.MutableStepCount
		_, entries, err := b.buildTargetEntries(b.oldRow, kvkey.GetPartition(pair.Key).Home, true)
		if err != nil {
			return err
		} else if b.state.MutableStepCount != stepCount && b.usesEntryRecords() {
			entries = nil
			deferRow(pair.Key)
		}
		for _, entry := range entries {
			add(pair.Key, entry.key, entry.value, entry.uniqueValues != nil)
		}
		b.rebuildMemory.bytes.Reset()
		b.rebuildMemory.entries.Reset()
	}
	return nil
}

// logDeletions records the old entries of row, whether or not the index has them yet.
func (b *batch) logDeletions(row *rebuiltRow) (err error) {
	for i := 0; i < len(row.oldEntries) && b.rebuild.logsDeletions && err == nil; i++ {
		b.otherKey = kvkey.AppendDeletionLogKey(b.otherKey[:0], row.oldEntries[i].key)
		err = b.state.Txn.Put(b.otherKey, kvrow.NewRow(nil), kvrow.AllColumns)
	}
	return err
}
