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

// Instantiate returns a copy of f in which arguments have determined the polymorphic types, with their domains.
// If isImmutable is set, a domain with a modifier stands for its base type: the modifier could round a result, of which
// an index or a partition of 0.4.0 has stored the exact value.
func (f *Function) Instantiate(arguments []types.Type, isImmutable bool) (*Function, error) {
	binding, isConsistent := bindPolymorphicTypes(f, arguments)
	if !isConsistent {
		return nil, pgerror.New(pgerrcode.DatatypeMismatch, "the polymorphic arguments of %s are not all alike", f.Name)
	}
	isKept := func(domain types.Type) bool { return !isImmutable || domain.Modifier == types.NoModifier }
	if domain, exists := findCommonDomain(f, arguments, false); exists && isKept(domain) {
		binding.element, binding.array = domain, types.Type{}
	}
	if domain, exists := findCommonDomain(f, arguments, true); exists && isKept(domain) {
		binding.compatible = domain
	}
	return binding.instantiateFunction(*f, arguments)
}

// findCommonDomain returns the domain, if any, that all typed arguments of the anycompatible or else the anyelement family have
// as their type or element type. Unlike a built-in function, a routine can make up a value, which that domain must check.
func findCommonDomain(f *Function, arguments []types.Type, isCompatibleFamily bool) (domain types.Type, exists bool) {
	for i, argument := range arguments {
		parameter := f.getParameter(i)
		isCompatible := parameter.Is(types.AnyCompatible) || parameter.Is(types.AnyCompatibleArray)
		if isUnknown(argument) || !isPolymorphic(parameter) || parameter.Is(types.Any) || isCompatible != isCompatibleFamily {
			continue
		} else if isPolymorphicArray(parameter) {
			argument = argument.Element()
		}
		if !argument.HasDomain() || exists && argument.GetCatalogOID() != domain.GetCatalogOID() {
			return types.Type{}, false
		}
		if domain, exists = argument, true; !domain.IsDomain() {
			domain = domain.WithoutModifier()
		}
	}
	return domain, exists
}

// IsPolymorphic reports whether t is anyelement or a related pseudo-type.
func IsPolymorphic(t types.Type) bool { return isPolymorphic(t) }
