package builtin

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.JSON, types.JSONB} {
		defineRecordReader(t.Name()+"_to_record("+t.Name()+")", func(document Value) ([]types.JSONNode, error) {
			return []types.JSONNode{document.JSON()}, nil
		})
		defineRecordReader(t.Name()+"_to_recordset("+t.Name()+")", func(document Value) ([]types.JSONNode, error) {
			return getJSONChildren(document, types.JSONArray)
		})
	}
}

// defineRecordReader defines a function that turns each JSON object into a row of its Columns.
func defineRecordReader(call string, listObjects func(Value) ([]types.JSONNode, error)) {
	Declare(call+" record stable", Function{Kind: SetReturningKind, NeedsColumnList: true, Specialize: func(f *Function) error {
		f.Generate = func(c *Context, arguments []Value) (Generator, error) {
			if f.NeedsColumnList {
				return nil, pgerror.New(pgerrcode.SyntaxError, `a column definition list is required for functions returning "record"`)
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
	case node.Type != types.JSONArray || !t.IsArray():
		return types.ParseText(&c.Env, t, node.Source)
	}
	elements := make([]Value, len(node.Children))
	isNested := len(elements) > 0 && node.Children[0].Type == types.JSONArray
	if !isNested {
		t = t.Element()
	}
	for i, child := range node.Children {
		if elements[i], err = readJSONField(c, child, t); err != nil {
			return types.Null, err
		}
	}
	return BuildArray(elements, isNested)
}
