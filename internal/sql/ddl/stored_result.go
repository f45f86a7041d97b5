package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A schema.StoredResult must remain what its expressions return. So a routine, a text search configuration or a type on
// which they depend cannot change its meaning while the table has rows, or while a job is computing them.

// redefinition is a change of an object that may change the results of expressions.
type redefinition struct {
	// original is nil if only the names in quoted bodies may change their meaning.
	original schema.Descriptor
	// affects takes expressions over the row of relation, which is in the catalog before the statement.
	affects func(relation *schema.Table, expressions []string) bool
}

// checkStoredResults follows the edits of a statement.
func (s *statement) checkStoredResults() {
	var redefinitions []redefinition
	for _, oid := range s.editor.ListChanged() {
		if r := s.findRedefinition(s.base.GetDescriptor(oid), s.editor.GetDescriptor(oid)); r.affects != nil {
			redefinitions = append(redefinitions, r)
		}
	}
	if r := s.findRebinding(); r.affects != nil {
		redefinitions = append(redefinitions, r)
	}
	if redefinitions == nil {
		return
	}
	for _, relation := range s.base.FilterTables(func(t *schema.Table) bool { return len(t.Indexes) > 0 && s.editor.GetTable(t.OID) != nil }) {
		s.checkCancellation()
		for _, r := range redefinitions {
			if s.checkRedefinition(relation, r) {
				break
			}
		}
	}
}

// recordFormerOverloads follows the edits of a statement. It maintains schema.Database.FormerOverloads.
func (s *statement) recordFormerOverloads() {
	for _, oid := range s.editor.ListChanged() {
		old, current := s.base.GetRoutine(oid), s.editor.GetRoutine(oid)
		if old == nil || current != nil && current.Name == old.Name || len(builtin.ListOverloads(old.Name)) == 0 ||
			s.Context.Txn.GetClusterVersion() < clusterversion.Version6 {
			continue
		}
		database := s.editor.GetDatabase(s.base.GetNamespace(old.Namespace).Database)
		if database != nil && !slices.Contains(database.FormerOverloads, old.Name) {
			database = schema.Clone(database)
			database.FormerOverloads = append(database.FormerOverloads, old.Name)
			s.editor.Put(database)
		}
	}
}

func (s *statement) checkRedefinition(relation *schema.Table, r redefinition) (requiresNoRows bool) {
	// The change of a type also edits the table, and so has waited already.
	if relation.Change != nil && schema.GetTypeNamespace(r.original) == 0 && r.affects(relation, copyStoredExpressions(relation)) {
		pgerror.Raise(errChangeInProgress)
	}
	for _, result := range relation.ListStoredResults() {
		isSame := func(other schema.StoredResult) bool { return other.Description == result.Description }
		if !slices.ContainsFunc(s.editor.GetTable(relation.OID).ListStoredResults(), isSame) || !r.affects(relation, result.Expressions) {
			continue
		}
		subject := "the meaning of a name in a function's body"
		if routine, isRoutine := r.original.(*schema.Routine); isRoutine {
			subject = s.describeRoutine(routine)
		} else if r.original != nil {
			subject = describeObject(r.original)
		}
		s.requireNoRows(relation, &pgerror.Error{
			Code:    pgerrcode.DependentObjectsStillExist,
			Message: fmt.Sprintf("cannot alter %s because %s depends on it", subject, result.Description),
			Hint:    "The stored results would no longer match. Drop the dependent object, and create it again afterwards.",
		})
		return true
	}
	return false
}

// requireNoRows makes the statement fail with failure if relation has a row, and else keeps it empty until the commit.
func (s *statement) requireNoRows(relation *schema.Table, failure error) {
	s.requireRepeatable(fmt.Sprint(relation.PrimaryIndex().StorageID))
	previous := s.runQuery
	s.runQuery = func() {
		pgerror.Raise(s.readRows(relation, 1)(kv.ReadOptions{SeeStatementWrites: true}, func(kv.Pair) error { return failure }))
		if previous != nil {
			previous()
		}
	}
}

// findRedefinition compares two versions of a descriptor, either of which may be nil. affects is nil if they mean the same.
func (s *statement) findRedefinition(original, current schema.Descriptor) redefinition {
	if original == nil || current == nil && (s.hasCascade() || schema.GetTypeNamespace(original) != 0) {
		return redefinition{}
	} else if schema.GetTypeNamespace(original) != 0 {
		return redefinition{original, s.compareTypes(s.base.GetDefinedType(original), s.editor.GetDefinedType(current))}
	}
	isRedefined := false
	switch old := original.(type) {
	case *schema.Routine:
		edited, exists := current.(*schema.Routine)
		isRedefined = exists && !schema.Equal(old.GetDefinition(), edited.GetDefinition())
	case *schema.SearchConfiguration:
		edited, exists := current.(*schema.SearchConfiguration)
		isRedefined = exists && !old.HasSameMappings(edited)
	default:
		return redefinition{}
	}
	oid, results := original.GetObject().OID, map[[2]schema.OID]bool{}
	return redefinition{original, func(relation *schema.Table, expressions []string) bool {
		mayCall := (&callAnalysis{statement: s, relation: relation, expressions: expressions, results: results}).mayCall
		// A quoted body loses an object that is dropped or renamed, and another one could then take its name.
		return slices.Contains(s.base.ListEvaluationDependencies(relation, mayCall, expressions...), oid) &&
			(isRedefined || !slices.Contains(s.editor.ListEvaluationDependencies(relation, nil, expressions...), oid))
	}}
}

// compareTypes returns redefinition.affects for two versions of a type. The number of its fields matters to any operation
// but the selection of one. The names of its fields and labels matter only to a routine, which can convert it to text.
func (s *statement) compareTypes(old, current types.Type) func(*schema.Table, []string) bool {
	oldFields, fields := old.Definition.Fields, current.Definition.Fields
	hasOtherFields := !slices.EqualFunc(oldFields, fields, func(a, b types.Field) bool { return a.ID == b.ID })
	isRenamed := !slices.EqualFunc(oldFields, fields, func(a, b types.Field) bool { return a.Name == b.Name }) ||
		slices.ContainsFunc(old.Definition.Labels, func(label types.EnumLabel) bool { return types.FindLabel(current.Definition.Labels, label.Text) < 0 })
	if !hasOtherFields && !isRenamed {
		return nil
	}
	oid := old.Definition.OID
	isAffected := func(e exec.Expr) bool {
		call, isCall := e.(*exec.Call)
		isRoutine := isCall && call.Function.IsRoutine
		isSelection := isCall && !isRoutine && strings.HasPrefix(call.Function.Name, plan.FieldSelectionPrefix)
		return (isRoutine || hasOtherFields && !isSelection) &&
			slices.ContainsFunc(exec.GetArguments(e), func(argument exec.Expr) bool { return argument.Type().DependsOn(oid) })
	}
	return func(relation *schema.Table, expressions []string) bool {
		hasType := slices.ContainsFunc(relation.Columns, func(column schema.Column) bool { return column.Type.DependsOn(oid) })
		return hasType && slices.ContainsFunc(expressions, func(text string) bool {
			scope := plan.NewScope(s.newStoredEnvironment(s.base))
			scope.AddRow(relation, relation.Name)
			return exec.Contains(pgerror.Must(scope.CompileExpression(parseExpression(text))), isAffected)
		})
	}
}
