package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// The extension hstore. Its values are jsonb objects, so it shares the operators that have the same meaning.

// defineSharedOperator defines symbol for jsonb and hstore, with T standing for the type in signature, and a function for hstore.
func defineSharedOperator(symbol, signature, hstoreFunctionName string, binary BinaryFunc) {
	signatures := expandSignature(signature, "jsonb hstore")
	defineOperator(symbol+signatures[0], binary)
	defineOperator(symbol+signatures[1], binary)
	defineBinary(hstoreFunctionName+signatures[1], binary)
}

func init() {
	Define("hstore(text, text) hstore nonstrict", func(_ *Context, arguments []Value) (Value, error) {
		if arguments[0].IsNull() {
			return types.Null, nil
		}
		return buildHstore(arguments)
	})
	Define("hstore(text[]) hstore", adaptCheckedUnary(convertArrayToHstore))
	Define("hstore(text[], text[]) hstore nonstrict", zipHstore)
	defineTyped("hstore(record) hstore nonstrict", convertRecordToHstore)
	Define("hstore_to_json(hstore) json", adaptUnary(Value.Text))
	Define("hstore_to_jsonb(hstore) jsonb", returnArgument)

	listKeys := listHstoreParts(func(member types.JSONNode) []Value { return []Value{types.NewString(member.Key)} })
	listValues := listHstoreParts(func(member types.JSONNode) []Value { return []Value{getHstoreValue(member)} })
	listPairs := listHstoreParts(func(member types.JSONNode) []Value {
		return []Value{types.NewString(member.Key), getHstoreValue(member)}
	})
	DefineSet("skeys(hstore) text", listKeys)
	DefineSet("svals(hstore) text", listValues)
	DefineSet("each(hstore) table key text value text", listPairs)
	Define("akeys(hstore) text[]", collectArray(listKeys))
	Define("avals(hstore) text[]", collectArray(listValues))
	buildMatrix := func(c *Context, arguments []Value) (Value, error) {
		values, _ := listPairs(c, arguments)
		return newCheckedArray(values, types.Dimension{Length: int32(len(values) / 2), LowerBound: 1}, types.Dimension{Length: 2, LowerBound: 1})
	}
	Define("hstore_to_array(hstore) text[]", collectArray(listPairs))
	definePrefixOperator("%%(hstore) text[]", collectArray(listPairs))
	Define("hstore_to_matrix(hstore) text[]", buildMatrix)
	definePrefixOperator("%#(hstore) text[]", buildMatrix)

	defineOperator("->(hstore, text) text", adaptBinary(func(v, key Value) Value { return indexHstore(v)[key.Text()] }))
	defineOperator("->(hstore, text[]) text[]", adaptCheckedBinary(func(v, keys Value) (Value, error) {
		values := indexHstore(v)
		return types.MapArray(keys, func(key Value) (Value, error) { return values[key.Text()], nil })
	}))
	defineBinary("defined isdefined(hstore, text) bool", adaptBinary(func(v, key Value) bool { return !indexHstore(v)[key.Text()].IsNull() }))
	defineBinary("slice(hstore, text[]) hstore", adaptCheckedBinary(func(v, keys Value) (Value, error) { return filterHstore(v, keys, true) }))
	deleteKeys := adaptCheckedBinary(func(v, keys Value) (Value, error) { return filterHstore(v, keys, false) })
	defineOperator("-(hstore, text[]) hstore", deleteKeys)
	defineBinary("delete(hstore, text[]) hstore", deleteKeys)
	deletePairs := adaptCheckedBinary(func(v, deleted Value) (Value, error) {
		others := indexHstore(deleted)
		return types.NewHstore(slices.DeleteFunc(v.JSON().Children, func(member types.JSONNode) bool {
			other, exists := others[member.Key]
			return exists && other.IsNull() == (member.Type == types.JSONNull) && other.Text() == getHstoreValue(member).Text()
		}))
	})
	defineOperator("-(hstore, hstore) hstore", deletePairs)
	defineBinary("delete(hstore, hstore) hstore", deletePairs)
}

