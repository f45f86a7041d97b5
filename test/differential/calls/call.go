// Package calls generates random calls of every built-in function, operator and cast. Its tests
// compare the results and SQLSTATEs with those of PostgreSQL.
package calls

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// target is one overload or cast. generate returns the text of a query that calls it, after SELECT.
type target struct {
	name     string
	generate func(*generator) string
}

type generator struct{ *rand.Rand }

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// pickWord returns one of the words, which white space separates.
func (g *generator) pickWord(words string) string { return pick(g, strings.Fields(words)...) }

func (g *generator) drawOneIn(count int) bool { return g.IntN(count) == 0 }

func generateList(count int, separator string, generate func() string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = generate()
	}
	return strings.Join(parts, separator)
}

// listTargets returns the registered overloads that depend on nothing but arguments and settings,
// and the casts from each type. A tid has no literal, so the script ctid.sql of package dml covers its overloads.
func listTargets() (targets []target) {
	for _, f := range builtin.ListFunctions() {
		if !isEnvironmentFunction(f) && !slices.Contains(f.Arguments, types.TID) {
			targets = append(targets, target{f.Name, func(g *generator) string { return g.generateCall(f) }})
		}
	}
	for _, f := range builtin.ListOperators() {
		if slices.Contains(f.Arguments, types.TID) {
			continue
		}
		name := fmt.Sprintf("%s %s", f.Arguments[0].Name(), f.Name)
		if f.IsComparison {
			name = f.Arguments[0].Name() + " comparison"
		}
		targets = append(targets, target{name, func(g *generator) string { return g.generateOperation(f) }})
	}
	for _, t := range castTypes {
		targets = append(targets,
			target{"input of " + t.Name(), func(g *generator) string { return g.generateInput(t) }},
			target{"cast from " + t.Name(), func(g *generator) string { return g.generateCast(t) }})
	}
	return slices.Concat(targets, syntaxTargets, dateTimeTargets)
}

// syntaxTargets reach built-in code through a syntax of their own.
var syntaxTargets = []target{
	{"array subscript", func(g *generator) string {
		subscripts := generateList(1+g.IntN(2), "", func() string {
			return "[" + g.pickWord("0 1 2 3 -1 NULL 1.6 '2' 1:2 2: :1 : 3:1 0:5 NULL:1 2147483647") + "]"
		})
		return "(" + g.generateValue(getArrayType(pick(g, elementTypes...))) + ")" + subscripts
	}},
	{"jsonb subscript", func(g *generator) string {
		subscripts := generateList(1+g.IntN(2), "", func() string {
			return "[" + g.pickWord("0 1 -1 'a' 'b' '0' '1'::text 'a'::varchar NULL 1.0 1::int2 1::int8 true") + "]"
		})
		return "(" + g.generateValue(types.JSONB) + ")" + subscripts
	}},
	{"array constructor", func(g *generator) string {
		t := pick(g, castTypes...)
		return "ARRAY[" + generateList(1+g.IntN(3), ", ", func() string { return g.generateValue(t) }) + "]"
	}},
	{"conditional", func(g *generator) string {
		t := pick(g, elementTypes...)
		name := g.pickWord("greatest least nullif coalesce")
		return fmt.Sprintf("%s(%s, %s)", name, g.generateValue(t), g.generateValue(t))
	}},
	{"sort", func(g *generator) string {
		t := pick(g, elementTypes...)
		t = pick(g, t, t, types.JSONB, getArrayType(t))
		rows := g.generateRows("sort", []types.Type{t}, 1+g.IntN(12))
		return "n " + rows + " ORDER BY a" + pick(g, "", " DESC") + ", n"
	}},
	{"similar to", func(g *generator) string {
		format := pick(g, "%s SIMILAR TO %s ESCAPE '#'", "substring(%s SIMILAR %s ESCAPE '#')")
		return fmt.Sprintf(format, quote(g.generateSubject()), quote(g.generateSimilarPattern()))
	}},
}

