package calls

import (
	"fmt"
	"strings"
)

const (
	conversionFunctions = "to_tsvector plainto_tsquery phraseto_tsquery ts_parse ts_lexize unaccent"
	trigramFunctions    = "similarity word_similarity strict_word_similarity show_trgm % <% %> <<% %>> <-> <<-> <->> <<<-> <->>>"
	lexemeWords         = "a a a b b b ab abc c é"
)

var textSearchDomains = []domain{
	{"ts_parse", 0, "text", pickFromWords("default")},
	{conversionFunctions + " @@", 0, "text", (*generator).generateDocument},
	{conversionFunctions + " @@", 1, "text", (*generator).generateDocument},
	{"to_tsquery", 0, "text", (*generator).generateSearchTerms},
	{"to_tsquery", 1, "text", (*generator).generateSearchTerms},
	{"websearch_to_tsquery", 0, "text", (*generator).generateWebSearch},
	{"websearch_to_tsquery", 1, "text", (*generator).generateWebSearch},
	{trigramFunctions, 0, "text", (*generator).generateSimilarWords},
	{trigramFunctions, 1, "text", (*generator).generateSimilarWords},
	{"json_to_tsvector jsonb_to_tsvector", 1, "jsonb", generateJSONFilter},
	{"json_to_tsvector jsonb_to_tsvector", 2, "jsonb", generateJSONFilter},
	{"setweight", 1, "char", generateWeight},
	{"ts_filter", 1, "_char", func(g *generator) string { return g.generateArray(func() string { return generateWeight(g) }) }},
	{"ts_delete", 1, "text", pickFromWords(lexemeWords)},
	{"ts_delete", 1, "_text", (*generator).generateLexemeArray},
	{"setweight", 2, "_text", (*generator).generateLexemeArray},
	{"ts_rank ts_rank_cd", 0, "_float4", pickFromWords("{1,1,1,1} {0.3,-1,0.05,0.7} {0.3,0,0.9,0.7,5} {0.1,0.2} {1,2,1,1} {1,NULL,1,1}")},
}

var (
	generateWeight     = pickFromWords("A B C D a d")
	generateJSONFilter = pickFromWords(`"all" "key" "String" ["numeric","boolean"] ["key","string"] [] "other" [1] {}`)
)

func (g *generator) generateLexemeArray() string {
	return g.generateArray(func() string { return g.pickWord(lexemeWords) })
}

func (g *generator) generateEnglishWord() string {
	return g.pickWord("the of a I shoes Shoe running runs generously skies cats' usb-c state-of-the-art Café naïve 42 3.5mm x2")
}

// generateDocument mixes words with the characters of every other kind of token.
func (g *generator) generateDocument() string {
	return generateList(g.IntN(14), "", func() string {
		if g.drawOneIn(5) {
			return pick(g, " ", " "+g.generateEnglishWord()+" ")
		}
		return g.pickWord(`a ab com e x É ß 日 1 23 . . . - - - / / _ @ : ~ + & ; # < > ' " ! , .. :// <b> </b> &amp; <!-- --> <script> </script>`)
	})
}

func (g *generator) generateSimilarWords() string {
	return generateList(g.IntN(12), "", func() string { return pick(g, "a", "a", "ab", "B", "word", "wor", "é", "1", " ", " ", "-") })
}

func (g *generator) generateWebSearch() string {
	return generateList(g.IntN(10), "", func() string {
		return pick(g, g.generateEnglishWord(), g.generateEnglishWord(), " ", " ", " ", " or ", g.pickWord(`- - " " OR : ( ) ! & | <-> * \ '`))
	})
}

func (g *generator) generateSearchTerms() string {
	return g.generateQuery(g.IntN(4), func() string { return pick(g, g.generateEnglishWord(), "'the running of the shoes'") })
}

func (g *generator) generateTextQuery() string {
	if g.drawOneIn(20) {
		return ""
	}
	return g.generateQuery(g.IntN(4), func() string { return g.pickWord(lexemeWords + ` 'a''\\'`) })
}

func (g *generator) generateQuery(depth int, generateWord func() string) string {
	negation := pick(g, "", "", "", "", "!")
	if depth == 0 {
		return negation + generateWord() + pick(g, "", "", "", "", "", ":*", ":A", ":dB*")
	}
	operation := g.generateQuery(g.IntN(depth), generateWord) + g.pickWord("& & | | <-> <-> <2> <0>") + g.generateQuery(depth-1, generateWord)
	return negation + fmt.Sprintf(pick(g, "%s", "( %s)"), operation)
}

func (g *generator) generateTextVector() string {
	return generateList(g.IntN(7), " ", func() string {
		positions := generateList(pick(g, 0, 1, 1, 1, 1, 1, 2, 2, 3), ",", func() string {
			return fmt.Sprint(1+g.IntN(7), pick(g, "", "", "", "A", "b", "C"))
		})
		return strings.TrimSuffix(g.pickWord(lexemeWords+` 'a''\\'`)+":"+positions, ":")
	})
}
