package builtin

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineSharedOperator("||", "(T, T) T", "hs_concat", adaptCheckedBinary(concatenateJSON))
	defineSharedOperator("-", "(T, text) T", "delete", func(_ *Context, document, key Value) (Value, error) {
		return deleteJSONKeys(document, key)
	})
	defineOperator("-(jsonb, text[]) jsonb", func(_ *Context, document, array Value) (Value, error) {
		keys, err := getList(array)
		if err != nil {
			return types.Null, err
		}
		return deleteJSONKeys(document, keys...)
	})
	defineOperator("-(jsonb, int4) jsonb", func(_ *Context, document, index Value) (Value, error) {
		if _, err := getJSONChildren(document, types.JSONArray); err != nil {
			return types.Null, err
		}
		return editJSON(document, types.NewArray([]Value{index}), deleteJSONTarget)
	})
	defineOperator("#-(jsonb, text[]) jsonb", func(_ *Context, document, path Value) (Value, error) {
		return editExistingJSON(document, path, deleteJSONTarget)
	})
	for _, arguments := range []string{"(jsonb, text[], jsonb) jsonb", "(jsonb, text[], jsonb, bool) jsonb"} {
		Define("jsonb_set"+arguments, setJSONPath)
		Define("jsonb_insert"+arguments, insertJSONPath)
	}
	Define("jsonb_strip_nulls(jsonb) jsonb",
		adaptUnary(func(v Value) Value { return types.NewJSONB(stripJSONNulls(v.JSON())) }))
	Define("json_strip_nulls(json) json", adaptCheckedUnary(func(v Value) ([]byte, error) {
		if err := v.CheckJSONEscapes(); err != nil {
			return nil, err
		}
		var compact bytes.Buffer
		err := json.Compact(&compact, types.NewJSONB(stripJSONNulls(v.JSON())).Bytes())
		return compact.Bytes(), err
	}))
	Define("jsonb_pretty(jsonb) text", adaptCheckedUnary(func(v Value) ([]byte, error) {
		text := v.JSON().AppendPretty(nil)
		return text, types.CheckValueSize(len(text))
	}))
}

func concatenateJSON(a, b Value) (Value, error) {
	left, right := a.JSON(), b.JSON()
	if left.Type == types.JSONObject && right.Type == types.JSONObject {
		left.Children = append(left.Children, right.Children...)
		left.SortMembers()
	} else {
		left = wrapInArray(left)
		left.Children = append(left.Children, wrapInArray(right).Children...)
	}
	return newJSON(types.JSONB, types.NewJSONB(left).Bytes())
}

func stripJSONNulls(node types.JSONNode) types.JSONNode {
	if node.Type == types.JSONObject {
		node.Children = slices.DeleteFunc(node.Children, func(member types.JSONNode) bool {
			return member.Type == types.JSONNull
		})
	}
	for i, child := range node.Children {
		node.Children[i] = stripJSONNulls(child)
	}
	return node
}

func deleteJSONKeys(document Value, keys ...Value) (Value, error) {
	node := document.JSON()
	if node.Type < types.JSONArray {
		return types.Null, newParameterError("cannot delete from scalar")
	}
	isDeleted := map[string]bool{}
	for _, key := range keys {
		isDeleted[key.Text()] = isDeleted[key.Text()] || !key.IsNull()
	}
	node.Children = slices.DeleteFunc(node.Children, func(child types.JSONNode) bool {
		if node.Type == types.JSONObject {
			return isDeleted[child.Key]
		}
		return child.Type == types.JSONString && isDeleted[child.Text]
	})
	return types.NewJSONB(node), nil
}

// jsonTarget is the position that the last step of a path addresses. index may be out of range.
type jsonTarget struct {
	parent *types.JSONNode
	index  int
	key    string
}

func (t jsonTarget) exists() bool { return t.index >= 0 && t.index < len(t.parent.Children) }

// insert adds document before the target, or at the nearer end if the target is out of range.
func (t jsonTarget) insert(document Value) {
	child := document.JSON()
	child.Key = t.key
	t.parent.Children = slices.Insert(t.parent.Children, min(max(t.index, 0), len(t.parent.Children)), child)
	if t.parent.Type == types.JSONObject {
		t.parent.SortMembers()
	}
}

func deleteJSONTarget(t jsonTarget) error {
	if t.exists() {
		t.parent.Children = slices.Delete(t.parent.Children, t.index, t.index+1)
	}
	return nil
}

// editJSON applies edit at path. The document is unchanged if a step before the last is missing.
func editJSON(document, pathArray Value, edit func(jsonTarget) error) (Value, error) {
	path, err := getList(pathArray)
	if err != nil {
		return types.Null, err
	}
	root := document.JSON()
	if root.Type < types.JSONArray {
		return types.Null, newParameterError("cannot change a path in a scalar")
	}
	node := &root
	for position, step := range path {
		index, isValid := findJSONChild(*node, step)
		switch target := (jsonTarget{node, index, step.Text()}); {
		case step.IsNull():
			return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException,
				"path element at position %d is null", position+1)
		case !isValid:
			return types.Null, pgerror.New(pgerrcode.InvalidTextRepresentation,
				`path element at position %d is not an integer: "%s"`, position+1, step.Text())
		case position == len(path)-1 && node.Type >= types.JSONArray:
			if err := edit(target); err != nil {
				return types.Null, err
			}
			return newJSON(types.JSONB, types.NewJSONB(root).Bytes())
		case !target.exists():
			return document, nil
		}
		node = &node.Children[index]
	}
	return document, nil
}

// editExistingJSON is editJSON for an edit that adds nothing. It ignores the steps of a path into an empty document.
func editExistingJSON(document, pathArray Value, edit func(jsonTarget) error) (Value, error) {
	if document.Text() == "[]" || document.Text() == "{}" {
		_, err := getList(pathArray)
		return document, err
	}
	return editJSON(document, pathArray, edit)
}

func setJSONPath(_ *Context, arguments []Value) (Value, error) {
	createIfMissing := getOptional(arguments, 3, types.True).Bool()
	editPath := editExistingJSON
	if createIfMissing {
		editPath = editJSON
	}
	return editPath(arguments[0], arguments[1], func(target jsonTarget) (err error) {
		if target.exists() || createIfMissing {
			err = deleteJSONTarget(target)
			target.insert(arguments[2])
		}
		return err
	})
}

func insertJSONPath(_ *Context, arguments []Value) (Value, error) {
	insertAfter := getOptional(arguments, 3, types.False).Bool()
	return editJSON(arguments[0], arguments[1], func(target jsonTarget) error {
		if target.parent.Type == types.JSONObject && target.exists() {
			return newParameterError("cannot replace existing key")
		}
		if insertAfter && target.exists() {
			target.index++
		}
		target.insert(arguments[2])
		return nil
	})
}

// findJSONChild resolves a key, or an array index that counts from the end if negative. The index
// may be out of range. isValid is false if step cannot address a child of node.
func findJSONChild(node types.JSONNode, step Value) (index int, isValid bool) {
	if node.Type != types.JSONArray {
		return node.FindMember(step.Text()), true
	}
	index, isValid = parseJSONIndex(step)
	if index < 0 {
		index += len(node.Children)
	}
	return index, isValid
}

func wrapInArray(node types.JSONNode) types.JSONNode {
	if node.Type == types.JSONArray {
		return node
	}
	return types.JSONNode{Type: types.JSONArray, Children: []types.JSONNode{node}}
}
