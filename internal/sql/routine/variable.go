package routine

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// variable holds the value of a plpgsql.Variable.
type variable struct {
	value     types.Value
	valueType types.Type
	// isRecord is set for the type record. valueType then follows the value, and has no fields before the first one.
	isRecord bool
}

// declare makes v a NULL of type t.
func (v *variable) declare(t types.Type) {
	*v = variable{valueType: t, isRecord: t.OID == types.RecordOID}
}

// store sets v to value, of type t, which needs no conversion.
func (v *variable) store(value types.Value, t types.Type) {
	if v.value = value; v.isRecord {
		v.valueType = getRecordType(value, t)
	}
}

// getRecordType returns the type of record with its fields, which its expression's type t may lack.
func getRecordType(record types.Value, t types.Type) types.Type {
	if record.IsNull() || t.IsNamedComposite() || t.Record != nil && slices.Equal(t.Record.Fields, record.Record().Fields) {
		return t
	}
	return types.NewRecordType(record.Record().Fields)
}

func newRecord(t types.Type, values []types.Value) types.Value {
	record := types.NewRecord(t.Record.Fields, values)
	pgerror.Raise(record.CheckExtent())
	return record
}

func findField(t types.Type, name string) int {
	for i := range t.Record.Fields {
		if t.Record.Fields[i].Name == name {
			return i
		}
	}
	return -1
}

// getField returns the field name of v. If there is none, the type is one of those that plan.MissingField lists.
func (v *variable) getField(name string) (types.Value, types.Type) {
	if v.valueType.Record == nil && v.isRecord {
		return types.Null, plan.UnassignedField
	} else if v.valueType.Record == nil || v.valueType.IsArray() {
		return types.Null, plan.FieldOfScalar
	}
	index := findField(v.valueType, name)
	if index < 0 {
		return types.Null, plan.MissingField
	}
	t := v.valueType.Record.Fields[index].Type
	if v.value.IsNull() {
		return types.Null, t
	}
	return pgerror.Must(v.value.Record().GetField(index, t)), t
}

func (a *activation) setFound(isFound bool) {
	a.variables[plpgsql.FoundVariable].value = types.NewBool(isFound)
}

// assign converts value from type t, and stores it in target.
func (a *activation) assign(target plpgsql.Reference, value types.Value, t types.Type) {
	v := &a.variables[target.Index]
	switch {
	case target.Field != "":
		a.assignField(v, target, value, t)
	case target.IsNotNull && value.IsNull():
		fail(pgerrcode.NullValueNotAllowedDataException, `null value cannot be assigned to variable "%s" declared NOT NULL`, target.Name)
	case !v.isRecord:
		v.value = a.convert(value, t, v.valueType)
	case t.IsComposite():
		v.store(value, t)
	case value.IsNull():
		v.value = value
	default:
		fail(pgerrcode.DatatypeMismatch, "cannot assign non-composite value to a record variable")
	}
}

func (a *activation) assignField(v *variable, target plpgsql.Reference, value types.Value, t types.Type) {
	switch _, fieldType := v.getField(target.Field); fieldType {
	case plan.UnassignedField:
		fail(pgerrcode.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, target.Name)
	case plan.MissingField:
		fail(pgerrcode.UndefinedColumn, `record "%s" has no field "%s"`, target.Name, target.Field)
	case plan.FieldOfScalar:
		fail(pgerrcode.SyntaxError, `"%s.%s" is not a known variable`, target.Name, target.Field)
	default:
		values := make([]types.Value, len(v.valueType.Record.Fields))
		if !v.value.IsNull() {
			copy(values, v.value.Record().Values)
		}
		values[findField(v.valueType, target.Field)] = a.convert(value, t, fieldType)
		v.value = a.convert(newRecord(v.valueType, values), v.valueType.StripDomain(), v.valueType)
	}
}

// assignRow stores row, of rowType, in one composite variable or in a list of targets. A nil row has only NULLs.
func (a *activation) assignRow(targets []plpgsql.Reference, row []types.Value, rowType types.Type) {
	fields := rowType.Record.Fields
	if first := targets[0]; len(targets) == 1 && first.Field == "" && a.variables[first.Index].valueType.IsComposite() {
		values := make([]types.Value, len(fields))
		copy(values, row)
		a.assign(first, newRecord(rowType, values), rowType)
		return
	}
	for i, target := range targets {
		if i < len(row) {
			a.assign(target, row[i], fields[i].Type)
		} else {
			a.assign(target, types.Null, types.Text)
		}
	}
}

