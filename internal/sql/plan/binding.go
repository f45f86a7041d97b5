package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Binding is what a part of a statement denotes, as Environment.OnBinding reports it:
//
//	*pg_query.ColumnRef      a column, or the columns of a star; no column for a variable or a whole row
//	*pg_query.A_Indirection  the fields of (record).*
//	*pg_query.JoinExpr       the columns that USING or NATURAL merges
//	*pg_query.RangeFunction  the columns of that FROM item
//	any other                the target columns of the INSERT whose query or first value that is
type Binding struct {
	Columns []BoundColumn
	// Variable is the position of a routine's variable among the statement's parameters, from 1, or else 0.
	Variable int
	// References has an equivalent name for each of Columns, with a qualifier where one exists. It may be nil.
	References [][]string
}

// BoundColumn identifies a column of a FROM item or a field, across catalogs.
type BoundColumn struct {
	Name     string
	TableOID uint32
	Number   int16
	Field    FieldUse
	// TypeOID and Modifier are 0 for the target of an INSERT.
	TypeOID  types.OID
	Modifier int32
	// Depth is that of the query whose FROM item has the column. It is set only for an unqualified name.
	Depth int
}

// HasSameMeaning reports whether b and other, which are bindings of one node, denote the same.
func (b Binding) HasSameMeaning(other Binding) bool {
	return b.Variable == other.Variable && slices.Equal(b.Columns, other.Columns)
}

func (s *Scope) reportsBindings() bool { return s.Environment.OnBinding != nil && s.viewDepth == 0 }

func newBoundColumn(c column) BoundColumn {
	t := c.value.Type()
	return BoundColumn{Name: c.name, TableOID: c.tableOID, Number: c.number, Field: c.field, TypeOID: t.GetCatalogOID(), Modifier: t.Modifier}
}

func (s *Scope) reportBinding(node proto.Message, columns ...column) {
	if s.reportsBindings() {
		s.Environment.OnBinding(node, Binding{Columns: mapSlice(columns, newBoundColumn)})
	}
}

func (s *Scope) reportVariableBinding(reference *pg_query.ColumnRef) {
	if s.reportsBindings() {
		s.Environment.OnBinding(reference, Binding{Variable: s.Environment.Variables.Names[reference] + 1})
	}
}

// reportUnqualifiedBinding reports that reference denotes found, which is a column of an item of owner.
func (s *Scope) reportUnqualifiedBinding(reference *pg_query.ColumnRef, owner *Scope, found column) {
	if !s.reportsBindings() {
		return
	}
	binding := Binding{Columns: []BoundColumn{newBoundColumn(found)}}
	binding.Columns[0].Depth = owner.depth
	if item := owner.findQualifiedOwner(found); item != nil && s.isOnlyItemNamed(item) {
		binding.References = [][]string{{item.alias, found.name}}
	}
	s.Environment.OnBinding(reference, binding)
}

// isOnlyItemNamed reports whether no other item that s can see has the alias of item.
func (s *Scope) isOnlyItemNamed(item *rangeItem) bool {
	for scope := s; scope != nil; scope = scope.parent {
		if slices.ContainsFunc(scope.items, func(other *rangeItem) bool { return other != item && other.alias == item.alias }) {
			return false
		} else if slices.Contains(scope.items, item) {
			break
		}
	}
	return true
}

// ReportInsertColumns reports that the INSERT whose query or first value is source fills the columns of target at ordinals.
func (s *Scope) ReportInsertColumns(source proto.Message, target *schema.Table, ordinals []int) {
	if s.reportsBindings() {
		s.Environment.OnBinding(source, Binding{Columns: mapSlice(ordinals, func(ordinal int) BoundColumn {
			return BoundColumn{TableOID: target.OID, Number: int16(target.Columns[ordinal].ID)}
		})})
	}
}

// expandVariable returns and reports the fields of variable.*.
func (s *Scope) expandVariable(star *pg_query.ColumnRef, variable exec.Expr) []column {
	fields := s.expandRecord(variable)
	if s.reportsBindings() {
		s.Environment.OnBinding(star, Binding{Columns: mapSlice(fields, newBoundColumn), Variable: s.Environment.Variables.Names[star] + 1})
	}
	return fields
}
