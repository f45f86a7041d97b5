package prefetch

import (
	"cmp"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

const (
	lineBytes = 64
	// maxSliceBytes is the part of a slice's capacity that a WorkingSet includes.
	maxSliceBytes = 256
)

// WorkingSet lists the memory that one goroutine touches whenever it runs, such as the state of a connection. Loading
// all of it at once replaces a chain of dependent cache misses (journal/design/gateway-cpu.md). It keeps no object
// alive, and an outdated address costs only time. The zero value is empty.
type WorkingSet struct {
	ranges   []addressRange
	isShared bool
}

type addressRange struct{ start, end uintptr }

// IsEmpty reports whether the set has no address.
func (s *WorkingSet) IsEmpty() bool { return len(s.ranges) == 0 }

// PrefetchRanges starts to load the list of addresses, for which a later Prefetch would otherwise wait.
func (s *WorkingSet) PrefetchRanges() { Slice(s.ranges) }

// Prefetch starts to load the set.
func (s *WorkingSet) Prefetch() {
	s.PrefetchRanges()
	for _, addresses := range s.ranges {
		if s.isShared {
			forRead(addresses.start, addresses.end-addresses.start)
		} else {
			ForWrite(addresses.start, addresses.end-addresses.start)
		}
	}
}

// Collect replaces the set with the objects that roots, which are pointers or slices, refer to. It adds, to any depth,
// those that a field with the tag `prefetch:"follow"` refers to. It reads no other field, so only those must be safe
// to read. Such fields must form no cycle. Prefetch loads the objects for writing.
func (s *WorkingSet) Collect(roots ...any) {
	s.ranges, s.isShared = s.ranges[:0], false
	for _, root := range roots {
		s.addReferent(reflect.ValueOf(root))
	}
	s.mergeRanges()
}

func (s *WorkingSet) mergeRanges() {
	slices.SortFunc(s.ranges, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
	merged := s.ranges[:0]
	for _, next := range s.ranges {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	s.ranges = merged
}

func (s *WorkingSet) addReferent(reference reflect.Value) {
	switch {
	case !reference.IsValid() || reference.IsNil():
	case reference.Kind() == reflect.Interface:
		if kind := reference.Elem().Kind(); kind == reflect.Pointer {
			s.addReferent(reference.Elem())
		}
	case reference.Kind() == reflect.Slice:
		s.addSlice(reference)
	default:
		s.addRange(reference.UnsafePointer(), reference.Type().Elem().Size())
		for _, index := range listFollowedFields(reference.Type().Elem()) {
			s.addReferent(reference.Elem().FieldByIndex(index))
		}
	}
}

// followedFields maps a reflect.Type to the result of listFollowedFields.
var followedFields sync.Map

// listFollowedFields returns the indexes of the tagged fields of objectType, and of the structs that it contains.
func listFollowedFields(objectType reflect.Type) (indexes [][]int) {
	if objectType.Kind() != reflect.Struct {
		return nil
	}
	if cached, isCached := followedFields.Load(objectType); isCached {
		return cached.([][]int)
	}
	for field := range objectType.Fields() {
		if field.Tag.Get("prefetch") == "follow" || isCipherField(field) {
			indexes = append(indexes, field.Index)
		}
		for _, inner := range listFollowedFields(field.Type) {
			indexes = append(indexes, slices.Concat(field.Index, inner))
		}
	}
	followedFields.Store(objectType, indexes)
	return indexes
}

// isCipherField reports whether field leads from a tls.Conn to the keys of its records.
func isCipherField(field reflect.StructField) bool {
	return field.PkgPath == "crypto/tls" && (field.Name == "cipher" || field.Name == "aead")
}

func (s *WorkingSet) addSlice(slice reflect.Value) {
	s.addRange(slice.UnsafePointer(), min(uintptr(slice.Cap())*slice.Type().Elem().Size(), maxSliceBytes))
}

func (s *WorkingSet) addRange(address unsafe.Pointer, byteCount uintptr) {
	if start := uintptr(address); byteCount > 0 {
		s.ranges = append(s.ranges, addressRange{start &^ (lineBytes - 1), (start + byteCount + lineBytes - 1) &^ (lineBytes - 1)})
	}
}
