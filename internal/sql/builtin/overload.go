package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// This file applies the rules of resolve.go to functions that users have defined.

// ListOverloads returns the built-in functions name. The caller must not modify them.
func ListOverloads(name string) []*Function { return functions[name] }

// SelectOverloads returns those of overloads that match the argument types best.
func SelectOverloads(overloads []*Function, arguments []types.Type) []*Function {
	isSame := func(parameter, argument types.Type) bool {
		return parameter.GetCatalogOID() == argument.GetCatalogOID()
	}
	isBase := func(parameter, argument types.Type) bool { return isSame(parameter, argument.Base()) }
	for _, matches := range []func(parameter, argument types.Type) bool{isSame, isBase} {
		exact := filterCandidates(overloads, func(f *Function) bool { return slices.EqualFunc(f.Arguments, arguments, matches) })
		if len(exact) > 0 {
			return exact
		}
	}
	return selectCandidates(overloads, arguments)
}

// Instantiate returns a copy of f in which arguments have determined the polymorphic types.
func (f *Function) Instantiate(arguments []types.Type) (*Function, error) {
	if _, isConsistent := bindPolymorphicTypes(f, arguments); !isConsistent {
		return nil, pgerror.New(pgerrcode.DatatypeMismatch, "the polymorphic arguments of %s are not all alike", f.Name)
	}
	return instantiateFunction(*f, arguments)
}

// IsPolymorphic reports whether t is anyelement or a related pseudo-type.
func IsPolymorphic(t types.Type) bool { return isPolymorphic(t) }
