package builtin

import (
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineTyped("concat(any...) text stable nonstrict",
		func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
			return joinValues(c, argumentTypes, arguments, "", types.Null)
		})
	defineTyped("concat_ws(text, any...) text stable nonstrict",
		func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
			joined, err := joinValues(c, argumentTypes[1:], arguments[1:], arguments[0].Text(), types.Null)
			return nullUnless(!arguments[0].IsNull(), joined), err
		})
	defineTyped("format(text) text stable nonstrict", formatString)
	defineTyped("format(text, any...) text stable nonstrict", formatString)
	quote := func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
		t, v := argumentTypes[0], arguments[0]
		if t.Is(types.Bool) && !v.IsNull() {
			t, v = types.Text, types.NewString(formatBool(v))
		} else if t.IsNetwork() { // The cast to text always has the mask length.
			t = types.CIDR
		}
		text, err := formatArgument(c, "L", t, v)
		return types.NewString(text), err
	}
	for _, signature := range []string{"(text) text", "(anyelement) text stable"} {
		defineTyped("quote_literal"+signature, quote)
		defineTyped("quote_nullable"+signature+" nonstrict", quote)
	}
}

// joinValues joins the text formats of values. The last of valueTypes applies to all further values.
// A NULL is replaced by nullText, or skipped if that is NULL too.
func joinValues(c *Context, valueTypes []types.Type, values []Value, separator string, nullText Value) (Value, error) {
	var buffer []byte
	for i, v := range values {
		var err error
		if buffer, err = memory.Grow(buffer, len(separator)+max(len(v.Text()), len(nullText.Text()))); err != nil {
			return types.Null, err
		}
		if !v.IsNull() {
			buffer = types.AppendText(append(buffer, separator...), &c.Env, valueTypes[min(i, len(valueTypes)-1)], v)
		} else if !nullText.IsNull() {
			buffer = append(append(buffer, separator...), nullText.Text()...)
		}
		if err := types.CheckValueSize(len(buffer)); err != nil {
			return types.Null, err
		}
	}
	return types.NewBytes(buffer[min(len(separator), len(buffer)):]), nil
}

// formatSpecifier matches what follows "%": position, flags, width or width argument, and type.
var formatSpecifier = regexp.MustCompile(`^(?:(0*[1-9]\d*)\$)?(?:(-*)(?:(\d+)|(\*)(?:(0*[1-9]\d*)\$)?)?)([sIL])`)

// formatter holds the arguments of one call of format.
type formatter struct {
	context       *Context
	argumentTypes []types.Type
	arguments     []Value
	// index is that of the argument used last.
	index int
}

func formatString(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
	f := formatter{context: c, argumentTypes: argumentTypes, arguments: arguments}
	var buffer []byte
	for rest := arguments[0].Text(); ; {
		literal, specifier, found := strings.Cut(rest, "%")
		if err := c.checkCancellation(); err != nil {
			return types.Null, err
		}
		buffer = append(buffer, literal...)
		if !found || len(buffer) > types.MaxValueBytes {
			return nullUnless(!arguments[0].IsNull(), types.NewBytes(buffer)), types.CheckValueSize(len(buffer))
		}
		if strings.HasPrefix(specifier, "%") {
			buffer, rest = append(buffer, '%'), specifier[1:]
			continue
		}
		match := formatSpecifier.FindStringSubmatch(specifier)
		if match == nil {
			return types.Null, newParameterError(`unrecognized format() type specifier "%.1s"`, specifier)
		}
		text, err := f.formatSpecifier(match)
		if err != nil {
			return types.Null, err
		}
		if buffer, err = appendChecked(buffer, text); err != nil {
			return types.Null, err
		}
		rest = specifier[len(match[0]):]
	}
}

// selectArgument returns the argument at position, or the next one if position is empty.
func (f *formatter) selectArgument(position string) (types.Type, Value, error) {
	f.index++
	if position != "" {
		index, err := types.ParseText(nil, types.Int4, position)
		if err != nil {
			return types.Type{}, types.Null, err
		}
		f.index = int(index.Int())
	}
	if f.index >= len(f.arguments) {
		return types.Type{}, types.Null, newParameterError("too few arguments for format()")
	}
	return f.argumentTypes[f.index], f.arguments[f.index], nil
}

func (f *formatter) formatSpecifier(match []string) (string, error) {
	position, flags, conversion := match[1], match[2], match[6]
	widthText, star, widthPosition := match[3], match[4], match[5]
	if star != "" {
		t, v, err := f.selectArgument(widthPosition)
		if err != nil {
			return "", err
		}
		widthText = "0"
		if !v.IsNull() {
			widthText = types.FormatText(&f.context.Env, t, v)
		}
	} else if widthText == "" {
		widthText = "0"
	}
	width, err := types.ParseText(nil, types.Int4, widthText)
	if err != nil {
		return "", err
	}
	t, v, err := f.selectArgument(position)
	if err != nil {
		return "", err
	}
	text, err := formatArgument(f.context, conversion, t, v)
	if err != nil {
		return "", err
	}
	length, err := checkInteger(types.Int4, max(width.Int(), -width.Int()), true)
	if err != nil {
		return "", err
	}
	return padString(text, int(length.Int()), " ", flags == "" && width.Int() > 0)
}

func formatArgument(c *Context, conversion string, t types.Type, v Value) (string, error) {
	switch {
	case v.IsNull() && conversion == "I":
		return "", pgerror.New(pgerrcode.NullValueNotAllowedDataException,
			"null values cannot be formatted as an SQL identifier")
	case v.IsNull() && conversion == "L":
		return "NULL", nil
	case v.IsNull():
		return "", nil
	case conversion == "I":
		return types.QuoteIdentifier(types.FormatText(&c.Env, t, v)), nil
	case conversion == "L":
		return types.QuoteLiteral(types.FormatText(&c.Env, t, v)), nil
	}
	return types.FormatText(&c.Env, t, v), nil
}
