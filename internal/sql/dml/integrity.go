package dml

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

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

// maxRepairReadBytes bounds the table rows that RepairStaleEntries reads at once.
const maxRepairReadBytes = 4 << 20

// IntegrityChecker compares stored entries of one table with its indexes and constraints, in one transaction. They
// can disagree only after rows were lost.
type IntegrityChecker struct {
	*writer
	environment *plan.Environment
	state       *exec.State
	decoder     *table.Decoder
	// validators has the constraints of the domains in each column.
	validators []*exec.Validator
	// RepairCount is the number of index entries that were written or deleted.
	RepairCount int
	// Violations describes each row that violates a constraint. Only the application can correct those.
	Violations []string
	// IncompleteIndexes has the StorageID of each index in which a row cannot have an entry of its own.
	IncompleteIndexes []uint32
	// LastColumnID is the result of FindLastColumn.
	LastColumnID kvrow.ColumnID
}

// NewIntegrityChecker returns a checker of target that uses c.Txn.
func NewIntegrityChecker(environment *plan.Environment, c *exec.Context, target *schema.Table) (*IntegrityChecker,
	error) {
	scope := plan.NewScope(environment)
	w, err := getWriter(scope, target)
	if err != nil {
		return nil, err
	}
	for i := range w.indexes[1:] {
		w.indexes[i+1].markIncomplete()
	}
	validators := make([]*exec.Validator, len(target.Columns))
	for ordinal, column := range target.Columns {
		if validators[ordinal], err = scope.CompileValidator(column.Type); err != nil {
			return nil, err
		}
	}
	decoder := w.layout.Primary().NewFullDecoder()
	return &IntegrityChecker{writer: w, environment: environment, state: scope.NewState(c), decoder: decoder, validators: validators}, nil
}

// decodeRow returns the extended row of an entry of the primary index.
func (c *IntegrityChecker) decodeRow(pair kv.Pair) (row []types.Value, home clusterid.RegionID, err error) {
	row = c.allocateRow()
	if err := c.decoder.Decode(pair.Key, pair.Row, row); err != nil {
		return nil, 0, err
	}
	home, _, err = c.extendStoredRow(c.state, row)
	return row, home, err
}

// storedRows holds rows by key. That of an absent key is nil.
type storedRows map[string]kvrow.Row

func (s storedRows) hasAny(keys [][]byte) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return s[string(key)] != nil })
}

func (c *IntegrityChecker) getRows(keys [][]byte) (storedRows, error) {
	return c.getRowsWithin(keys, 0)
}

// getRowsWithin passes maxBytes as kv.ReadOptions.MaxBytes.
func (c *IntegrityChecker) getRowsWithin(keys [][]byte, maxBytes int) (storedRows, error) {
	rows, found := make([]kvrow.Row, len(keys)), storedRows{}
	err := c.state.Txn.Get(c.state.Ctx, keys, kv.ReadOptions{Columns: kvrow.AllColumns, MaxBytes: maxBytes}, rows)
	for i, key := range keys {
		found[string(key)] = rows[i]
	}
	return found, err
}

// repairEntry deletes key if value is nil.
func (c *IntegrityChecker) repairEntry(key []byte, value kvrow.Row) error {
	c.RepairCount++
	if value == nil {
		return c.state.Txn.Delete(key)
	}
	return c.state.Txn.Put(key, value, kvrow.AllColumns)
}

func (c *IntegrityChecker) addViolation(primaryKey []byte, format string, arguments ...any) {
	location := c.environment.Catalog.GetFullName(c.table)
	if c.layout.RegionOrdinal >= 0 {
		location += " in " + c.state.Regions[kvkey.GetPartition(primaryKey).Home-1]
	}
	values := c.layout.Primary().FormatKeyValues(&c.state.Env, primaryKey[kvkey.IndexPrefixLength:])
	c.Violations = append(c.Violations,
		fmt.Sprintf("Row (%s) of %s %s.", values, location, fmt.Sprintf(format, arguments...)))
}

