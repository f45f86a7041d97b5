package subscription

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
)

// A statement costs up to a round trip to another region, so changes of one table and kind share one dml.KeyedChanges.
// The changes of one key stay in order, and its consecutive updates become one. The order of different keys can matter to a unique
// index. So after an error, each half of the changes runs by itself, down to the single change that cannot be applied.
// Changes that fire row-level triggers keep their order, so only consecutive ones share a statement.
// The order of tables does not matter to the regions of children, which the commit corrects.

const (
	insertOperation   = pglogrepl.MessageTypeInsert
	updateOperation   = pglogrepl.MessageTypeUpdate
	deleteOperation   = pglogrepl.MessageTypeDelete
	truncateOperation = pglogrepl.MessageTypeTruncate
)

var operationNames = map[pglogrepl.MessageType]string{
	insertOperation: "INSERT", updateOperation: "UPDATE", deleteOperation: "DELETE", truncateOperation: "TRUNCATE",
}

var operationEvents = map[pglogrepl.MessageType]schema.Privileges{
	insertOperation: schema.Insert, updateOperation: schema.Update, deleteOperation: schema.Delete,
}

// row has a value for each column of a target.
type row = []*pglogrepl.TupleDataColumn

// target is the local table of a relation.
type target struct {
	name tableName
	// columns is parallel to those of the relation, and keyIndexes selects those that find a row.
	columns    []*schema.Column
	keyIndexes []int
	depth      int
	// allowsDuplicates is set if the key is the whole row.
	allowsDuplicates bool
	// triggerEvents has the events for which a row-level trigger can observe the order of the changes. Of those,
	// singleEvents need a statement for each change.
	triggerEvents, singleEvents schema.Privileges
}

// resolveTarget returns nil for a table whose initial copy, from a later snapshot, has the change.
func (w *worker) resolveTarget(relation *pglogrepl.RelationMessage) (*target, error) {
	t := &target{name: tableName{relation.Namespace, relation.RelationName}}
	table, err := t.name.resolve(w.catalog, w.subscription.Database)
	if err != nil {
		return nil, err
	}
	if entry := w.subscription.FindTable(table.OID); entry == nil {
		return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the table is not subscribed: run ALTER SUBSCRIPTION ... REFRESH PUBLICATION")
	} else if w.progress.needsCopy(*entry) {
		return nil, nil
	}
	var primaryIndexes []int
	for i, published := range relation.Columns {
		ordinal := slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.Name == published.Name && !c.Hidden && c.Generated == "" })
		if ordinal < 0 {
			return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `the table is missing the replicated column "%s"`, published.Name)
		}
		column := &table.Columns[ordinal]
		if t.columns = append(t.columns, column); published.Flags&1 != 0 {
			t.keyIndexes = append(t.keyIndexes, i)
		}
		if slices.ContainsFunc(table.Indexes[0].Columns, func(c schema.IndexColumn) bool { return c.Column == column.ID }) {
			primaryIndexes = append(primaryIndexes, i)
		}
	}
	if relation.ReplicaIdentity == byte(schema.FullIdentity) {
		if t.allowsDuplicates = table.Indexes[0].Hidden || len(primaryIndexes) < len(table.Indexes[0].Columns); !t.allowsDuplicates {
			t.keyIndexes = primaryIndexes
		}
	}
	t.depth = getDepth(w.catalog, table)
	for _, trigger := range listActiveTriggers(w.catalog, table) {
		if !trigger.IsRowLevel {
			continue
		}
		events := trigger.Events
		if table.PartitionKey != nil { // An update may move its row.
			events |= schema.Update
		}
		if t.triggerEvents |= events; !w.seesEarlierRows(trigger) {
			t.singleEvents |= events
		}
	}
	return t, nil
}

// seesEarlierRows reports whether trigger sees exactly the preceding rows of its statement.
func (w *worker) seesEarlierRows(trigger *schema.Trigger) bool {
	function := w.catalog.GetRoutine(trigger.Function)
	return trigger.IsBefore && (function == nil || function.Volatility == "volatile") && len(schema.ListCalledRoutines(trigger.Condition)) == 0
}

// changeError is the failure of a change in the transaction commit.
type changeError struct {
	error
	commit pglogrepl.LSN
}

func (e *changeError) Unwrap() error { return e.error }