// bindParameters replaces the variadic and polymorphic parameters of f by random types.
func (g *generator) bindParameters(f *builtin.Function) []types.Type {
	parameters := slices.Clone(f.Arguments)
	if f.Variadic {
		parameters = append(parameters, slices.Repeat(parameters[len(parameters)-1:], g.IntN(4))...)
	}
	element := pick(g, elementTypes...)
	if strings.Contains(f.Name, "_populate_record") {
		element = pairType
	}
	for i, parameter := range parameters {
		switch parameter.OID {
		case types.AnyElementOID, types.AnyNonArrayOID, types.AnyCompatibleOID:
			parameters[i] = element
		case types.AnyArrayOID, types.AnyCompatibleArrayOID:
			parameters[i] = getArrayType(element)
		case types.AnyEnumOID:
			parameters[i] = moodType
		case types.Any.OID:
			scalar := pick(g, elementTypes...)
			parameters[i] = pick(g, scalar, scalar, types.Text, types.Int4, getArrayType(scalar), types.Record)
		}
	}
	return parameters
}

func (g *generator) generateArguments(name string, parameters []types.Type) []string {
	arguments := make([]string, len(parameters))
	mixesTypes := g.drawOneIn(4)
	for i, parameter := range parameters {
		switch generate := findDomain(name, parameters, i); {
		case generate != nil:
			arguments[i] = g.formatLiteral(generate(g), parameter)
		case mixesTypes && i > 0 && g.drawOneIn(2) && !parameter.Is(types.Record):
			arguments[i] = quote(g.generateText(parameter)) // Applications rarely give a literal its type.
		case mixesTypes:
			arguments[i] = g.generateValue(g.pickSourceType(parameter))
		case nestedFunctions[parameter.OID] != nil && g.drawOneIn(12):
			arguments[i] = g.generateCall(pick(g, nestedFunctions[parameter.OID]...))
		default:
			arguments[i] = g.generateValue(parameter)
		}
		if parameter.Is(types.Text) && g.drawOneIn(20) {
			arguments[i] = "(" + arguments[i] + ` COLLATE "C")`
		}
	}
	return arguments
}

// nestedFunctions holds, by result type, the functions that also compute arguments. A computed value can
// differ from a parsed one in ways that its text does not show.
var nestedFunctions = groupNestedFunctions()

func groupNestedFunctions() map[types.OID][]*builtin.Function {
	groups := map[types.OID][]*builtin.Function{}
	resultTypes := lookupTypes("text text[] bytea jsonb")
	for _, f := range builtin.ListFunctions() {
		// PostgreSQL computes stable functions after the others, which decides the first of two errors.
		isImmutable := f.Volatility == builtin.Immutable && !strings.HasPrefix(f.Name, "convert_")
		isComparable := f.Kind == builtin.ScalarKind && isImmutable && !isEnvironmentFunction(f)
		if isComparable && slices.Contains(resultTypes, f.Result) && !slices.Contains(f.Arguments, types.JSON) {
			groups[f.Result.OID] = append(groups[f.Result.OID], f)
		}
	}
	return groups
}

// pickSourceType returns a type that casts implicitly to t. PostgreSQL may have an overload for it, with
// other results, that the registry lacks.
func (g *generator) pickSourceType(t types.Type) types.Type {
	sources := []types.Type{t}
	for _, source := range castTypes {
		if _, isImplicit := builtin.FindCast(source, t, builtin.Implicit); isImplicit {
			sources = append(sources, source)
		}
	}
	return pick(g, sources...)
}

func (g *generator) generateOperation(f *builtin.Function) string {
	operands := g.generateArguments(f.Name, g.bindParameters(f))
	switch {
	case len(operands) == 1:
		return f.Name + " " + operands[0]
	case f.Arguments[0].Is(types.Record): // Two ROW constructors would be compared field by field instead.
		return fmt.Sprintf("a %s b FROM (SELECT %s a, %s b OFFSET 0) v", f.Name, operands[0], operands[1])
	}
	return operands[0] + " " + f.Name + " " + operands[1]
}

func (g *generator) generateCall(f *builtin.Function) string {
	parameters := g.bindParameters(f)
	if f.Kind == builtin.AggregateKind || f.Kind == builtin.WindowKind {
		return g.generateCallOverRows(f, parameters)
	}
	arguments := strings.Join(g.generateArguments(f.Name, parameters), ", ")
	call := types.QuoteIdentifier(f.Name) + "(" + arguments + ")"
	switch {
	case f.NeedsColumnList:
		const columnTypes = "text text int numeric bool json jsonb text[] int[] jsonb[] varchar(2)"
		return fmt.Sprintf("* FROM %s v (a %s, b %s)", call, g.pickWord(columnTypes), g.pickWord(columnTypes))
	case f.Kind == builtin.SetReturningKind:
		return call + " LIMIT 20"
	}
	return call
}

