package builtin

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// The functions of text search that use a configuration, match or rank. text_vector.go has those on single values.

func init() {
	for name, build := range map[string]func(textsearch.Converter, string) *textsearch.Query{
		"to_tsquery": textsearch.Converter.BuildQuery, "plainto_tsquery": textsearch.Converter.BuildPlainQuery,
		"phraseto_tsquery": textsearch.Converter.BuildPhraseQuery, "websearch_to_tsquery": textsearch.Converter.BuildWebQuery,
	} {
		defineConversion(name, "text) tsquery", func(converter textsearch.Converter, arguments []Value) Value {
			return types.NewTextQuery(build(converter, arguments[0].Text()))
		})
	}
	defineConversion("to_tsvector", "text) tsvector", func(converter textsearch.Converter, arguments []Value) Value {
		return types.NewTextVector(converter.BuildVector(arguments[0].Text()))
	})
	for _, document := range []string{"json", "jsonb"} {
		defineConversion("to_tsvector", document+") tsvector", convertJSONToVector)
		defineConversion(document+"_to_tsvector", document+", jsonb) tsvector", convertJSONToVector)
	}
	Define("get_current_ts_config() regconfig stable", func(c *Context, _ []Value) (Value, error) { return c.getDefaultConfig(), nil })
	defineBinary("ts_lexize(regdictionary, text) text[]", adaptRaisingBinary(lookUpWord))
	DefineSet("ts_parse(text, text) table tokid int4 token text", listTokens)

	for _, name := range []string{"@@", "@@@"} {
		defineOperator(name+"(tsvector, tsquery) bool", matchVector)
		defineOperator(name+"(tsquery, tsvector) bool", swapArguments(matchVector))
	}
	defineOperator("@@(text, tsquery) bool stable", func(c *Context, text, query Value) (_ Value, err error) {
		defer pgerror.RecoverRaised(&err)
		return types.NewBool(c.getTextQuery(query).Matches(c.NewConverter(c.getDefaultConfig()).BuildVector(text.Text()), c.raiseIfCancelled)), nil
	})
	defineOperator("@@(text, text) bool stable", func(c *Context, text, words Value) (_ Value, err error) {
		defer pgerror.RecoverRaised(&err)
		converter := c.NewConverter(c.getDefaultConfig())
		return types.NewBool(converter.BuildPlainQuery(words.Text()).Matches(converter.BuildVector(text.Text()), c.raiseIfCancelled)), nil
	})
	defineRanking("ts_rank", (*textsearch.Ranker).RankByFrequency)
	defineRanking("ts_rank_cd", (*textsearch.Ranker).RankByCoverDensity)
}

// defineConversion defines name with and without a configuration before the parameters, with which signatureEnd starts.
func defineConversion(name, signatureEnd string, convert func(textsearch.Converter, []Value) Value) {
	Define(name+"(regconfig, "+signatureEnd, func(c *Context, arguments []Value) (_ Value, err error) {
		defer pgerror.RecoverRaised(&err)
		return convert(c.NewConverter(arguments[0]), arguments[1:]), nil
	})
	Define(name+"("+signatureEnd+" stable", func(c *Context, arguments []Value) (_ Value, err error) {
		defer pgerror.RecoverRaised(&err)
		return convert(c.NewConverter(c.getDefaultConfig()), arguments), nil
	})
}

func (c *Context) getDefaultConfig() Value {
	return c.getParsedSetting("default_text_search_config", types.RegConfig)
}

// NewConverter raises an error unless config, a regconfig, exists.
func (c *Context) NewConverter(config Value) textsearch.Converter {
	converter := textsearch.Converter{Poll: c.raiseIfCancelled}
	if object := types.GetTextSearchObject(types.RegConfig, config); object != nil {
		converter.Mappings = object.Mappings
	} else if c.Names != nil {
		converter.Mappings = c.Names.GetSearchMappings(types.OID(config.Int()))
	}
	if converter.Mappings == nil {
		raiseUndefinedObject(types.RegConfig, config)
	}
	return converter
}

func raiseUndefinedObject(t types.Type, v Value) {
	pgerror.Raise(pgerror.New(pgerrcode.UndefinedObject, "%s with OID %d does not exist", t, v.Int()))
}

func getDictionary(v Value) textsearch.Dictionary {
	object := types.GetTextSearchObject(types.RegDictionary, v)
	if object == nil {
		raiseUndefinedObject(types.RegDictionary, v)
	}
	return object.Dictionary
}

func lookUpWord(dictionary Value, word string) Value {
	switch lexeme := getDictionary(dictionary)(word); {
	case dictionary.Int() == types.UnaccentDictionaryOID:
		return nullUnless(lexeme != word, types.NewArray([]Value{types.NewString(lexeme)}))
	case lexeme != "":
		return types.NewArray([]Value{types.NewString(lexeme)})
	}
	return types.NewArray(nil)
}

