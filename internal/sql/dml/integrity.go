package dml

import (
	"bytes"
	"fmt"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// IntegrityChecker compares stored entries of one table with its indexes and constraints, in one transaction. They
// can disagree only after rows were lost.
type IntegrityChecker struct {
	*writer
	environment *plan.Environment
	state       *exec.State
	decoder     *table.Decoder
	// RepairCount is the number of index entries that were written or deleted.
	RepairCount int
	// Violations describes each row that violates a constraint. Only the application can correct those.
	Violations []string
}

// NewIntegrityChecker returns a checker of target that uses c.Txn.
func NewIntegrityChecker(environment *plan.Environment, c *exec.Context, target *schema.Table) (*IntegrityChecker,
	error) {
	scope := plan.NewScope(environment)
	w, err := getWriter(scope, target)
	if err != nil {
		return nil, err
	}
	decoder := w.layout.Primary().NewFullDecoder()
	return &IntegrityChecker{writer: w, environment: environment, state: scope.NewState(c), decoder: decoder}, nil
}

// decodeRow returns the extended row of an entry of the primary index.
func (c *IntegrityChecker) decodeRow(pair kv.Pair) (row []types.Value, home kv.RegionID, err error) {
	row = c.allocateRow()
	if err := c.decoder.Decode(pair.Key, pair.Row, row); err != nil {
		return nil, 0, err
	}
	home, err = c.extendRow(c.state, row)
	return row, home, err
}

// storedRows holds rows by key. That of an absent key is nil.
type storedRows map[string]kv.Row

func (s storedRows) hasAny(keys [][]byte) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return s[string(key)] != nil })
}

func (c *IntegrityChecker) getRows(keys [][]byte) (storedRows, error) {
	rows, found := make([]kv.Row, len(keys)), storedRows{}
	err := c.state.Txn.Get(c.state.Ctx, keys, kv.ReadOptions{Columns: kv.AllColumns}, rows)
	for i, key := range keys {
		found[string(key)] = rows[i]
	}
	return found, err
}

func isSameEntry(stored, expected kv.Row) bool {
	return bytes.Equal(stored.RetainColumns(func(column kv.ColumnID) bool { return column != ownerColumn }), expected)
}

// repairEntry deletes key if value is nil.
func (c *IntegrityChecker) repairEntry(key []byte, value kv.Row) error {
	c.RepairCount++
	if value == nil {
		return c.state.Txn.Delete(key)
	}
	return c.state.Txn.Put(key, value, kv.AllColumns)
}

func (c *IntegrityChecker) addViolation(primaryKey []byte, format string, arguments ...any) {
	location := c.environment.Catalog.GetFullName(c.table)
	if c.layout.RegionOrdinal >= 0 {
		location += " in " + c.state.Regions[kv.GetPartition(primaryKey).Home-1]
	}
	values := c.layout.Primary().FormatKeyValues(&c.state.Env, primaryKey[kv.IndexPrefixLength:])
	c.Violations = append(c.Violations,
		fmt.Sprintf("Row (%s) of %s %s.", values, location, fmt.Sprintf(format, arguments...)))
}

// RepairStaleEntries deletes or corrects those of entries, of the secondary index at position, that their row does
// not have.
func (c *IntegrityChecker) RepairStaleEntries(position int, entries []kv.Pair) error {
	index, keyValues := &c.indexes[position], c.allocateRow()
	decoder, primaryKeys := index.NewDecoder(c.layout.ListPrimaryKeyOrdinals()), make([][]byte, len(entries))
	for i, entry := range entries {
		if err := decoder.Decode(entry.Key, entry.Row, keyValues); err != nil {
			return err
		}
		primaryKeys[i] = c.layout.Primary().AppendKey(nil, kv.GetPartition(entry.Key).Home, keyValues)
	}
	stored, err := c.getRows(primaryKeys)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = c.repairStaleEntry(index, entries[i], kv.Pair{Key: primaryKeys[i], Row: stored[string(primaryKeys[i])]})
	}
	return err
}

