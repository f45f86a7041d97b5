package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// The functions that combine, modify and inspect values of tsvector and tsquery.

func init() {
	defineOperator("||(tsvector, tsvector) tsvector", adaptRaisingBinary(func(left, right Value) Value {
		return types.NewTextVector(left.TextVector().Concatenate(right.TextVector()))
	}))
	Define("length(tsvector) int4", adaptUnary(func(v Value) int { return v.TextVector().CountLexemes() }))
	Define("strip(tsvector) tsvector", adaptUnary(func(v Value) Value {
		return transformVector(v, func(entry *textsearch.Entry) bool { entry.Positions = nil; return true })
	}))
	Define("setweight(tsvector, char) tsvector", setVectorWeight)
	Define("setweight(tsvector, char, text[]) tsvector", setVectorWeight)
	defineBinary("ts_delete(tsvector, text) tsvector", adaptBinary(func(v Value, lexeme string) Value {
		return transformVector(v, func(entry *textsearch.Entry) bool { return entry.Lexeme != lexeme })
	}))
	defineBinary("ts_delete(tsvector, text[]) tsvector", adaptBinary(func(v, lexemes Value) Value {
		isDeleted := collectTexts(lexemes)
		return transformVector(v, func(entry *textsearch.Entry) bool { return !isDeleted[entry.Lexeme] })
	}))
	defineBinary("ts_filter(tsvector, char[]) tsvector", adaptCheckedBinary(filterVector))
	Define("tsvector_to_array(tsvector) text[]", adaptUnary(func(v Value) Value {
		var lexemes []Value
		for lexeme := range v.TextVector().Iterate {
			lexemes = append(lexemes, types.NewString(lexeme))
		}
		return types.NewArray(lexemes)
	}))
	Define("array_to_tsvector(text[]) tsvector", adaptCheckedUnary(convertArrayToVector))
	DefineSet("unnest(tsvector) table lexeme text positions int2[] weights text[]", listVectorEntries)

	defineOperator("&&(tsquery, tsquery) tsquery", combineQueries(textsearch.And, 0))
	defineOperator("||(tsquery, tsquery) tsquery", combineQueries(textsearch.Or, 0))
	defineOperator("<->(tsquery, tsquery) tsquery", combineQueries(textsearch.Phrase, 1))
	defineBinary("tsquery_phrase(tsquery, tsquery) tsquery", combineQueries(textsearch.Phrase, 1))
	Define("tsquery_phrase(tsquery, tsquery, int4) tsquery", func(c *Context, arguments []Value) (Value, error) {
		return combineQueries(textsearch.Phrase, int(arguments[2].Int()))(c, arguments[0], arguments[1])
	})
	definePrefixOperator("!!(tsquery) tsquery", adaptCheckedUnary(func(v Value) (_ Value, err error) {
		defer pgerror.RecoverRaised(&err)
		return types.NewTextQuery(v.TextQuery().Negate()), nil
	}))
	defineOperator("@>(tsquery, tsquery) bool", adaptBinary(containsQuery))
	defineOperator("<@(tsquery, tsquery) bool", swapArguments(adaptBinary(containsQuery)))
	Define("numnode(tsquery) int4", adaptUnary(func(v Value) int { return v.TextQuery().CountNodes() }))
	Define("querytree(tsquery) text", adaptUnary(func(v Value) string {
		if indexable := v.TextQuery().RemoveNegations(); indexable != nil || v.Text() == "" {
			return indexable.String()
		}
		return "T"
	}))
}

func transformVector(v Value, modify func(*textsearch.Entry) (isKept bool)) Value {
	return types.NewTextVector(v.TextVector().Transform(modify))
}

func collectTexts(array Value) map[string]bool {
	texts := map[string]bool{}
	for _, element := range getElements(array) {
		texts[element.Text()] = true
	}
	return texts
}

func parseWeight(label Value) (textsearch.Weight, error) {
	if label.IsNull() {
		return 0, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "weight array may not contain nulls")
	} else if weight, isValid := textsearch.ParseWeight((label.Text() + " ")[0]); isValid {
		return weight, nil
	}
	return 0, newParameterError("unrecognized weight %q; expected A, B, C or D", label.Text())
}

func setVectorWeight(_ *Context, arguments []Value) (Value, error) {
	weight, err := parseWeight(arguments[1])
	var isSelected map[string]bool
	if len(arguments) > 2 {
		isSelected = collectTexts(arguments[2])
	}
	return transformVector(arguments[0], func(entry *textsearch.Entry) bool {
		if isSelected == nil || isSelected[entry.Lexeme] {
			entry.SetWeight(weight)
		}
		return true
	}), err
}

func filterVector(v, labels Value) (Value, error) {
	isKept := map[textsearch.Weight]bool{}
	for _, label := range getElements(labels) {
		weight, err := parseWeight(label)
		if err != nil {
			return types.Null, err
		}
		isKept[weight] = true
	}
	return transformVector(v, func(entry *textsearch.Entry) bool {
		entry.Positions = slices.DeleteFunc(entry.Positions, func(p textsearch.Position) bool { return !isKept[p.GetWeight()] })
		return len(entry.Positions) > 0
	}), nil
}

func convertArrayToVector(lexemes Value) (_ Value, err error) {
	defer pgerror.RecoverRaised(&err)
	var entries []textsearch.Entry
	for _, lexeme := range getElements(lexemes) {
		if lexeme.IsNull() {
			return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "lexeme array may not contain nulls")
		} else if lexeme.Text() == "" {
			return types.Null, pgerror.New(pgerrcode.ZeroLengthCharacterString, "lexeme array may not contain empty strings")
		}
		entries = append(entries, textsearch.Entry{Lexeme: lexeme.Text()})
	}
	return types.NewTextVector(textsearch.NewVector(entries)), nil
}

func listVectorEntries(_ *Context, arguments []Value) (rows []Value, _ error) {
	for _, entry := range arguments[0].TextVector().ListEntries() {
		var offsets, weights []Value
		for _, position := range entry.Positions {
			offsets, weights = append(offsets, newInt(position.GetOffset())), append(weights, types.NewString(position.GetWeight().String()))
		}
		rows = append(rows, types.NewString(entry.Lexeme),
			nullUnless(offsets != nil, types.NewArray(offsets)), nullUnless(offsets != nil, types.NewArray(weights)))
	}
	return rows, nil
}

func combineQueries(operator textsearch.Operator, distance int) BinaryFunc {
	return adaptRaisingBinary(func(left, right Value) Value {
		return types.NewTextQuery(textsearch.Combine(operator, distance, left.TextQuery(), right.TextQuery()))
	})
}

// containsQuery compares only the lexemes.
func containsQuery(outer, inner Value) bool {
	isPresent := map[string]bool{}
	for _, term := range outer.TextQuery().AppendTerms(nil) {
		isPresent[term.Lexeme] = true
	}
	return !slices.ContainsFunc(inner.TextQuery().AppendTerms(nil), func(term *textsearch.Query) bool { return !isPresent[term.Lexeme] })
}
