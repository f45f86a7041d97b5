package regex

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

type characterRange struct{ first, last rune }

// class is a set of characters: the union of ranges and predicates, or its complement.
type class struct {
	alphabet   Alphabet
	ranges     []characterRange
	predicates []func(rune) bool
	isNegated  bool
	// asciiMembers has one bit for each ASCII character.
	asciiMembers [2]uint64
}

func (c *class) addCharacter(character rune, ignoresCase bool) {
	if !ignoresCase {
		c.addRange(character, character, false)
		return
	}
	c.addCharacter(c.alphabet.ToLower(character), false)
	c.addCharacter(c.alphabet.ToUpper(character), false)
}

func (c *class) addRange(first, last rune, ignoresCase bool) {
	c.ranges = append(c.ranges, characterRange{first, last})
	if !ignoresCase {
		return
	}
	for _, cased := range unicode.CaseRanges {
		for character := max(first, rune(cased.Lo)); character <= min(last, rune(cased.Hi)); character++ {
			for _, variant := range [...]rune{c.alphabet.ToLower(character), c.alphabet.ToUpper(character)} {
				if variant < first || variant > last {
					c.addCharacter(variant, false)
				}
			}
		}
	}
}

func (c *class) getSingleCharacter() (character rune, isSingle bool) {
	if c.isNegated || len(c.predicates) > 0 || len(c.ranges) != 1 {
		return 0, false
	}
	return c.ranges[0].first, c.ranges[0].first == c.ranges[0].last
}

// cacheASCII must follow the last change of c.
func (c *class) cacheASCII() {
	for character := range rune(utf8.RuneSelf) {
		if c.computeMembership(character) {
			c.asciiMembers[character/64] |= 1 << (character % 64)
		}
	}
}

func (c *class) contains(character rune) bool {
	if code := uint32(character); code < utf8.RuneSelf {
		return c.asciiMembers[code/64]>>(code%64)&1 != 0
	}
	return c.computeMembership(character)
}

func (c *class) computeMembership(character rune) bool {
	isInRange := func(r characterRange) bool { return r.first <= character && character <= r.last }
	isAccepted := func(predicate func(rune) bool) bool { return c.alphabet.classify(character, predicate) }
	isListed := slices.ContainsFunc(c.ranges, isInRange) || slices.ContainsFunc(c.predicates, isAccepted)
	return isListed != c.isNegated
}

// namedClasses classify characters as PostgreSQL does under the GNU C library's UTF-8 locales.
var namedClasses = map[string]func(rune) bool{
	"alnum": isAlphanumeric,
	"alpha": isAlphabetic,
	"ascii": func(c rune) bool { return c < utf8.RuneSelf },
	"blank": func(c rune) bool { return c == ' ' || c == '\t' },
	"cntrl": unicode.IsControl,
	"digit": isDigit,
	"graph": isVisible,
	"lower": func(c rune) bool {
		return unicode.ToUpper(c) != c || unicode.In(c, unicode.Ll, unicode.Other_Lowercase)
	},
	"print": isPrintable,
	"punct": func(c rune) bool { return isVisible(c) && !isAlphanumeric(c) },
	"space": isSpace,
	"upper": func(c rune) bool {
		return unicode.ToLower(c) != c || unicode.In(c, unicode.Lu, unicode.Other_Uppercase)
	},
	"word":   isWordCharacter,
	"xdigit": func(c rune) bool { return unicode.Is(unicode.ASCII_Hex_Digit, c) },
}

func isDigit(c rune) bool { return '0' <= c && c <= '9' }

// isAlphabetic includes the digits beyond ASCII, which POSIX keeps out of the class digit.
func isAlphabetic(c rune) bool { return isAlphanumeric(c) && !isDigit(c) }

func isAlphanumeric(c rune) bool {
	if c < utf8.RuneSelf {
		return unicode.IsLetter(c) || isDigit(c)
	}
	return unicode.In(c, unicode.L, unicode.Nd, unicode.Nl, unicode.Other_Alphabetic)
}

func isWordCharacter(c rune) bool { return c == '_' || isAlphanumeric(c) }

// isSpace excludes the next-line control and the no-break spaces.
func isSpace(c rune) bool {
	return unicode.IsSpace(c) && !strings.ContainsRune("\u0085\u00a0\u2007\u202f", c)
}

func isPrintable(c rune) bool { return unicode.IsGraphic(c) || unicode.In(c, unicode.Cf, unicode.Co) }

func isVisible(c rune) bool { return isPrintable(c) && !isSpace(c) }

func negatePredicate(predicate func(rune) bool) func(rune) bool {
	return func(c rune) bool { return !predicate(c) }
}

// constraint is a condition on the characters around a position.
type constraint uint8

const (
	noConstraint constraint = iota
	textStart
	textEnd
	lineStart
	lineEnd
	wordStart
	wordEnd
	wordBoundary
	noWordBoundary
)

func (c constraint) holdsAt(text string, offset int, alphabet Alphabet) bool {
	switch c {
	case textStart, lineStart:
		return offset == 0 || c == lineStart && text[offset-1] == '\n'
	case textEnd, lineEnd:
		return offset == len(text) || c == lineEnd && text[offset] == '\n'
	}
	// At either end of text these are utf8.RuneError, which is no word character.
	previous, _ := utf8.DecodeLastRuneInString(text[:offset])
	next, _ := utf8.DecodeRuneInString(text[offset:])
	followsWord, precedesWord := alphabet.classify(previous, isWordCharacter), alphabet.classify(next, isWordCharacter)
	switch c {
	case wordStart:
		return !followsWord && precedesWord
	case wordEnd:
		return followsWord && !precedesWord
	case wordBoundary:
		return followsWord != precedesWord
	}
	return followsWord == precedesWord
}
