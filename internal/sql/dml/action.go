package dml

import (
	"cmp"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// maxScansPerCall bounds the spans of one search for child rows.
const maxScansPerCall = 1024

// parentEvent is a change of a parent row that concerns its children.
type parentEvent int

const (
	parentDeleted parentEvent = iota
	parentKeyChanged
	// parentMoved changes only the region, which the children share.
	parentMoved
)

// reference is what one foreign key does after one kind of event.
type reference struct {
	childSearch
	event      parentEvent
	action     schema.Action
	rowDecoder *table.Decoder
	// replacements compute a child's new values. A cascade reads the parent's from newKeySlot on.
	replacements []assignment
	newKeySlot   int
	kind         eventKind
	// triggers are those of the children that the action changes, or nil.
	triggers *triggerSet
	// declaringTable and declaredOID differ from the child and the OID of the foreign key if a partition has inherited that.
	declaringTable *schema.Table
	declaredOID    schema.OID
	// router, unless nil, moves the children that the action takes out of their partition.
	router *router
	// dependsOnScanOrder is set for a check that the action of another deleted row of the same table can satisfy.
	dependsOnScanOrder bool
}

// childSearch finds the rows that reference given parent keys.
type childSearch struct {
	*foreignKey
	// childPrefix locates the children, whose entries childDecoder reads.
	childPrefix  keyPrefix
	childDecoder *table.Decoder
}

func newChildSearch(key *foreignKey) childSearch {
	r, child := childSearch{foreignKey: key}, key.child
	r.childPrefix = newKeyPrefix(child.layout.Primary(), r.childOrdinals)
	for _, index := range child.layout.Indexes {
		lacksColumn := slices.ContainsFunc(r.childOrdinals, func(ordinal int) bool { return !index.HasColumn(ordinal) })
		prefix := newKeyPrefix(index, r.childOrdinals)
		hasAllRows := index.Predicate == "" && !child.table.IsIncomplete(index.Index)
		if hasAllRows && !lacksColumn && len(prefix.positions) > len(r.childPrefix.positions) {
			r.childPrefix = prefix
		}
	}
	r.childDecoder = r.childPrefix.index.NewDecoder(append(child.layout.ListPrimaryKeyOrdinals(), r.childOrdinals...))
	return r
}

// addReferences compiles the actions that follow from deleting rows, or from assigning the columns
// at ordinals, and the actions that those cause in turn.
func (w *writer) addReferences(scope *plan.Scope, isDelete bool, ordinals []int) error {
	if !isDelete && w.hasBeforeRowTriggers(schema.Update) {
		ordinals = exec.NewSlotRange(0, len(w.table.Columns))
	}
	ordinals, w.writesNewRows = w.addDerivedOrdinals(ordinals), w.writesNewRows || !isDelete
	for _, incoming := range scope.Environment.Catalog.ListReferences(w.table.OID) {
		for _, event := range []parentEvent{parentDeleted, parentKeyChanged, parentMoved} {
			if !w.canCause(event, &incoming.ForeignKey, isDelete, ordinals) {
				continue
			}
			if err := w.addReference(scope, incoming, event); err != nil {
				return err
			}
		}
	}
	return nil
}

// addDerivedOrdinals returns ordinals and the columns that may change when those are assigned.
func (w *writer) addDerivedOrdinals(ordinals []int) []int {
	isAssigned := func(ordinal int) bool { return slices.Contains(ordinals, ordinal) }
	if w.parentRegion != nil && slices.ContainsFunc(w.parentRegion.listDeclaredOrdinals(), isAssigned) {
		ordinals = append(slices.Clip(ordinals), w.parentRegion.getRegionOrdinal())
	}
	for _, generated := range w.generated {
		if slices.ContainsFunc(w.listReadOrdinals(w.firstSlot, generated.value), isAssigned) {
			ordinals = append(slices.Clip(ordinals), generated.ordinal)
		}
	}
	return ordinals
}

// canCause reports whether deleting a row, or else assigning the columns at ordinals, can be event for key.
func (w *writer) canCause(event parentEvent, key *schema.ForeignKey, isDelete bool, ordinals []int) bool {
	isAssigned := func(id kvrow.ColumnID) bool { return slices.Contains(ordinals, w.table.GetOrdinal(id)) }
	switch event {
	case parentKeyChanged:
		return slices.ContainsFunc(key.ParentColumns, isAssigned)
	case parentMoved:
		return key.SharesRegion() && isAssigned(key.SharedRegion.ParentColumn)
	}
	return isDelete
}

func (w *writer) addReference(scope *plan.Scope, incoming schema.Reference, event parentEvent) error {
	isSame := func(r *reference) bool { return r.OID == incoming.ForeignKey.OID && r.event == event }
	if slices.ContainsFunc(w.references, isSame) {
		return nil
	}
	r, err := compileReference(scope, incoming, event)
	if err != nil {
		return err
	}
	w.group.addEventKind(&r.kind, r.foreignKey, r)
	w.references = append(w.references, r)
	// One key acts on all partitions before the next, which would else miss a child that has moved to an earlier partition.
	slices.SortStableFunc(w.references, func(a, b *reference) int {
		return cmp.Or(cmp.Compare(a.declaredOID, b.declaredOID), cmp.Compare(a.OID, b.OID))
	})
	if !r.changesChildren() {
		return nil
	}
	if r.deletesChildren() {
		r.triggers, err = r.child.compileTriggers(scope, schema.Delete, nil)
	} else if event != parentMoved {
		if r.triggers, err = r.child.compileTriggers(scope, schema.Update, r.listDeclaredOrdinals()); err == nil {
			err = r.compileMoves(scope)
		}
	}
	if err != nil {
		return err
	}
	return r.child.addReferences(scope, r.deletesChildren(), r.listAssignedOrdinals())
}

func compileReference(scope *plan.Scope, incoming schema.Reference, event parentEvent) (*reference, error) {
	child, err := getWriter(scope, incoming.Child)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(child.foreignKeys, func(key *foreignKey) bool {
		return key.OID == incoming.ForeignKey.OID && key.SharesRegion() == incoming.ForeignKey.SharesRegion()
	})
	r := &reference{childSearch: newChildSearch(child.foreignKeys[index]),
		event: event, action: incoming.ForeignKey.OnUpdate, rowDecoder: child.layout.Primary().NewFullDecoder()}
	r.declaringTable, r.declaredOID = findDeclaredKey(scope.Environment.Catalog, incoming.Child, &incoming.ForeignKey)
	switch event {
	case parentDeleted:
		r.action = r.OnDelete
		if childEvent, changesChild := eventsOnDelete[r.action]; changesChild {
			if err := checkStatementIdentity(scope, incoming.Child, childEvent); err != nil {
				return nil, err
			}
		}
	case parentMoved:
		r.action = schema.Cascade
	}
	return r, r.compileReplacements(scope)
}

func (r *reference) compileReplacements(scope *plan.Scope) (err error) {
	r.newKeySlot = scope.AllocateSlots(len(r.childOrdinals))
	ordinals := r.listDeclaredOrdinals()
	if r.action == schema.Cascade {
		ordinals = r.childOrdinals
	}
	for i, ordinal := range ordinals {
		column := &r.child.table.Columns[ordinal]
		var value exec.Expr
		switch r.action {
		case schema.SetDefault:
			value, err = compileDefault(scope, column)
		case schema.Cascade:
			parentType := r.parentIndex.Layout.Table.Columns[r.parentOrdinals[i]].Type
			value, err = scope.CoerceAssignment(exec.NewColumnRef(parentType, r.newKeySlot+i), column.Type, column.Name)
		default:
			value, err = compileNull(scope, column)
		}
		if err != nil {
			return err
		}
		r.replacements = append(r.replacements, assignment{ordinal, value})
	}
	return nil
}

// listAssignedOrdinals returns the columns of a child that the action may change.
func (r *reference) listAssignedOrdinals() []int {
	switch {
	case r.deletesChildren():
		return nil
	case r.event == parentMoved:
		return r.childOrdinals[len(r.Columns):]
	}
	return listOrdinals(r.replacements)
}

func (r *reference) changesChildren() bool { return r.action.ChangesChildren() }

func (r *reference) deletesChildren() bool {
	return r.event == parentDeleted && r.action == schema.Cascade
}

// isCausedBy reports whether change, to a parent row, is the event of r.
// A key also changes if it becomes an equal value of another representation, which a cascade must copy.
func (r *reference) isCausedBy(b *batch, change *rowChange) bool {
	isDelete := r.event == parentDeleted
	if change.oldRow == nil || isDelete != (change.newRow == nil) || countNulls(change.oldRow, r.parentOrdinals) > 0 {
		return false
	} else if isDelete {
		return true
	}
	firstChanged := slices.IndexFunc(r.parentOrdinals, func(ordinal int) bool {
		return !b.areIdentical(b.table.Columns[ordinal].Type, change.oldRow[ordinal], change.newRow[ordinal])
	})
	isMove := firstChanged == len(r.Columns)
	return firstChanged >= 0 && isMove == (r.event == parentMoved)
}

func appendGroupKeys(buffer []byte, values []types.Value) []byte {
	for _, value := range values {
		buffer = types.AppendGroupKey(buffer, value)
	}
	return buffer
}

// visitCandidates visits the children of keys, and possibly other rows, which visit must ignore. It scans each distinct
// prefix once, so a child table without a suitable index is read once for all keys.
func (r childSearch) visitCandidates(s *exec.State, keys [][]types.Value, visit func(child []types.Value) error) error {
	var prefixes keySet
	var scans []kv.Scan
	var buffer []byte
	for _, values := range keys {
		for _, home := range r.childPrefix.listHomes(values) {
			buffer = r.childPrefix.appendKey(buffer[:0], home, values)
			if _, isNew := prefixes.add(buffer); isNew {
				scans = append(scans, kv.Scan{Span: kvkey.PrefixSpan(buffer)})
			}
		}
	}
	row := r.child.allocateRow()
	options := kv.ReadOptions{Columns: r.childDecoder.Columns, SeeStatementWrites: true, AreRowsUnused: true}
	options.Predicate = r.encodePredicate(keys)
	for chunk := range slices.Chunk(scans, maxScansPerCall) {
		err := table.VisitPairs(s.Ctx, s.Txn, chunk, options, func(pair kv.Pair) error {
			if err := r.childDecoder.Decode(pair.Key, pair.Row, row); err != nil {
				return err
			}
			return visit(row)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// encodePredicate returns a predicate that the children of keys match, on the columns that their prefixes leave open.
// The search then conflicts with no child of another parent (S30).
func (r childSearch) encodePredicate(keys [][]types.Value) (predicate kv.Predicate) {
	index := r.childPrefix.index
	for position, ordinal := range r.childOrdinals {
		lacksValue := func(key []types.Value) bool { return position >= len(key) || key[position].IsNull() }
		if len(keys) == 0 || slices.Contains(r.childPrefix.positions, position) || slices.ContainsFunc(keys, lacksValue) {
			continue
		}
		values := make([]types.Value, len(keys))
		for i, key := range keys {
			values[i] = key[position]
		}
		predicate = table.NewConjunction(predicate, index.NewMembership(ordinal, values))
	}
	return predicate
}
