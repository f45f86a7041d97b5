package builtin

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/regex"
	"regionsql/internal/sql/types"
)

const (
	// The cache holds only one pattern whose size exceeds maxSharedPatternSize.
	maxSharedPatternSize = 1 << 12
	// maxMatchSteps bounds the work of one search: the pattern's size times the text's length.
	maxMatchSteps = 1 << 31
)

type patternKey struct {
	pattern, flags string
	alphabet       regex.Alphabet
}

func init() {
	for name, flags := range map[string]string{"~": "", "~*": "i"} {
		defineMatchOperators(name, func(c *Context, text, pattern string) (bool, error) {
			search, err := c.startSearch(text, pattern, flags)
			if err != nil {
				return false, err
			}
			return search.pattern.HasMatch(search.ctx, text)
		})
	}
	for _, arguments := range []string{"(text, text)", "(text, text, text)"} {
		Define("regexp_like"+arguments+" bool", rejectGlobalFlag(adaptSearch(testMatch)))
		Define("regexp_match"+arguments+" text[]", rejectGlobalFlag(adaptSearch(findFirstMatch)))
		DefineSet("regexp_matches"+arguments+" text[]", adaptSearch(findMatches))
		split := rejectGlobalFlag(adaptSearch(splitByPattern))
		DefineSet("regexp_split_to_table"+arguments+" text", split)
		Define("regexp_split_to_array"+arguments+" text[]", collectArray(split))
		Define("regexp_replace(text, "+arguments[1:]+" text", replacePattern)
	}
	Define("substring(text, text) text", adaptSearch(findFirstGroup))
	Define("substring(text, text, text) text", func(c *Context, arguments []Value) (Value, error) {
		pattern, err := convertSimilarPattern(arguments[1].Text(), arguments[2].Text())
		if err != nil {
			return types.Null, err
		}
		c.alphabet = regex.Unicode // PostgreSQL ignores the collation in this form.
		return adaptSearch(findFirstGroup)(c, []Value{arguments[0], types.NewString(pattern)})
	})
	Define("regexp_count(text, text) int4", adaptSearch(countMatches))
	Define("regexp_substr(text, text) text", adaptSearch(func(s patternSearch) (Value, error) {
		match, err := s.pattern.Find(s.ctx, s.text, 0)
		return s.getText(match), err
	}))
}

// patternSearch is a compiled pattern with the text to search.
type patternSearch struct {
	ctx     context.Context
	pattern *regex.Pattern
	text    string
	// isGlobal selects all matches instead of the first.
	isGlobal bool
}

func (c *Context) startSearch(text, pattern, flags string) (_ patternSearch, err error) {
	compiled := c.patterns[patternKey{pattern, flags, c.alphabet}]
	if compiled == nil {
		compiled, err = regex.Compile(pattern, strings.ReplaceAll(flags, "g", ""), c.alphabet)
		if err != nil {
			return patternSearch{}, err
		}
		if compiled.Size() > maxSharedPatternSize {
			clear(c.patterns)
		}
		storeInCache(&c.patterns, patternKey{strings.Clone(pattern), strings.Clone(flags), c.alphabet}, compiled)
	}
	if compiled.Size()*len(text) > maxMatchSteps {
		return patternSearch{}, pgerror.New(pgerrcode.ProgramLimitExceeded,
			"regular expression of %d elements is too complex for a text of %d bytes", compiled.Size(), len(text))
	}
	return patternSearch{cmp.Or(c.Ctx, context.Background()), compiled, text, strings.Contains(flags, "g")}, nil
}

// adaptSearch implements a function whose arguments are a text, a pattern and optional flags.
func adaptSearch[R any](compute func(patternSearch) (R, error)) func(*Context, []Value) (R, error) {
	return func(c *Context, arguments []Value) (result R, _ error) {
		flags := getOptional(arguments, 2, types.Null).Text()
		search, err := c.startSearch(arguments[0].Text(), arguments[1].Text(), flags)
		if err != nil {
			return result, err
		}
		return compute(search)
	}
}

func rejectGlobalFlag[R any](compute func(*Context, []Value) (R, error)) func(*Context, []Value) (R, error) {
	return func(c *Context, arguments []Value) (result R, _ error) {
		if strings.Contains(getOptional(arguments, 2, types.Null).Text(), "g") {
			return result, newParameterError(`this function does not support the "global" option`)
		}
		return compute(c, arguments)
	}
}

func (s patternSearch) getText(span regex.Span) Value {
	if span == regex.NoMatch {
		return types.Null
	}
	return types.NewString(s.text[span.Start:span.End])
}

