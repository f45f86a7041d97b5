package builtin

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/types"
)

// ResolveFunction selects the overload of name for the argument types, as chapter 10.3 of the
// PostgreSQL manual describes. The caller owns the result.
func ResolveFunction(name string, arguments []types.Type) (*Function, error) {
	candidates := selectCandidates(functions[name], arguments)
	if len(candidates) == 1 {
		return instantiateFunction(*candidates[0], arguments)
	}
	names := make([]string, len(arguments))
	for i, argument := range arguments {
		names[i] = argument.Base().String()
	}
	call := name + "(" + strings.Join(names, ", ") + ")"
	if len(candidates) > 1 {
		return nil, newResolutionError(pgerrcode.AmbiguousFunction, "function "+call+" is not unique",
			"Could not choose a best candidate function.")
	}
	if existsInPostgres(pgnames.Function, name, arguments) || functions[name] == nil && IsExtensionFunction(name) {
		return nil, pgerror.Unsupported("function %s", call)
	}
	return nil, newResolutionError(pgerrcode.UndefinedFunction, "function "+call+" does not exist",
		"No function matches the given name and argument types.")
}

// ResolveOperator is ResolveFunction for an operator. left is the zero Type for a prefix operator.
func ResolveOperator(name string, left, right types.Type) (*Function, error) {
	arguments := []types.Type{left, right}
	assumed := slices.Clone(arguments)
	switch {
	case left.OID == 0:
		arguments, assumed = arguments[1:], assumed[1:]
	case isUnknown(left):
		assumed[0] = right
	case isUnknown(right):
		assumed[1] = left
	}
	for _, operator := range operators[name] {
		if slices.EqualFunc(operator.Arguments, assumed, types.Type.Is) {
			return instantiateFunction(*operator, arguments)
		}
	}
	candidates := selectCandidates(operators[name], arguments)
	if len(candidates) == 1 {
		return instantiateFunction(*candidates[0], arguments)
	}
	call := name + " " + right.Base().String()
	if left.OID != 0 {
		call = left.Base().String() + " " + call
	}
	if len(candidates) > 1 {
		return nil, newResolutionError(pgerrcode.AmbiguousFunction, "operator is not unique: "+call,
			"Could not choose a best candidate operator.")
	}
	if existsInPostgres(pgnames.Operator, name, arguments) {
		return nil, pgerror.Unsupported("operator %s", call)
	}
	return nil, newResolutionError(pgerrcode.UndefinedFunction, "operator does not exist: "+call,
		"No operator matches the given name and argument types.")
}

func newResolutionError(code, message, hint string) error {
	return &pgerror.Error{Code: code, Message: message, Hint: hint + " You might need to add explicit type casts."}
}

// existsInPostgres reports whether PostgreSQL has an overload of a function or operator for the argument types.
func existsInPostgres(kind pgnames.Kind, name string, arguments []types.Type) bool {
	return slices.ContainsFunc(pgnames.ListSignatures(kind, name), func(signature pgnames.Signature) bool {
		overload := Function{Variadic: signature.IsVariadic}
		for _, typeName := range signature.Parameters {
			parameter, err := types.Lookup(typeName)
			if err != nil {
				parameter = types.Unknown // Only a literal can have a type that regionsql lacks.
			}
			overload.Arguments = append(overload.Arguments, parameter)
		}
		return overload.accepts(arguments)
	})
}

func isUnknown(t types.Type) bool { return t.OID == types.UnknownOID }

// getParameter returns the declared type of the argument at index, repeating a variadic one.
func (f *Function) getParameter(index int) types.Type {
	return f.Arguments[min(index, len(f.Arguments)-1)]
}

func (f *Function) accepts(arguments []types.Type) bool {
	if len(arguments) < len(f.Arguments) || len(arguments) > len(f.Arguments) && !f.Variadic {
		return false
	}
	for i, argument := range arguments {
		if parameter := f.getParameter(i); !isPolymorphic(parameter) && !canCastImplicitly(argument, parameter) {
			return false
		}
	}
	_, ok := bindPolymorphicTypes(f, arguments)
	return ok
}

// keepHighest returns the candidates with the highest score.
func keepHighest(candidates []*Function, getScore func(*Function) int) (best []*Function) {
	highest := 0
	for _, candidate := range candidates {
		if score := getScore(candidate); score > highest {
			best, highest = []*Function{candidate}, score
		} else if score == highest {
			best = append(best, candidate)
		}
	}
	return best
}

