package parse

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// unreservedWords are identifiers in PostgreSQL 15, whose clients do not quote them. The grammar of pg_query, which is
// that of version 17, restricts their use.
var unreservedWords = strings.Fields(`system_user merge_action json_array json_arrayagg json_exists json_object
	json_objectagg json_query json_scalar json_serialize json_table json_value`)

// parseWithUnreservedWords is pg_query.Parse with unreservedWords as identifiers. The grammar sees a random
// identifier of the same length instead of each, so all locations remain valid for source.
func parseWithUnreservedWords(source string) (*pg_query.ParseResult, error) {
	var substituted []byte
	var wordsByPlaceholder map[string]string
	var suffix string
	scanner := lexer{source: source}
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		if index := slices.IndexFunc(unreservedWords, current.isWord); index >= 0 {
			if substituted == nil {
				substituted, wordsByPlaceholder, suffix = []byte(source), map[string]string{}, strings.ToLower(rand.Text())
			}
			placeholder := "_" + string(rune('a'+index)) + suffix[2:len(current.text)]
			wordsByPlaceholder[placeholder] = unreservedWords[index]
			copy(substituted[current.start:], placeholder)
		}
	}
	if substituted == nil {
		return pg_query.Parse(source)
	}
	tree, err := pg_query.Parse(string(substituted))
	if syntaxError, ok := errors.AsType[*parser.Error](err); ok {
		for placeholder, word := range wordsByPlaceholder {
			syntaxError.Message = strings.ReplaceAll(syntaxError.Message, placeholder, word)
		}
	}
	if err != nil {
		return nil, err
	}
	walkTree(tree, func(message proto.Message) bool {
		message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			if text, ok := value.Interface().(string); ok && wordsByPlaceholder[text] != "" {
				message.ProtoReflect().Set(field, protoreflect.ValueOfString(wordsByPlaceholder[text]))
			}
			return true
		})
		return true
	})
	return tree, nil
}
