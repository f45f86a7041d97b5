package keylist

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Keys often tie in their abbreviation, or differ only in trailing zeros.
func generateKey(random *rand.Rand) string {
	key := []string{"", "", "1234567", "12345678"}[random.IntN(4)]
	for range random.IntN(7) {
		key += []string{"\x00", "a", "\xff"}[random.IntN(3)]
	}
	return key
}

func TestListMatchesSortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	list := New(func(value string) []byte { return []byte(value) })
	var model []string
	for step := range 20000 {
		key := generateKey(random)
		if index, found := slices.BinarySearch(model, key); step%5000 < 3000 && !found {
			list.Insert(key)
			model = slices.Insert(model, index, key)
		} else if index = min(index, len(model)-1); index >= 0 {
			if removed := list.Remove([]byte(model[index])); removed != model[index] {
				t.Fatalf("Remove(%q) returned %q", model[index], removed)
			}
			model = slices.Delete(model, index, index+1)
		}

		start, end, reverse := generateKey(random), generateKey(random), random.IntN(2) == 0
		first, _ := slices.BinarySearch(model, start)
		last, _ := slices.BinarySearch(model, end)
		if floor, found := list.FindFloor(Position{[]byte(start), true}); found != (first > 0) || found && floor != model[first-1] {
			t.Fatalf("FindFloor before %q returned %q, %t", start, floor, found)
		}
		expected, limit := slices.Clone(model[first:max(first, last)]), 1+random.IntN(200)
		if reverse {
			slices.Reverse(expected)
		}
		var actual []string
		isFinished := list.Scan([]byte(start), []byte(end), reverse, func(value string) bool {
			actual = append(actual, value)
			return len(actual) < limit
		})
		if isFinished != (len(expected) < limit) || !slices.Equal(actual, expected[:min(limit, len(expected))]) {
			t.Fatalf("Scan(%q, %q, %t) yielded %q, expected the first %d of %q", start, end, reverse, actual, limit, expected)
		}
	}
}
