package pgcatalog

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s snapshot) getDatabase() *schema.Database {
	database, _ := s.Catalog.GetDescriptor(s.Database).(*schema.Database)
	return cmp.Or(database, &schema.Database{}) // Another session may have dropped it.
}

func addExtensions(s *rowSet) {
	for _, extension := range s.getDatabase().Extensions {
		s.add("oid", extension.OID, "extname", extension.Name, "extowner", s.getDatabase().Owner, "extrelocatable", true,
			"extnamespace", cmp.Or(extension.Namespace, systemNamespaceOIDs[catalogNamespace]),
			"extversion", builtin.FindExtension(extension.Name).Version)
	}
}

// addExtensionMembers makes the type hstore a member of its extension, so that a dump does not define it.
func (s *rowSet) addExtensionMembers() {
	if extension := s.getDatabase().FindExtension("hstore"); extension != nil {
		s.add("classid", getCatalogOID("pg_type"), "objid", types.HstoreOID, "deptype", "e",
			"refclassid", getCatalogOID("pg_extension"), "refobjid", extension.OID)
	}
}

func addAvailableExtensions(s *rowSet) {
	for _, extension := range builtin.Extensions {
		added := s.add("name", extension.Name, "default_version", extension.Version, "comment", extension.Comment)
		if s.getDatabase().FindExtension(extension.Name) != nil {
			added.set("installed_version", extension.Version)
		}
	}
}

// functionName matches the possibly qualified name at the start of a call.
var functionName = regexp.MustCompile(`^(?:(?:` + identifierPattern + `|[^.("]+)\.)?\w+`)

// qualifyExtensionCalls gives each call and each type in text, an expression or a query, the schema of its extension.
// A dump restores with an empty search path, under which PostgreSQL finds no such function.
func (s snapshot) qualifyExtensionCalls(text string) string {
	const prefix = "SELECT ("
	statement, err := parse.ParseOne(prefix + text + ")")
	if err != nil {
		return text
	}
	namesByLocation := map[int32][]*pg_query.Node{}
	for _, call := range parse.ListNodes[*pg_query.FuncCall](statement.Node) {
		namesByLocation[call.Location] = call.Funcname
	}
	for _, t := range parse.ListNodes[*pg_query.TypeName](statement.Node) {
		if len(t.Names) == 1 && t.Names[0].GetString_().GetSval() == types.Hstore.Name() {
			namesByLocation[t.Location] = t.Names
		}
	}
	for _, location := range slices.Backward(slices.Sorted(maps.Keys(namesByLocation))) {
		names := namesByLocation[location]
		name := names[len(names)-1].GetString_().GetSval()
		if namespace := s.findExtensionNamespace(name); namespace != nil && name != "gen_random_uuid" &&
			schema.ParseRoutineQualifier(names[0].GetString_().GetSval()) == 0 {
			start := int(location) - len(prefix)
			text = text[:start] + functionName.ReplaceAllLiteralString(text[start:], qualifyName(namespace.Name, name))
		}
	}
	return text
}

// formatOperatorClass qualifies the class of an extension in a dump.
func (s snapshot) formatOperatorClass(name string) string {
	if name == schema.TrigramClassName && s.isDumping() {
		if namespace := s.findExtensionNamespace("show_trgm"); namespace != nil {
			return qualifyName(namespace.Name, name)
		}
	}
	return name
}

// findExtensionNamespace returns the namespace of the installed extension that has the function name, or nil.
func (s snapshot) findExtensionNamespace(name string) *schema.Namespace {
	for _, extension := range s.getDatabase().Extensions {
		if slices.Contains(builtin.FindExtension(extension.Name).FunctionNames, name) {
			return s.Catalog.GetNamespace(extension.Namespace)
		}
	}
	return nil
}