var windowFrames = []string{
	"ORDER BY n", "ORDER BY n DESC", "PARTITION BY n % 2 ORDER BY n", "ORDER BY n ROWS 1 PRECEDING",
	"ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
	"ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
}

var columnNames = []string{"n", "a", "b", "c"}

// generateRows returns a FROM clause whose columns are the number of the row and the arguments.
func (g *generator) generateRows(name string, parameters []types.Type, rowCount int) string {
	var rows []string
	for index := range rowCount {
		values := append([]string{fmt.Sprint(index)}, g.generateArguments(name, parameters)...)
		rows = append(rows, "("+strings.Join(values, ", ")+")")
	}
	columns := strings.Join(columnNames[:1+len(parameters)], ", ")
	return fmt.Sprintf("FROM (VALUES %s) v (%s)", strings.Join(rows, ", "), columns)
}

// generateCallOverRows calls an aggregate or window function.
func (g *generator) generateCallOverRows(f *builtin.Function, parameters []types.Type) string {
	// Long window frames are computed in another way. An ordered set stays short, because PostgreSQL sorts
	// equal values that print differently, such as 0 and -0, in a predictable order only below 7 rows.
	rowCount := 1 + g.IntN(6)
	if !f.IsOrderedSet && g.drawOneIn(20) {
		rowCount = 50
	}
	columns, source := columnNames[:1+len(parameters)], g.generateRows(f.Name, parameters, rowCount)
	call := f.Name + "(" + strings.Join(columns[1:], ", ") + ")"
	switch {
	case f.IsOrderedSet:
		direct := strings.Join(g.generateArguments(f.Name, parameters[:len(parameters)-1]), ", ")
		order := columns[len(parameters)] + pick(g, "", " DESC")
		return fmt.Sprintf("%s(%s) WITHIN GROUP (ORDER BY %s) %s", f.Name, direct, order, source)
	case len(parameters) == 0 && f.Kind == builtin.AggregateKind:
		call = f.Name + "(*)"
	case len(parameters) == 0: // A ranking function needs peers.
		return fmt.Sprintf("%s OVER (ORDER BY n / %d) %s ORDER BY 1", call, 1+g.IntN(3), source)
	}
	if f.Kind == builtin.WindowKind || g.drawOneIn(4) {
		return fmt.Sprintf("%s OVER (%s) %s ORDER BY n", call, pick(g, windowFrames...), source)
	}
	if g.drawOneIn(20) {
		source += " WHERE n < 0"
	}
	return call + " " + source
}

// generateInput parses text that is valid for t, or nearly so.
func (g *generator) generateInput(t types.Type) string {
	text := g.generateText(t)
	if g.drawOneIn(2) {
		text = g.mutateText(text)
	}
	return quote(text) + pick(g, "::", "::text::") + g.generateTypeName(t)
}

// generateCast mostly picks a cast that exists. The others check that PostgreSQL lacks it too.
func (g *generator) generateCast(from types.Type) string {
	for {
		to := pick(g, castTypes...)
		_, exists := builtin.FindCast(from, to, builtin.Explicit)
		if exists || g.drawOneIn(20) {
			return g.generateValue(from) + "::" + g.generateTypeName(to)
		}
	}
}

var typeModifiers = map[types.OID][]string{
	types.NumericOID:     {"(5,2)", "(3)", "(18,4)", "(30,20)", "(2,-2)", "(2,4)"},
	types.VarcharOID:     {"(1)", "(4)"},
	types.BPCharOID:      {"(1)", "(4)"},
	types.BitOID:         {"(1)", "(4)", "(70)"},
	types.VarbitOID:      {"(1)", "(4)"},
	types.TimeOID:        {"(0)", "(3)"},
	types.TimestampOID:   {"(0)", "(3)"},
	types.TimestampTZOID: {"(0)", "(5)"},
	types.IntervalOID:    {"(0)", "(2)", " year", " month", " day", " hour", " minute", " day to second(1)"},
}

func (g *generator) generateTypeName(t types.Type) string {
	modifiers := typeModifiers[t.OID]
	if modifiers == nil || g.drawOneIn(2) {
		return formatTypeName(t)
	}
	return formatTypeName(t) + pick(g, modifiers...)
}
