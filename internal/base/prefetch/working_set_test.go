package prefetch

import (
	"reflect"
	"slices"
	"sync"
	"testing"
)

// isolatedObject shares no cache line with another object.
type isolatedObject [4 * lineBytes]byte

func TestWorkingSetFollowsOnlyTaggedFields(t *testing.T) {
	type inner struct {
		buffer []byte `prefetch:"follow"`
		absent *int   `prefetch:"follow"`
	}
	type outer struct {
		inline   inner
		child    any `prefetch:"follow"`
		value    any `prefetch:"follow"`
		untagged *isolatedObject
	}
	child := &inner{buffer: make([]byte, 0, 4*maxSliceBytes), absent: nil}
	root := &outer{inline: inner{buffer: make([]byte, 1)}, child: child, value: 1, untagged: new(isolatedObject)}
	var set WorkingSet
	set.Collect(root, nil)
	set.Prefetch()
	childBytes := child.buffer[:cap(child.buffer)]
	for name, test := range map[string]struct {
		pointer    any
		isExpected bool
	}{
		"root": {&root.untagged, true}, "field of an inline struct": {&root.inline.buffer[0], true}, "interface": {child, true},
		"start of a capacity": {&childBytes[maxSliceBytes-1], true}, "rest of a capacity": {&childBytes[2*maxSliceBytes], false},
		"untagged field": {root.untagged, false},
	} {
		if isIncluded := set.contains(reflect.ValueOf(test.pointer).Pointer()); isIncluded != test.isExpected {
			t.Errorf("%s: included is %t, expected %t", name, isIncluded, test.isExpected)
		}
	}
}

func TestGraphStopsAtCyclesLocksAndOtherTypes(t *testing.T) {
	type member struct {
		references []any
		_          isolatedObject
	}
	type guarded struct {
		_    sync.Mutex
		next *member
	}
	type other struct{ next *member }
	root, leaf, behindLock, behindOther := new(member), new(member), new(member), new(member)
	root.references = []any{root, &guarded{next: behindLock}, &other{behindOther}, nil, 1, leaf}
	var set WorkingSet
	set.CollectGraph(func(structType reflect.Type) bool { return structType != reflect.TypeFor[other]() }, root)
	set.Prefetch()
	for object, isExpected := range map[*member]bool{root: true, leaf: true, behindLock: false, behindOther: false} {
		if isIncluded := set.contains(reflect.ValueOf(object).Pointer() + 2*lineBytes); isIncluded != isExpected {
			t.Errorf("object %p: included is %t, expected %t", object, isIncluded, isExpected)
		}
	}
}

func (s *WorkingSet) contains(address uintptr) bool {
	return slices.ContainsFunc(s.ranges, func(r addressRange) bool { return r.start <= address && address < r.end })
}
