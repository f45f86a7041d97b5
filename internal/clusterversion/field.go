package clusterversion

import (
	"reflect"
	"strconv"
)

// GetFieldVersion returns the version that introduced field: N if it has the tag version:"N", and otherwise First.
func GetFieldVersion(field reflect.StructField) Version {
	version, _ := strconv.ParseUint(field.Tag.Get("version"), 10, 8) // It is 0 without a tag.
	return max(Version(version), First)
}

// FindInactiveField returns the name and version of a field, at any depth of document, that is not zero although its
// version is above active. The name is empty if there is none. It skips the fields that encoding/json skips.
func FindInactiveField(document any, active Version) (name string, version Version) {
	return findInactiveField(reflect.ValueOf(document), active)
}

func findInactiveField(value reflect.Value, active Version) (name string, version Version) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return findInactiveField(value.Elem(), active)
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, element := range value.Seq2() {
			if name, version := findInactiveField(element, active); name != "" {
				return name, version
			}
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if !field.IsExported() && !field.Anonymous || field.Tag.Get("json") == "-" || fieldValue.IsZero() {
				continue
			}
			if version := GetFieldVersion(field); version > active {
				return value.Type().Name() + "." + field.Name, version
			}
			if name, version := findInactiveField(fieldValue, active); name != "" {
				return name, version
			}
		}
	}
	return "", 0
}
