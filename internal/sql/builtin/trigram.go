package builtin

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/trigram"
	"regionsql/internal/sql/types"
)

// The extensions pg_trgm and unaccent.

// similarityMeasure has the names of one measure of pg_trgm. The first operand of its operators is the search term.
type similarityMeasure struct {
	name, operator, commutator, distanceOperator, distanceCommutator string
	compute                                                          func(c *Context, term, text string) float32
}

var similarityMeasures = []similarityMeasure{
	{"similarity", "%", "%", "<->", "<->", func(_ *Context, term, text string) float32 { return trigram.ComputeSimilarity(term, text) }},
	{"word_similarity", "<%", "%>", "<<->", "<->>", func(c *Context, term, text string) float32 {
		return trigram.ComputeWordSimilarity(term, text, false, c.raiseIfCancelled)
	}},
	{"strict_word_similarity", "<<%", "%>>", "<<<->", "<->>>", func(c *Context, term, text string) float32 {
		return trigram.ComputeWordSimilarity(term, text, true, c.raiseIfCancelled)
	}},
}

func init() {
	for _, measure := range similarityMeasures {
		measure.define()
	}
	Define("show_trgm(text) text[]", adaptUnary(func(text string) Value {
		trigrams := trigram.Extract(text)
		const signBits = 0x808080 // PostgreSQL compares signed bytes.
		slices.SortFunc(trigrams, func(a, b trigram.Trigram) int { return int(a^signBits) - int(b^signBits) })
		texts := make([]Value, len(trigrams))
		for i, t := range trigrams {
			texts[i] = types.NewString(t.String())
		}
		return types.NewArray(texts)
	}))
	Define("show_limit() float4 stable", func(c *Context, _ []Value) (Value, error) {
		return types.NewFloat(float64(float32(c.GetSimilarityThreshold("%")))), nil
	})
	Define("set_limit(float4) float4 volatile", func(c *Context, arguments []Value) (Value, error) {
		err := c.Session.SetSetting(thresholdSettings["%"], types.FormatText(nil, types.Float4, arguments[0]), false)
		return arguments[0], err
	})

	Define("unaccent(text) text stable", adaptUnary(textsearch.RemoveAccents))
	defineBinary("unaccent(regdictionary, text) text stable", adaptRaisingBinary(func(dictionary Value, text string) string {
		if lexeme := getDictionary(dictionary)(text); lexeme != "" || dictionary.Int() == types.UnaccentDictionaryOID {
			return lexeme
		}
		return text
	}))
}

func (m similarityMeasure) define() {
	definePair := func(operator, commutator, result string, binary BinaryFunc) {
		if defineOperator(operator+"(text, text) "+result, binary); commutator != operator {
			defineOperator(commutator+"(text, text) "+result, swapArguments(binary))
		}
	}
	adapt := func(convert func(c *Context, similarity float32) Value) BinaryFunc {
		return func(c *Context, term, text Value) (_ Value, err error) {
			defer pgerror.RecoverRaised(&err)
			return convert(c, m.compute(c, term.Text(), text.Text())), nil
		}
	}
	defineBinary(m.name+"(text, text) float4", adapt(func(_ *Context, similarity float32) Value { return types.NewFloat(float64(similarity)) }))
	definePair(m.distanceOperator, m.distanceCommutator, "float4", adapt(func(_ *Context, similarity float32) Value {
		return types.NewFloat(float64(1 - similarity))
	}))
	definePair(m.operator, m.commutator, "bool stable", adapt(func(c *Context, similarity float32) Value {
		return types.NewBool(float64(similarity) >= c.GetSimilarityThreshold(m.commutator))
	}))
}

var thresholdSettings = map[string]string{
	"%": "pg_trgm.similarity_threshold", "%>": "pg_trgm.word_similarity_threshold", "%>>": "pg_trgm.strict_word_similarity_threshold",
}

// GetSimilarityThreshold returns the threshold of %, %> or %>>, and 0 for any other operator.
func (c *Context) GetSimilarityThreshold(operator string) float64 {
	if name := thresholdSettings[operator]; name != "" {
		return c.getParsedSetting(name, types.Float8).Float()
	}
	return 0
}
