package formats

import (
	"reflect"
	"runtime"
	"strings"
	"unsafe"

	"regionsql/internal/server"
)

// Most messages are unexported, and a registry of them would have to be maintained by hand. So this file reads the
// linker's table of types. Go keeps these two functions accessible (go.dev/issue/67401).

//go:linkname listTypeOffsets reflect.typelinks
func listTypeOffsets() (sections []unsafe.Pointer, offsets [][]int32)

//go:linkname convertType reflect.toType
func convertType(descriptor unsafe.Pointer) reflect.Type

// listLinkedTypes returns the named types of a node's packages by getTypeName.
func listLinkedTypes() map[string]reflect.Type {
	runtime.KeepAlive([]any{server.Start, server.Initialize}) // The linker keeps all that these use.
	linked := map[string]reflect.Type{}
	sections, offsets := listTypeOffsets()
	for i, section := range sections {
		for _, offset := range offsets[i] {
			addReachableTypes(linked, convertType(unsafe.Add(section, offset)), func(reflect.StructField) bool { return true })
		}
	}
	return linked
}

// addReachableTypes adds root and the types that it is built from, through the fields that isFollowed accepts.
func addReachableTypes(reached map[string]reflect.Type, root reflect.Type, isFollowed func(reflect.StructField) bool) {
	if name := getTypeName(root); root.Name() != "" {
		if !strings.HasPrefix(root.PkgPath(), internalPrefix) || reached[name] != nil {
			return
		}
		reached[name] = root
	}
	switch root.Kind() {
	case reflect.Map:
		addReachableTypes(reached, root.Key(), isFollowed)
		fallthrough
	case reflect.Pointer, reflect.Slice, reflect.Array:
		addReachableTypes(reached, root.Elem(), isFollowed)
	case reflect.Struct:
		for field := range root.Fields() {
			if isFollowed(field) {
				addReachableTypes(reached, field.Type, isFollowed)
			}
		}
	}
}

func getTypeName(t reflect.Type) string {
	return strings.TrimPrefix(t.PkgPath(), internalPrefix) + "." + t.Name()
}
