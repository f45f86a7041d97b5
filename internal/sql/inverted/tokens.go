// Package inverted computes the tokens of a GIN index: those under which it stores a value, and those that a search
// for the matches of an operator reads.
//
// A token is a hash, of an array element or of a jsonb scalar with the keys that lead to it, or it encodes a lexeme or a
// trigram. Its computation is part of the stored format.
// Equal tokens do not prove a match, so each row that a search finds is tested again.
package inverted

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"regionsql/internal/sql/trigram"
	"regionsql/internal/sql/types"
)

// Token is the first value of the key of an entry. All tokens have keys of the same length.
type Token int64

// The kinds of text that a token is extended by. Those of jsonb scalars are their types.JSONType.
const (
	memberKind = 16 + iota
	elementKind
)

func (t Token) extend(kind byte, text string) Token {
	var buffer [128]byte
	input := append(append(binary.LittleEndian.AppendUint64(buffer[:0], uint64(t)), kind), text...)
	return Token(xxhash.Sum64(input)>>2 | 1<<62)
}

func (t Token) extendByScalar(scalarType types.JSONType, text string) Token {
	if scalarType == types.JSONNumber && strings.Contains(text, ".") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return t.extend(byte(scalarType), text)
}

// Column is one column of an index.
type Column struct {
	// Position is the column's index among the others.
	Position int
	// Type is an array, jsonb, tsvector, or a string, whose trigrams are indexed.
	Type types.Type
	// OmitsKeys is set for jsonb_path_ops, which cannot answer ?, ?| and ?&.
	OmitsKeys bool
}

func (c Column) hasTrigrams() bool { return c.Type.Category() == types.StringCategory }

func (c Column) getRoot() Token { return Token(c.Position) }

// getKeyToken is also the token of a top-level string, because ? finds those too.
func (c Column) getKeyToken(key string) Token {
	return c.getRoot().extendByScalar(types.JSONString, key)
}

func (c Column) getEmptyArrayToken() Token { return c.getRoot().extend(elementKind, "") }

// AppendTokens appends the tokens of value. They may repeat.
func (c Column) AppendTokens(tokens []Token, value types.Value) []Token {
	switch {
	case value.IsNull():
		return tokens
	case c.Type.Is(types.TSVector):
		for lexeme := range value.TextVector().Iterate {
			tokens = append(tokens, c.getLexemeToken(lexeme))
		}
		return tokens
	case c.hasTrigrams():
		return c.appendTrigramTokens(tokens, trigram.Extract(value.Text()))
	case value.Kind() == types.JSONBKind:
		document := value.JSON()
		if document.Type == types.JSONObject && !c.OmitsKeys {
			for i := range document.Children {
				tokens = append(tokens, c.getKeyToken(document.Children[i].Key))
			}
		}
		return appendScalarTokens(tokens, c.getRoot(), &document)
	case len(value.Array().Elements) == 0:
		return append(tokens, c.getEmptyArrayToken())
	}
	return c.appendElementTokens(tokens, value)
}

func (c Column) appendElementTokens(tokens []Token, array types.Value) []Token {
	var key []byte
	for _, element := range array.Array().Elements {
		key = types.AppendKey(key[:0], element, types.KeyOrder{})
		tokens = append(tokens, c.getRoot().extend(elementKind, string(key)))
	}
	return tokens
}

// appendScalarTokens leaves arrays out of the paths, because jsonpath's lax mode unwraps them.
func appendScalarTokens(tokens []Token, path Token, node *types.JSONNode) []Token {
	if node.Type < types.JSONArray {
		return append(tokens, path.extendByScalar(node.Type, node.Text))
	}
	for i := range node.Children {
		child, childPath := &node.Children[i], path
		if node.Type == types.JSONObject {
			childPath = path.extend(memberKind, child.Key)
		}
		tokens = appendScalarTokens(tokens, childPath, child)
	}
	return tokens
}
