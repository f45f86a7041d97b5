package schema

import (
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"regionsql/internal/sql/types"
)

// This file finds what a descriptor refers to by the types of its fields, so it also covers fields that are added later.

var (
	// relationLiteral extends sequenceReference to arrays, and to text search configurations.
	relationLiteral = regexp.MustCompile(`'([0-9]+|\{[0-9,]+\})'::reg(class|config)`)
	decimalNumber   = regexp.MustCompile(`[0-9]+`)
	// userTextFields name the fields whose strings are not in stored form.
	userTextFields = []string{"Name", "NamespaceName", "Comment", "ConstraintComment", "Text", "Value", "Settings", "Arguments"}
)

// visitValues calls visit with a pointer to each value below value, and descends into those for which it returns true.
func visitValues(value reflect.Value, visit func(pointer any) bool) {
	if value.CanAddr() && !visit(value.Addr().Interface()) {
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() {
			visitValues(value.Elem(), visit)
		}
	case reflect.Slice:
		for i := range value.Len() {
			visitValues(value.Index(i), visit)
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if field.IsExported() && field.Tag.Get("json") != "-" && !slices.Contains(userTextFields, field.Name) {
				visitValues(member, visit)
			}
		}
	case reflect.Map:
		if value.Len() == 0 {
			return
		}
		visited := reflect.MakeMap(value.Type())
		for key, element := range value.Seq2() {
			keyCopy, elementCopy := reflect.New(key.Type()).Elem(), reflect.New(element.Type()).Elem()
			keyCopy.Set(key)
			elementCopy.Set(element)
			visitValues(keyCopy, visit)
			visitValues(elementCopy, visit)
			visited.SetMapIndex(keyCopy, elementCopy)
		}
		value.Set(visited)
	}
}

// ReplaceOIDs returns a copy of descriptor in which replace has been applied to each nonzero OID: its own, those of its
// parts, and those to which it or its stored expressions refer.
func ReplaceOIDs(descriptor Descriptor, replace func(OID) OID) Descriptor {
	descriptor = Clone(descriptor)
	visitValues(reflect.ValueOf(descriptor), func(pointer any) bool {
		if oid, isOID := pointer.(*OID); isOID && *oid != 0 {
			*oid = replace(*oid)
		} else if text, isText := pointer.(*string); isText {
			*text = ReplaceOIDsInText(*text, replace)
		}
		return true
	})
	return Clone(descriptor) // This derives the unstored fields of types again.
}

// ReplaceOIDsInText is ReplaceOIDs for one stored expression.
func ReplaceOIDsInText(text string, replace func(OID) OID) string {
	replaceNumber := func(number string) string {
		if oid, err := strconv.ParseUint(number, 10, 32); err == nil && oid != 0 {
			return strconv.Itoa(int(replace(OID(oid))))
		}
		return number
	}
	text = relationLiteral.ReplaceAllStringFunc(text, func(literal string) string { return decimalNumber.ReplaceAllStringFunc(literal, replaceNumber) })
	text = ReplaceObjectLiterals(text, func(_ types.Type, oid OID) string { return strconv.Itoa(int(replace(oid))) })
	return ReplaceRoutineNames(text, func(oid OID, name string) string { return FormatRoutineQualifier(replace(oid)) + "." + name })
}

// ListTexts returns the strings of descriptor that may be stored expressions.
func ListTexts(descriptor Descriptor) (texts []string) {
	visitValues(reflect.ValueOf(Clone(descriptor)), func(pointer any) bool {
		if text, isText := pointer.(*string); isText && *text != "" {
			texts = append(texts, *text)
		}
		return true
	})
	return texts
}

// RefreshTypes returns a copy of descriptor whose user-defined types have their definitions in c.
func (c *Catalog) RefreshTypes(descriptor Descriptor) Descriptor {
	descriptor = Clone(descriptor)
	visitValues(reflect.ValueOf(descriptor), func(pointer any) bool {
		t, isType := pointer.(*types.Type)
		if isType && t.Definition != nil {
			if current, err := c.RefreshType(*t); err == nil {
				*t = current
			}
		}
		return !isType
	})
	return descriptor
}

// GetParent returns the database or the namespace in which descriptor has its name, or nil.
func (c *Catalog) GetParent(descriptor Descriptor) Descriptor {
	if routine, isRoutine := descriptor.(*Routine); isRoutine {
		return c.descriptors[routine.Namespace]
	}
	return c.descriptors[listNames(descriptor)[0].parent]
}

// FindNamesake returns the descriptor that has one of the names of descriptor, or nil.
func (c *Catalog) FindNamesake(descriptor Descriptor) Descriptor {
	if routine, isRoutine := descriptor.(*Routine); isRoutine {
		if found := c.FindRoutine(routine.Namespace, routine.Name, ListParameterTypes(routine.ListInputs())); found != nil {
			return found
		}
	}
	for _, name := range listNames(descriptor) {
		if found := c.names[name]; found != nil {
			return found
		}
	}
	if namespace := GetTypeNamespace(descriptor); namespace != 0 {
		return c.FindTypeDescriptor(namespace, descriptor.GetObject().Name)
	}
	return nil
}
