package ddl

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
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

// hasSameStoredResults reports whether the expressions of the tables that s edits mean what they did in original, its earlier
// run on an older catalog. The transaction's recorded uses cover routines, but not the types and names in their bodies.
func (s *statement) hasSameStoredResults(original *statement) bool {
	comparison := *s
	comparison.base = original.editor.Catalog
	for _, oid := range s.editor.ListChanged() {
		relation := comparison.base.GetTable(oid)
		if relation == nil || s.editor.GetTable(oid) == nil {
			continue
		}
		var expressions []string
		for _, result := range relation.ListStoredResults() {
			expressions = append(expressions, result.Expressions...)
		}
		isRedefined := func(old schema.Descriptor) bool {
			current := s.editor.GetDescriptor(old.GetObject().OID)
			if current == nil || current == old {
				return false
			}
			affects := comparison.compareTypes(old, current)
			return affects != nil && affects(relation, expressions)
		}
		if expressions != nil && (comparison.rebindsNames(relation, expressions) ||
			slices.ContainsFunc(comparison.base.ListTypeDescriptors(s.resolver.Database), isRedefined)) {
			return false
		}
	}
	return true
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
	if s.editor.GetTable(relation.OID).Change != nil && r.affects(relation, copyStoredExpressions(relation)) {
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
	s.editor.InvalidateUses(relation.OID) // Its writers do not record the row types that their routines use.
	if s.rowWork != nil {
		s.rowWork.isOnline = false // A job would finish after the lock has ended.
	}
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
		return redefinition{original, s.compareTypes(original, current)}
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