func filterCandidates(candidates []*Function, keep func(*Function) bool) []*Function {
	return slices.DeleteFunc(slices.Clone(candidates), func(f *Function) bool { return !keep(f) })
}

func selectCandidates(overloads []*Function, arguments []types.Type) []*Function {
	countMatches := func(matches func(parameter, argument types.Type) bool) func(*Function) int {
		return func(f *Function) (count int) {
			for i, argument := range arguments {
				if matches(f.getParameter(i), argument) {
					count++
				}
			}
			return count
		}
	}
	candidates := filterCandidates(overloads, func(f *Function) bool { return f.accepts(arguments) })
	candidates = keepHighest(dropHstoreOverloads(candidates, arguments), countMatches(types.Type.Is))
	candidates = keepHighest(candidates, countMatches(func(parameter, argument types.Type) bool {
		return parameter.Is(argument) || parameter.Info().Preferred && parameter.Category() == argument.Category()
	}))
	if len(candidates) <= 1 {
		return candidates
	}
	if narrowed := narrowByUnknownCategories(candidates, arguments); len(narrowed) > 0 {
		candidates = narrowed
	}
	known := slices.CompactFunc(slices.DeleteFunc(slices.Clone(arguments), isUnknown), types.Type.Is)
	if len(known) == 1 {
		assumed := slices.Repeat(known, len(arguments))
		if narrowed := filterCandidates(candidates,
			func(f *Function) bool { return f.accepts(assumed) }); len(narrowed) == 1 {
			return narrowed
		}
	}
	return candidates
}

// narrowByUnknownCategories gives each untyped argument the string category if a candidate accepts
// it, or else the only category on offer, and then that category's preferred type.
func narrowByUnknownCategories(candidates []*Function, arguments []types.Type) []*Function {
	narrowed := candidates
	for i, argument := range arguments {
		if !isUnknown(argument) {
			continue
		}
		filterByCategory := func(category types.Category) []*Function {
			return filterCandidates(candidates, func(f *Function) bool {
				return f.getParameter(i).Category() == category
			})
		}
		matching := filterByCategory(types.StringCategory)
		if len(matching) == 0 {
			matching = filterByCategory(candidates[0].getParameter(i).Category())
			if len(matching) < len(candidates) {
				return nil
			}
		}
		preferred := filterCandidates(matching, func(f *Function) bool { return f.getParameter(i).Info().Preferred })
		if len(preferred) > 0 {
			matching = preferred
		}
		narrowed = filterCandidates(narrowed, func(f *Function) bool { return slices.Contains(matching, f) })
	}
	return narrowed
}

func isPolymorphic(t types.Type) bool { return t.Info().Kind == types.NullKind }

// polymorphicBinding holds the element types of the anyelement and anycompatible families, and the type
// of the anyarray arguments, which may be a vector.
type polymorphicBinding struct {
	element, compatible, array types.Type
	// domainArray is set if array is that of a domain. An untyped argument then is input of the domain.
	domainArray types.Type
}

func bindPolymorphicTypes(f *Function, arguments []types.Type) (binding polymorphicBinding, ok bool) {
	var compatible []types.Type
	for i, argument := range arguments {
		parameter := f.getParameter(i)
		if isUnknown(argument) || !isPolymorphic(parameter) || parameter.Is(types.Any) {
			continue
		}
		if !fitsPolymorphicParameter(parameter, argument) {
			return binding, false
		}
		if parameter.Is(types.AnyArray) {
			if binding.array.OID != 0 && !binding.array.Is(argument) {
				return binding, false
			}
			if binding.array = argument.Base(); argument.HasDomain() && !argument.IsDomain() {
				binding.domainArray = argument
			}
		}
		if isPolymorphicArray(parameter) {
			argument = argument.Element()
		}
		switch {
		case parameter.Is(types.AnyCompatible) || parameter.Is(types.AnyCompatibleArray):
			compatible = append(compatible, argument)
		case binding.element.OID == 0:
			binding.element = argument.Base()
		case !binding.element.Is(argument):
			return binding, false
		}
	}
	common, err := SelectCommonType("", compatible)
	binding.compatible = common.Base()
	return binding, err == nil && !(common.IsArray() && slices.Contains(f.Arguments, types.AnyCompatibleArray))
}

