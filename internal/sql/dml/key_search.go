package dml

import (
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// keySearch finds the row of each of KeyedChanges. It does not assume that a child is in its parent's region, or that the
// table has an index on the key.
type keySearch struct {
	modification *modification
	// ordinals are those of the key in the named table.
	ordinals         []int
	allowsDuplicates bool
	// routed is nil unless the table is partitioned. partitions is nil unless the key determines the partition.
	routed     *routedModification
	partitions *partitionSearch
}

// foundRow is a locked row.
type foundRow struct {
	table   schema.OID
	decoder *table.Decoder
	key     []byte
	stored  kvrow.Row
}

func (k *keySearch) compileRouting(scope *plan.Scope, routed routedModification) (err error) {
	k.routed = &routed
	r, isOutsideKey := routed.router, func(ordinal int) bool { return !slices.Contains(k.ordinals, ordinal) }
	for _, l := range r.leaves {
		if slices.ContainsFunc(r.parent.listReadOrdinals(r.rowSlot, l.condition), isOutsideKey) {
			return nil
		}
	}
	scope = scope.NewSibling()
	scope.AddRowAt(r.parent.table, r.parent.table.Name, r.rowSlot)
	k.partitions, err = r.compileSearch(scope, r.parent.table)
	return err
}

// storeRow passes row to the modification.
func (k *keySearch) storeRow(s *exec.State, row foundRow) error {
	if k.routed == nil {
		return row.decoder.Decode(row.key, row.stored, k.modification.getSlots(s, k.modification.firstSlot))
	}
	slots := k.routed.slots
	s.Slots[slots.Table], s.Slots[slots.Key], s.Slots[slots.Row] = types.NewInt(int64(row.table)), types.NewBytes(row.key), types.NewBytes(row.stored)
	return nil
}

// lockRows returns a different row for each of keys, or a zero one.
func (k *keySearch) lockRows(s *exec.State, keys [][]types.Value) (_ []foundRow, err error) {
	matcher := &keyMatcher{state: s, keys: keys, found: make([]foundRow, len(keys)), allowsDuplicates: k.allowsDuplicates}
	if k.routed == nil {
		err = matcher.searchTable(k.modification.writer, k.ordinals, exec.NewSlotRange(0, len(keys)))
	} else {
		err = k.searchPartitions(matcher)
	}
	return matcher.found, err
}

func (k *keySearch) searchPartitions(matcher *keyMatcher) error {
	s, r, indexesByLeaf := matcher.state, k.routed.router, map[*leaf][]int{}
	for index := 0; index < len(matcher.keys) && k.partitions != nil; index++ {
		for position, ordinal := range k.ordinals {
			s.Slots[r.rowSlot+ordinal] = matcher.keys[index][position]
		}
		l, err := k.partitions.findLeaf(s)
		if err != nil {
			return err
		}
		indexesByLeaf[l] = append(indexesByLeaf[l], index)
	}
	for _, l := range r.leaves {
		indexes, ordinals := indexesByLeaf[l], make([]int, len(k.ordinals))
		if k.partitions == nil {
			indexes = exec.NewSlotRange(0, len(matcher.keys))
		}
		for position, ordinal := range k.ordinals {
			ordinals[position] = l.ordinals[ordinal]
		}
		if err := matcher.searchTable(l.writer, ordinals, indexes); err != nil {
			return err
		}
	}
	return nil
}

// keyMatcher assigns rows to keys.
type keyMatcher struct {
	state *exec.State
	// keys and found are parallel.
	keys             [][]types.Value
	found            []foundRow
	allowsDuplicates bool
}

// searchTable locks the rows of w that have, in the columns at ordinals, the keys at indexes.
func (m *keyMatcher) searchTable(w *writer, ordinals, indexes []int) (err error) {
	if m.allowsDuplicates {
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return m.found[index].key != nil })
	}
	if len(indexes) == 0 {
		return nil
	}
	keys := make([][]types.Value, len(indexes))
	for i, index := range indexes {
		keys[i] = m.keys[index]
	}
	var primaryKeys [][]byte
	primary := w.layout.Primary()
	prefix := newKeyPrefix(primary, ordinals)
	isPrimaryKey := len(prefix.positions) == len(ordinals) && len(ordinals) == len(primary.KeyColumns)
	if isPrimaryKey && (primary.SpansHomes || prefix.regionPosition >= 0 || len(w.layout.Homes) == 1) {
		primaryKeys, err = m.listPrimaryKeys(prefix, keys)
	} else {
		primaryKeys, err = m.scanPrimaryKeys(w, ordinals, keys)
	}
	if err != nil {
		return err
	}
	var locked keySet
	for i, key := range primaryKeys {
		if key == nil {
			continue
		} else if _, isNew := locked.add(key); !isNew {
			return errRowChangedTwice
		}
		indexes[len(locked.keys)-1] = indexes[i]
	}
	// Each row is as the search saw it: had it changed, taking the lock would have restarted the statement.
	rows, err := locked.fetch(m.state, 0, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait})
	decoder := primary.NewFullDecoder()
	for i := 0; i < len(rows) && err == nil; i++ {
		if found := &m.found[indexes[i]]; rows[i] != nil && found.key != nil {
			err = errAmbiguousKey
		} else if rows[i] != nil {
			*found = foundRow{w.table.OID, decoder, locked.keys[i], rows[i]}
		}
	}
	return err
}

