package types

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
)

// Limits of an array, enforced with 54000.
const (
	MaxArrayDimensions = 6
	MaxArrayElements   = 1 << 22
)

// CheckArrayLength returns 54000 if count exceeds MaxArrayElements.
func CheckArrayLength(count int) error {
	if count < 0 || count > MaxArrayElements {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "array size exceeds the maximum allowed (%d)",
			MaxArrayElements)
	}
	return nil
}

// CountElements returns the product of the lengths of dimensions, after checking all limits.
func CountElements(dimensions []Dimension) (int, error) {
	if len(dimensions) > MaxArrayDimensions {
		return 0, pgerror.New(pgerrcode.ProgramLimitExceeded,
			"number of array dimensions (%d) exceeds the maximum allowed (%d)", len(dimensions), MaxArrayDimensions)
	}
	count := min(1, len(dimensions))
	for _, dimension := range dimensions {
		count *= int(dimension.Length)
		if dimension.Length < 0 {
			count = -1 // Even after an empty dimension.
		}
		if err := CheckArrayLength(count); err != nil {
			return 0, err
		}
		if int(dimension.LowerBound)+int(dimension.Length) > math.MaxInt32 {
			return 0, pgerror.New(pgerrcode.ProgramLimitExceeded, "array lower bound is too large: %d",
				dimension.LowerBound)
		}
	}
	return count, nil
}

// UpperBound returns the last subscript of d.
func (d Dimension) UpperBound() int32 { return d.LowerBound + d.Length - 1 }

// MapArray returns an array of the same shape with convert applied to each element that is not NULL.
func MapArray(v Value, convert func(Value) (Value, error)) (_ Value, err error) {
	array := v.Array()
	elements := make([]Value, len(array.Elements))
	for i, element := range array.Elements {
		if !element.IsNull() {
			if elements[i], err = convert(element); err != nil {
				return Null, err
			}
		}
	}
	return NewShapedArray(elements, array.Dimensions), nil
}

// AppendBounds appends the bounds of a, as in "[1:2][0:3]".
func (a *Array) AppendBounds(buffer []byte) []byte {
	for _, dimension := range a.Dimensions {
		buffer = fmt.Appendf(buffer, "[%d:%d]", dimension.LowerBound, dimension.UpperBound())
	}
	return buffer
}

// AppendNested appends the elements of a, separated by commas and with each sub-array enclosed in
// the two characters of brackets.
func (a *Array) AppendNested(buffer []byte, brackets string, appendElement func([]byte, Value) []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, brackets[0])
	for rest := a.Elements; len(rest) > 0; {
		RaiseIfTooLarge(len(buffer) - start)
		stride := len(a.Elements) / int(a.Dimensions[0].Length)
		if len(a.Dimensions) == 1 {
			buffer = appendElement(buffer, rest[0])
		} else {
			inner := Array{Elements: rest[:stride], Dimensions: a.Dimensions[1:]}
			buffer = inner.AppendNested(buffer, brackets, appendElement)
		}
		rest = rest[stride:]
		if len(rest) > 0 {
			buffer = append(buffer, ',')
		}
	}
	return append(buffer, brackets[1])
}

var arrayElementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func appendArrayText(buffer []byte, env *Env, t Type, array *Array) []byte {
	if t.IsVector() {
		for i, element := range array.Elements {
			buffer = strconv.AppendInt(append(buffer, " "[:min(i, 1)]...), element.Int(), 10)
		}
		return buffer
	}
	hasBounds := slices.ContainsFunc(array.Dimensions, func(d Dimension) bool { return d.LowerBound != 1 })
	if hasBounds && len(array.Elements) > 0 {
		buffer = append(array.AppendBounds(buffer), '=')
	}
	return array.AppendNested(buffer, "{}", func(buffer []byte, element Value) []byte {
		if element.IsNull() {
			return append(buffer, "NULL"...)
		}
		start := len(buffer)
		buffer = AppendText(buffer, env, t.Element(), element)
		text := aliasString(buffer[start:])
		if text == "" || strings.EqualFold(text, "NULL") || strings.ContainsAny(text, `"\{},`+whitespace) {
			return append(buffer[:start], `"`+arrayElementEscaper.Replace(text)+`"`...)
		}
		return buffer
	})
}

func parseVector(element Type, text string) (Value, error) {
	var elements []Value
	for text = skipSpace(text); text != ""; text = skipSpace(text) {
		_, rest, _ := CutPaddedInteger(text)
		v, err := parseBaseText(nil, element, text[:len(text)-len(rest)])
		if err != nil {
			return Null, err
		}
		if element.Is(Int2) && rest != "" && rest[0] != ' ' { // Only int2vector requires a separator.
			return Null, newSyntaxError(element, text)
		}
		if elements, err = memory.Append(elements, v); err != nil {
			return Null, err
		}
		text = rest
	}
	return NewVector(elements), CheckArrayLength(len(elements))
}

// arrayParser collects the element texts and the shape of an array literal.
type arrayParser struct {
	literal, rest string
	elements      []Value
	// dimensions has one entry per nesting level seen. Length is 0 until a list of that level ends.
	dimensions []Dimension
}