func (b polymorphicBinding) substitute(t *types.Type) (err error) {
	switch t.OID {
	case types.AnyElementOID, types.AnyNonArrayOID, types.AnyEnumOID:
		*t = b.element
	case types.AnyArrayOID:
		*t = b.array
		if t.OID == 0 {
			*t, err = types.ArrayOf(b.element)
		}
	case types.AnyCompatibleOID:
		*t = b.compatible
	case types.AnyCompatibleArrayOID:
		*t, err = types.ArrayOf(b.compatible)
	}
	if t.OID == 0 && b.element.OID == 0 {
		return pgerror.New(pgerrcode.DatatypeMismatch,
			"could not determine polymorphic type because input has type unknown")
	}
	return err
}

// instantiateFunction replaces the variadic and polymorphic types of f by concrete ones.
func instantiateFunction(f Function, arguments []types.Type) (*Function, error) {
	binding, _ := bindPolymorphicTypes(&f, arguments)
	return binding.instantiateFunction(f, arguments)
}

func (b polymorphicBinding) instantiateFunction(f Function, arguments []types.Type) (*Function, error) {
	parameters := make([]types.Type, len(arguments))
	pending := []*types.Type{&f.Result}
	for i, argument := range arguments {
		parameters[i] = f.getParameter(i)
		if parameters[i].Is(types.Any) && isUnknown(argument) && f.Name != "pg_typeof" {
			parameters[i] = types.Text
		} else if parameters[i].Is(types.AnyArray) && isUnknown(argument) && b.domainArray.OID != 0 {
			parameters[i] = b.domainArray
		} else if parameters[i].Is(types.Any) && argument.HasDomain() {
			parameters[i] = argument
		} else if parameters[i].Is(types.Any) || parameters[i].Is(argument) && !parameters[i].HasDomain() {
			parameters[i] = argument.Base()
		} else if parameters[i].Is(types.Record) && f.CalledOnNull && argument.IsComposite() {
			parameters[i] = argument.Base() // Only the type has the fields of a NULL.
		}
		pending = append(pending, &parameters[i])
	}
	f.Arguments, f.Variadic, f.Columns = parameters, false, slices.Clone(f.Columns)
	if f.Kind == SetReturningKind && f.Columns == nil {
		f.Columns = []types.Field{{Name: f.Name, Type: f.Result}}
	}
	for i := range f.Columns {
		pending = append(pending, &f.Columns[i].Type)
	}
	for _, t := range pending {
		if err := b.substitute(t); err != nil {
			return nil, err
		}
	}
	if len(f.Columns) > 1 {
		f.Result = types.NewRecordType(f.Columns)
	}
	if f.Specialize != nil {
		if err := f.Specialize(&f); err != nil {
			return nil, err
		}
		f.complete()
	}
	return &f, nil
}

// SelectCommonType returns the result type of construct (UNION, CASE, ...) over inputs, as chapter
// 10.5 of the PostgreSQL manual describes. The modifier is kept only if all inputs have it.
func SelectCommonType(construct string, inputs []types.Type) (types.Type, error) {
	common := types.Unknown
	for _, input := range inputs {
		switch {
		case isUnknown(input) || input.Is(common):
		case isUnknown(common):
			common = input
		case input.Category() != common.Category():
			return types.Type{}, pgerror.New(pgerrcode.DatatypeMismatch, "%s types %s and %s cannot be matched",
				construct, common.Base(), input.Base())
		case !common.Info().Preferred && canCastImplicitly(common, input) && !canCastImplicitly(input, common):
			common = input
		}
	}
	if isUnknown(common) {
		return types.Text, nil
	}
	for _, input := range inputs {
		if !canCastImplicitly(input, common) {
			return types.Type{}, pgerror.New(pgerrcode.CannotCoerce, "%s could not convert type %s to %s",
				construct, input.Base(), common.Base())
		}
		if !input.Is(common) || input.Modifier != common.Modifier {
			common = common.Base()
		}
	}
	return common, nil
}

// fitsPolymorphicParameter ignores the other arguments of the call.
func fitsPolymorphicParameter(parameter, argument types.Type) bool {
	switch {
	case isPolymorphicArray(parameter):
		return argument.IsArray()
	case parameter.Is(types.AnyNonArray):
		return !argument.IsArray()
	case parameter.OID == types.AnyEnumOID:
		return argument.Category() == types.EnumCategory
	}
	return true
}

func isPolymorphicArray(t types.Type) bool {
	return t.Is(types.AnyArray) || t.Is(types.AnyCompatibleArray)
}
