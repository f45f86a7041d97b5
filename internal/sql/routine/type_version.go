package routine

import (
	"slices"

	"regionsql/internal/sql/types"
)

// A value holds the fields of a composite type by position, and an enum's label by rank. If the type changes while a
// routine runs, a value of one version must be converted before a plan of another reads it.

// refreshVariables gives the variables the current versions of their types.
func (a *activation) refreshVariables() {
	x := a.executor // A validation has none.
	if x == nil || !x.MayHaveOutdatedTypes || a.typesCatalog == x.Txn.Schema.Catalog {
		return
	}
	a.typesCatalog = x.Txn.Schema.Catalog
	for i := range a.variables {
		v := &a.variables[i]
		current := a.refreshType(v.valueType)
		v.value, v.valueType = a.convertVersion(v.value, v.valueType, current), current
	}
}

// refreshType returns the current version of t, or t if that has been dropped.
func (a *activation) refreshType(t types.Type) types.Type {
	if t.Definition != nil {
		t, _ = a.typesCatalog.RefreshType(t)
	} else if t.Is(types.Record) && t.Record != nil {
		fields := slices.Clone(t.Record.Fields)
		for i := range fields {
			fields[i].Type = a.refreshType(fields[i].Type)
		}
		return types.NewRecordType(fields)
	}
	return t
}

// convertVersion converts value between source and target, which are versions of one type.
func (a *activation) convertVersion(value types.Value, source, target types.Type) types.Value {
	switch {
	case !a.executor.MayHaveOutdatedTypes || value.IsNull() || source == target:
	case target.IsEnum():
		return types.ConvertLabel(value, source, target)
	case target.IsArray() && target.Definition != nil:
		elements := slices.Clone(value.Array().Elements)
		for i := range elements {
			elements[i] = a.convertVersion(elements[i], source.Element(), target.Element())
		}
		return types.NewShapedArray(elements, value.Array().Dimensions)
	case target.IsComposite() && target.Record != nil:
		return a.convertRecordVersion(value.Record(), target)
	}
	return value
}

func (a *activation) convertRecordVersion(record *types.RecordValue, target types.Type) types.Value {
	values := make([]types.Value, len(target.Record.Fields))
	for i, field := range target.Record.Fields {
		index := i
		if target.IsNamedComposite() {
			index = slices.IndexFunc(record.Fields, func(other types.Field) bool { return other.ID == field.ID })
		}
		if index >= 0 && index < len(record.Fields) {
			values[i] = a.convert(record.Values[index], record.Fields[index].Type, field.Type)
		}
	}
	return newRecord(target, values)
}
