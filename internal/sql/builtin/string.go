package builtin

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineOperator("||(text, text) text", concatenateStrings)
	for _, signature := range []string{"||(text, anynonarray) text stable", "||(anynonarray, text) text stable"} {
		declareIn(operators, signature, Function{Specialize: specializeMixedConcatenation})
	}
	Define("quote_ident(text) text", adaptUnary(types.QuoteIdentifier))
	Define("reverse(text) text", adaptUnary(reverseString))
	Define("length char_length character_length(text) int4", adaptUnary(utf8.RuneCountInString))
	for _, signature := range expandSignature("(T) int4", "text bpchar bytea") {
		Define("octet_length"+signature, adaptUnary(func(text string) int { return len(text) }))
	}
	for _, signature := range expandSignature("bit_length(T) int4", "text bytea") {
		Define(signature, adaptUnary(func(text string) int { return 8 * len(text) }))
	}
	for name, trim := range map[string]func(string, func(rune) bool) string{
		"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc,
	} {
		Define(name+"(text) text", adaptUnary(func(text string) string {
			return trim(text, func(character rune) bool { return character == ' ' })
		}))
		defineBinary(name+"(text, text) text",
			adaptBinary(func(text, characters string) string { return trim(text, newMembershipTest(characters)) }))
	}
	for _, arguments := range []string{"(text, int4) text", "(text, int4, text) text"} {
		Define("lpad"+arguments, newPadFunction(true))
		Define("rpad"+arguments, newPadFunction(false))
	}
	defineSubstringFunctions("text", types.GetCharacterOffset, utf8.RuneCountInString)
	defineBinary("left(text, int4) text",
		adaptBinary(func(text string, count int) string { return text[:findSplitOffset(text, count, count < 0)] }))
	defineBinary("right(text, int4) text", adaptBinary(func(text string, count int) string {
		position := int(-int32(count)) // The smallest count wraps around, as in PostgreSQL, and keeps the whole text.
		return text[findSplitOffset(text, position, count >= 0):]
	}))
	defineBinary("starts_with(text, text) bool", adaptBinary(strings.HasPrefix))
	defineOperator("^@(text, text) bool", adaptBinary(strings.HasPrefix))
	defineBinary("repeat(text, int4) text", adaptCheckedBinary(repeatString))
	Define("replace(text, text, text) text", replaceString)
	Define("translate(text, text, text) text", translateString)
	Define("split_part(text, text, int4) text", getSplitPart)
	Define("ascii(text) int4", adaptUnary(func(text string) int {
		character, _ := utf8.DecodeRuneInString(text[:min(len(text), utf8.UTFMax)] + "\x00")
		return int(character)
	}))
	Define("chr(int4) text", adaptCheckedUnary(encodeCharacter))
}

// buildString calls build, whose result has byteCount bytes, unless that is too much for a value or for the node.
func buildString(byteCount int, build func() string) (string, error) {
	if err := types.CheckValueSize(byteCount); err != nil {
		return "", err
	}
	if err := memory.Reserve(byteCount); err != nil {
		return "", err
	}
	defer memory.Release(byteCount)
	return build(), nil
}

// appendChecked appends text to buffer, unless the node has no memory for that.
func appendChecked(buffer []byte, text string) ([]byte, error) {
	buffer, err := memory.Grow(buffer, len(text))
	if err != nil {
		return nil, err
	}
	return append(buffer, text...), nil
}

func joinStrings(left, right string) (string, error) {
	return buildString(len(left)+len(right), func() string { return left + right })
}

func concatenateStrings(_ *Context, left, right Value) (Value, error) {
	text, err := joinStrings(left.Text(), right.Text())
	return types.NewString(text), err
}

func specializeMixedConcatenation(f *Function) error {
	index := slices.IndexFunc(f.Arguments, func(t types.Type) bool { return !t.Is(types.Text) })
	cast, _ := FindCast(f.Arguments[max(index, 0)], types.Text, Explicit)
	f.Volatility = cast.Volatility
	f.Binary = func(c *Context, left, right Value) (_ Value, err error) {
		operands := [2]Value{left, right}
		if cast.Eval != nil {
			if operands[index], err = cast.Eval(c, operands[index]); err != nil {
				return types.Null, err
			}
		}
		return concatenateStrings(c, operands[0], operands[1])
	}
	return nil
}

