package arena

import (
	"slices"
	"unsafe"

	"regionsql/internal/base/invariant"
)

const (
	slabPageBytes = 16 << 10
	// MaxRecycledBytes is the size above which an allocation of a Slab has a page of its own, which is
	// not reused.
	MaxRecycledBytes = 2 << 10
	// A Slab keeps minSparePages empty pages, and one more for every pagesPerSparePage that are in use.
	minSparePages     = 2
	pagesPerSparePage = 8
	wordBytes         = 8
)

// Slab holds objects that are freed one by one, in roughly the order of their allocation. It fills one
// page after another, and reuses a page once all of its objects are freed. The zero value is empty, and it is
// not safe for concurrent use.
//
// The garbage collector does not scan the pages, however many objects they hold. So a pointer in an object
// must lead into the same Slab, or to memory that something else keeps alive.
type Slab struct {
	pages []slabPage
	// unused is the zeroed rest of the page at currentIndex.
	unused       []byte
	currentIndex uint32
	// spareIndexes and singleUseIndexes list the empty pages that can and cannot be reused.
	spareIndexes, singleUseIndexes []uint32
	// vacantIndexes lists the entries of pages that have no memory.
	vacantIndexes []uint32
}

type slabPage struct {
	data []byte
	// referenceCount counts the objects, plus one while this is the current page.
	referenceCount int
}

// trailer follows each object. It is found from the object's end, so a slice may drop leading elements.
type trailer struct {
	pageIndex uint32
	// byteCount includes padding, and is zero once the object is freed.
	byteCount uint32
}

// NewObject returns a zero T in s.
func NewObject[T any](s *Slab) *T { return &MakeSlice[T](s, 1)[0] }

// FreeObject frees a result of NewObject.
func FreeObject[T any](s *Slab, object *T) { FreeSlice(s, unsafe.Slice(object, 1)) }

// MakeSlice returns count zero elements in s, or nil if count is zero. Its capacity must never be reduced
// from the end, and only InsertElement may grow it.
func MakeSlice[T any](s *Slab, count int) []T {
	if count == 0 {
		return nil
	}
	var element T
	return unsafe.Slice((*T)(s.allocate(count*int(unsafe.Sizeof(element)))), count)
}

// CloneSlice returns a copy of elements in s, or nil if there are none.
func CloneSlice[T any](s *Slab, elements []T) []T {
	cloned := MakeSlice[T](s, len(elements))
	copy(cloned, elements)
	return cloned
}

// InsertElement is slices.Insert for elements that are nil or in s.
func InsertElement[T any](s *Slab, elements []T, index int, inserted T) []T {
	if len(elements) == cap(elements) {
		grown := append(MakeSlice[T](s, max(2*len(elements), 1))[:0], elements...)
		FreeSlice(s, elements)
		elements = grown
	}
	return slices.Insert(elements, index, inserted)
}

// FreeSlice frees elements, which are nil or in s.
func FreeSlice[T any](s *Slab, elements []T) {
	if elements == nil {
		return
	}
	invariant.Assert(cap(elements) > 0, "a slice in a slab keeps its last element")
	end := unsafe.Add(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(cap(elements))*unsafe.Sizeof(elements[0]))
	s.free((*trailer)(unsafe.Add(end, -uintptr(end)%wordBytes)))
}

// CountObjects returns the number of objects that are not freed.
func (s *Slab) CountObjects() (count int) {
	for _, page := range s.pages {
		count += page.referenceCount
	}
	if s.unused != nil {
		count--
	}
	return count
}

func (s *Slab) allocate(byteCount int) unsafe.Pointer {
	byteCount = (byteCount + wordBytes - 1) / wordBytes * wordBytes
	size := byteCount + int(unsafe.Sizeof(trailer{}))
	var data []byte
	var pageIndex uint32
	if byteCount > MaxRecycledBytes {
		pageIndex = s.addPage(size)
		data = s.pages[pageIndex].data
	} else {
		if size > len(s.unused) {
			s.startPage()
		}
		pageIndex, data = s.currentIndex, s.unused
		s.unused = s.unused[size:]
	}
	s.pages[pageIndex].referenceCount++
	*(*trailer)(unsafe.Pointer(&data[byteCount])) = trailer{pageIndex, uint32(byteCount)}
	return unsafe.Pointer(&data[0])
}

func (s *Slab) startPage() {
	if s.unused != nil {
		s.releasePage(s.currentIndex)
	}
	if count := len(s.spareIndexes); count > 0 {
		s.currentIndex, s.spareIndexes = s.spareIndexes[count-1], s.spareIndexes[:count-1]
		clear(s.pages[s.currentIndex].data)
	} else {
		s.currentIndex = s.addPage(slabPageBytes)
	}
	s.pages[s.currentIndex].referenceCount = 1
	s.unused = s.pages[s.currentIndex].data
}

func (s *Slab) addPage(byteCount int) (pageIndex uint32) {
	// Allocating words aligns the page.
	words := make([]uint64, byteCount/wordBytes)
	added := slabPage{data: unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), byteCount)}
	count := len(s.vacantIndexes)
	if count == 0 {
		s.pages = append(s.pages, added)
		return uint32(len(s.pages) - 1)
	}
	pageIndex, s.vacantIndexes = s.vacantIndexes[count-1], s.vacantIndexes[:count-1]
	s.pages[pageIndex] = added
	return pageIndex
}

func (s *Slab) free(freed *trailer) {
	invariant.Assert(freed.byteCount != 0, "an object in a slab is freed once")
	maybePoison(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(freed), -int(freed.byteCount))), freed.byteCount))
	freed.byteCount = 0
	s.releasePage(freed.pageIndex)
}

func (s *Slab) releasePage(pageIndex uint32) {
	page := &s.pages[pageIndex]
	page.referenceCount--
	switch {
	case page.referenceCount > 0:
	case len(page.data) == slabPageBytes:
		s.spareIndexes = append(s.spareIndexes, pageIndex)
	default:
		s.singleUseIndexes = append(s.singleUseIndexes, pageIndex)
	}
}

// Shrink leaves most empty pages to the garbage collector. No object may point to a freed one any more: the
// collector would follow that pointer when it is overwritten.
func (s *Slab) Shrink() {
	usedCount := len(s.pages) - len(s.spareIndexes) - len(s.singleUseIndexes) - len(s.vacantIndexes)
	keptCount := min(len(s.spareIndexes), minSparePages+usedCount/pagesPerSparePage)
	for _, dropped := range [][]uint32{s.spareIndexes[keptCount:], s.singleUseIndexes} {
		for _, pageIndex := range dropped {
			s.pages[pageIndex].data = nil
		}
		s.vacantIndexes = append(s.vacantIndexes, dropped...)
	}
	s.spareIndexes, s.singleUseIndexes = s.spareIndexes[:keptCount], s.singleUseIndexes[:0]
}
