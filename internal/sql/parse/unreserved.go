package parse

import (
	"crypto/rand"
	"errors"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// unreservedWord is an identifier in PostgreSQL 15, whose clients do not quote it. The grammar of pg_query reserves it.
const unreservedWord = "system_user"

// parseWithUnreservedWord is pg_query.Parse with unreservedWord as an identifier. The grammar sees a random
// identifier of the same length instead, so all locations remain valid for source.
func parseWithUnreservedWord(source string) (*pg_query.ParseResult, error) {
	var substituted []byte
	var placeholder string
	scanner := lexer{source: source}
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		if current.isWord(unreservedWord) {
			if substituted == nil {
				substituted, placeholder = []byte(source), "_"+strings.ToLower(rand.Text()[1:len(unreservedWord)])
			}
			copy(substituted[current.start:], placeholder)
		}
	}
	if substituted == nil {
		return pg_query.Parse(source)
	}
	tree, err := pg_query.Parse(string(substituted))
	if syntaxError, ok := errors.AsType[*parser.Error](err); ok {
		syntaxError.Message = strings.ReplaceAll(syntaxError.Message, placeholder, unreservedWord)
	}
	if err != nil {
		return nil, err
	}
	walkTree(tree, func(message proto.Message) bool {
		message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			if text, ok := value.Interface().(string); ok && text == placeholder {
				message.ProtoReflect().Set(field, protoreflect.ValueOfString(unreservedWord))
			}
			return true
		})
		return true
	})
	return tree, nil
}