// defineSubstringFunctions defines the functions that address text by character, or bytea by byte.
func defineSubstringFunctions(typeName string, getOffset func(text string, count int) int, getLength func(string) int) {
	expand := strings.NewReplacer("T", typeName).Replace
	lengthError := func() error {
		return pgerror.New(pgerrcode.SubstringError, "negative substring length not allowed")
	}
	getSubstring := func(_ *Context, arguments []Value) (Value, error) {
		text, skipped := arguments[0].Text(), int(arguments[1].Int()-1)
		if len(arguments) == 3 {
			if arguments[2].Int() < 0 {
				return types.Null, lengthError()
			}
			text = text[:getOffset(text, skipped+int(arguments[2].Int()))]
		}
		return types.NewString(text[getOffset(text, skipped):]), nil
	}
	isBitString, names := typeName == "bit", "substring"
	if !isBitString {
		names += " substr"
	}
	Define(expand(names+"(T, int4) T"), getSubstring)
	Define(expand(names+"(T, int4, int4) T"), getSubstring)
	overlay := func(_ *Context, arguments []Value) (Value, error) {
		text, replacement, kept := arguments[0].Text(), arguments[1].Text(), int(arguments[2].Int()-1)
		if kept < 0 {
			return types.Null, lengthError()
		}
		count := int(getOptional(arguments, 3, newInt(getLength(replacement))).Int())
		if _, err := checkInteger(types.Int4, int64(kept+1+count), true); err != nil {
			return types.Null, err
		}
		result := text[:getOffset(text, kept)] + replacement + text[getOffset(text, kept+count):]
		return types.NewString(result), types.CheckValueSize(len(result))
	}
	Define(expand("overlay(T, T, int4) T"), overlay)
	Define(expand("overlay(T, T, int4, int4) T"), overlay)
	findPosition := adaptBinary(func(text, substring string) int {
		if offset := strings.Index(text, substring); offset >= 0 && (text != "" || !isBitString) {
			return getLength(text[:offset]) + 1
		}
		return 0
	})
	defineBinary(expand("position(T, T) int4"), findPosition)
	if typeName == "text" {
		defineBinary("strpos(text, text) int4", findPosition)
	} else {
		declareIn(retiredFunctions, expand("strpos(T, T) int4"), Function{Binary: findPosition})
	}
}

// findSplitOffset returns the byte offset of a character position, relative to the end if fromEnd.
func findSplitOffset(text string, position int, fromEnd bool) int {
	if fromEnd {
		position += utf8.RuneCountInString(text)
	}
	return types.GetCharacterOffset(text, position)
}

func reverseString(text string) string {
	characters := []rune(text)
	slices.Reverse(characters)
	return string(characters)
}

func repeatString(text string, count int) (string, error) {
	return buildString(len(text)*count, func() string { return strings.Repeat(text, max(count, 0)) })
}

func padString(text string, length int, fill string, isLeft bool) (string, error) {
	missing := length - utf8.RuneCountInString(text)
	padding, err := repeatString(fill, missing/max(1, utf8.RuneCountInString(fill))+1)
	if err != nil {
		return "", err
	}
	padding = padding[:types.GetCharacterOffset(padding, missing)]
	if isLeft {
		return joinStrings(padding, text)
	}
	return joinStrings(text, padding)
}

func newPadFunction(isLeft bool) EvalFunc {
	return func(_ *Context, arguments []Value) (Value, error) {
		text, length := arguments[0].Text(), int(arguments[1].Int())
		text, err := padString(text[:types.GetCharacterOffset(text, length)], length,
			getOptional(arguments, 2, types.NewString(" ")).Text(), isLeft)
		return types.NewString(text), err
	}
}

func replaceString(_ *Context, arguments []Value) (Value, error) {
	text, from, to := arguments[0].Text(), arguments[1].Text(), arguments[2].Text()
	if from == "" {
		return arguments[0], nil
	}
	byteCount := len(text) + strings.Count(text, from)*(len(to)-len(from))
	replaced, err := buildString(byteCount, func() string { return strings.ReplaceAll(text, from, to) })
	return types.NewString(replaced), err
}

// newMembershipTest returns a constant-time test for the runes of characters.
func newMembershipTest(characters string) func(rune) bool {
	const maxSearchedBytes = 64
	if len(characters) <= maxSearchedBytes {
		return func(character rune) bool { return strings.ContainsRune(characters, character) }
	}
	members := map[rune]bool{}
	for _, character := range characters {
		members[character] = true
	}
	return func(character rune) bool { return members[character] }
}

func translateString(_ *Context, arguments []Value) (Value, error) {
	mapping, to := map[rune]rune{}, []rune(arguments[2].Text())
	for i, character := range slices.Backward([]rune(arguments[1].Text())) {
		mapping[character] = -1
		if i < len(to) {
			mapping[character] = to[i]
		}
	}
	return types.NewString(strings.Map(func(character rune) rune {
		if replacement, ok := mapping[character]; ok {
			return replacement
		}
		return character
	}, arguments[0].Text())), nil
}

// splitString returns the parts of text and their number. An empty delimiter does not split.
func splitString(text, delimiter string) (parts iter.Seq[string], count int) {
	if delimiter == "" {
		return slices.Values([]string{text}), 1
	}
	return strings.SplitSeq(text, delimiter), 1 + strings.Count(text, delimiter)
}

func getSplitPart(_ *Context, arguments []Value) (Value, error) {
	parts, count := splitString(arguments[0].Text(), arguments[1].Text())
	position := int(arguments[2].Int())
	if position == 0 {
		return types.Null, newParameterError("field position must not be zero")
	}
	if err := types.CheckArrayLength(count); err != nil {
		return types.Null, err
	}
	if position < 0 {
		position += count + 1
	}
	for part := range parts {
		if position--; position == 0 {
			return types.NewString(part), nil
		}
	}
	return types.NewString(""), nil
}

func encodeCharacter(code int) (string, error) {
	switch {
	case code < 0:
		return "", newParameterError("character number must be positive")
	case code == 0 || !utf8.ValidRune(rune(code)):
		return "", pgerror.New(pgerrcode.ProgramLimitExceeded, "requested character not valid for encoding: %d", code)
	}
	return string(rune(code)), nil
}
