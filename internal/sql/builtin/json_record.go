package builtin

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.JSON, types.JSONB} {
		expand := func(signature string) string { return expandSignature(signature, t.Name())[0] }
		defineRecordReader(expand("T_to_record(T) nonstrict"), listSingleObject)
		defineRecordReader(expand("T_to_recordset(T)"), listArrayElements)
		Declare(expand("T_populate_record(anyelement, T) anyelement stable nonstrict"),
			Function{NeedsDomainCheck: true, Specialize: specializePopulateRecord})
		Declare(expand("T_populate_recordset(anyelement, T) anyelement stable nonstrict"),
			Function{Kind: SetReturningKind, NeedsDomainCheck: true, Specialize: specializePopulateRecordset})
	}
}

// listSingleObject treats NULL as an empty object, because its callers return one record, not a set.
func listSingleObject(document Value) (_ []types.JSONNode, err error) {
	object := types.JSONNode{Type: types.JSONObject}
	if !document.IsNull() {
		object.Children, err = decodeJSONChildren(document, types.JSONObject)
	}
	return []types.JSONNode{object}, err
}

func listArrayElements(document Value) ([]types.JSONNode, error) {
	if document.IsNull() {
		return nil, nil
	}
	return decodeJSONChildren(document, types.JSONArray)
}

func checkPopulatedType(f *Function) error {
	if !f.Result.IsComposite() {
		return pgerror.New(pgerrcode.DatatypeMismatch, "first argument of %s must be a row type", f.Name)
	} else if f.Result.Record == nil {
		return pgerror.New(pgerrcode.FeatureNotSupported, "could not determine row type for result of %s", f.Name)
	}
	return nil
}

func specializePopulateRecord(f *Function) error {
	f.Eval = func(c *Context, arguments []Value) (Value, error) {
		objects, err := listSingleObject(arguments[1])
		if err != nil || arguments[1].IsNull() {
			return arguments[0], err
		}
		return populateRecord(c, f.Result, arguments[0], objects[0])
	}
	return checkPopulatedType(f)
}

func specializePopulateRecordset(f *Function) error {
	f.Generate = func(c *Context, arguments []Value) (Generator, error) {
		defaults := arguments[0]
		objects, err := listArrayElements(arguments[1])
		return generateFromObjects(objects, func(object types.JSONNode, row []Value) (err error) {
			row[0], err = populateRecord(c, f.Result, defaults, object)
			return err
		}), err
	}
	return checkPopulatedType(f)
}

func generateFromObjects(objects []types.JSONNode, fillRow func(types.JSONNode, []Value) error) Generator {
	return func(row []Value) (bool, error) {
		if len(objects) == 0 {
			return false, nil
		}
		object := objects[0]
		objects = objects[1:]
		return true, fillRow(object, row)
	}
}

// populateRecord returns a record of type t. The fields that object lacks are those of defaults, which may be NULL.
func populateRecord(c *Context, t types.Type, defaults Value, object types.JSONNode) (_ Value, err error) {
	values := make([]Value, len(t.Record.Fields))
	for i := 0; i < len(values) && !defaults.IsNull(); i++ {
		if values[i], err = defaults.Record().GetField(i, t.Record.Fields[i].Type); err != nil {
			return types.Null, err
		}
	}
	err = readJSONRow(c, object, t.Record.Fields, values)
	return types.NewRecord(t.Record.Fields, values), err
}

// defineRecordReader defines a function that turns each JSON object into a row of its Columns.
func defineRecordReader(call string, listObjects func(Value) ([]types.JSONNode, error)) {
	Declare(call+" record stable",
		Function{Kind: SetReturningKind, NeedsColumnList: true, NeedsDomainCheck: true, Specialize: func(f *Function) error {
			f.Generate = func(c *Context, arguments []Value) (Generator, error) {
				if f.NeedsColumnList {
					return nil, pgerror.New(pgerrcode.SyntaxError,
						`a column definition list is required for functions returning "record"`)
				}
				objects, err := listObjects(arguments[0])
				return generateFromObjects(objects, func(object types.JSONNode, row []Value) error {
					clear(row)
					return readJSONRow(c, object, f.Columns, row)
				}), err
			}
			return nil
		}})
}

// readJSONRow replaces the values of row for which object has a member.
func readJSONRow(c *Context, object types.JSONNode, columns []types.Field, row []Value) (err error) {
	if object.Type != types.JSONObject {
		return newParameterError("expected a JSON object, got a JSON %s", object.Type)
	}
	for i := 0; i < len(columns) && err == nil; i++ {
		if index := object.FindMember(columns[i].Name); index >= 0 {
			row[i], err = readJSONField(c, object.Children[index], columns[i].Type, row[i])
		}
	}
	return err
}

func readJSONField(c *Context, node types.JSONNode, t types.Type, defaults Value) (_ Value, err error) {
	switch {
	case node.Type == types.JSONNull:
		return types.Null, nil
	case node.Type != types.JSONString && t.IsNamedComposite():
		return populateRecord(c, t, defaults, node)
	case node.Type == types.JSONString && !t.Is(types.JSON) && !t.Is(types.JSONB):
		return types.ParseText(&c.Env, t, node.Text)
	case node.Type == types.JSONString:
		return newJSON(t, types.AppendJSONString(nil, node.Text))
	case !t.IsArray():
		return types.ParseText(&c.Env, t, node.Source)
	}
	return readJSONArray(c, node, t.Element())
}

// readJSONArray takes the dimensions from the first element of each level. A deeper array elsewhere is an element.
func readJSONArray(c *Context, root types.JSONNode, elementType types.Type) (_ Value, err error) {
	var dimensions []types.Dimension
	level := []types.JSONNode{root}
	for dimensions == nil || len(level) > 0 && level[0].Type == types.JSONArray {
		length := len(level[0].Children)
		var children []types.JSONNode
		for _, node := range level {
			if node.Type != types.JSONArray || len(node.Children) != length {
				return types.Null, pgerror.New(pgerrcode.InvalidTextRepresentation,
					"expected a JSON array whose sub-arrays have matching dimensions")
			}
			children = append(children, node.Children...)
		}
		dimensions = append(dimensions, types.Dimension{Length: int32(length), LowerBound: 1})
		level = children
	}
	elements := make([]Value, len(level))
	for i, node := range level {
		elements[i], err = readJSONField(c, node, elementType, types.Null)
		if err != nil {
			return types.Null, err
		}
	}
	return newCheckedArray(elements, dimensions...)
}
