package builtin

import (
	"strings"

	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.JSON, types.JSONB} {
		defineJSONAccessors(t, t, "", "")
		defineJSONAccessors(t, types.Text, ">", "_text")
		expand := func(signature string) string { return expandSignature(signature, t.Name())[0] }
		Define(expand("T_typeof(T) text"), adaptUnary(func(v Value) string { return v.ShallowJSON().Type.String() }))
		Define(expand("T_array_length(T) int4"), adaptCheckedUnary(func(v Value) (int, error) {
			elements, err := getJSONChildren(v, types.JSONArray)
			return len(elements), err
		}))
		defineMemberSet(expand("T_object_keys(T) text"),
			func(rows []Value, member types.JSONNode) []Value {
				return append(rows, types.NewString(member.Key))
			})
	}
	contains := func(c *Context, outer, inner Value) (Value, error) {
		container, part := outer.ShallowJSON(), inner.ShallowJSON()
		if container.Type == types.JSONArray && part.Type < types.JSONArray {
			return types.NewBool(containsJSONChild(c, container, part)), nil
		}
		return types.NewBool(containsJSON(c, container, part)), c.checkCancellation()
	}
	defineSharedOperator("@>", "(T, T) bool", "hs_contains", contains)
	defineSharedOperator("<@", "(T, T) bool", "hs_contained", swapArguments(contains))
	exists := func(c *Context, document, key Value) (Value, error) {
		count, err := countExistingKeys(c, document, key)
		return types.NewBool(count > 0), err
	}
	defineSharedOperator("?", "(T, text) bool", "exist isexists", exists)
	defineBinary("jsonb_exists(jsonb, text) bool", exists)
	defineSharedOperator("?|", "(T, text[]) bool", "exists_any", func(c *Context, document, keys Value) (Value, error) {
		count, err := countExistingKeys(c, document, getElements(keys)...)
		return types.NewBool(count > 0), err
	})
	defineSharedOperator("?&", "(T, text[]) bool", "exists_all", func(c *Context, document, array Value) (Value, error) {
		keys := getElements(array)
		count, err := countExistingKeys(c, document, keys...)
		return types.NewBool(count == len(keys)-countNulls(keys)), err
	})
}

// defineJSONAccessors defines the functions that return parts of a document of type t as result.
func defineJSONAccessors(t, result types.Type, operatorSuffix, functionSuffix string) {
	expand := func(signature string) string { return expandSignature(signature+" "+result.Name(), t.Name())[0] }
	getChild := func(_ *Context, document, step Value) (Value, error) {
		node := document.ShallowJSON()
		isApplicable := (step.Kind() == types.IntKind) == (node.Type == types.JSONArray)
		if t.Is(types.JSONB) && node.Type < types.JSONArray && step.Kind() == types.IntKind {
			return nullUnless(step.Int() == 0 || step.Int() == -1,
				convertJSONNode(node, result)), nil // jsonb stores a scalar as an array of one element.
		}
		return nullUnless(isApplicable, followJSONPath(node, []Value{step}, result)), document.CheckJSONEscapes()
	}
	defineOperator(expand("->"+operatorSuffix+"(T, text)"), getChild)
	defineOperator(expand("->"+operatorSuffix+"(T, int4)"), getChild)
	defineOperator(expand("#>"+operatorSuffix+"(T, text[])"), func(_ *Context, document, path Value) (Value, error) {
		return extractJSONPath(document, getElements(path), result)
	})
	Define(expand("T_extract_path"+functionSuffix+"(T, text...)"), func(_ *Context, arguments []Value) (Value, error) {
		return extractJSONPath(arguments[0], arguments[1:], result)
	})
	listElements := getJSONChildren
	if result.Is(types.Text) {
		listElements = decodeJSONChildren
	}
	elementsSignature := expand("T_array_elements" + functionSuffix + "(T) table value")
	DefineSet(elementsSignature, func(_ *Context, arguments []Value) (rows []Value, _ error) {
		elements, err := listElements(arguments[0], types.JSONArray)
		for _, element := range elements {
			rows = append(rows, convertJSONNode(element, result))
		}
		return rows, err
	})
	defineMemberSet(expand("T_each"+functionSuffix+"(T) table key text value"),
		func(rows []Value, member types.JSONNode) []Value {
			return append(rows, types.NewString(member.Key), convertJSONNode(member, result))
		})
}

func defineMemberSet(signature string, appendRow func([]Value, types.JSONNode) []Value) {
	DefineSet(signature, func(_ *Context, arguments []Value) (rows []Value, err error) {
		children, err := decodeJSONChildren(arguments[0], types.JSONObject)
		for _, child := range children {
			rows = appendRow(rows, child)
		}
		return rows, err
	})
}

