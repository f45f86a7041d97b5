package builtin

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineTyped("concat(any...) text stable nonstrict", func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
		return joinValues(c, argumentTypes, arguments, "", types.Null)
	})
	defineTyped("concat_ws(text, any...) text stable nonstrict", func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
		joined, err := joinValues(c, argumentTypes[1:], arguments[1:], arguments[0].Text(), types.Null)
		return nullUnless(!arguments[0].IsNull(), joined), err
	})
	defineTyped("format(text) text stable nonstrict", formatString)
	defineTyped("format(text, any...) text stable nonstrict", formatString)
	quote := func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
		t, v := argumentTypes[0], arguments[0]
		if t.Is(types.Bool) && !v.IsNull() {
			t, v = types.Text, types.NewString(formatBool(v))
		}
		text, err := formatArgument(c, "L", t, v)
		return types.NewString(text), err
	}
	defineTyped("quote_literal(any) text stable", quote)
	defineTyped("quote_nullable(any) text stable nonstrict", quote)
}

// joinValues joins the text formats of values. The last of valueTypes applies to all further values.
// A NULL is replaced by nullText, or skipped if that is NULL too.
func joinValues(c *Context, valueTypes []types.Type, values []Value, separator string, nullText Value) (Value, error) {
	var buffer []byte
	for i, v := range values {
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
var formatSpecifier = regexp.MustCompile(`^(?:(\d+)\$)?(-*)(?:(\d+)|(\*)(?:(\d+)\$)?)?([sIL])`)

func formatString(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
	var buffer []byte
	index := 0
	selectArgument := func(position string) bool {
		if index++; position != "" {
			index, _ = strconv.Atoi(position) // Saturates.
		}
		return index >= 1 && index < len(arguments)
	}
	for rest := arguments[0].Text(); ; {
		literal, specifier, found := strings.Cut(rest, "%")
		if buffer = append(buffer, literal...); !found || len(buffer) > types.MaxValueBytes {
			return nullUnless(!arguments[0].IsNull(), types.NewBytes(buffer)), types.CheckValueSize(len(buffer))
		}
		if rest, found = strings.CutPrefix(specifier, "%"); found {
			buffer = append(buffer, '%')
			continue
		}
		match := formatSpecifier.FindStringSubmatch(specifier)
		if match == nil {
			return types.Null, newParameterError(`unrecognized format() type specifier "%.1s"`, specifier)
		}
		width, _ := strconv.ParseInt(match[3], 10, 32) // 0 if absent.
		if match[4] != "" && selectArgument(match[5]) {
			if width = arguments[index].Int(); !argumentTypes[index].IsInteger() && !arguments[index].IsNull() {
				return types.Null, newParameterError("width argument of format() must be an integer")
			}
		}
		if !selectArgument(match[1]) {
			return types.Null, newParameterError("too few arguments for format()")
		}
		text, err := formatArgument(c, match[6], argumentTypes[index], arguments[index])
		if err == nil {
			text, err = padString(text, int(min(max(width, -width, 0), 2*types.MaxValueBytes)), " ", match[2] == "" && width > 0)
		}
		if err != nil {
			return types.Null, err
		}
		buffer, rest = append(buffer, text...), specifier[len(match[0]):]
	}
}

func formatArgument(c *Context, conversion string, t types.Type, v Value) (string, error) {
	switch {
	case v.IsNull() && conversion == "I":
		return "", pgerror.New(pgerrcode.NullValueNotAllowedDataException, "null values cannot be formatted as an SQL identifier")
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
