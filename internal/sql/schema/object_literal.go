package schema

import (
	"regexp"
	"strconv"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// ObjectTypes are the types, besides regclass and regconfig, whose stored literals name a user's object by its OID.
var ObjectTypes = map[string]types.Type{
	"regtype": types.RegType, "regproc": types.RegProc, "regprocedure": types.RegProcedure,
	"regnamespace": types.RegNamespace, "regrole": types.RegRole,
}

// objectLiteral also matches other quoted tokens, so that it never starts inside one.
var objectLiteral = regexp.MustCompile(`'((?:[^']|'')*)'(?:::(?:pg_catalog\.)?(reg(?:type|procedure|proc|namespace|role))\b(\[\])?)?|"[^"]*"`)

// ReplaceObjectLiterals returns the stored text with the result of format, unless that is empty, in place of each OID in
// a literal of one of ObjectTypes, or of an array of it.
func ReplaceObjectLiterals(text string, format func(t types.Type, oid OID) string) string {
	if !strings.Contains(text, "reg") {
		return text
	}
	return objectLiteral.ReplaceAllStringFunc(text, func(token string) string {
		match := objectLiteral.FindStringSubmatch(token)
		t, isObject := ObjectTypes[match[2]]
		if !isObject {
			return token
		}
		replace := func(element string) string {
			if oid, err := strconv.ParseUint(element, 10, 32); err == nil && oid != 0 {
				if name := format(t, OID(oid)); name != "" {
					return name
				}
			}
			return element
		}
		literal, replaced := strings.ReplaceAll(match[1], "''", "'"), ""
		if match[3] == "" {
			replaced = replace(literal)
		} else {
			replaced = MapArrayLiteral(literal, replace)
		}
		if replaced == literal {
			return token
		}
		return "'" + strings.ReplaceAll(replaced, "'", "''") + token[1+len(match[1]):]
	})
}

// ListLiteralObjects returns the OIDs that ReplaceObjectLiterals would replace.
func ListLiteralObjects(text string) (oids []OID) {
	ReplaceObjectLiterals(text, func(_ types.Type, oid OID) string {
		oids = append(oids, oid)
		return ""
	})
	return oids
}

// MapArrayLiteral returns text unchanged unless it is an array literal of which replace changes an element.
func MapArrayLiteral(text string, replace func(element string) string) string {
	textArray := pgerror.Must(types.ArrayOf(types.Text))
	array, err := types.ParseText(nil, textArray, text)
	if err != nil {
		return text
	}
	elements, isChanged := array.Array().Elements, false
	for i, element := range elements {
		if !element.IsNull() {
			elements[i] = types.NewString(replace(element.Text()))
			isChanged = isChanged || !types.Equal(element, elements[i])
		}
	}
	if !isChanged {
		return text
	}
	return types.FormatText(nil, textArray, array)
}
