package builtin

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.JSON, types.JSONB} {
		expand := func(signature string) string { return expandSignature(signature, t.Name())[0] }
		defineRecordReader(expand("T_to_record(T) nonstrict"), func(document Value) ([]types.JSONNode, error) {
			if document.IsNull() { // The function returns one record, not a set, so NULL is a row of NULLs.
				return []types.JSONNode{{Type: types.JSONObject}}, nil
			}
			members, err := decodeJSONChildren(document, types.JSONObject)
			return []types.JSONNode{{Type: types.JSONObject, Children: members}}, err
		})
		defineRecordReader(expand("T_to_recordset(T)"), func(document Value) ([]types.JSONNode, error) {
			return decodeJSONChildren(document, types.JSONArray)
		})
	}
}

// defineRecordReader defines a function that turns each JSON object into a row of its Columns.
func defineRecordReader(call string, listObjects func(Value) ([]types.JSONNode, error)) {
	Declare(call+" record stable",
		Function{Kind: SetReturningKind, NeedsColumnList: true, Specialize: func(f *Function) error {
			f.Generate = func(c *Context, arguments []Value) (Generator, error) {
				if f.NeedsColumnList {
					return nil, pgerror.New(pgerrcode.SyntaxError,
						`a column definition list is required for functions returning "record"`)
				}
				objects, err := listObjects(arguments[0])
				return func(row []Value) (bool, error) {
					if len(objects) == 0 {
						return false, nil
					}
					object := objects[0]
					objects = objects[1:]
					return true, readJSONRow(c, object, f.Columns, row)
				}, err
			}
			return nil
		}})
}

func readJSONRow(c *Context, object types.JSONNode, columns []types.Field, row []Value) (err error) {
	if object.Type != types.JSONObject {
		return newParameterError("expected a JSON object, got a JSON %s", object.Type)
	}
	clear(row)
	for i := 0; i < len(columns) && err == nil; i++ {
		if index := object.FindMember(columns[i].Name); index >= 0 {
			row[i], err = readJSONField(c, object.Children[index], columns[i].Type)
		}
	}
	return err
}

func readJSONField(c *Context, node types.JSONNode, t types.Type) (_ Value, err error) {
	switch {
	case node.Type == types.JSONNull:
		return types.Null, nil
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
		elements[i], err = readJSONField(c, node, elementType)
		if err != nil {
			return types.Null, err
		}
	}
	return newCheckedArray(elements, dimensions...)
}
