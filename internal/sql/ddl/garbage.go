package ddl

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	garbageKind = "garbage collection"
	// garbageDelay outlasts the commits that were decided before their storage was dropped.
	garbageDelay             = time.Minute
	maxConcurrentCollections = 16
)

func listSequenceStorage(relation *schema.Table) [][]byte {
	return append(slices.Concat(table.ListSequenceKeys(relation.Sequence), table.ListLimitKeys(relation.OID)), table.GetOverflowKey(relation.OID))
}

// ListStorage returns the index prefixes and the sequence keys of relation, which may be nil.
func ListStorage(relation *schema.Table, regions []string) (storage [][]byte) {
	for _, version := range listVersions(relation) {
		if version.Sequence != nil {
			storage = append(storage, listSequenceStorage(version)...)
		}
		for _, index := range dml.ListSortedIndexes(version, regions) {
			for _, span := range index.ListSpans() {
				storage = append(storage, kvkey.AppendDeletionLogKey(nil, span.Start))
			}
		}
		storage = append(storage, dml.ListEntryRecordPrefixes(version, regions)...)
		for _, index := range table.NewLayout(version, regions).Indexes {
			for _, span := range index.ListSpans() {
				storage = append(storage, span.Start)
			}
			if index.HasSerialRecord() {
				storage = append(storage, index.AppendSerialPrefix(nil))
			}
		}
	}
	return storage
}

// DiscardStorage creates the job that reclaims storage, from ListStorage, which nothing uses once txn commits.
func DiscardStorage(txn kv.Txn, storage [][]byte, owner schema.OID, description string) error {
	return jobs.Enqueue(txn, jobs.Definition{
		ID: schema.NewRandomID(), Kind: garbageKind, Description: description, Owner: owner,
		Payload: &jobspb.Storage{Keys: storage}, Delay: garbageDelay, IsIrreversible: true,
	})
}

// saveEdits is saveAndDiscard, but also fails the job of each schema.Change that editor has removed.
func (m *Manager) saveEdits(ctx context.Context, txn kv.Txn, base *schema.Catalog, editor *schema.Editor) error {
	for _, oid := range editor.ListChanged() {
		if old := base.GetTable(oid); old != nil && old.Change != nil && findChange(editor.Catalog, oid, old.Change.ID) == nil {
			if err := jobs.Fail(ctx, txn, old.Change.ID, errConcurrentChange); err != nil {
				return err
			}
		}
	}
	return m.saveAndDiscard(ctx, txn, base, editor)
}

// saveAndDiscard saves editor, and discards the storage that it no longer refers to.
func (m *Manager) saveAndDiscard(ctx context.Context, txn kv.Txn, base *schema.Catalog, editor *schema.Editor) error {
	var kept [][]byte
	for _, oid := range editor.ListChanged() {
		kept = append(kept, ListStorage(editor.GetTable(oid), m.getRegions(base))...)
	}
	slices.SortFunc(kept, bytes.Compare)
	for _, oid := range editor.ListChanged() {
		old := base.GetTable(oid)
		garbage := slices.DeleteFunc(ListStorage(old, m.getRegions(base)), func(storage []byte) bool {
			_, isKept := slices.BinarySearchFunc(kept, storage, bytes.Compare)
			return isKept
		})
		if len(garbage) > 0 {
			if err := DiscardStorage(txn, garbage, old.Owner, "unused storage of "+base.GetFullName(old)); err != nil {
				return err
			}
		}
	}
	if err := table.NarrowLimits(ctx, txn, base, editor.Catalog, editor.ListChanged()); err != nil {
		return err
	}
	return editor.Save(txn)
}

func (m *Manager) collectGarbage(ctx context.Context, job *jobs.Execution) error {
	var storage jobspb.Storage
	if err := job.DecodePayload(&storage); err != nil {
		return err
	}
	var keys [][]byte
	for _, prefixOrKey := range storage.Keys {
		if len(prefixOrKey) > kvkey.IndexPrefixLength {
			keys = append(keys, prefixOrKey)
		} else if err := m.store.ClearIndex(ctx, prefixOrKey); err != nil {
			return err
		}
	}
	retainedKeys, err := m.deleteUnusedFills(ctx)
	if err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return retainedKeys[string(key)] })
	return job.CommitAndFinish(ctx, func(txn kv.Txn) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = txn.Delete(keys[i])
		}
		return err
	})
}
