//go:build external

package calls

import (
	"regexp"
	"strings"

	"regionsql/internal/sql/types"
)

const (
	doublyInvalid  = "input that is invalid in two ways reports the other SQLSTATE"
	missedOverflow = "PostgreSQL 15 misses an overflow and returns a wrapped value"
)

// exclusions are the differences that the fuzzer counts without failing. docs/sql-types.md lists them.
// Each field but reason is a regular expression; an outcome is matched as its result and its message.
var exclusions = []struct{ reason, name, query, expected, actual string }{
	{
		reason: missedOverflow,
		name:   `^(age|make_interval|timestamp(tz)? -|width_bucket)$`, expected: `^(interval|int4 '-2147483648')`,
		actual: `^error 2200[38]`,
	},
	// The day of a year with at least seven digits.
	{reason: missedOverflow, query: `\d{7}[-./ ]\d{3}\b`, expected: `^(date|timestamp)`, actual: `^error 22008 \w+ out`},
	{
		reason: doublyInvalid,
		name:   `^input of _?float`, expected: `^error 22003`, actual: `^error 22P02`,
	},
	{
		reason: doublyInvalid,
		name:   `^json_(to|populate)_record`, expected: `^error 22`, actual: `^error 22P0. .*(Unicode|type json)`,
	},
	{reason: doublyInvalid, name: `_to_record`, expected: `^error 22003`, actual: `^error 22P02 .* dimensions`},
	{reason: doublyInvalid, name: `^jsonb_(object_agg|build_object)$`, expected: `^error 22P0`, actual: `^error 22023`},
	{
		reason: "comparing json elements fails when the statement is planned, not at the first comparison",
		actual: `^error 42883 could not identify an equality operator for type json\[\]`,
	},
	{
		reason: "an empty int2vector equals an empty array",
		query:  `(?s)''::int2vector.*'\{\}'|'\{\}'.*''::int2vector`, expected: `^(_int2|int4) `, actual: `^(_int2|int4) `,
	},
	{reason: "a syntax error in an hstore is 42601, as from PostgreSQL 16 on", expected: `^error XX000`, actual: `^error 42601 .* hstore`},
	{reason: "an OID that names no text search object is 42704", actual: `^error 42704 reg(config|dictionary) with OID`},
	{
		reason: "vectors and queries sort by their stored bytes, and queries with other weights or prefixes differ",
		name:   `^tsquery comparison$`, expected: `^bool`, actual: `^bool`,
	},
	{
		reason: "vectors and queries sort by their stored bytes, and queries with other weights or prefixes differ",
		name:   `^tsvector comparison$`, query: ` (<|<=|>|>=) `, expected: `^bool`, actual: `^bool`,
	},
	{
		reason: "of seven terms or more, PostgreSQL's unstable sort picks whether a lexeme or its prefix term is ranked",
		name:   `^ts_rank$`, query: `([&|>].*){6}.*\*|\*.*([&|>].*){3}|([&|>].*){4}\*.*[&|>]`, expected: `^float4`, actual: `^float4`,
	},
	{
		reason:   "PostgreSQL finds a regular expression too complex",
		expected: `^error 2201B .* too complex`,
	},
}

// findExclusion returns the reason for which a difference is accepted, or "".
func findExclusion(name string, c comparison) string {
	matches := func(pattern string, parts ...string) bool {
		return regexp.MustCompile(pattern).MatchString(strings.Join(parts, " "))
	}
	if matches(`^(pow|power|numeric \^)$`, name) && matches(`(9{9}|1\.?0{9})`, c.query) && differsInLastDigit(c) {
		return "PostgreSQL misrounds a power of a number near a power of ten that is almost a tie"
	}
	if matches(`^json( #>|_extract_path)`, name) && matches(`[,{] ?\(?'?-\d`, c.query) && equalsResultOfJSONB(c) {
		return "PostgreSQL counts a negative index in a json path from the end of another array at the same depth"
	}
	// Type name truncates the two texts differently.
	if removePunctuation := strings.NewReplacer("(", "", ")", "", "'", "").Replace; matches(` jsonpath$|^array constructor$`, name) &&
		matches(`jsonpath`, c.query) && strings.HasPrefix(removePunctuation(c.expected.result), removePunctuation(c.actual.result)) {
		return "PostgreSQL prints a jsonpath without parentheses that its meaning needs"
	}
	for _, exclusion := range exclusions {
		isSelected := matches(exclusion.name, name) && matches(exclusion.query, c.query)
		if isSelected && matches(exclusion.expected, c.expected.result, c.expected.message) &&
			matches(exclusion.actual, c.actual.result, c.actual.message) {
			return exclusion.reason
		}
	}
	return ""
}

// equalsResultOfJSONB reports whether PostgreSQL contradicts itself: with jsonb in place of json, it returns
// regionsql's result and not its own.
func equalsResultOfJSONB(c comparison) bool {
	query := regexp.MustCompile(`json(\b|_)`).ReplaceAllString(c.query, "jsonb$1")
	normalize := strings.NewReplacer("jsonb", "json", " ", "").Replace
	result := normalize(c.queryReference(query).result)
	return result == normalize(c.actual.result) && result != normalize(c.expected.result)
}

func differsInLastDigit(c comparison) bool {
	parse := func(o outcome) (types.Value, error) {
		return types.ParseNumeric(strings.Trim(strings.TrimPrefix(o.result, "numeric "), "'"))
	}
	expected, expectedErr := parse(c.expected)
	actual, actualErr := parse(c.actual)
	if expectedErr != nil || actualErr != nil || expected.Scale() != actual.Scale() {
		return false
	}
	units, _ := types.AddUnbounded(expected, types.NegateNumeric(actual)).ScaledInt(actual.Scale())
	return units == 1 || units == -1
}
