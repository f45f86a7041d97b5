package pgcatalog

import (
	"cmp"
	"fmt"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// NewNames returns the resolver of reg* values for c. It follows changes of c.Catalog.
func NewNames(c *builtin.Context) types.ObjectNames { return contextNames{c} }

type contextNames struct{ context *builtin.Context }

func (n contextNames) LookupObject(t types.Type, name string) (types.OID, error) {
	s := getUnrecordedSnapshot(n.context)
	if t.Is(types.RegConfig) { // Every transaction of a database depends on all of its configurations.
		return s.LookupSearchConfiguration(name)
	}
	oid, err := s.LookupObject(t, name)
	// Built-in functions never change, and every transaction of a database already depends on all of its types.
	if err != nil || !t.Is(types.RegType) && (!t.Is(types.RegProc) || oid >= schema.FirstUserOID) {
		s.RecordUse(oid)
	}
	return oid, err
}

func (n contextNames) GetObjectName(t types.Type, oid types.OID) string {
	return getSnapshot(n.context).GetObjectName(t, oid)
}

func (n contextNames) GetSearchMappings(oid types.OID) *textsearch.Mappings {
	return getUnrecordedSnapshot(n.context).GetSearchMappings(oid)
}

// GetSearchMappings implements types.ObjectNames.
func (s snapshot) GetSearchMappings(oid types.OID) *textsearch.Mappings {
	return s.Catalog.GetSearchMappings(oid)
}

func qualifyName(namespace, name string) string {
	return types.QuoteIdentifier(namespace) + "." + types.QuoteIdentifier(name)
}

// LookupObject implements types.ObjectNames.
func (s snapshot) LookupObject(t types.Type, text string) (types.OID, error) {
	if t.Is(types.RegType) {
		return s.lookupType(text)
	}
	if t.Is(types.RegProcedure) && text == arrayInputName+"(cstring,oid,integer)" {
		return arrayInputOID, nil
	} else if t.Is(types.RegProcedure) {
		return s.lookupRoutine(text)
	}
	parts, err := types.SplitQualifiedName(text)
	if err != nil {
		return 0, err
	}
	switch name := parts[2]; t.OID {
	case types.RegClassOID:
		return s.lookupRelation(parts[0], parts[1], name)
	case types.RegNamespaceOID:
		if oid, ok := systemNamespaceOIDs[name]; ok {
			return oid, nil
		}
		return getDescriptorOID(s.ResolveNamespace(name))
	case types.RegRoleOID:
		if role := s.Catalog.FindRole(name); role != nil {
			return role.OID, nil
		}
		return 0, pgerror.New(pgerrcode.UndefinedObject, `role "%s" does not exist`, name)
	case types.RegProcOID:
		oid, err := lookupProcedure(name)
		if pgerror.GetCode(err) == pgerrcode.UndefinedFunction || parts[1] != "" && parts[1] != catalogNamespace {
			return s.lookupRoutine(text)
		}
		return getClusterOID(s.Catalog, oid), err
	}
	return 0, pgerror.Unsupported("input of type %s by name", t)
}

func getDescriptorOID[T schema.Descriptor](descriptor T, err error) (schema.OID, error) {
	if err != nil {
		return 0, err
	}
	return descriptor.GetObject().OID, nil
}

func (s snapshot) lookupRelation(database, namespace, name string) (schema.OID, error) {
	if virtual := FindVirtualTable(cmp.Or(namespace, catalogNamespace), name); virtual != nil {
		return getClusterOID(s.Catalog, virtual.OID), nil
	}
	table, index, err := s.ResolveRelation(database, namespace, name)
	if index != nil {
		return index.OID, nil
	}
	return getDescriptorOID(table, err)
}

// lookupType parses text as the type of a cast. The expression is never evaluated.
func (s snapshot) lookupType(text string) (types.OID, error) {
	expression, err := parse.ParseExpression("NULL::" + text)
	if err != nil || expression.GetTypeCast().GetArg().GetAConst() == nil {
		return 0, pgerror.New(pgerrcode.SyntaxError, `invalid type name "%s"`, text)
	}
	t, err := plan.ResolveType(s.Resolver, expression.GetTypeCast().GetTypeName())
	return t.GetCatalogOID(), err
}

func lookupProcedure(name string) (types.OID, error) {
	if name == arrayInputName {
		return arrayInputOID, nil
	}
	var found types.OID
	for oid, function := range getProcedures() {
		if function.Name != name {
			continue
		}
		if found != 0 {
			return 0, pgerror.New(pgerrcode.AmbiguousFunction, `more than one function named "%s"`, name)
		}
		found = oid
	}
	if found == 0 {
		return 0, pgerror.New(pgerrcode.UndefinedFunction, `function "%s" does not exist`, name)
	}
	return found, nil
}

// GetObjectName implements types.ObjectNames.
func (s snapshot) GetObjectName(t types.Type, oid types.OID) string {
	switch t.OID {
	case types.RegClassOID:
		return s.getRelationName(oid)
	case types.RegConfigOID:
		return s.getConfigurationName(oid)
	case types.RegDictionaryOID:
		return chooseValue(oid == types.UnaccentDictionaryOID, s.getUnaccentName(), "")
	case types.RegTypeOID:
		named, exists := s.Catalog.GetType(oid)
		return chooseValue(exists, s.getTypeName(named), "")
	case types.RegProcOID, types.RegProcedureOID:
		if routine := s.Catalog.GetRoutine(oid); routine != nil {
			return chooseValue(t.Is(types.RegProc), s.FormatRoutineName(routine), s.FormatSignature(routine))
		}
		if function := getProcedure(getFixedOID(s.Catalog, oid)); function != nil {
			return function.Name + chooseValue(t.Is(types.RegProc), "", "("+formatArguments(function)+")")
		}
		return chooseValue(oid == arrayInputOID, arrayInputName, "")
	case types.RegNamespaceOID:
		for name, systemOID := range systemNamespaceOIDs {
			if oid == systemOID {
				return name
			}
		}
	}
	if t.Is(types.RegNamespace) && s.Catalog.GetNamespace(oid) != nil ||
		t.Is(types.RegRole) && s.Catalog.GetRole(oid) != nil {
		return types.QuoteIdentifier(s.Catalog.GetDescriptor(oid).GetObject().Name)
	}
	return ""
}

// locateRelation returns the schema and the name of the relation oid, or empty strings.
func (s snapshot) locateRelation(oid schema.OID) (namespace, name string) {
	if table := s.Catalog.GetTable(oid); table != nil {
		return s.getNamespaceName(table), table.Name
	}
	if table, index := s.Catalog.GetIndex(oid); index != nil {
		return s.getNamespaceName(table), index.Name
	}
	fixedOID := getFixedOID(s.Catalog, oid)
	for _, r := range relationsByName {
		if r.OID == fixedOID {
			return r.namespace, r.name
		}
	}
	return "", ""
}

func (s snapshot) isVisible(oid schema.OID, name string) bool {
	found, err := s.lookupRelation("", "", name)
	return err == nil && found == oid
}

// getRelationName qualifies the name unless the search path finds it. It returns "" for a bad oid.
func (s snapshot) getRelationName(oid schema.OID) string {
	namespace, name := s.locateRelation(oid)
	if name == "" {
		return ""
	}
	return chooseValue(s.isVisible(oid, name), types.QuoteIdentifier(name), qualifyName(namespace, name))
}

func (s snapshot) getRoleName(oid schema.OID) string {
	if role := s.Catalog.GetRole(oid); role != nil {
		return role.Name
	}
	return fmt.Sprintf("unknown (OID=%d)", oid)
}
