package pgcatalog

import (
	"maps"
	"slices"
	"strings"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// OIDs of built-in objects. All but the last equal PostgreSQL's.
const (
	heapMethodOID        = 2
	btreeMethodOID       = 403
	ginMethodOID         = 2742
	defaultCollationOID  = 100
	cCollationOID        = 950
	posixCollationOID    = 951
	ucsBasicCollationOID = 962
	defaultTablespaceOID = 1663
	internalLanguageOID  = 12
	arrayInputOID        = 750
	firstOperatorOID     = 4000
)

// arrayInputName is the one input function that pg_type names, because drivers recognize array
// types by it.
const arrayInputName = "array_in"

func getCollation(t types.Type) schema.OID {
	if t.IsArray() {
		t = t.Element()
	}
	if t.Is(types.Name) {
		return cCollationOID
	}
	return chooseValue[schema.OID](t.Category() == types.StringCategory, defaultCollationOID, 0)
}

var collationOIDs = map[string]schema.OID{
	"default": defaultCollationOID, "C": cCollationOID, "POSIX": posixCollationOID, "ucs_basic": ucsBasicCollationOID,
}

func getColumnCollation(column *schema.Column) schema.OID {
	if oid, isListed := collationOIDs[column.Collation]; isListed {
		return oid
	}
	return getCollation(column.Type)
}

func isPassedByValue(t types.Type) bool { return t.Size() > 0 && t.Size() <= 8 }

func getStorage(t types.Type) string {
	return chooseValue(t.Size() != -1, "p", chooseValue(t.Is(types.Numeric), "m", "x"))
}

func getAlignment(t types.Type) string {
	switch {
	case t.Size() == 8 || t.Is(types.Interval) || t.Record != nil:
		return "d"
	case t.Size() == 4 || t.Size() == -1:
		return "i"
	}
	return chooseValue(t.Size() == 2, "s", "c")
}

func formatArguments(function *builtin.Function) string {
	return strings.Join(mapSlice(function.Arguments, types.Type.String), ", ")
}

func addProcedures(s *rowSet) {
	defer addRoutines(s)
	for _, oid := range slices.Sorted(maps.Keys(getProcedures())) {
		if function := getProcedure(oid); !strings.Contains(function.Name, ".") {
			s.add("oid", getClusterOID(s.Catalog, oid), "proname", function.Name, "prosrc", function.Name,
				"prokind", "fawf"[function.Kind], "proretset", function.Kind == builtin.SetReturningKind,
				"proisstrict", !function.CalledOnNull, "provolatile", "isv"[function.Volatility],
				"prorettype", function.Result.OID, "pronargs", len(function.Arguments),
				"proargtypes", toVector(mapSlice(function.Arguments, func(t types.Type) types.OID { return t.OID })))
		}
	}
}

func addOperators(s *rowSet) {
	for i, operator := range builtin.ListOperators() {
		operands := operator.Arguments
		added := s.add("oid", firstOperatorOID+i, "oprname", operator.Name, "oprowner", schema.RootRoleOID,
			"oprnamespace", systemNamespaceOIDs[catalogNamespace], "oprkind", "l",
			"oprright", operands[len(operands)-1].OID, "oprresult", operator.Result.OID)
		if len(operands) == 2 {
			added.set("oprkind", "b", "oprleft", operands[0].OID)
		}
	}
}

func addAccessMethods(s *rowSet) {
	s.add("oid", heapMethodOID, "amname", "heap", "amtype", "t")
	s.add("oid", btreeMethodOID, "amname", "btree", "amtype", "i")
	s.add("oid", ginMethodOID, "amname", "gin", "amtype", "i")
}

func addOperatorClasses(s *rowSet) {
	for i, class := range slices.Concat(schema.OperatorClasses, schema.InvertedOperatorClasses) {
		method := chooseValue(i < len(schema.OperatorClasses), btreeMethodOID, ginMethodOID)
		s.add("oid", class.OID, "opcname", class.Name, "opcmethod", method, "opcdefault", class.IsDefault,
			"opcnamespace", systemNamespaceOIDs[catalogNamespace], "opcowner", schema.RootRoleOID,
			"opcfamily", class.Family, "opcintype", builtin.MustLookupType(class.InputTypeName).OID)
	}
}

func addCollations(s *rowSet) {
	s.add("oid", defaultCollationOID, "collname", "default", "collprovider", "d")
	s.add("oid", cCollationOID, "collname", "C", "collcollate", "C", "collctype", "C")
	s.add("oid", posixCollationOID, "collname", "POSIX", "collcollate", "POSIX", "collctype", "POSIX")
	s.add("oid", ucsBasicCollationOID, "collname", "ucs_basic", "collcollate", "C", "collctype", "C")
}

func addTablespaces(s *rowSet) { s.add("oid", defaultTablespaceOID, "spcname", "pg_default") }
