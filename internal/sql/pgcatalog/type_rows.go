package pgcatalog

import (
	"strings"

	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s snapshot) isTypeVisible(t types.Type) bool {
	if t.Enum == nil {
		return true
	}
	_, builtinError := types.Lookup(t.Enum.Name)
	found := s.FindEnum("", t.Enum.Name)
	return builtinError != nil && found != nil && found.OID == t.Enum.OID
}

// getTypeName qualifies the name unless the search path finds it.
func (s snapshot) getTypeName(t types.Type) string {
	return chooseValue(s.isTypeVisible(t), t.String(), t.GetQualifiedName())
}

func (s *rowSet) addType(oid types.OID) row {
	t, _ := s.Catalog.GetType(oid)
	info := t.Info()
	return s.add("oid", oid, "typname", s.Catalog.GetTypeName(t), "typlen", info.Size, "typbyval", isPassedByValue(t),
		"typtype", chooseValue(t.IsStorable(), "b", "p"), "typcategory", info.Category,
		"typispreferred", info.Preferred, "typelem", info.Element, "typarray", info.Array,
		"typinput", chooseValue(t.IsArray() && strings.HasPrefix(info.Name, "_"), arrayInputOID, 0),
		"typalign", getAlignment(t), "typstorage", getStorage(t), "typcollation", getCollation(t))
}

func addTypes(s *rowSet) {
	for _, info := range types.ListInfos() {
		s.addType(info.OID)
	}
	for _, enum := range s.Catalog.ListEnums(s.Database) {
		s.addType(enum.OID).set("typnamespace", enum.Namespace, "typowner", enum.Owner, "typtype", "e")
		s.addType(enum.ArrayOID).set("typnamespace", enum.Namespace, "typowner", enum.Owner)
	}
}

// addEnumLabels numbers the labels, which have no stored OID.
func addEnumLabels(s *rowSet) {
	for _, enum := range s.Catalog.ListEnums(s.Database) {
		for i, label := range enum.Labels {
			s.add("oid", int(schema.FirstUserOID)+len(s.rows), "enumtypid", enum.OID,
				"enumsortorder", types.NewFloat(float64(i+1)), "enumlabel", label.Text)
		}
	}
}
