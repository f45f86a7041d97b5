package ddl

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// typeDifference is what may change the results of expressions between two versions of a type.
type typeDifference struct {
	oid schema.OID
	// hasOtherFields is set if a field is added or dropped, or has another type or collation.
	hasOtherFields bool
	// changedNames are the old and new names of those fields, and of the renamed ones.
	changedNames    []string
	hasRenamedLabel bool
	// acceptsOtherValues is set for a new label, and for other constraints of a domain.
	acceptsOtherValues bool
}

func (s *statement) findTypeDifference(original, current schema.Descriptor) typeDifference {
	old, edited := s.base.GetDefinedType(original), s.editor.GetDefinedType(current)
	oldFields, fields, oldLabels, labels := old.Definition.Fields, edited.Definition.Fields, old.Definition.Labels, edited.Definition.Labels
	holdsSameValues := func(a, b types.Field) bool {
		return a.ID == b.ID && a.Type.IsExactly(b.Type) && a.Collation == b.Collation
	}
	d := typeDifference{
		oid: old.Definition.OID, hasOtherFields: !slices.EqualFunc(oldFields, fields, holdsSameValues),
		hasRenamedLabel:    slices.ContainsFunc(oldLabels, func(label types.EnumLabel) bool { return types.FindLabel(labels, label.Text) < 0 }),
		acceptsOtherValues: len(oldLabels) != len(labels),
	}
	if oldDomain, domain := s.base.GetDomain(old), s.editor.GetDomain(edited); oldDomain != nil {
		d.acceptsOtherValues = oldDomain.NotNull != domain.NotNull || len(oldDomain.Checks) != len(domain.Checks)
	}
	for _, pair := range [][2][]types.Field{{oldFields, fields}, {fields, oldFields}} {
		for _, field := range pair[0] {
			if !slices.ContainsFunc(pair[1], func(other types.Field) bool { return holdsSameValues(field, other) && field.Name == other.Name }) {
				d.changedNames = append(d.changedNames, field.Name)
			}
		}
	}
	return d
}

// compareTypes returns redefinition.affects for two versions of a descriptor that defines a type.
func (s *statement) compareTypes(original, current schema.Descriptor) func(*schema.Table, []string) bool {
	d := s.findTypeDifference(original, current)
	isChanged := d.hasOtherFields || d.changedNames != nil || d.hasRenamedLabel
	if !isChanged && !d.acceptsOtherValues {
		return nil
	}
	results := map[[2]schema.OID]bool{}
	// These two keep a change of many partitions from examining the expressions of each for each other one.
	listUsers := sync.OnceValue(func() []schema.Descriptor {
		return append(s.listIndirectTypeUsers(s.editor.GetDefinedType(current)), current)
	})
	hasRoutineUser := sync.OnceValue(func() bool { return slices.ContainsFunc(listUsers(), s.mayRoutineUseType) })
	return func(relation *schema.Table, expressions []string) bool {
		isRelation := func(user schema.Descriptor) bool { return user.GetObject().OID == relation.OID }
		if !hasRoutineUser() && !slices.ContainsFunc(listUsers(), isRelation) {
			return false
		}
		mayCall := (&callAnalysis{statement: s, relation: relation, expressions: expressions, results: results}).mayCall
		use := s.base.FindTypeUse(relation, mayCall, expressions, d.oid)
		hasColumn := slices.ContainsFunc(relation.Columns, func(column schema.Column) bool { return column.Type.DependsOn(d.oid) })
		isAffected := func(e exec.Expr) bool { return d.affectsOperation(e, hasColumn || use.HasPolymorphicRoutine) }
		return d.affectsRoutines(use) || isChanged && slices.ContainsFunc(expressions, func(text string) bool {
			if text == "" {
				return false
			}
			scope := plan.NewScope(s.newStoredEnvironment(s.base))
			scope.AddRow(relation, relation.Name)
			// Of a table with a schema.Change, this also gets expressions that store nothing, and may be over another row.
			compiled, err := scope.CompileExpression(parseExpression(text))
			return err == nil && exec.Contains(compiled, isAffected)
		})
	}
}

// mayRoutineUseType reports whether some routine has the type of descriptor in its signature, or its name in the body or a default.
func (s *statement) mayRoutineUseType(descriptor schema.Descriptor) bool {
	object := descriptor.GetObject()
	// A literal or a quoted identifier doubles its delimiter, and the name of an array type may be truncated.
	length := min(strings.IndexAny(object.Name+`"`, `"'`), types.MaxNameBytes/2)
	name := strings.ToLower(strings.ToValidUTF8(object.Name[:length], ""))
	isDefinedType := func(oid schema.OID) bool {
		defining := s.base.GetTypeDescriptor(oid)
		return defining != nil && defining.GetObject().OID == object.OID
	}
	return len(s.base.FilterRoutines(func(r *schema.Routine) bool {
		return slices.ContainsFunc(append(schema.ListParameterTypes(r.Parameters), r.Result), isDefinedType) ||
			strings.Contains(strings.ToLower(r.FormatBodyWithDefaults()), name)
	})) > 0
}

// affectsOperation takes a part of a stored expression, whose names follow a renaming. The fields of the type matter to any
// operation but a selection and a routine. If includesRoutines is set, any change matters to a routine that gets a value.
func (d typeDifference) affectsOperation(e exec.Expr, includesRoutines bool) bool {
	hasArgument := slices.ContainsFunc(exec.GetArguments(e), func(argument exec.Expr) bool { return argument.Type().DependsOn(d.oid) })
	call, isCall := e.(*exec.Call)
	if _, isColumn := e.(*exec.ColumnRef); isColumn || isCall && call.Function.IsRoutine {
		return hasArgument && includesRoutines
	}
	isSelection := isCall && strings.HasPrefix(call.Function.Name, plan.FieldSelectionPrefix)
	return d.hasOtherFields && !isSelection && (hasArgument || e.Type().DependsOn(d.oid))
}

func (d typeDifference) affectsRoutines(use *schema.TypeUse) bool {
	words := use.Identifiers
	if slices.ContainsFunc(d.changedNames, func(name string) bool {
		return slices.Contains(use.FieldNames, name) || use.UsesWholeValue && words[name]
	}) {
		return true
	} else if d.acceptsOtherValues {
		// A handler turns the error of a conversion into a result.
		return use.IsNamed && use.HasHandler || use.UsesWholeValue && (words["enum_first"] || words["enum_last"] || words["enum_range"])
	}
	// These depend on the name of every field.
	usesAllNames := slices.ContainsFunc(slices.Collect(maps.Keys(words)), func(word string) bool {
		return strings.Contains(word, "json") || word == "natural" || word == "execute"
	})
	return use.UsesWholeValue && (d.hasOtherFields || d.hasRenamedLabel || usesAllNames)
}