func (c *IntegrityChecker) repairStaleEntry(index *indexRule, entry, primary kv.Pair) error {
	if primary.Row == nil {
		return c.repairEntry(entry.Key, nil)
	}
	row, home, err := c.decodeRow(primary)
	if err != nil {
		return err
	}
	if !index.hasRow(row) || !bytes.Equal(entry.Key, index.AppendKey(nil, home, row)) {
		return c.repairEntry(entry.Key, nil)
	}
	if expected := index.EncodeValue(nil, row); !isSameEntry(entry.Row, expected) {
		return c.repairEntry(entry.Key, expected)
	}
	return nil
}

// expectedEntry is the entry that a row needs in an index.
type expectedEntry struct {
	kv.Pair
	primaryKey []byte
	// competingKeys are the keys of duplicates in other homes.
	competingKeys [][]byte
}

// RepairMissingEntries adds the missing entries of primaryPairs to the index at position, which may be the primary
// one, and finds their duplicates.
func (c *IntegrityChecker) RepairMissingEntries(position int, primaryPairs []kv.Pair) error {
	index := &c.indexes[position]
	entries, err := c.listExpectedEntries(index, primaryPairs)
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, entry := range entries {
		keys = append(append(keys, entry.Key), entry.competingKeys...)
	}
	stored, err := c.getRows(keys)
	for i := 0; i < len(entries) && err == nil; i++ {
		entry := &entries[i]
		isDuplicate := stored.hasAny(entry.competingKeys)
		switch own := stored[string(entry.Key)]; {
		case index.IsPrimary():
		case own == nil:
			stored[string(entry.Key)] = entry.Row
			err = c.repairEntry(entry.Key, entry.Row)
		case !isSameEntry(own, entry.Row):
			isDuplicate = true
		}
		if isDuplicate {
			c.addViolation(entry.primaryKey, `has a duplicate in unique index "%s"`, index.Name)
		}
	}
	return err
}

func (c *IntegrityChecker) listExpectedEntries(index *indexRule, primaryPairs []kv.Pair) ([]expectedEntry, error) {
	var entries []expectedEntry
	for _, pair := range primaryPairs {
		row, home, err := c.decodeRow(pair)
		if err != nil {
			return nil, err
		}
		if !index.hasRow(row) {
			continue
		}
		entry := expectedEntry{primaryKey: pair.Key}
		entry.Key, entry.Row = index.AppendKey(nil, home, row), index.EncodeValue(nil, row)
		visitCompetingKeys(index.Index, entry.Key, !index.IsUniqueKey(row), func(key []byte) bool {
			if kv.GetPartition(key).Home != home {
				entry.competingKeys = append(entry.competingKeys, bytes.Clone(key))
			}
			return true
		})
		entries = append(entries, entry)
	}
	return entries, nil
}

// FindOrphans finds those of primaryPairs that lack the parent of constraint.
func (c *IntegrityChecker) FindOrphans(constraint schema.ForeignKey, primaryPairs []kv.Pair) error {
	key := newForeignKey(c.environment, c.writer, constraint)
	parentKeys := map[int][][]byte{}
	var allKeys [][]byte
	for i, pair := range primaryPairs {
		row, _, err := c.decodeRow(pair)
		if err != nil {
			return err
		}
		if countNulls(row, key.childOrdinals) > 0 {
			continue
		}
		start, values := len(allKeys), appendProjection(nil, row, key.childOrdinals)
		for _, home := range key.parentPrefix.listHomes(values) {
			allKeys = append(allKeys, key.parentPrefix.appendKey(nil, home, values))
		}
		parentKeys[i] = allKeys[start:]
	}
	stored, err := c.getRows(allKeys)
	if err != nil {
		return err
	}
	for i, pair := range primaryPairs {
		candidates, needsParent := parentKeys[i]
		if needsParent && !stored.hasAny(candidates) {
			c.addViolation(pair.Key, `has lost the parent of foreign key "%s"`, constraint.Name)
		}
	}
	return nil
}