var (
	errAmbiguousKey    = pgerror.New(pgerrcode.CardinalityViolation, "several rows have that key")
	errRowChangedTwice = pgerror.New(pgerrcode.CardinalityViolation, "several changes have the key of one row")
)

// listPrimaryKeys returns where the row of each of keys can be, or nil.
func (m *keyMatcher) listPrimaryKeys(prefix keyPrefix, keys [][]types.Value) ([][]byte, error) {
	s, primaryKeys := m.state, make([][]byte, len(keys))
	for i, values := range keys {
		if homes := prefix.listHomes(values); len(homes) > 0 {
			primaryKeys[i] = prefix.appendKey(nil, homes[s.FindNearestHome(homes)], values)
		}
	}
	if prefix.regionPosition >= 0 || len(prefix.index.Layout.Homes) == 1 {
		return primaryKeys, nil
	}
	err := prefix.index.FindHomes(s.Ctx, s.Txn, primaryKeys, kv.ReadOptions{})
	for i, key := range primaryKeys {
		if kvkey.GetPartition(key).Home == clusterid.GlobalHome {
			primaryKeys[i] = nil
		}
	}
	return primaryKeys, err
}

// scanPrimaryKeys is listPrimaryKeys for a key that is not the primary key.
func (m *keyMatcher) scanPrimaryKeys(w *writer, ordinals []int, keys [][]types.Value) ([][]byte, error) {
	b, primaryKeys, indexByKey := w.getBatch(m.state), make([][]byte, len(keys)), map[string]int{}
	var values []types.Value
	var buffer []byte
	for i := 0; i < len(keys) && !m.allowsDuplicates; i++ {
		buffer = appendGroupKeys(buffer[:0], keys[i])
		if indexByKey[string(buffer)] = i; len(indexByKey) <= i {
			return nil, errRowChangedTwice
		}
	}
	matchEqualKey := func(row []types.Value) error {
		values = appendProjection(values[:0], row, ordinals)
		buffer = appendGroupKeys(buffer[:0], values)
		if i, isListed := indexByKey[string(buffer)]; isListed && primaryKeys[i] != nil {
			return errAmbiguousKey
		} else if isListed {
			primaryKeys[i] = slices.Clone(b.getPrimaryKey(row))
		}
		return nil
	}
	remainingCount := len(keys)
	matchIdenticalKey := func(row []types.Value) error { // Some types have no equality.
		for i, key := range keys {
			isIdentical := primaryKeys[i] == nil
			for position := 0; position < len(key) && isIdentical; position++ {
				isIdentical = b.areIdentical(w.table.Columns[ordinals[position]].Type, row[ordinals[position]], key[position])
			}
			if isIdentical {
				primaryKeys[i], remainingCount = slices.Clone(b.getPrimaryKey(row)), remainingCount-1
				break
			}
		}
		if remainingCount == 0 {
			return errSearchComplete
		}
		return nil
	}
	visit := matchEqualKey
	if m.allowsDuplicates {
		visit = matchIdenticalKey
	}
	err := newChildSearch(&foreignKey{child: w, childOrdinals: ordinals}).visitCandidates(m.state, keys, visit)
	if errors.Is(err, errSearchComplete) {
		err = nil
	}
	return primaryKeys, err
}