// RepairStaleEntries deletes or corrects those of entries, of the secondary index at position, that their row does
// not have.
func (c *IntegrityChecker) RepairStaleEntries(position int, entries []kv.Pair) error {
	index, keyValues := &c.indexes[position], c.allocateRow()
	decoder := index.NewDecoder(c.layout.ListPrimaryKeyOrdinals())
	var primaryKeys [][]byte
	for _, entry := range entries {
		for _, value := range splitEntry(entry.Row) {
			if err := decoder.Decode(entry.Key, value, keyValues); err != nil {
				return err
			}
			home := kvkey.GetPartition(entry.Key).Home
			primaryKeys = append(primaryKeys, c.layout.Primary().AppendKey(nil, home, keyValues))
		}
	}
	maxBytes := 0
	if len(entries) > 1 {
		maxBytes = maxRepairReadBytes
	}
	stored, err := c.getRowsWithin(primaryKeys, maxBytes)
	if errors.Is(err, kv.ErrRowsTooLarge) {
		if err := c.RepairStaleEntries(position, entries[:len(entries)/2]); err != nil {
			return err
		}
		return c.RepairStaleEntries(position, entries[len(entries)/2:])
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		rowCount := len(splitEntry(entries[i].Row))
		err, primaryKeys = c.repairStaleEntry(index, entries[i], primaryKeys[:rowCount], stored), primaryKeys[rowCount:]
	}
	return err
}