// decodeJSONChildren is getJSONChildren for a function that reads keys or strings.
func decodeJSONChildren(document Value, expected types.JSONType) ([]types.JSONNode, error) {
	if rootType := document.ShallowJSON().Type; rootType == expected || rootType == types.JSONString {
		if err := document.CheckJSONEscapes(); err != nil {
			return nil, err
		}
	}
	return getJSONChildren(document, expected)
}

func getJSONChildren(document Value, expected types.JSONType) ([]types.JSONNode, error) {
	node := document.JSON()
	if node.Type != expected {
		return nil, newParameterError("expected a JSON %s, got a JSON %s", expected, node.Type)
	}
	return node.Children, nil
}

// convertJSONNode returns a parsed node as json, jsonb or text.
func convertJSONNode(node types.JSONNode, result types.Type) Value {
	switch {
	case result.Is(types.JSONB):
		return types.NewCanonicalJSONB(node.Source)
	case result.Is(types.Text) && node.Type <= types.JSONString:
		return nullUnless(node.Type == types.JSONString, types.NewString(node.Text))
	}
	return types.NewString(node.Source)
}

func extractJSONPath(document Value, path []Value, result types.Type) (Value, error) {
	if countNulls(path) > 0 {
		return types.Null, nil
	}
	root := document.ShallowJSON()
	if root.Type < types.JSONArray { // PostgreSQL keeps the white space before a scalar.
		root.Source = strings.TrimRight(document.Text(), " \t\r\n")
	}
	return followJSONPath(root, path, result), document.CheckJSONEscapes()
}

// followJSONPath descends from a shallow node by keys and array indexes.
func followJSONPath(node types.JSONNode, path []Value, result types.Type) Value {
	found := findJSONDescendant(node, path)
	return nullUnless(found.Source != "", convertJSONNode(found, result))
}

// findJSONDescendant returns the zero node if path leads nowhere. Among duplicate keys, the last one
// under which the rest of path exists wins.
func findJSONDescendant(node types.JSONNode, path []Value) (found types.JSONNode) {
	switch {
	case len(path) == 0:
		return node
	case node.Type == types.JSONArray:
		return findJSONDescendant(scanJSONElement(node, path[0]), path[1:])
	}
	for member := range node.ScanChildren {
		if member.Key != path[0].Text() {
			continue
		}
		if descendant := findJSONDescendant(member, path[1:]); descendant.Source != "" {
			found = descendant
		}
	}
	return found
}

// scanJSONElement returns the element of a shallow array that step addresses, or the zero node.
func scanJSONElement(node types.JSONNode, step Value) (found types.JSONNode) {
	index, isValid := parseJSONIndex(step)
	if index < 0 {
		for range node.ScanChildren {
			index++
		}
	}
	for element := range node.ScanChildren {
		if index == 0 && isValid {
			return element
		}
		index--
	}
	return found
}

func parseJSONIndex(step Value) (int, bool) {
	if step.Kind() == types.IntKind {
		return int(step.Int()), true
	}
	index, rest, hasDigits := types.CutPaddedInteger(step.Text())
	return int(index), hasDigits && rest == "" && int64(int32(index)) == index
}

func hasJSONChild(node types.JSONNode, matches func(types.JSONNode) bool) bool {
	for child := range node.ScanChildren {
		if matches(child) {
			return true
		}
	}
	return false
}

// containsJSON implements @> on shallow nodes. It is quadratic, so it watches for cancellation.
func containsJSON(c *Context, outer, inner types.JSONNode) bool {
	if outer.Type != inner.Type || outer.Type < types.JSONArray {
		return areEqualJSONScalars(&outer, &inner)
	}
	return !hasJSONChild(inner, func(part types.JSONNode) bool {
		return c.checkCancellation() != nil || !containsJSONChild(c, outer, part)
	})
}

// areEqualJSONScalars relies on jsonb's canonical text, in which only a fraction has several spellings.
func areEqualJSONScalars(a, b *types.JSONNode) bool {
	if a.Type == types.JSONNumber && (strings.Contains(a.Text, ".") || strings.Contains(b.Text, ".")) {
		return types.CompareJSON(*a, *b) == 0
	}
	return a.Type == b.Type && a.Text == b.Text
}

func containsJSONChild(c *Context, outer, part types.JSONNode) bool {
	return hasJSONChild(outer, func(child types.JSONNode) bool {
		return child.Key == part.Key && containsJSON(c, child, part)
	})
}

// countExistingKeys counts the keys that name a top-level member or equal a top-level string.
func countExistingKeys(c *Context, document Value, keys ...Value) (count int, err error) {
	root := document.ShallowJSON()
	for _, key := range keys {
		if err := c.checkCancellation(); err != nil {
			return 0, err
		}
		matches := func(node types.JSONNode) bool {
			if root.Type == types.JSONObject {
				return node.Key == key.Text()
			}
			return node.Type == types.JSONString && node.Text == key.Text()
		}
		if !key.IsNull() && (hasJSONChild(root, matches) || root.Type == types.JSONString && matches(root)) {
			count++
		}
	}
	return count, nil
}
