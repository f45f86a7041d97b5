package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Scope is the names that one clause can see, and the kinds of call that it may make.
type Scope struct {
	Environment *Environment
	// OnExpressionType, unless nil, is called with the type of each typed expression outside subqueries, and then
	// with each that it is converted to. The compiled expression may then lack collations.
	OnExpressionType func(expression *pg_query.Node, t types.Type)
	*compiler
	parent *Scope
	depth  int
	items  []*rangeItem
	// commonTable, unless nil, is a WITH query that s defines.
	commonTable *commonTable
	// view is the innermost stored view that is being expanded.
	view      *schema.Table
	viewDepth int
	// partition is the argument of NewPartitionScope.
	partition *schema.Table

	// source, unless nil, is the UPDATE whose SET list s compiles.
	source *Source

	// query collects the calls that allowed permits. clause names the clause in errors.
	query   *query
	clause  string
	allowed callKinds
}

// callKinds is a set of the calls that only some clauses may contain.
type callKinds uint8

const (
	aggregateCalls callKinds = 1 << iota
	windowCalls
	setReturningCalls
	allCalls = aggregateCalls | windowCalls | setReturningCalls
)

// column is a named value: a column of a FROM item or of a query's result.
type column struct {
	name  string
	value exec.Expr
	// tableOID and number identify the table column that the value is, or are 0.
	tableOID uint32
	number   int16
	// field is set if the value comes from the expansion of a named composite type.
	field FieldUse
	// wholeRow is the FROM item whose whole row the value is, or nil.
	wholeRow *rangeItem
}

// rangeItem is a FROM item as names refer to it.
type rangeItem struct {
	// alias is empty for a join without one.
	alias string
	// namespace is the schema of a relation that has no alias.
	namespace string
	// location is that of the RangeVar of such a relation in a FROM clause, or else 0.
	location int32
	columns  []column
	// tableOID is the value of the system column tableoid, or 0 if the item is no table.
	tableOID uint32
	// systemColumns are those that * omits, apart from a constant tableoid.
	systemColumns []column
	// newKey, unless nil, returns the stored key of the row, from which the system column ctid follows.
	newKey func() exec.Expr
	// needsQualifier marks an input of a join, whose columns the join's own item offers.
	needsQualifier bool
	// fieldNames are the column names of a table or view, which its whole row keeps under column aliases.
	fieldNames []string
	// getRowType is nil if the whole row is an anonymous record.
	getRowType func() types.Type
	// isScalar marks a function with one column, whose whole row is that column.
	isScalar bool
	// presence is set on the nullable side of an outer join. It is NULL only if the row is absent.
	presence exec.Expr
	// lock, unless nil, applies a locking clause.
	lock func(kv.LockPolicy)
}

func (s *Scope) newChild() *Scope {
	return &Scope{
		Environment: s.Environment, compiler: s.compiler, parent: s, depth: s.depth + 1, view: s.view,
		viewDepth: s.viewDepth,
	}
}

func (s *Scope) withItems(items []*rangeItem) *Scope {
	scope := *s
	scope.items, scope.source = items, nil
	return &scope
}

func (s *Scope) inClause(clause string, allowed callKinds) *Scope {
	scope := *s
	scope.clause, scope.allowed = clause, allowed
	return &scope
}

func newNamedRef(t types.Type, slot int, name string) *exec.ColumnRef {
	return &exec.ColumnRef{Operation: exec.NewOperation(t), Slot: slot, Name: name}
}

func (s *Scope) newTableItem(relation *schema.Table, alias string, firstSlot int) *rangeItem {
	item := &rangeItem{alias: alias, tableOID: relation.OID}
	item.getRowType = func() types.Type { return s.Environment.Catalog.GetRowType(relation) }
	if namespace := s.Environment.Catalog.GetNamespace(relation.Namespace); namespace != nil && alias == relation.Name {
		item.namespace = namespace.Name
	}
	for ordinal, definition := range relation.Columns {
		value := newNamedRef(definition.Type, firstSlot+ordinal, alias+"."+definition.Name)
		s.setImplicitCollation(value, definition.Collation)
		if !definition.Hidden {
			item.columns = append(item.columns,
				column{name: definition.Name, value: value, tableOID: relation.OID, number: int16(definition.ID)})
		}
	}
	return item
}