// visitMatches calls visit on each selected match. An empty match may directly follow a longer one.
func (s patternSearch) visitMatches(visit func(regex.Span) error) error {
	for offset := 0; offset <= len(s.text); {
		match, err := s.pattern.Find(s.ctx, s.text, offset)
		if err != nil || match == regex.NoMatch {
			return err
		}
		if err := visit(match); err != nil || !s.isGlobal {
			return err
		}
		offset = match.End
		if match.Start == match.End {
			_, size := utf8.DecodeRuneInString(s.text[offset:])
			offset += max(size, 1)
		}
	}
	return nil
}

func testMatch(s patternSearch) (Value, error) {
	hasMatch, err := s.pattern.HasMatch(s.ctx, s.text)
	return types.NewBool(hasMatch), err
}

func countMatches(s patternSearch) (Value, error) {
	s.isGlobal = true
	count := 0
	err := s.visitMatches(func(regex.Span) error {
		count++
		return nil
	})
	return newInt(count), err
}

// findMatches returns an array per match: of its groups, or of the whole match if the pattern has none.
func findMatches(s patternSearch) (rows []Value, _ error) {
	var meter memory.Meter
	err := s.visitMatches(func(match regex.Span) error {
		spans, err := s.pattern.FindGroups(s.ctx, s.text, match)
		if err != nil {
			return err
		}
		var groups []Value
		for _, span := range spans[min(1, len(spans)-1):] {
			groups = append(groups, s.getText(span))
		}
		row := types.NewArray(groups)
		rows, err = memory.Append(rows, row)
		return cmp.Or(err, meter.Add(row.MemorySize()), types.CheckArrayLength(len(rows)*len(spans)))
	})
	return rows, err
}

func findFirstMatch(s patternSearch) (Value, error) {
	rows, err := findMatches(s)
	return getOptional(rows, 0, types.Null), err
}

func findFirstGroup(s patternSearch) (Value, error) {
	groups, err := findFirstMatch(s)
	return getOptional(getElements(groups), 0, types.Null), err
}

// splitByPattern ignores an empty match at either end of the text or directly after another match.
func splitByPattern(s patternSearch) (parts []Value, _ error) {
	s.isGlobal = true
	start := 0
	err := s.visitMatches(func(match regex.Span) (err error) {
		if match.Start < len(s.text) && match.End > start {
			parts, err = memory.Append(parts, types.NewString(s.text[start:match.Start]))
			start = match.End
		}
		return cmp.Or(err, types.CheckArrayLength(len(parts)+1))
	})
	return append(parts, types.NewString(s.text[start:])), err
}

func replacePattern(c *Context, arguments []Value) (Value, error) {
	s, err := c.startSearch(arguments[0].Text(), arguments[1].Text(), getOptional(arguments, 3, types.Null).Text())
	if err != nil {
		return types.Null, err
	}
	var result []byte
	start := 0
	err = s.visitMatches(func(match regex.Span) (err error) {
		result = append(result, s.text[start:match.Start]...)
		start = match.End
		result, err = s.appendReplacement(result, arguments[2].Text(), match)
		return err
	})
	if err != nil {
		return types.Null, err
	}
	result = append(result, s.text[start:]...)
	return types.NewBytes(result), types.CheckValueSize(len(result))
}

// appendReplacement appends template with \& and \1 to \9 replaced by the match and its groups.
func (s patternSearch) appendReplacement(buffer []byte, template string, match regex.Span) (_ []byte, err error) {
	var groups []regex.Span
	for template != "" && len(buffer) <= types.MaxValueBytes {
		literal, escaped, hasEscape := strings.Cut(template, `\`)
		if buffer, err = appendChecked(buffer, literal); err != nil {
			return nil, err
		}
		if !hasEscape {
			break
		}
		groupNumber := strings.IndexAny("&123456789", escaped[:min(1, len(escaped))])
		if groupNumber < 0 {
			buffer, template = append(buffer, '\\'), strings.TrimPrefix(escaped, `\`)
			continue
		}
		if groups == nil {
			groups, err = s.pattern.FindGroups(s.ctx, s.text, match)
			if err != nil {
				return nil, err
			}
		}
		if groupNumber < len(groups) {
			if buffer, err = appendChecked(buffer, s.getText(groups[groupNumber]).Text()); err != nil {
				return nil, err
			}
		}
		template = escaped[1:]
	}
	if s.ctx.Err() != nil { // A long template of empty groups takes time without filling buffer.
		return nil, context.Cause(s.ctx)
	}
	return buffer, types.CheckValueSize(len(buffer))
}
