package types

import (
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

var nameComponent = regexp.MustCompile(`^\s*("(?:[^"]|"")+"|[^\s."]+)\s*(\.|$)`)

// SplitQualifiedName parses [[database.]schema.]name and returns its three parts.
func SplitQualifiedName(text string) (parts [3]string, err error) {
	for range parts {
		match := nameComponent.FindStringSubmatch(text)
		if match == nil {
			break
		}
		part := strings.ToLower(match[1])
		if part[0] == '"' {
			part = strings.ReplaceAll(match[1][1:len(match[1])-1], `""`, `"`)
		}
		parts, text = [3]string{parts[1], parts[2], part}, text[len(match[0]):]
		if match[2] == "" {
			return parts, nil
		}
	}
	return parts, pgerror.New(pgerrcode.InvalidName, "invalid name syntax")
}
