package keylist

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

// Keys often tie in their abbreviation, or differ only in trailing zeros.
func generateKey(random *rand.Rand) string {
	key := []string{"", "", "1234567", "12345678"}[random.IntN(4)]
	for range random.IntN(7) {
		key += []string{"\x00", "a", "\xff"}[random.IntN(3)]
	}
	return key
}

// Keys share prefixes of several lengths, one of them longer than a node holds.
func generatePrefixedKey(random *rand.Rand) string {
	prefix := strings.Repeat("customer-", []int{0, 1, 1, 7}[random.IntN(4)])
	return fmt.Sprintf("%s%09d", prefix, random.IntN(1<<random.IntN(30)))
}

func TestListMatchesSortedSlice(t *testing.T) {
	compareWithSortedSlice(t, generateKey, 20_000, func(step int) bool { return step%5000 < 3000 })
}

func TestDeepListGrowsAndEmpties(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	compareWithSortedSlice(t, generatePrefixedKey, 60_000, func(step int) bool { return step%30_000 < 18_000 })
}

func compareWithSortedSlice(t *testing.T, generateKey func(*rand.Rand) string, stepCount int, grows func(int) bool) {
	random := rand.New(rand.NewPCG(1, 2))
	list := New(func(value string) []byte { return []byte(value) })
	var model []string
	for step := range stepCount {
		key := generateKey(random)
		if index, found := slices.BinarySearch(model, key); grows(step) && !found {
			list.Insert(key)
			model = slices.Insert(model, index, key)
		} else if index = min(index, len(model)-1); index >= 0 {
			if removed := list.Remove([]byte(model[index])); removed != model[index] {
				t.Fatalf("Remove(%q) returned %q", model[index], removed)
			}
			model = slices.Delete(model, index, index+1)
		}

		start, end, reverse := generateKey(random), generateKey(random), random.IntN(2) == 0
		first, isPresent := slices.BinarySearch(model, start)
		if value, found := list.Find([]byte(start)); found != isPresent || (found && value != start) {
			t.Fatalf("Find(%q) returned %q, %t", start, value, found)
		}
		last, _ := slices.BinarySearch(model, end)
		if floor, found := list.FindFloor(Position{[]byte(start), true}); found != (first > 0) || found && floor != model[first-1] {
			t.Fatalf("FindFloor before %q returned %q, %t", start, floor, found)
		}
		expected, limit := slices.Clone(model[first:max(first, last)]), 1+random.IntN(200)
		if reverse {
			slices.Reverse(expected)
		}
		var actual []string
		isFinished := list.ScanBlocks([]byte(start), []byte(end), reverse, func(block []string) bool {
			block = slices.Clone(block)
			if reverse {
				slices.Reverse(block)
			}
			actual = append(actual, block[:min(len(block), limit-len(actual))]...)
			return len(actual) < limit
		})
		if isFinished != (len(expected) < limit) || !slices.Equal(actual, expected[:min(limit, len(expected))]) {
			t.Fatalf("Scan(%q, %q, %t) yielded %q, expected the first %d of %q", start, end, reverse, actual, limit, expected)
		}
	}
}
