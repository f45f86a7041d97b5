package builtin

import (
	"cmp"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

const (
	maxPatternBytes = 64 << 10
	// maxPatternSize bounds a pattern with its repetitions expanded. The cache holds only one
	// pattern above maxSharedPatternSize.
	maxPatternSize, maxSharedPatternSize = 1 << 17, 1 << 12
	// maxMatchSteps bounds the pattern's size times the text's length, as a match cannot be cancelled.
	maxMatchSteps      = 1 << 31
	maxRepetitionCount = 255
)

type compiledPattern struct {
	expression *regexp.Regexp
	size       int
}

type patternKey struct{ pattern, flags string }

func init() {
	for name, flags := range map[string]string{"~": "", "~*": "i"} {
		defineMatchOperators(name, func(c *Context, text, pattern string) (bool, error) {
			expression, err := c.preparePattern(text, pattern, flags)
			return err == nil && expression.MatchString(text), err
		})
	}
	for _, arguments := range []string{"(text, text)", "(text, text, text)"} {
		Define("regexp_like"+arguments+" bool", mapResult(findFirstMatch, func(match Value) Value { return types.NewBool(!match.IsNull()) }))
		Define("regexp_match"+arguments+" text[]", findFirstMatch)
		DefineSet("regexp_matches"+arguments+" text[]", findMatches)
		DefineSet("regexp_split_to_table"+arguments+" text", splitByPattern)
		Define("regexp_split_to_array"+arguments+" text[]", collectArray(splitByPattern))
		Define("regexp_replace(text, "+arguments[1:]+" text", replacePattern)
	}
	Define("substring(text, text) text", mapResult(findFirstMatch, func(match Value) Value { return GetElement(match, []Value{types.NewInt(1)}) }))
	defineBinary("regexp_count(text, text) int4", func(c *Context, text, pattern Value) (Value, error) {
		matches, err := c.findMatchOffsets(text.Text(), pattern.Text(), "g")
		return newInt(len(matches)), err
	})
	defineBinary("regexp_substr(text, text) text", func(c *Context, text, pattern Value) (Value, error) {
		matches, err := c.findMatchOffsets(text.Text(), pattern.Text(), "")
		if len(matches) == 0 {
			return types.Null, err
		}
		return getGroup(text.Text(), matches[0], 0), nil
	})
}

func mapResult(eval EvalFunc, convert func(Value) Value) EvalFunc {
	return func(c *Context, arguments []Value) (Value, error) {
		result, err := eval(c, arguments)
		if err != nil {
			return types.Null, err
		}
		return convert(result), nil
	}
}

// patternToken matches the constructs that translatePattern may rewrite or refuse.
var patternToken = regexp.MustCompile(`(?s)\\u[[:xdigit:]]{4}|\\.|\(\?<?[=!]|\[:[a-z<>]+:\]|\[\^?\]?|\]|\{\d+(?:,\d*)?\}?`)

// classTranslations extend character classes, which package regexp limits to ASCII, to Unicode.
var classTranslations = map[string]string{
	`\w`: `\pL\p{Nd}_`, "[:alnum:]": `\pL\p{Nd}`, "[:alpha:]": `\pL`, "[:upper:]": `\p{Lu}`, "[:lower:]": `\p{Ll}`,
}

var escapeTranslations = map[string]string{
	`\w`: `[\pL\p{Nd}_]`, `\W`: `[^\pL\p{Nd}_]`, `\y`: `\b`, `\Y`: `\B`, `\Z`: `\z`, `\b`: `\x08`, `\B`: `\\`, `\e`: `\x1B`,
}

// translatePattern rewrites PostgreSQL's escapes for package regexp, whose matching takes linear
// time and which therefore lacks back references and lookaround.
func translatePattern(pattern string) (translated string, err error) {
	isInBrackets := false
	translated = patternToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case isInBrackets && classTranslations[token] != "":
			return classTranslations[token]
		case strings.HasPrefix(token, "[:") || isInBrackets && token[0] == '{':
		case token[0] == '{':
			err = cmp.Or(err, checkRepetition(token))
		case token[0] == '[' || token == "]":
			isInBrackets = token != "]" && !(isInBrackets && strings.HasSuffix(token, "]"))
		case isInBrackets && (token[0] == '(' || token == `\W`):
		case token[0] == '(' || strings.Contains("123456789mM", token[1:]):
			err = pgerror.Unsupported("%s in a regular expression", token)
		case len(token) == len(`\u0000`):
			return `\x{` + token[2:] + "}"
		case escapeTranslations[token] != "":
			return escapeTranslations[token]
		}
		return token
	})
	return translated, err
}

// checkRepetition rejects the malformed bounds that package regexp would take for literal text.
func checkRepetition(token string) error {
	bounds, isValid := strings.CutSuffix(token[1:], "}")
	for bound := range strings.SplitSeq(strings.TrimSuffix(bounds, ","), ",") {
		count, err := strconv.Atoi(bound)
		isValid = isValid && err == nil && count <= maxRepetitionCount
	}
	if !isValid {
		return pgerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: invalid repetition count(s)")
	}
	return nil
}

var flagTranslations = map[rune]string{'i': "(?i)", 'c': "(?-i)", 'n': "(?m-s)", 'm': "(?m-s)", 's': "(?s-m)", 'w': "(?ms)", 'p': "(?-ms)", 'g': ""}