// allocateColumns returns columns with the names and types of templates, in new consecutive slots.
func (c *compiler) allocateColumns(alias string, templates []column) (columns []column, slots exec.SlotSet) {
	slots, columns = exec.NewSlotRange(c.allocateSlots(len(templates)), len(templates)), slices.Clone(templates)
	for i, template := range templates {
		columns[i].value = newNamedRef(template.value.Type(), slots[i],
			strings.TrimPrefix(alias+"."+template.name, "."))
		c.setImplicitCollation(columns[i].value, c.getCollation(template.value).name)
	}
	return columns, slots
}

func newTemplate(field types.Field) column {
	return column{name: field.Name, value: exec.NewConstant(field.Type, types.Null)}
}

// useColumns records that the expression being bound reads columns.
func (s *Scope) useColumns(columns ...column) []column {
	s.chargeMemory(len(columns) * expressionBytes)
	for _, used := range columns {
		exec.VisitSlots(used.value, func(slot int) {
			s.references, s.liveReferences = append(s.references, slot), append(s.liveReferences, slot)
			s.isSlotUsed[slot] = true
		})
		s.reportFieldUse(used.field, nil)
		if s.Environment.OnColumnUse != nil && s.viewDepth == 0 {
			s.Environment.OnColumnUse(used.tableOID, used.number)
		}
	}
	return columns
}

func (s *Scope) findItem(namespace, alias string) *rangeItem {
	for scope := s; scope != nil; scope = scope.parent {
		items := filterSlice(scope.items, func(item *rangeItem) bool {
			return item.alias == alias && (namespace == "" || item.namespace == namespace)
		})
		if len(items) > 1 {
			s.raiseAt(noLocation, pgerrcode.AmbiguousAlias, `table reference "%s" is ambiguous`, alias)
		} else if len(items) == 1 {
			s.nameDepths = append(s.nameDepths, scope.depth)
			return items[0]
		}
	}
	return nil
}

// resolveItem returns the item that qualifiers, [[database.]schema.]alias, name.
func (s *Scope) resolveItem(qualifiers []string, location int32) *rangeItem {
	const maxQualifiers = 3
	if len(qualifiers) > maxQualifiers {
		s.raiseAt(location, pgerrcode.SyntaxError, "improper qualified name (too many dotted names): %s",
			strings.Join(qualifiers, "."))
	}
	names := append(make([]string, maxQualifiers-len(qualifiers)), qualifiers...)
	database, namespace, alias := names[0], names[1], names[2]
	if database != "" && database != s.Environment.Database {
		s.raiseAt(location, pgerrcode.FeatureNotSupported, "cross-database references are not implemented: %s",
			strings.Join(qualifiers, "."))
	}
	item := s.findItem(namespace, alias)
	if item == nil {
		s.raiseAt(location, pgerrcode.UndefinedTable, `missing FROM-clause entry for table "%s"`, alias)
	}
	s.reportRelationUse(location, item)
	return item
}

// listUnqualifiedItems returns the items of s alone whose columns need no qualifier.
func (s *Scope) listUnqualifiedItems() []*rangeItem {
	return filterSlice(s.items, func(item *rangeItem) bool { return !item.needsQualifier })
}

