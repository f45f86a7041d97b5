package prefetch

import (
	"reflect"
	"sync"
	"unsafe"
)

const (
	// maxGraphRanges bounds the work of CollectGraph and of each Prefetch.
	maxGraphRanges = 160
	// maxFollowedElements bounds the elements of a slice whose references are followed.
	maxFollowedElements = 16
)

// CollectGraph replaces the set with the objects that roots reach through all fields of the struct types that isMember
// accepts. Other processors may use those too, so Prefetch loads them for reading. Each such struct must be immutable or
// belong to the caller, unless it has a sync.Mutex, sync.RWMutex or sync.Once, in which case its fields are not read.
func (s *WorkingSet) CollectGraph(isMember func(reflect.Type) bool, roots ...any) {
	s.ranges, s.isShared = s.ranges[:0], true
	walker := graphWalker{s, isMember, visitedPool.Get().(map[typedAddress]bool)}
	for _, root := range roots {
		walker.visit(reflect.ValueOf(root))
	}
	s.mergeRanges()
	clear(walker.visited)
	visitedPool.Put(walker.visited)
}

var visitedPool = sync.Pool{New: func() any { return map[typedAddress]bool{} }}

type graphWalker struct {
	set      *WorkingSet
	isMember func(reflect.Type) bool
	visited  map[typedAddress]bool
}

// typedAddress has a type, because a struct and its first field share their address.
type typedAddress struct {
	address unsafe.Pointer
	reflect.Type
}

func (w graphWalker) visit(value reflect.Value) {
	switch kind := value.Kind(); {
	case len(w.set.ranges) >= maxGraphRanges:
	case kind == reflect.Interface:
		w.visit(value.Elem())
	case kind == reflect.Struct && w.isMember(value.Type()):
		for _, index := range listReferenceFields(value.Type()) {
			w.visit(value.Field(index))
		}
	case kind == reflect.Pointer && w.mayFollow(value.Type().Elem()) && w.markVisited(value):
		w.set.addRange(value.UnsafePointer(), value.Type().Elem().Size())
		w.visit(value.Elem())
	case kind == reflect.Slice && w.markVisited(value):
		w.set.addSlice(value)
		for i := 0; i < min(value.Len(), maxFollowedElements) && w.mayFollow(value.Type().Elem()); i++ {
			w.visit(value.Index(i))
		}
	}
}

// mayFollow excludes the elements of a slice of byte slices, which usually lie in a buffer of the past.
func (w graphWalker) mayFollow(target reflect.Type) bool {
	switch target.Kind() {
	case reflect.Struct:
		return w.isMember(target)
	case reflect.Pointer, reflect.Slice:
		return w.mayFollow(target.Elem())
	}
	return target.Kind() == reflect.Interface
}

func (w graphWalker) markVisited(value reflect.Value) (isNew bool) {
	key := typedAddress{value.UnsafePointer(), value.Type()}
	isNew, w.visited[key] = key.address != nil && !w.visited[key], true
	return isNew
}

// referenceFields maps a reflect.Type to the result of listReferenceFields.
var referenceFields sync.Map

// listReferenceFields returns the indexes of the fields that may hold references, or none if a lock guards the struct.
func listReferenceFields(structType reflect.Type) []int {
	if cached, isCached := referenceFields.Load(structType); isCached {
		return cached.([]int)
	}
	var indexes []int // The loop moves it to the heap, so it is declared after the lookup.
	for field := range structType.Fields() {
		if t := field.Type; t == reflect.TypeFor[sync.Mutex]() || t == reflect.TypeFor[sync.RWMutex]() || t == reflect.TypeFor[sync.Once]() {
			indexes = nil
			break
		}
		switch field.Type.Kind() {
		case reflect.Interface, reflect.Struct, reflect.Pointer, reflect.Slice:
			indexes = append(indexes, field.Index[0])
		}
	}
	referenceFields.Store(structType, indexes)
	return indexes
}
