package types

import (
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

var nameComponent = regexp.MustCompile(`^\s*("(?:[^"]|"")+"|[^\s."]+)\s*(\.|$)`)

// ParseIdentifier returns the name for which token, a quoted or unquoted identifier, stands. Like the SQL scanner, it
// folds only ASCII letters and truncates the name to MaxNameBytes. The closing quote may be missing, as in an unchecked routine.
func ParseIdentifier(token string) string {
	if token[0] == '"' {
		return TruncateName(strings.ReplaceAll(strings.TrimSuffix(token[1:], `"`), `""`, `"`))
	}
	return TruncateName(strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, token))
}

var pathElementPattern = regexp.MustCompile(`^("(?:[^"]|"")*"|[^\s,"]+)\s*(?:,\s*|$)`)

// ParseSearchPath returns the names in text, a value of the setting search_path.
func ParseSearchPath(text string) (names []string, _ error) {
	for rest := strings.TrimSpace(text); rest != ""; {
		match := pathElementPattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, errors.New("expected schema names separated by commas")
		}
		names, rest = append(names, ParseIdentifier(match[1])), rest[len(match[0]):]
	}
	return names, nil
}

// SplitQualifiedName parses [[database.]schema.]name and returns its three parts.
func SplitQualifiedName(text string) (parts [3]string, err error) {
	for range parts {
		match := nameComponent.FindStringSubmatch(text)
		if match == nil {
			break
		}
		parts, text = [3]string{parts[1], parts[2], ParseIdentifier(match[1])}, text[len(match[0]):]
		if match[2] == "" {
			return parts, nil
		}
	}
	return parts, pgerror.New(pgerrcode.InvalidName, "invalid name syntax")
}
