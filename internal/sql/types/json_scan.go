package types

// This file reads valid JSON text in place, for operators that need only a part of a document. A
// shallow node has its Source, but no Children.

// ShallowJSON returns the root of a json or jsonb value as a shallow node.
func (v Value) ShallowJSON() JSONNode {
	text := trimSpace(v.Text())
	if containerType := getContainerType(text[0]); containerType != JSONNull {
		return JSONNode{Type: containerType, Source: text}
	}
	return v.JSON()
}

// getContainerType returns JSONNull unless first opens an array or an object.
func getContainerType(first byte) JSONType {
	switch first {
	case '[':
		return JSONArray
	case '{':
		return JSONObject
	}
	return JSONNull
}

// ScanChildren yields the children of a parsed node as shallow nodes.
func (n JSONNode) ScanChildren(yield func(JSONNode) bool) {
	if n.Type < JSONArray {
		return
	}
	for p := (jsonParser{rest: skipSpace(n.Source[1 : len(n.Source)-1])}); p.rest != ""; p.consume(',') {
		var key string
		if n.Type == JSONObject {
			key, _ = p.parseKey() // The text is valid.
		}
		child := p.scanValue()
		child.Key = key
		if !yield(child) {
			return
		}
	}
}

func (p *jsonParser) scanValue() JSONNode {
	text := p.skipSpace()
	if getContainerType(text[0]) == JSONNull {
		scalar, _ := p.parseValue(0) // The text is valid.
		return scalar
	}
	end := 1
	for depth, isInString := 1, false; depth > 0; end++ {
		switch c := text[end]; {
		case c == '\\':
			end++
		case c == '"':
			isInString = !isInString
		case isInString:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	p.rest = text[end:]
	return JSONNode{Type: getContainerType(text[0]), Source: text[:end]}
}
