package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestFilterIsBoundedAndMatchesItsKeys(t *testing.T) {
	policy := boundedFilterPolicy{bloomBitsPerKey}
	for keyCount, expectedBytes := range map[int]int{1000: 1349, maxFilteredKeys + 1000: 69} {
		writer := policy.NewWriter(pebble.TableFilter)
		for number := range keyCount {
			writer.AddKey(makeKey(number))
		}
		filter := writer.Finish(nil)
		if len(filter) != expectedBytes {
			t.Errorf("the filter of %d keys has %d bytes, expected %d", keyCount, len(filter), expectedBytes)
		}
		for number := range keyCount {
			if !policy.MayContain(pebble.TableFilter, filter, makeKey(number)) {
				t.Fatalf("the filter of %d keys excludes key %d", keyCount, number)
			}
		}
	}
}