func (c *IntegrityChecker) repairStaleEntry(index *indexRule, entry kv.Pair, primaryKeys [][]byte,
	stored storedRows) error {
	var values []kvrow.Row
	for _, key := range primaryKeys {
		if stored[string(key)] == nil {
			continue
		}
		row, home, err := c.decodeRow(kv.Pair{Key: key, Row: stored[string(key)]})
		if err != nil {
			return err
		}
		for range index.iterateEntries(row) {
			if bytes.Equal(entry.Key, index.AppendKey(nil, home, row)) {
				values = append(values, index.EncodeValue(nil, row))
			}
		}
	}
	if expected := joinEntry(values); expected == nil || !bytes.Equal(expected, joinEntry(splitEntry(entry.Row))) {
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

const duplicateFormat = `has a duplicate in unique index "%s"`

// RepairMissingEntries adds the missing entries of primaryPairs to the secondary index at position. It finds the rows
// that cannot have one of their own, and reads no other home.
func (c *IntegrityChecker) RepairMissingEntries(position int, primaryPairs []kv.Pair) error {
	index := &c.indexes[position]
	entries, err := c.listExpectedEntries(index, primaryPairs, func(primaryKey []byte) {
		c.addViolation(primaryKey, `has values for which an expression of index "%s" fails`, index.Name)
	})
	if err != nil {
		return err
	}
	var keys [][]byte
	entriesByKey := map[string][]expectedEntry{}
	for _, entry := range entries {
		if entriesByKey[string(entry.Key)] == nil {
			keys = append(keys, entry.Key)
		}
		entriesByKey[string(entry.Key)] = append(entriesByKey[string(entry.Key)], entry)
	}
	stored, err := c.getRows(keys)
	for i := 0; i < len(keys) && err == nil; i++ {
		values := splitEntry(stored[string(keys[i])])
		storedCount := len(values)
		for _, entry := range entriesByKey[string(keys[i])] {
			if !slices.ContainsFunc(values, func(value kvrow.Row) bool { return bytes.Equal(value, entry.Row) }) {
				values = append(values, entry.Row)
			}
			if !bytes.Equal(values[0], entry.Row) {
				c.addViolation(entry.primaryKey, duplicateFormat, index.Name)
			}
		}
		if len(values) > storedCount {
			err = c.repairEntry(keys[i], joinEntry(values))
		}
	}
	if len(c.Violations) > 0 {
		c.IncompleteIndexes = append(c.IncompleteIndexes, index.StorageID)
	}
	return err
}

// FindDuplicates finds those of primaryPairs whose key in the index at position exists in another home.
func (c *IntegrityChecker) FindDuplicates(position int, primaryPairs []kv.Pair) error {
	index := &c.indexes[position]
	entries, err := c.listExpectedEntries(index, primaryPairs, func([]byte) {})
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, entry := range entries {
		keys = append(keys, entry.competingKeys...)
	}
	stored, err := c.getRows(keys)
	for _, entry := range entries {
		if stored.hasAny(entry.competingKeys) {
			c.addViolation(entry.primaryKey, duplicateFormat, index.Name)
		}
	}
	return err
}

// FindLastColumn finds the highest column identifier that one of primaryPairs has a value for.
func (c *IntegrityChecker) FindLastColumn(primaryPairs []kv.Pair) error {
	for _, pair := range primaryPairs {
		for fields := pair.Row.Fields(); fields.Next() && fields.Column <= schema.MaxColumnID; {
			c.LastColumnID = max(c.LastColumnID, fields.Column)
		}
	}
	return nil
}

// FindLastUnreservedValue advances last to each value of primaryPairs, in column, that sequence
// has yet to reserve. last.IsCalled is false until there is one.
func (c *IntegrityChecker) FindLastUnreservedValue(
	sequence *schema.Sequence, column kvrow.ColumnID, primaryPairs []kv.Pair, last *table.SequencePosition,
) error {
	ordinal := c.table.GetOrdinal(column)
	reserved, err := table.ReadUntrackedPosition(c.state.Ctx, c.state.Txn, sequence)
	if err != nil || ordinal < 0 || !c.table.Columns[ordinal].Type.IsInteger() {
		return err
	}
	for _, pair := range primaryPairs {
		row, _, err := c.decodeRow(pair)
		if err != nil {
			return err
		}
		if row[ordinal].IsNull() {
			continue
		}
		stored := table.SequencePosition{LastValue: row[ordinal].Int(), IsCalled: true}
		isUnreserved := stored.ClampLastValue(sequence) == stored.LastValue && stored.IsAfter(reserved, sequence)
		if isUnreserved && (!last.IsCalled || stored.IsAfter(*last, sequence)) {
			*last = stored
		}
	}
	return nil
}

// FindInvalidRows finds those of primaryPairs that violate NOT NULL or CHECK, also of a domain, that have a lost enum label, or that
// exceed a type whose widening is lost.
func (c *IntegrityChecker) FindInvalidRows(primaryPairs []kv.Pair) error {
	for _, pair := range primaryPairs {
		row, _, err := c.decodeRow(pair)
		if err != nil {
			return err
		}
		violationCount := len(c.Violations)
		for ordinal, column := range c.table.Columns {
			if types.HasUnknownLabel(column.Type, row[ordinal]) {
				c.addViolation(pair.Key, `has a lost enum label in column "%s"`, column.Name)
			} else if exceedsType(column.Type, row[ordinal]) {
				c.addViolation(pair.Key, `exceeds the type %s in column "%s"`, column.Type, column.Name)
			}
		}
		if len(c.Violations) > violationCount {
			continue
		}
		if err = c.findWrongGeneratedValues(pair.Key, row); err == nil {
			err = c.checkConstraints(c.state, row, true)
		}
		for ordinal := 0; ordinal < len(c.validators) && err == nil; ordinal++ {
			err = c.validators[ordinal].CheckValue(c.state, row[ordinal], true)
		}
		if isRowError(err) {
			c.addViolation(pair.Key, "violates a constraint: %v", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// findWrongGeneratedValues finds the values that were written after a lost DROP EXPRESSION.
func (c *IntegrityChecker) findWrongGeneratedValues(primaryKey []byte, row []types.Value) error {
	expected := slices.Clone(row)
	if err := c.evaluateGenerated(c.state, expected); err != nil {
		return err
	}
	for ordinal, column := range c.table.Columns {
		if column.Generated != "" && formatValue(c.state, column.Type, row[ordinal]) != formatValue(c.state, column.Type, expected[ordinal]) {
			c.addViolation(primaryKey, `differs from the expression of generated column "%s"`, column.Name)
		}
	}
	return nil
}

// exceedsType reports whether value is outside the range, length or precision of t.
func exceedsType(t types.Type, value types.Value) bool {
	if t.IsInteger() && !value.IsNull() {
		_, minimum, maximum, _ := t.EscrowRange()
		return value.Int() < minimum || value.Int() > maximum
	}
	_, err := types.ApplyModifier(t, value, false)
	return err != nil
}

// listExpectedEntries passes each row for which an expression of index fails to onFailure.
func (c *IntegrityChecker) listExpectedEntries(index *indexRule, primaryPairs []kv.Pair,
	onFailure func(primaryKey []byte)) ([]expectedEntry, error) {
	var entries []expectedEntry
	for _, pair := range primaryPairs {
		row, home, err := c.decodeRow(pair)
		if err != nil {
			return nil, err
		}
		if !index.hasRow(row) {
			if index.evaluateExpressions(c.state, row) != nil {
				onFailure(pair.Key)
			}
			continue
		}
		for range index.iterateEntries(row) {
			entry := expectedEntry{primaryKey: pair.Key}
			entry.Key, entry.Row = index.AppendKey(nil, home, row), index.EncodeValue(nil, row)
			visitCompetingKeys(index.Index, entry.Key, !index.IsUniqueKey(row), func(key []byte) bool {
				if kvkey.GetPartition(key).Home != home {
					entry.competingKeys = append(entry.competingKeys, bytes.Clone(key))
				}
				return true
			})
			entries = append(entries, entry)
		}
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
