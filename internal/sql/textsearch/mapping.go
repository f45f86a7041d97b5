package textsearch

import (
	"slices"
	"strings"
)

// The names of the dictionaries.
const (
	SimpleDictionary   = "simple"
	EnglishDictionary  = "english_stem"
	UnaccentDictionary = "unaccent"
)

// TokenType describes a TokenKind.
type TokenType struct{ Alias, Description string }

// TokenTypes is indexed by TokenKind.
var TokenTypes = [...]TokenType{
	asciiWord: {"asciiword", "Word, all ASCII"}, word: {"word", "Word, all letters"}, numberedWord: {"numword", "Word, letters and digits"},
	email: {"email", "Email address"}, url: {"url", "URL"}, host: {"host", "Host"}, scientificNumber: {"sfloat", "Scientific notation"},
	version: {"version", "Version number"}, numberedPart: {"hword_numpart", "Hyphenated word part, letters and digits"},
	wordPart: {"hword_part", "Hyphenated word part, all letters"}, asciiPart: {"hword_asciipart", "Hyphenated word part, all ASCII"},
	blank: {"blank", "Space symbols"}, tag: {"tag", "XML tag"}, protocol: {"protocol", "Protocol head"},
	numberedCompound: {"numhword", "Hyphenated word, letters and digits"}, asciiCompound: {"asciihword", "Hyphenated word, all ASCII"},
	compound: {"hword", "Hyphenated word, all letters"}, urlPath: {"url_path", "URL path"}, filePath: {"file", "File or path name"},
	decimalNumber: {"float", "Decimal notation"}, signedInteger: {"int", "Signed integer"}, unsignedInteger: {"uint", "Unsigned integer"},
	entity: {"entity", "XML entity"},
}

// FindTokenKind returns the kind whose alias is given, and whether there is one.
func FindTokenKind(alias string) (TokenKind, bool) {
	index := slices.IndexFunc(TokenTypes[:], func(t TokenType) bool { return t.Alias == alias })
	return TokenKind(index), index > 0
}

// Mappings is a configuration: the names of the dictionaries for each TokenKind, in the order in which they apply.
type Mappings [len(TokenTypes)][]string

// The built-in configurations.
var (
	SimpleMappings  = newMappings(SimpleDictionary)
	EnglishMappings = newMappings(EnglishDictionary)
)

func newMappings(wordDictionary string) *Mappings {
	var mappings Mappings
	for kind := asciiWord; kind <= entity; kind++ {
		if kind.hasOnlyLetters() {
			mappings[kind] = []string{wordDictionary}
		} else if kind.isIndexed() {
			mappings[kind] = []string{SimpleDictionary}
		}
	}
	return &mappings
}

// findLexeme returns "" for a stop word, which still has a position. A token that no dictionary recognizes has none.
func (m *Mappings) findLexeme(kind TokenKind, token string) (lexeme string, isRecognized bool) {
	for _, name := range m[kind] {
		switch name {
		case UnaccentDictionary: // It only filters the input of the next one.
			token = RemoveAccents(token)
		case EnglishDictionary:
			return StemEnglish(token), true
		default:
			return strings.ToLower(token), true
		}
	}
	return "", false
}