// preparePattern returns the expression with which to search text.
func (c *Context) preparePattern(text, pattern, flags string) (_ *regexp.Regexp, err error) {
	compiled := c.patterns[patternKey{pattern, flags}]
	if compiled == nil {
		if compiled, err = compilePattern(pattern, flags); err != nil {
			return nil, err
		}
		if compiled.size > maxSharedPatternSize {
			clear(c.patterns)
		}
		storeInCache(&c.patterns, patternKey{strings.Clone(pattern), strings.Clone(flags)}, compiled)
	}
	if compiled.size*len(text) > maxMatchSteps {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded, "regular expression of %d elements is too complex for a text of %d bytes", compiled.size, len(text))
	}
	return compiled.expression, nil
}

// measurePattern returns the number of elements of tree with its repetitions expanded.
func measurePattern(tree *syntax.Regexp) int {
	if tree.Op == syntax.OpLiteral {
		return len(tree.Rune)
	}
	size := 1
	for _, child := range tree.Sub {
		size += measurePattern(child) * max(1, tree.Min, tree.Max)
	}
	return size
}

func compilePattern(pattern, flags string) (*compiledPattern, error) {
	if len(pattern)+len(flags) > maxPatternBytes {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded, "regular expression exceeds the maximum of %d bytes", maxPatternBytes)
	}
	prefix := "(?s)"
	for _, flag := range flags {
		translation, ok := flagTranslations[flag]
		if !ok {
			return nil, newParameterError(`invalid regular expression option: "%c"`, flag)
		}
		prefix += translation
	}
	translated, err := translatePattern(pattern)
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(prefix+translated, syntax.Perl)
	if err != nil {
		return nil, pgerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: %s", err.(*syntax.Error).Code)
	}
	size := measurePattern(tree)
	if size > maxPatternSize {
		return nil, pgerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: regular expression is too complex")
	}
	expression := regexp.MustCompile(prefix + translated)
	if !hasNonGreedyQuantifier(tree) {
		expression.Longest()
	}
	return &compiledPattern{expression, size}, nil
}

func hasNonGreedyQuantifier(tree *syntax.Regexp) bool {
	return tree.Flags&syntax.NonGreedy != 0 || slices.ContainsFunc(tree.Sub, hasNonGreedyQuantifier)
}

// findMatchOffsets returns the group offsets of the first match, or of all with the flag g.
func (c *Context) findMatchOffsets(text, pattern, flags string) ([][]int, error) {
	expression, err := c.preparePattern(text, pattern, flags)
	if err != nil {
		return nil, err
	}
	limit, groupCount := 1, expression.NumSubexp()+1
	if strings.Contains(flags, "g") {
		limit += types.MaxArrayElements / groupCount
	}
	matches := expression.FindAllStringSubmatchIndex(text, limit)
	return matches, types.CheckArrayLength(len(matches) * groupCount)
}

func getGroup(text string, offsets []int, group int) Value {
	if 2*group >= len(offsets) || offsets[2*group] < 0 {
		return types.Null
	}
	return types.NewString(text[offsets[2*group]:offsets[2*group+1]])
}

func findMatches(c *Context, arguments []Value) (rows []Value, err error) {
	text := arguments[0].Text()
	matches, err := c.findMatchOffsets(text, arguments[1].Text(), getOptional(arguments, 2, types.Null).Text())
	for _, offsets := range matches {
		var groups []Value
		for group := min(1, len(offsets)/2-1); group < len(offsets)/2; group++ {
			groups = append(groups, getGroup(text, offsets, group))
		}
		rows = append(rows, types.NewArray(groups))
	}
	return rows, err
}

func rejectGlobalFlag(arguments []Value) error {
	if strings.Contains(getOptional(arguments, 2, types.Null).Text(), "g") {
		return newParameterError(`this function does not support the "global" option`)
	}
	return nil
}

func findFirstMatch(c *Context, arguments []Value) (Value, error) {
	if err := rejectGlobalFlag(arguments); err != nil {
		return types.Null, err
	}
	rows, err := findMatches(c, arguments)
	return getOptional(rows, 0, types.Null), err
}

func splitByPattern(c *Context, arguments []Value) (parts []Value, err error) {
	if err := rejectGlobalFlag(arguments); err != nil {
		return nil, err
	}
	text, start := arguments[0].Text(), 0
	matches, err := c.findMatchOffsets(text, arguments[1].Text(), getOptional(arguments, 2, types.Null).Text()+"g")
	for _, offsets := range matches {
		if offsets[0] < len(text) && offsets[1] > start {
			parts, start = append(parts, types.NewString(text[start:offsets[0]])), offsets[1]
		}
	}
	return append(parts, types.NewString(text[start:])), err
}

func replacePattern(c *Context, arguments []Value) (Value, error) {
	text, start := arguments[0].Text(), 0
	matches, err := c.findMatchOffsets(text, arguments[1].Text(), getOptional(arguments, 3, types.Null).Text())
	if err != nil {
		return types.Null, err
	}
	var result []byte
	for _, offsets := range matches {
		result, start = append(result, text[start:offsets[0]]...), offsets[1]
		for template := arguments[2].Text(); template != "" && len(result) <= types.MaxValueBytes; {
			literal, escaped, _ := strings.Cut(template, `\`)
			result = append(result, literal...)
			if group := strings.Index("&123456789", escaped[:min(1, len(escaped))]); escaped != "" && group >= 0 {
				result, escaped = append(result, getGroup(text, offsets, group).Text()...), escaped[1:]
			} else if len(literal) < len(template) {
				result, escaped = append(result, '\\'), strings.TrimPrefix(escaped, `\`)
			}
			template = escaped
		}
	}
	return types.NewBytes(append(result, text[start:]...)), types.CheckValueSize(len(result))
}