// maxCachedConversions bounds typeCache.conversions, since each new record type adds one.
const maxCachedConversions = 64

// typeCache holds what an activation has resolved in scope. The next call may be that of another session.
type typeCache struct {
	scope executor.Scope
	// declaredTypes is parallel to Variables. An element is zero until it is needed.
	declaredTypes []types.Type
	conversions   []*conversion
}

type conversion struct {
	source, target types.Type
	scalar         *exec.Scalar
	parameter      [1]types.Value
	isImmutable    bool
}

// refreshTypeCache precedes each use of the cache.
func (a *activation) refreshTypeCache() {
	if scope := a.executor.GetScope(); a.scope != scope {
		a.typeCache = typeCache{scope: scope, declaredTypes: make([]types.Type, len(a.Variables))}
	}
}

func (a *activation) getDeclaredType(declared *plpgsql.Variable) types.Type {
	if model := declared.Type.Variable; model != nil && a.variables[model.Index].isRecord {
		return types.Record
	} else if model != nil {
		return a.variables[model.Index].valueType
	}
	a.refreshTypeCache()
	t := &a.declaredTypes[declared.Index]
	if t.OID == 0 {
		*t = resolveDeclaredType(&a.executor.Txn.Schema.Resolver, declared)
	}
	return *t
}

func resolveDeclaredType(resolver *schema.Resolver, declared *plpgsql.Variable) (t types.Type) {
	switch reference := declared.Type; {
	case reference.Name != nil:
		t = pgerror.Must(plan.ResolveType(resolver, reference.Name))
	case reference.Column != nil:
		t = pgerror.Must(plan.ResolveColumnType(resolver, reference.Column))
	default:
		t = resolver.Catalog.GetRowType(pgerror.Must(plan.ResolveRelationName(resolver, reference.Relation)))
	}
	if !t.IsStorable() && !t.Is(types.Record) {
		fail(pgerrcode.FeatureNotSupported, `variable "%s" has pseudo-type %s`, declared.Name, t)
	}
	return t
}

// convert returns value, of type source, as a variable of type target stores it. The target Unknown stands for its text.
func (a *activation) convert(value types.Value, source, target types.Type) types.Value {
	if source == target {
		return value
	}
	return a.convertDifferent(value, source, target)
}

func (a *activation) convertDifferent(value types.Value, source, target types.Type) types.Value {
	if source.IsExactly(target) || source.Is(target) && target.Modifier < 0 && !target.HasDomain() {
		return a.convertVersion(value, source, target)
	}
	if source.IsComposite() && target.IsNamedComposite() && !source.Is(target) {
		if record := value.Record(); record != nil {
			value = a.convertFields(record.Values, record.Fields, target)
		}
		return a.convert(value, target.Base(), target)
	}
	c := a.findConversion(source, target)
	if c.parameter[0] = value; !c.isImmutable {
		a.executor.Context.MutableStepCount++
	}
	return pgerror.Must(c.scalar.Eval(&a.executor.Context, c.parameter[:]))
}

// convertFields returns a record of type target. It ignores further values, and adds NULL for missing ones.
func (a *activation) convertFields(values []types.Value, fields []types.Field, target types.Type) types.Value {
	converted := make([]types.Value, len(target.Record.Fields))
	for i, field := range target.Record.Fields {
		if i < len(values) {
			converted[i] = a.convert(values[i], fields[i].Type, field.Type)
		} else {
			converted[i] = a.convert(types.Null, field.Type.Base(), field.Type)
		}
	}
	return newRecord(target, converted)
}

func (a *activation) findConversion(source, target types.Type) *conversion {
	a.refreshTypeCache()
	for _, c := range a.conversions {
		if c.source == source && c.target == target {
			return c
		}
	}
	compiled := pgerror.Must(plan.CompileConversion(a.executor.NewEnvironment(""), source, target))
	c := &conversion{source: source, target: target, scalar: compiled.NewScalar(), isImmutable: compiled.IsImmutable()}
	a.conversions = append(a.conversions[:len(a.conversions)%maxCachedConversions], c)
	return c
}
