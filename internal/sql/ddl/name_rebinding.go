package ddl

import (
	"slices"

	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/schema"
)

// findRebinding returns the redefinition by which the statement can make a name in a quoted body denote another object,
// or none. affects is nil if no routine, type or text search configuration gains or loses a qualified name.
func (s *statement) findRebinding() redefinition {
	mayRebind := func(oid schema.OID) bool {
		old, current := s.base.GetNamespace(oid), s.editor.GetNamespace(oid)
		isUsed := func(relation *schema.Table) bool { return relation != nil && s.mayRoutineUseType(relation) }
		if original, edited := s.base.GetTable(oid), s.editor.GetTable(oid); original != nil || edited != nil {
			return s.hasOtherName(oid) && (isUsed(original) || isUsed(edited))
		}
		return s.hasOtherName(oid) || old != nil && current != nil && old.Name != current.Name
	}
	if !s.base.HasRoutines() || !slices.ContainsFunc(s.editor.ListChanged(), mayRebind) {
		return redefinition{}
	}
	return redefinition{affects: s.rebindsNames}
}

// getBindingNames returns the namespace and the name of oid, if that can be a schema.NameBinding.Object.
func getBindingNames(catalog *schema.Catalog, oid schema.OID) (names [2]string) {
	descriptor := catalog.GetDescriptor(oid)
	if namespace := catalog.GetNamespace(schema.GetBindingNamespace(descriptor)); namespace != nil {
		names = [2]string{namespace.Name, descriptor.GetObject().Name}
	}
	return names
}

func (s *statement) hasOtherName(oid schema.OID) bool {
	return getBindingNames(s.base, oid) != getBindingNames(s.editor.Catalog, oid)
}

// rebindsNames is redefinition.affects for findRebinding.
func (s *statement) rebindsNames(relation *schema.Table, expressions []string) bool {
	oldBindings := s.base.ListNameBindings(relation, expressions)
	bindings := s.editor.ListNameBindings(s.editor.GetTable(relation.OID), expressions)
	return slices.ContainsFunc(slices.Concat(oldBindings, bindings), func(binding schema.NameBinding) bool {
		oid := binding.Object
		if !s.hasOtherName(oid) {
			return false
		} else if s.isDenoted(s.base, oldBindings, oid) {
			return !s.isDenoted(s.editor.Catalog, bindings, oid)
		}
		// A name that denoted nothing has contributed to no stored result.
		name := getBindingNames(s.editor.Catalog, oid)[1]
		isRoutine := s.editor.GetRoutine(oid) != nil
		hasSameName := func(old schema.NameBinding) bool {
			return getBindingNames(s.base, old.Object)[1] == name && isRoutine == (s.base.GetRoutine(old.Object) != nil)
		}
		hadMeaning := slices.ContainsFunc(oldBindings, hasSameName) || isRoutine && pgnames.HasName(pgnames.Function, name)
		return hadMeaning && s.isDenoted(s.editor.Catalog, bindings, oid)
	})
}

// isDenoted reports whether oid has one of bindings, which belong to catalog, that the argument types do not rule out.
func (s *statement) isDenoted(catalog *schema.Catalog, bindings []schema.NameBinding, oid schema.OID) bool {
	return slices.ContainsFunc(bindings, func(binding schema.NameBinding) bool {
		callee := catalog.GetRoutine(oid)
		if binding.Object != oid || callee == nil {
			return binding.Object == oid
		}
		s.checkCancellation()
		environment := s.newStoredEnvironment(catalog)
		environment.IsStored, environment.SearchPath = false, binding.SearchPath
		return environment.Routines.MayCall(environment, binding.Caller, callee)
	})
}