func getHstoreValue(member types.JSONNode) Value {
	return nullUnless(member.Type != types.JSONNull, types.NewString(member.Text))
}

func indexHstore(v Value) map[string]Value {
	values := map[string]Value{}
	for _, member := range v.JSON().Children {
		values[member.Key] = getHstoreValue(member)
	}
	return values
}

func listHstoreParts(listParts func(types.JSONNode) []Value) func(*Context, []Value) ([]Value, error) {
	return func(_ *Context, arguments []Value) (values []Value, _ error) {
		for _, member := range arguments[0].JSON().Children {
			values = append(values, listParts(member)...)
		}
		return values, nil
	}
}

// filterHstore keeps the pairs whose keys are among keys, or else the others.
func filterHstore(v, keys Value, keepsListed bool) (Value, error) {
	isListed := map[string]bool{}
	for _, key := range getElements(keys) {
		isListed[key.Text()] = isListed[key.Text()] || !key.IsNull()
	}
	return types.NewHstore(slices.DeleteFunc(v.JSON().Children, func(member types.JSONNode) bool { return isListed[member.Key] != keepsListed }))
}

// buildHstore takes alternating keys and values.
func buildHstore(values []Value) (Value, error) {
	var members []types.JSONNode
	for pair := range slices.Chunk(values, 2) {
		if pair[0].IsNull() {
			return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "null value not allowed for hstore key")
		}
		members = append(members, types.NewHstoreMember(pair[0].Text(), pair[1]))
	}
	return types.NewHstore(members)
}

func convertArrayToHstore(array Value) (Value, error) {
	if err := checkKeyValueArray(array); err != nil {
		return types.Null, err
	}
	return buildHstore(getElements(array))
}

// convertRecordToHstore gives a NULL of a composite type a NULL for each field.
func convertRecordToHstore(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
	record := arguments[0].Record()
	if record == nil && argumentTypes[0].Record == nil {
		return types.Null, nil
	} else if record == nil {
		record = &types.RecordValue{Fields: argumentTypes[0].Record.Fields}
	}
	var members []types.JSONNode
	for i, field := range record.Fields {
		value := getOptional(record.Values, i, types.Null)
		if !value.IsNull() {
			value = types.NewString(types.FormatText(&c.Env, field.Type, value))
		}
		members = append(members, types.NewHstoreMember(field.Name, value))
	}
	return types.NewHstore(members)
}

func zipHstore(_ *Context, arguments []Value) (Value, error) {
	keys, values := arguments[0], arguments[1]
	switch {
	case keys.IsNull():
		return types.Null, nil
	case getDimension(keys, 2).Length > 0 || !values.IsNull() && getDimension(values, 2).Length > 0:
		return types.Null, pgerror.New(pgerrcode.ArraySubscriptError, "wrong number of array subscripts")
	case !values.IsNull() && getDimension(keys, 1) != getDimension(values, 1):
		return types.Null, pgerror.New(pgerrcode.ArraySubscriptError, "arrays must have same bounds")
	}
	var pairs []Value
	for i, key := range getElements(keys) {
		pairs = append(pairs, key, getOptional(getElements(values), i, types.Null))
	}
	return buildHstore(pairs)
}

// dropHstoreOverloads removes the overloads that take an hstore if no argument is one, and others remain. So an
// untyped literal resolves as in a database without the extension.
func dropHstoreOverloads(candidates []*Function, arguments []types.Type) []*Function {
	takesHstore := func(f *Function) bool { return slices.ContainsFunc(f.Arguments, types.Hstore.Is) }
	if slices.ContainsFunc(arguments, types.Hstore.Is) || !slices.ContainsFunc(candidates, func(f *Function) bool { return !takesHstore(f) }) {
		return candidates
	}
	return slices.DeleteFunc(candidates, takesHstore)
}
