package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// CheckTypeNamespaces requires USAGE on each namespace that qualifies a type name in tree. It applies to the text
// of a statement only: a stored view, default or check works for every user of its relation.
func CheckTypeNamespaces(resolver *schema.Resolver, tree *pg_query.Node) error {
	for _, name := range parse.ListNodes[*pg_query.TypeName](tree) {
		if len(name.Names) != 2 {
			continue
		}
		if namespace := resolver.Catalog.FindNamespace(resolver.Database, listNames(name.Names)[0]); namespace != nil {
			if err := resolver.Catalog.CheckPrivilege(resolver.User, namespace, schema.Usage); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Scope) resolveTypeName(name *pg_query.TypeName) (types.Type, error) {
	t, err := ResolveType(s.Environment.NewResolver(), name)
	s.namesUserType = s.namesUserType || t.Definition != nil
	return t, err
}