func listTokens(c *Context, arguments []Value) (rows []Value, err error) {
	if name := arguments[0].Text(); strings.TrimPrefix(name, "pg_catalog.") != "default" {
		return nil, pgerror.New(pgerrcode.UndefinedObject, `text search parser "%s" does not exist`, name)
	}
	defer pgerror.RecoverRaised(&err)
	textsearch.Tokenize(arguments[1].Text(), c.raiseIfCancelled, func(kind textsearch.TokenKind, token string) {
		rows = append(rows, newInt(int(kind)), types.NewString(token))
		types.RaiseIfTooLarge(len(rows) * rows[0].MemorySize())
	})
	return rows, nil
}

// indexedJSONKinds has the word by which a filter selects each type of scalar.
var indexedJSONKinds = map[types.JSONType]string{types.JSONString: "string", types.JSONNumber: "numeric", types.JSONBoolean: "boolean"}

func convertJSONToVector(converter textsearch.Converter, arguments []Value) Value {
	filter := getOptional(arguments, 1, types.NewCanonicalJSONB(`"string"`)).JSON()
	if filter.Type != types.JSONArray {
		filter.Children = []types.JSONNode{filter}
	}
	isSelected := map[string]bool{}
	for _, flag := range filter.Children {
		kind := strings.ToLower(flag.Text)
		if flag.Type != types.JSONString || !slices.Contains([]string{"string", "numeric", "boolean", "key", "all"}, kind) {
			pgerror.Raise(newParameterError(`wrong flag %s; expected "string", "numeric", "boolean", "key" or "all"`, flag.Source))
		}
		isSelected[kind] = true
	}
	pgerror.Raise(arguments[0].CheckJSONEscapes())
	var texts []string
	var collect func(node types.JSONNode)
	collect = func(node types.JSONNode) {
		if kind := indexedJSONKinds[node.Type]; kind != "" && (isSelected[kind] || isSelected["all"]) {
			texts = append(texts, node.Text)
		}
		for _, child := range node.Children {
			if node.Type == types.JSONObject && (isSelected["key"] || isSelected["all"]) {
				texts = append(texts, child.Key)
			}
			collect(child)
		}
	}
	collect(arguments[0].JSON())
	return types.NewTextVector(converter.BuildVector(texts...))
}

// getTextQuery parses a query once for all the rows that it is applied to.
func (c *Context) getTextQuery(v Value) *textsearch.Query {
	const maxCachedQueryBytes = 16 << 10
	query, isCached := c.textQueries[v.Text()]
	if !isCached {
		if query = v.TextQuery(); len(v.Text()) <= maxCachedQueryBytes {
			storeInCache(&c.textQueries, strings.Clone(v.Text()), query)
		}
	}
	return query
}

func matchVector(c *Context, vector, query Value) (_ Value, err error) {
	defer pgerror.RecoverRaised(&err)
	return types.NewBool(c.getTextQuery(query).Matches(vector.TextVector(), c.raiseIfCancelled)), nil
}

func defineRanking(name string, rank func(*textsearch.Ranker, textsearch.Vector, *textsearch.Query) float32) {
	for _, signature := range []string{"tsvector, tsquery", "tsvector, tsquery, int4", "float4[], tsvector, tsquery", "float4[], tsvector, tsquery, int4"} {
		Define(name+"("+signature+") float4", func(c *Context, arguments []Value) (_ Value, err error) {
			defer pgerror.RecoverRaised(&err)
			ranker := textsearch.Ranker{Weights: textsearch.DefaultWeights, Poll: c.raiseIfCancelled}
			if weights := arguments[0].Array(); weights != nil {
				if err := readRankWeights(ranker.Weights[:], weights); err != nil {
					return types.Null, err
				}
				arguments = arguments[1:]
			}
			ranker.Normalization = int(getOptional(arguments, 2, newInt(0)).Int())
			return types.NewFloat(float64(rank(&ranker, arguments[0].TextVector(), c.getTextQuery(arguments[1])))), nil
		})
	}
}

// readRankWeights keeps each of weights for which array has a negative number.
func readRankWeights(weights []float32, array *types.Array) error {
	if len(array.Dimensions) != 1 || len(array.Elements) < len(weights) {
		return pgerror.New(pgerrcode.ArraySubscriptError, "array of weight must have one dimension and %d elements", len(weights))
	} else if countNulls(array.Elements) > 0 {
		return pgerror.New(pgerrcode.NullValueNotAllowedDataException, "array of weight must not contain nulls")
	}
	for i := range weights {
		if weight := array.Elements[i].Float(); weight > 1 {
			return newParameterError("weight %g is greater than 1", weight)
		} else if weight >= 0 {
			weights[i] = float32(weight)
		}
	}
	return nil
}
