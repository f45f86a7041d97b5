package regex

import "unicode"

// Alphabet is the set of characters that have a case and belong to named classes. The collation selects it.
type Alphabet uint8

// The alphabets.
const (
	Unicode Alphabet = iota
	ASCII
)

func (a Alphabet) contains(character rune) bool { return a == Unicode || character <= unicode.MaxASCII }

// ToLower returns the lower case of character.
func (a Alphabet) ToLower(character rune) rune {
	if !a.contains(character) {
		return character
	}
	return unicode.ToLower(character)
}

// ToUpper returns the upper case of character.
func (a Alphabet) ToUpper(character rune) rune {
	if !a.contains(character) {
		return character
	}
	return unicode.ToUpper(character)
}

// IsAlphanumeric reports whether character belongs to the class alnum.
func (a Alphabet) IsAlphanumeric(character rune) bool { return a.classify(character, isAlphanumeric) }

func (a Alphabet) classify(character rune, predicate func(rune) bool) bool {
	if !a.contains(character) {
		return predicate(unicode.MaxRune) // It is in no named class, and in the complement of each.
	}
	return predicate(character)
}
