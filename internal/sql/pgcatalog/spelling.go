package pgcatalog

import (
	"regexp"
	"strings"

	"regionsql/internal/sql/types"
)

// This file spells stored constants and keywords as PostgreSQL prints them. ORMs recognize a default by its spelling.

var (
	// respelledToken also matches other quoted tokens, so that it never starts inside one.
	respelledToken = regexp.MustCompile(identifierPattern + `|(?:\bE)?` + stringPattern +
		`|\b(?:current_(?:timestamp|time|date|user|role|catalog)|localtimestamp|localtime|session_user)\b`)
	exponentLiteral = regexp.MustCompile(`^-?[\d.]+[eE][+-]?\d+$`)
	intervalLiteral = regexp.MustCompile(`^'([^']*)'::interval$`)
)

// respellTokens relies on a doubled backslash being the only escape sequence in stored text.
func respellTokens(expression string) string {
	return respelledToken.ReplaceAllStringFunc(expression, func(token string) string {
		switch token[0] {
		case '"', '\'':
			return token
		case 'E':
			return strings.ReplaceAll(token[1:], `\\`, `\`)
		}
		return strings.ToUpper(token)
	})
}

// respellConstant returns any expression other than a lone constant unchanged.
func (s snapshot) respellConstant(expression string) string {
	if match := intervalLiteral.FindStringSubmatch(expression); match != nil {
		if value, err := types.ParseText(nil, types.Interval, match[1]); err == nil {
			style, _ := s.session.GetSetting("intervalstyle") // A built-in setting always has a value.
			env := &types.Env{HasISOIntervals: style == "iso_8601"}
			return "'" + types.FormatText(env, types.Interval, value) + "'::interval"
		}
	} else if exponentLiteral.MatchString(expression) {
		if value, err := types.ParseText(nil, types.Numeric, expression); err == nil {
			text := types.FormatText(nil, types.Numeric, value)
			return chooseValue(text[0] != '-' && strings.Contains(text, "."), text, "'"+text+"'::numeric")
		}
	}
	return expression
}
