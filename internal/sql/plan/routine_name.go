package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// ResolveRelationName returns the relation [[database.]schema.]name.
func ResolveRelationName(resolver *schema.Resolver, names []string) (*schema.Table, error) {
	const maxParts = 3
	if len(names) == 0 || len(names) > maxParts {
		return nil, pgerror.New(pgerrcode.SyntaxError, "improper relation name: %s", strings.Join(names, "."))
	}
	parts := append(make([]string, maxParts-len(names)), names...)
	return resolver.ResolveTable(parts[0], parts[1], parts[2])
}

// ResolveColumnType returns the type relation.column%TYPE.
func ResolveColumnType(resolver *schema.Resolver, names []string) (types.Type, error) {
	last := len(names) - 1
	relation, err := ResolveRelationName(resolver, names[:last])
	if err != nil {
		return types.Type{}, err
	}
	if ordinal := relation.FindColumn(names[last]); ordinal >= 0 {
		return relation.Columns[ordinal].Type, nil
	}
	return types.Type{}, pgerror.New(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`, names[last], relation.Name)
}

// ResolveRoutine returns the routine that a statement such as DROP names. noun is "function", "procedure" or "routine".
func ResolveRoutine(resolver *schema.Resolver, name *pg_query.ObjectWithArgs, noun string) (*schema.Routine, error) {
	return catchError(func() *schema.Routine {
		names := append([]string{""}, listNames(name.Objname)...)
		namespaceName, text := names[len(names)-2], strings.Join(names[1:], ".")
		if namespaceName != "" && !schema.IsSystemNamespace(namespaceName) {
			pgerror.Must(resolver.ResolveNamespace(namespaceName))
		}
		given := mapSlice(name.Objargs, func(node *pg_query.Node) schema.OID {
			if typeName := node.GetTypeName(); typeName.PctType {
				return pgerror.Must(ResolveColumnType(resolver, listNames(typeName.Names))).GetCatalogOID()
			}
			return pgerror.Must(ResolveType(resolver, node.GetTypeName())).GetCatalogOID()
		})
		isOtherKind := func(r *schema.Routine) bool { return noun != "routine" && noun != schema.GetNoun(r) }
		hasTypes := func(parameters []schema.RoutineParameter, oids []schema.OID) bool {
			return slices.Equal(schema.ListParameterTypes(parameters), oids)
		}
		matches := filterSlice(pgerror.Must(resolver.ListOverloads(namespaceName, names[len(names)-1])), func(r *schema.Routine) bool {
			if name.ArgsUnspecified {
				return !isOtherKind(r)
			}
			return hasTypes(r.ListInputs(), given) || r.IsProcedure && hasTypes(r.Parameters, given)
		})
		reject := func(code, format string, arguments ...any) { pgerror.Raise(pgerror.New(code, format, arguments...)) }
		switch signature := text + "(" + resolver.Catalog.FormatTypes(given, ", ") + ")"; {
		case len(matches) == 0 && name.ArgsUnspecified:
			reject(pgerrcode.UndefinedFunction, `could not find a %s named "%s"`, strings.Replace(noun, "routine", "function", 1), text)
		case len(matches) == 0:
			reject(pgerrcode.UndefinedFunction, "%s %s does not exist", strings.Replace(noun, "routine", "function", 1), signature)
		case slices.ContainsFunc(matches, func(r *schema.Routine) bool {
			return !hasTypes(r.ListInputs(), schema.ListParameterTypes(matches[0].ListInputs()))
		}):
			reject(pgerrcode.AmbiguousFunction, `%s name "%s" is not unique`, noun, text)
		case isOtherKind(matches[0]):
			reject(pgerrcode.WrongObjectType, "%s is not a %s", signature, noun)
		}
		return matches[0]
	})
}