func describeFailure(c change, err error) error {
	if err == nil || isTransient(err) {
		return err
	}
	relation, values := c.relations[0], c.oldRow
	if values == nil {
		values = c.newRow
	}
	hasKey := slices.ContainsFunc(relation.Columns, func(column *pglogrepl.RelationMessageColumn) bool { return column.Flags&1 != 0 })
	var names, texts []string
	for i, value := range values {
		if text := "null"; relation.Columns[i].Flags&1 != 0 || !hasKey {
			if value.DataType == pglogrepl.TupleDataTypeText {
				text = fmt.Sprintf("%.64s", value.Data)
			}
			names, texts = append(names, relation.Columns[i].Name), append(texts, text)
		}
	}
	key := ""
	if names != nil {
		key = fmt.Sprintf(" with key (%s)=(%s)", strings.Join(names, ", "), strings.Join(texts, ", "))
	}
	return &changeError{addContext(err, "cannot apply %s on %s%s of the transaction at %v",
		operationNames[c.operation], tableName{relation.Namespace, relation.RelationName}, key, c.commit), c.commit}
}

// rowChange is a change that is not a truncation.
type rowChange struct {
	change
	*target
}

func (c rowChange) firesTriggers() bool { return c.triggerEvents&operationEvents[c.operation] != 0 }

func (c rowChange) needsOwnStatement() bool {
	return c.singleEvents&operationEvents[c.operation] != 0 || c.allowsDuplicates && c.operation != insertOperation
}

// listKeys returns the old and the new key, as far as c has them.
func (c rowChange) listKeys() (keys []rowKey) {
	if c.oldRow != nil {
		keys = append(keys, c.getKey(c.oldRow))
	}
	if c.newRow != nil && len(c.keyIndexes) > 0 && !c.allowsDuplicates {
		keys = append(keys, c.getNewKey())
	}
	return keys
}