func (s *Scope) findColumn(items []*rangeItem, name string, location int32) (found *column) {
	s.checkCancellation()
	for _, item := range items {
		for i := range item.columns {
			if item.columns[i].name != name {
				continue
			}
			if found != nil {
				s.raiseAt(location, pgerrcode.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
			}
			found = &item.columns[i]
		}
	}
	if found == nil && len(items) == 1 {
		if index := slices.IndexFunc(items[0].systemColumns, func(c column) bool { return c.name == name }); index >= 0 {
			return &items[0].systemColumns[index]
		}
	}
	if found == nil && name == "ctid" && len(items) == 1 && items[0].newKey != nil {
		return &column{name: name, value: &exec.Call{Operation: exec.NewOperation(types.TID, items[0].newKey()), Function: tidFunction}}
	}
	if found == nil && name == "tableoid" && len(items) == 1 && items[0].tableOID != 0 {
		return &column{
			name:  name,
			value: s.nullifyIfAbsent(items[0], exec.NewConstant(types.Oid, types.NewInt(int64(items[0].tableOID)))),
		}
	}
	return found
}

var tidFunction = &builtin.Function{Name: "ctid", Result: types.TID,
	Eval: func(_ *builtin.Context, key []types.Value) (types.Value, error) {
		return types.NewTID(key[0].Bytes()), nil
	}}

// resolveColumn resolves a column, or a whole row if reference names a FROM item.
func (s *Scope) resolveColumn(reference *pg_query.ColumnRef) column {
	if variable := s.findVariable(reference); variable != nil {
		s.reportVariableBinding(reference)
		return column{name: getLastName(reference.Fields), value: variable}
	}
	names, location := listNames(reference.Fields), reference.Location
	qualifiers, name := names[:len(names)-1], names[len(names)-1]
	if len(qualifiers) > 0 {
		item := s.resolveItem(qualifiers, location)
		if endsWithStar(reference.Fields) {
			return s.bindWholeRow(item)
		}
		found := s.findColumn([]*rangeItem{item}, name, location)
		if found == nil {
			s.rejectSystemColumn(name, location)
			s.rejectActivityColumn([]*rangeItem{item}, name, location)
			s.raiseAt(location, pgerrcode.UndefinedColumn, "column %s.%s does not exist", item.alias, name)
		}
		s.reportBinding(reference, *found)
		return s.useColumns(*found)[0]
	}
	for scope := s; scope != nil; scope = scope.parent {
		if found := s.findColumn(scope.listUnqualifiedItems(), name, location); found != nil {
			s.nameDepths = append(s.nameDepths, scope.depth)
			s.reportUnqualifiedBinding(reference, scope, *found)
			return s.useColumns(*found)[0]
		}
	}
	item := s.findItem("", name)
	if item == nil {
		s.rejectSystemColumn(name, location)
		s.rejectActivityColumn(s.items, name, location)
		s.raiseAt(location, pgerrcode.UndefinedColumn, `column "%s" does not exist`, name)
	}
	s.reportRelationUse(location, item)
	return s.bindWholeRow(item)
}

// expandStar returns the columns of *, name.* or (record).*. ok is false for any other node.
func (s *Scope) expandStar(node *pg_query.Node) (columns []column, ok bool) {
	if indirection := node.GetAIndirection(); endsWithStar(indirection.GetIndirection()) {
		record := s.bindIndirection(indirection.Arg, indirection.Indirection[:len(indirection.Indirection)-1])
		if exceedsNodeCount(record, maxExpandedNodes) {
			s.raiseAt(noLocation, pgerrcode.StatementTooComplex,
				`the expression before ".*" has more than %d operations`, maxExpandedNodes)
		}
		columns = s.expandRecord(record)
		for _, expanded := range columns {
			s.reportFieldUse(expanded.field, nil)
		}
		s.reportBinding(indirection, columns...)
		return columns, true
	}
	reference := node.GetColumnRef()
	if !endsWithStar(reference.GetFields()) {
		return nil, false
	} else if variable := s.findVariable(reference); variable != nil {
		return s.expandVariable(reference, variable), true
	}
	items := s.listUnqualifiedItems()
	if count := len(reference.Fields); count > 1 {
		items = []*rangeItem{s.resolveItem(listNames(reference.Fields[:count-1]), reference.Location)}
	} else if len(items) == 0 {
		s.raiseAt(reference.Location, pgerrcode.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	for _, item := range items {
		columns = append(columns, s.useColumns(item.columns...)...)
	}
	s.reportStarExpansion(reference, items)
	return columns, true
}

func (s *Scope) rejectSystemColumn(name string, location int32) {
	if slices.Contains([]string{"ctid", "xmin", "xmax", "cmin", "cmax"}, name) {
		s.checkAt(location, pgerror.Unsupported("the system column %s", name))
	}
}

// rejectActivityColumn refuses a column that only PostgreSQL's pg_stat_activity has, if one of items has the fields of that view.
func (s *Scope) rejectActivityColumn(items []*rangeItem, name string, location int32) {
	absentNames := []string{"leader_pid", "client_hostname", "wait_event_type", "wait_event", "backend_xid", "backend_xmin", "query_id"}
	isActivityView := func(item *rangeItem) bool {
		return slices.Contains(item.fieldNames, "backend_start") && slices.Contains(item.fieldNames, "state_change")
	}
	if slices.Contains(absentNames, name) && slices.ContainsFunc(items, isActivityView) {
		s.checkAt(location, pgerror.Unsupported("the column %s of pg_stat_activity", name))
	}
}
