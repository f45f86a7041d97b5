package arena

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"regionsql/internal/base/invariant"
)

// Each list is referenced only from an object in the slab, which the garbage collector does not scan.
func TestSlabMatchesHeapSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var slab Slab
	expected, actual := make([][]uint16, 50), MakeSlice[[]uint16](&slab, 50)
	for step := range 200_000 {
		i := random.IntN(1 + random.IntN(len(expected)))
		switch choice := random.IntN(2000); {
		case choice <= i:
			FreeSlice(&slab, actual[i])
			expected[i], actual[i] = nil, nil
		case choice < 200 && len(expected[i]) > 1:
			expected[i], actual[i] = expected[i][1:], actual[i][1:]
		default:
			index := random.IntN(len(expected[i]) + 1)
			expected[i] = slices.Insert(expected[i], index, uint16(step))
			actual[i] = InsertElement(&slab, actual[i], index, uint16(step))
		}
		if step%10_000 == 0 {
			slab.Shrink()
			runtime.GC()
		}
		if !slices.Equal(actual[i], expected[i]) {
			t.Fatalf("list %d differs after step %d", i, step)
		}
	}
	for _, list := range actual {
		FreeSlice(&slab, list)
	}
	FreeSlice(&slab, actual)
	slab.Shrink()
	pageCount := len(slab.pages) - len(slab.vacantIndexes)
	if slab.CountObjects() != 0 || pageCount > minSparePages+1 {
		t.Errorf("an emptied slab has %d objects in %d pages", slab.CountObjects(), pageCount)
	}
}

func TestSlabReusesItsPages(t *testing.T) {
	var slab Slab
	window := make([][]byte, 1000)
	replaceAll := func() {
		for i := range window {
			FreeSlice(&slab, window[i])
			window[i] = MakeSlice[byte](&slab, 100)
			if slices.Max(window[i]) != 0 {
				t.Fatal("a reused page is not zeroed")
			}
			window[i][i%100] = 1
		}
	}
	replaceAll()
	if count := testing.AllocsPerRun(20, replaceAll); count != 0 {
		t.Errorf("got %v allocations, expected 0", count)
	}
}

func TestFreeingTwiceViolatesAnInvariant(t *testing.T) {
	var slab Slab
	object := NewObject[int](&slab)
	FreeObject(&slab, object)
	if invariant.CaptureViolation(func() { FreeObject(&slab, object) }) == "" {
		t.Error("the second FreeObject succeeded")
	}
}
