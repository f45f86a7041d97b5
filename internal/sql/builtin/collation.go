package builtin

import (
	"slices"
	"strings"

	"regionsql/internal/sql/regex"
	"regionsql/internal/sql/types"
)

func init() {
	for name, convert := range map[string]func(*Context, string) string{
		"lower": (*Context).convertToLower, "upper": (*Context).convertToUpper, "initcap": (*Context).capitalizeWords,
	} {
		Define(name+"(text) text", func(c *Context, arguments []Value) (Value, error) {
			return types.NewString(convert(c, arguments[0].Text())), nil
		})
	}
}

func (c *Context) convertToLower(text string) string {
	if c.alphabet == regex.Unicode {
		return strings.ToLower(text)
	}
	return strings.Map(c.alphabet.ToLower, text)
}

func (c *Context) convertToUpper(text string) string {
	if c.alphabet == regex.Unicode {
		return strings.ToUpper(text)
	}
	return strings.Map(c.alphabet.ToUpper, text)
}

func (c *Context) capitalizeWords(text string) string {
	isInWord := false
	return strings.Map(func(character rune) rune {
		wasInWord := isInWord
		isInWord = c.alphabet.IsAlphanumeric(character)
		if wasInWord {
			return c.alphabet.ToLower(character)
		}
		return c.alphabet.ToUpper(character)
	}, text)
}

var classifyingFunctions = strings.Fields(`lower upper initcap ~~* !~~* ~ !~ ~* !~* substring regexp_count regexp_like
	regexp_match regexp_matches regexp_replace regexp_split_to_array regexp_split_to_table regexp_substr`)

// ApplyASCIICollation returns f as it behaves under COLLATE "C", where only ASCII has letters and case.
func ApplyASCIICollation(f *Function) *Function {
	if !slices.Contains(classifyingFunctions, f.Name) {
		return f
	}
	collated := *f
	collated.Name += ` COLLATE "C"` // The planner compares calls by their names.
	if f.Kind == SetReturningKind {
		collated.Generate = restrictToASCII(f.Generate)
	} else {
		collated.Eval = restrictToASCII(f.Eval)
	}
	if f.Binary != nil {
		collated.Binary = func(c *Context, left, right Value) (Value, error) {
			return collated.Eval(c, []Value{left, right})
		}
	}
	return &collated
}

func restrictToASCII[R any](compute func(*Context, []Value) (R, error)) func(*Context, []Value) (R, error) {
	return func(c *Context, arguments []Value) (R, error) {
		c.alphabet = regex.ASCII
		defer func() { c.alphabet = regex.Unicode }()
		return compute(c, arguments)
	}
}