func (w *worker) applyChanges(changes []change) error {
	targets := map[*pglogrepl.RelationMessage]*target{}
	var shared []rowChange
	flush := func() error {
		defer func() { shared = nil }()
		return w.applyOrBisect(shared)
	}
	for _, c := range changes {
		isTruncation := c.operation == truncateOperation
		for _, relation := range c.relations {
			if _, isResolved := targets[relation]; !isResolved {
				t, err := w.resolveTarget(relation)
				if err != nil {
					c.relations = []*pglogrepl.RelationMessage{relation}
					return cmp.Or(flush(), describeFailure(c, err))
				}
				targets[relation] = t
			}
		}
		t := targets[c.relations[0]]
		if next := (rowChange{c, t}); !isTruncation && t == nil {
			continue
		} else if !isTruncation && !next.needsOwnStatement() {
			if len(shared) > 0 && shared[0].firesTriggers() != next.firesTriggers() {
				if err := flush(); err != nil {
					return err
				}
			}
			shared = append(shared, next)
			continue
		}
		err := flush()
		if err == nil && isTruncation {
			err = describeFailure(c, w.applyTruncation(c, targets))
		} else if err == nil {
			err = describeFailure(c, w.applyGroup([]rowChange{{c, t}}))
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

func (w *worker) applyOrBisect(changes []rowChange) error {
	switch len(changes) {
	case 0:
		return nil
	case 1:
		return describeFailure(changes[0].change, w.applyGroup(changes))
	}
	listGroups := groupChanges
	if changes[0].firesTriggers() {
		listGroups = groupConsecutiveChanges
	}
	err := w.runStatement("SAVEPOINT changes")
	for _, group := range listGroups(changes) {
		if err == nil {
			err = w.applyGroup(group)
		}
	}
	if err == nil {
		return w.runStatement("RELEASE changes")
	} else if isTransient(err) {
		return err
	} else if err := cmp.Or(w.runStatement("ROLLBACK TO changes"), w.runStatement("RELEASE changes")); err != nil {
		return err
	} else if err := w.applyOrBisect(changes[:len(changes)/2]); err != nil {
		return err
	}
	return w.applyOrBisect(changes[len(changes)/2:])
}

// mergeRows returns update with the values of previous in the columns that it omits.
func mergeRows(previous, update row) row {
	merged := slices.Clone(update)
	for i, value := range update {
		if value.DataType == pglogrepl.TupleDataTypeToast {
			merged[i] = previous[i]
		}
	}
	return merged
}

// rowKey identifies a row by the text of its key.
type rowKey struct {
	table  tableName
	values string
}

func (t *target) getKey(values row) rowKey {
	var text []byte
	for _, index := range t.keyIndexes {
		text = append(append(text, values[index].Data...), 0)
	}
	return rowKey{t.name, string(text)}
}

// getNewKey is that of c.newRow, which omits the unchanged values that the publisher stores out of line.
func (c rowChange) getNewKey() rowKey {
	if c.operation == insertOperation {
		return c.getKey(c.newRow)
	}
	return c.getKey(mergeRows(c.oldRow, c.newRow))
}

// listAssignedIndexes returns the columns that c writes.
func (c rowChange) listAssignedIndexes() (indexes []int) {
	for i, value := range c.newRow {
		if value.DataType != pglogrepl.TupleDataTypeToast {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// groupChanges returns the changes of each statement, in the order of their execution.
func groupChanges(changes []rowChange) (groups [][]rowChange) {
	// The changes of one round have distinct keys.
	type scheduled struct {
		rowChange
		round int
	}
	var schedule []*scheduled
	latestByKey, targetsByName, firstRound, lastRound := map[rowKey]*scheduled{}, map[tableName]*target{}, 0, 0
	for _, c := range changes {
		if previous := targetsByName[c.name]; previous != nil && previous != c.target {
			firstRound = lastRound + 1 // The table has other columns now, and perhaps another key.
		}
		targetsByName[c.name] = c.target
		keys := c.listKeys()
		added := &scheduled{c, firstRound}
		if c.operation == updateOperation && keys[0] == keys[len(keys)-1] {
			if latest := latestByKey[keys[0]]; latest != nil && latest.target == c.target && latest.newRow != nil && latest.getNewKey() == keys[0] {
				latest.newRow = mergeRows(latest.newRow, c.newRow)
				continue
			}
		}
		for _, key := range keys {
			if latest := latestByKey[key]; latest != nil && latest != added {
				added.round = max(added.round, latest.round+1)
			}
			latestByKey[key] = added
		}
		schedule, lastRound = append(schedule, added), max(lastRound, added.round)
	}
	// Within a round, deletions free the unique keys that updates and insertions may take.
	getRank := func(s *scheduled) int { return strings.IndexByte("DUI", byte(s.operation)) }
	slices.SortStableFunc(schedule, func(a, b *scheduled) int { return cmp.Or(a.round-b.round, a.depth-b.depth, getRank(a)-getRank(b)) })
	type groupKey struct {
		round     int
		target    *target
		operation pglogrepl.MessageType
		assigned  string
	}
	indexes := map[groupKey]int{}
	for _, s := range schedule {
		var assigned []byte
		for _, index := range s.listAssignedIndexes() {
			assigned = append(assigned, byte(index>>8), byte(index))
		}
		key := groupKey{s.round, s.target, s.operation, string(assigned)}
		if _, exists := indexes[key]; !exists {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], s.rowChange)
	}
	return groups
}

// groupConsecutiveChanges is groupChanges, but neither reorders nor merges any.
func groupConsecutiveChanges(changes []rowChange) (groups [][]rowChange) {
	start, usedKeys := 0, map[rowKey]bool{}
	for i, c := range changes {
		first, keys := changes[start], c.listKeys()
		if c.target != first.target || c.operation != first.operation || !slices.Equal(c.listAssignedIndexes(), first.listAssignedIndexes()) ||
			slices.ContainsFunc(keys, func(key rowKey) bool { return usedKeys[key] }) {
			groups, start, usedKeys = append(groups, changes[start:i]), i, map[rowKey]bool{}
		}
		for _, key := range keys {
			usedKeys[key] = true
		}
	}
	return append(groups, changes[start:])
}

// applyGroup runs one statement for changes that have the same target, operation and assigned columns.
func (w *worker) applyGroup(group []rowChange) error {
	first := group[0]
	var keyIndexes []int
	if first.operation != insertOperation {
		if keyIndexes = first.keyIndexes; len(keyIndexes) == 0 && !first.allowsDuplicates {
			return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the publisher has sent no replica identity")
		}
	}
	assignedIndexes := first.listAssignedIndexes()
	changes := &dml.KeyedChanges{
		Command: operationNames[first.operation], Namespace: first.name.namespace, Table: first.name.name, AllowsDuplicates: first.allowsDuplicates,
		KeyColumns: first.listColumnNames(keyIndexes), Columns: first.listColumnNames(assignedIndexes),
	}
	for _, c := range group {
		changes.Rows = append(changes.Rows, dml.KeyedRow{Key: listTexts(c.oldRow, keyIndexes), Values: listTexts(c.newRow, assignedIndexes)})
	}
	return w.session.ApplyChanges(changes)
}

func (t *target) listColumnNames(indexes []int) (names []string) {
	for _, index := range indexes {
		names = append(names, t.columns[index].Name)
	}
	return names
}

// listTexts returns the values at indexes, in which nil is NULL.
func listTexts(values row, indexes []int) [][]byte {
	texts := make([][]byte, len(indexes))
	for i, index := range indexes {
		if values[index].DataType == pglogrepl.TupleDataTypeText {
			texts[i] = append([]byte{}, values[index].Data...)
		}
	}
	return texts
}