func parseArray(env *Env, element Type, text string) (Value, error) {
	p := arrayParser{literal: text, rest: text}
	declared, err := p.parseBounds()
	if err != nil {
		return Null, err
	}
	if !p.consume('{') {
		return Null, p.newError(`Array value must start with "{" or dimension information.`)
	}
	if err := p.parseList(0); err != nil {
		return Null, err
	}
	if skipSpace(p.rest) != "" {
		return Null, p.newError("Junk after closing right brace.")
	}
	if declared != nil {
		if !slices.EqualFunc(declared, p.dimensions, func(a, b Dimension) bool { return a.Length == b.Length }) {
			return Null, p.newError("Specified array dimensions do not match array contents.")
		}
		p.dimensions = declared
	}
	count, err := CountElements(p.dimensions)
	if err != nil {
		return Null, err
	}
	if count != len(p.elements) {
		return Null, p.newError(mismatchedSubArrays)
	}
	return MapArray(NewShapedArray(p.elements, p.dimensions), func(v Value) (Value, error) {
		return parseBaseText(env, element, v.Text())
	})
}

const mismatchedSubArrays = "Multidimensional arrays must have sub-arrays with matching dimensions."

func (p *arrayParser) newError(detail string) error {
	return withDetail(pgerror.New(pgerrcode.InvalidTextRepresentation, `malformed array literal: "%s"`, p.literal),
		"%s", detail)
}

func (p *arrayParser) consume(expected byte) bool { return consumeByte(&p.rest, expected) }

// consumeByte removes leading whitespace from *text, and then expected if it follows.
func consumeByte(text *string, expected byte) bool {
	*text = skipSpace(*text)
	found := *text != "" && (*text)[0] == expected
	if found {
		*text = (*text)[1:]
	}
	return found
}

func (p *arrayParser) parseBounds() (dimensions []Dimension, err error) {
	for p.consume('[') {
		bounds, rest, isClosed := strings.Cut(p.rest, "]")
		p.rest = rest
		lowerText, upperText, hasLower := strings.Cut(bounds, ":")
		if !hasLower {
			lowerText, upperText = "1", lowerText
		}
		lower, hasLowerBound := parseBound(lowerText)
		upper, hasUpperBound := parseBound(upperText)
		if !hasLowerBound || !hasUpperBound || !isClosed {
			return nil, p.newError("Missing array dimension value.")
		}
		if upper < lower {
			return nil, pgerror.New(pgerrcode.ArraySubscriptError, "upper bound cannot be less than lower bound")
		}
		dimensions = append(dimensions, Dimension{int32(upper - lower + 1), int32(lower)})
	}
	if dimensions != nil && !p.consume('=') {
		return nil, p.newError(`Missing "=" after array dimensions.`)
	}
	return dimensions, nil
}

// parseBound accepts any sequence of digits and signs, as PostgreSQL does, and reads the number at its start.
func parseBound(text string) (bound int64, isValid bool) {
	bound, _, _ = CutPaddedInteger(text)
	return bound, text != "" && strings.Trim(text, "+-0123456789") == "" && int64(int32(bound)) == bound
}

// parseList parses what follows an opening brace at depth.
func (p *arrayParser) parseList(depth int) error {
	if depth == len(p.dimensions) {
		if len(p.elements) > 0 {
			return p.newError(mismatchedSubArrays)
		}
		p.dimensions = append(p.dimensions, Dimension{LowerBound: 1})
		if _, err := CountElements(p.dimensions); err != nil {
			return err
		}
	}
	var length int32
	for ; !p.consume('}'); length++ {
		var err error
		switch {
		case length > 0 && !p.consume(','):
			err = p.newError(`Expected "," or "}".`)
		case p.consume('{'):
			err = p.parseList(depth + 1)
		case depth != len(p.dimensions)-1:
			err = p.newError(mismatchedSubArrays)
		default:
			err = p.parseElement()
		}
		if err != nil {
			return err
		}
	}
	if length == 0 && depth > 0 {
		return p.newError("A sub-array must not be empty.")
	}
	if expected := p.dimensions[depth].Length; expected != 0 && expected != length {
		return p.newError(mismatchedSubArrays)
	}
	p.dimensions[depth].Length = length
	return nil
}

func (p *arrayParser) parseElement() error {
	isQuoted := p.consume('"')
	terminators := `\"{},`
	if isQuoted {
		terminators = `\"`
	}
	var escaped []byte // The element up to its last escape sequence.
	end := strings.IndexAny(p.rest, terminators)
	for ; end >= 0 && end+1 < len(p.rest) && p.rest[end] == '\\'; end = strings.IndexAny(p.rest, terminators) {
		escaped, p.rest = append(append(escaped, p.rest[:end]...), p.rest[end+1]), p.rest[end+2:]
	}
	if end < 0 {
		return p.newError("Unexpected end of input.")
	}
	tail := p.rest[:end]
	p.rest = p.rest[end:]
	if isQuoted {
		p.rest = p.rest[1:]
	} else {
		tail = strings.TrimRight(tail, whitespace)
	}
	element := NewString(string(escaped) + tail)
	if !isQuoted && escaped == nil {
		if tail == "" {
			return p.newError("Missing array element.")
		}
		if strings.EqualFold(tail, "NULL") {
			element = Null
		}
	}
	elements, err := memory.Append(p.elements, element)
	if err != nil {
		return err
	}
	p.elements = elements
	return CheckArrayLength(len(p.elements))
}
