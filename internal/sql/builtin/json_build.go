package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.JSON, types.JSONB} {
		expand := func(signature string) string { return expandSignature(signature, t.Name())[0] }
		defineTyped(expand("to_T(any) T stable"), newJSONBuilder(t, "", ""))
		for _, arguments := range []string{"() T stable nonstrict", "(any...) T stable nonstrict"} {
			defineTyped(expand("T_build_array"+arguments), newJSONBuilder(t, "[", "]"))
			defineTyped(expand("T_build_object"+arguments), newJSONBuilder(t, "{", "}"))
		}
		defineCollection(expand("T_agg(any) T stable nonstrict"), newJSONBuilder(t, "[", "]"))
		defineCollection(expand("T_object_agg(any, any) T stable nonstrict"), newJSONBuilder(t, "{ ", " }"))
		Define(expand("T_object(text[]) T"), func(c *Context, arguments []Value) (Value, error) {
			if err := checkKeyValueArray(arguments[0]); err != nil {
				return types.Null, err
			}
			return newJSONBuilder(t, "{", "}")(c, []types.Type{types.Text}, getElements(arguments[0]))
		})
	}
	defineTyped("row_to_json(record) json stable", newJSONBuilder(types.JSON, "", ""))
	defineTyped("array_to_json(anyarray) json stable", newJSONBuilder(types.JSON, "", ""))
}

// checkKeyValueArray accepts a list of alternating keys and values, or a list of pairs.
func checkKeyValueArray(array Value) error {
	elements, columnCount := getElements(array), getDimension(array, 2).Length
	switch {
	case getDimension(array, 3).Length > 0:
		return pgerror.New(pgerrcode.ArraySubscriptError, "wrong number of array subscripts")
	case columnCount != 0 && columnCount != 2:
		return pgerror.New(pgerrcode.ArraySubscriptError, "array must have two columns")
	case len(elements)%2 != 0:
		return pgerror.New(pgerrcode.ArraySubscriptError, "array must have even number of elements")
	}
	for pair := range slices.Chunk(elements, 2) {
		if pair[0].IsNull() {
			return pgerror.New(pgerrcode.NullValueNotAllowedDataException, "null value not allowed for object key")
		}
	}
	return nil
}

// newJSON enforces the limits on size and depth for a document that a function has built.
func newJSON(t types.Type, text []byte) (Value, error) {
	if err := types.CheckValueSize(len(text)); err != nil {
		return types.Null, err
	}
	return types.ParseText(nil, t, types.NewBytes(text).Text())
}

// newJSONBuilder returns a function that encloses its values, whose types repeat cyclically, in
// opener and closer. Inside braces the values alternate between keys and members.
func newJSONBuilder(result types.Type, opener, closer string) typedFunc {
	isObject := opener != "" && opener[0] == '{'
	return func(c *Context, valueTypes []types.Type, values []Value) (_ Value, err error) {
		if isObject && len(values)%2 != 0 {
			return types.Null, newParameterError("argument list must have even number of elements")
		}
		buffer := []byte(opener)
		for i := 0; i < len(values) && len(buffer) <= types.MaxValueBytes; i++ {
			if i > 0 {
				buffer = append(buffer, ", "...)
			}
			if isObject {
				if buffer, err = appendJSONKey(buffer, c, valueTypes[i%len(valueTypes)], values[i]); err != nil {
					return types.Null, err
				}
				i++
			} else if i >= len(valueTypes) && values[i].Kind() >= types.ArrayKind {
				buffer = append(buffer, "\n "...) // json_agg starts a line for each further array or record.
			}
			buffer = appendJSON(buffer, c, valueTypes[i%len(valueTypes)], values[i])
		}
		return newJSON(result, append(buffer, closer...))
	}
}

func appendJSONKey(buffer []byte, c *Context, t types.Type, key Value) ([]byte, error) {
	switch {
	case key.IsNull():
		return nil, newParameterError("field name must not be null")
	case key.Kind() >= types.ArrayKind || t.Is(types.JSON) || key.Kind() == types.JSONBKind:
		return nil, newParameterError("key value must be scalar, not array, composite, or json")
	}
	start := len(buffer)
	buffer = appendJSON(buffer, c, t, key)
	if buffer[start] != '"' {
		buffer = append(slices.Insert(buffer, start, '"'), '"')
	}
	return append(buffer, " : "...), nil
}

// appendJSON appends v as to_json renders it.
func appendJSON(buffer []byte, c *Context, t types.Type, v Value) []byte {
	switch {
	case v.IsNull():
		return append(buffer, "null"...)
	case t.Is(types.Bool):
		return append(buffer, formatBool(v)...)
	case t.Is(types.JSON) || v.Kind() == types.JSONBKind:
		return append(buffer, v.Text()...)
	case t.Is(types.Timestamp) || t.Is(types.TimestampTZ):
		return append(types.AppendISOTimestamp(append(buffer, '"'), &c.Env, t, v), '"')
	case v.Kind() == types.ArrayKind:
		return v.Array().AppendNested(buffer, "[]", func(buffer []byte, element Value) []byte {
			return appendJSON(buffer, c, t.Element(), element)
		})
	case v.Kind() == types.RecordKind:
		buffer = append(buffer, '{')
		for i, field := range v.Record().Fields {
			buffer = types.AppendJSONString(append(buffer, ","[:min(i, 1)]...), field.Name)
			buffer = appendJSON(append(buffer, ':'), c, field.Type, v.Record().Values[i])
			if len(buffer) > types.MaxValueBytes {
				break // newJSON reports the error.
			}
		}
		return append(buffer, '}')
	case numberRanks[t.OID] > 0 && convertToNumeric(t, v).IsFinite():
		return types.AppendText(buffer, &c.Env, t, v)
	}
	return types.AppendJSONString(buffer, types.FormatText(&c.Env, t, v))
}
