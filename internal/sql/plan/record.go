package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

func (s *Scope) bindRowFields(nodes []*pg_query.Node) (fields []column) {
	for _, node := range nodes {
		if expanded, ok := s.expandStar(node); ok {
			fields = append(fields, expanded...)
		} else {
			fields = append(fields, column{value: s.bindExpression(node)})
		}
		checkColumnCount(len(fields))
	}
	for i := range fields {
		fields[i].name = fmt.Sprintf("f%d", i+1)
	}
	return fields
}

// bindRowConstructor remembers the operands of row, which coerceRowConstructor may still give other types than text.
func (s *Scope) bindRowConstructor(row *pg_query.RowExpr) exec.Expr {
	fields := s.bindRowFields(row.Args)
	untyped := filterSlice(listValues(fields), func(value exec.Expr) bool {
		parameter, ok := value.(*exec.Parameter)
		return ok && s.statement.ParameterTypes[parameter.Index].Is(types.Unknown)
	})
	record := s.newRecord(fields)
	if s.rowOperands == nil {
		s.rowOperands, s.hasProvisionalType = map[exec.Expr][]exec.Expr{}, map[int]bool{}
	}
	s.rowOperands[record] = listValues(fields)
	for _, parameter := range untyped {
		s.hasProvisionalType[parameter.(*exec.Parameter).Index] = true
	}
	return record
}

// coerceRowConstructor returns the record of the composite type target that has the converted operands.
func (c *compiler) coerceRowConstructor(operands []exec.Expr, target types.Type, context builtin.CastContext) exec.Expr {
	pgerror.Raise(builtin.CheckFieldCount(len(operands), target))
	values := make([]exec.Expr, len(operands))
	for i, operand := range operands {
		if parameter, ok := operand.(*exec.Parameter); ok && c.hasProvisionalType[parameter.Index] {
			c.statement.ParameterTypes[parameter.Index] = types.Unknown
		}
		if values[i] = c.tryCoerce(operand, target.Record.Fields[i].Type, context); values[i] == nil {
			pgerror.Raise(builtin.NewFieldCastError(operand.Type(), target, i))
		}
	}
	return c.newTypedRecord(target, values)
}

func listValues(columns []column) []exec.Expr {
	return mapSlice(columns, func(c column) exec.Expr { return c.value })
}

func (c *compiler) newRecord(columns []column) exec.Expr {
	columns = c.resolveUnknowns(slices.Clone(columns))
	recordType := types.NewRecordType(mapSlice(columns, func(field column) types.Field {
		return types.Field{Name: field.name, Type: field.value.Type(), Collation: c.getCollation(field.value).name}
	}))
	pgerror.Raise(recordType.Record.CheckExtent())
	return c.newTypedRecord(recordType, listValues(columns))
}

// newTypedRecord requires that values have the types of the fields of t.
func (c *compiler) newTypedRecord(t types.Type, values []exec.Expr) exec.Expr {
	return c.newCall(newPrimitive("ROW", t, func(values []types.Value) types.Value {
		return types.NewRecord(t.Record.Fields, slices.Clone(values))
	}), values...)
}

func (c *compiler) listFields(record exec.Expr) []types.Field {
	t := record.Type()
	if !t.IsComposite() {
		pgerror.Raise(pgerror.New(pgerrcode.WrongObjectType, "type %s is not composite", t))
	}
	if t.Record == nil {
		pgerror.Raise(pgerror.New(pgerrcode.WrongObjectType, "record type has not been registered"))
	}
	return t.Record.Fields
}

func (c *compiler) selectField(record exec.Expr, index int) exec.Expr {
	field := c.listFields(record)[index]
	if row, isCall := record.(*exec.Call); isCall && row.Function.Name == "ROW" && exec.IsVolatile(row) {
		return row.Arguments[index] // As in PostgreSQL, the other fields are not evaluated.
	}
	function := &builtin.Function{Name: fmt.Sprint(FieldSelectionPrefix, index+1), Result: field.Type,
		Eval: func(_ *builtin.Context, values []types.Value) (types.Value, error) {
			return values[0].Record().GetField(index, field.Type)
		}}
	return c.setImplicitCollation(c.newCall(function, record), field.Collation)
}

// FieldSelectionPrefix starts the name of the function that selects a field.
const FieldSelectionPrefix = "field"

// FieldUse identifies a field of a named composite type.
type FieldUse struct {
	TypeOID types.OID
	ID      int16
}

// expandRecord returns a column for each field of record.
func (c *compiler) expandRecord(record exec.Expr) (columns []column) {
	for i, field := range c.listFields(record) {
		columns = append(columns, column{
			name: field.Name, value: c.selectField(record, i), field: FieldUse{record.Type().OID, field.ID},
		})
	}
	return columns
}

func (s *Scope) reportFieldUse(use FieldUse, name *pg_query.String) {
	if s.Environment.OnFieldUse != nil && s.viewDepth == 0 && use.ID != 0 {
		s.Environment.OnFieldUse(use, name)
	}
}

func findField(t types.Type, name string) int {
	return slices.IndexFunc(t.Record.Fields, func(field types.Field) bool { return field.Name == name })
}

func (s *Scope) bindFieldSelection(record exec.Expr, name *pg_query.String) exec.Expr {
	t := record.Type()
	if !t.IsComposite() {
		s.raiseAt(noLocation, pgerrcode.WrongObjectType,
			"column notation .%s applied to type %s, which is not a composite type", name.Sval, t)
	}
	fields := s.listFields(record)
	index := findField(t, name.Sval)
	if index < 0 && t.IsNamedComposite() {
		s.raiseAt(noLocation, pgerrcode.UndefinedColumn, `column "%s" not found in data type %s`, name.Sval, t)
	} else if index < 0 {
		s.raiseAt(noLocation, pgerrcode.UndefinedColumn, `could not identify column "%s" in record data type`, name.Sval)
	}
	s.reportFieldUse(FieldUse{t.OID, fields[index].ID}, name)
	return s.selectField(record, index)
}
