package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestSlicesAreDisjointUntilReset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, memory := range []*Arena[byte]{nil, {}} {
		var expected, actual [][]byte
		for i := range 500 {
			data := bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(17)))
			cloned := memory.Clone(data)
			if cap(cloned) != len(data) {
				t.Fatalf("a clone of %d bytes has capacity %d", len(data), cap(cloned))
			}
			expected, actual = append(expected, data), append(actual, cloned)
		}
		for i := range expected {
			if !bytes.Equal(actual[i], expected[i]) {
				t.Fatalf("slice %d was overwritten", i)
			}
		}
	}
}

func TestResetArenaAllocatesNothing(t *testing.T) {
	var data Arena[byte]
	var pointers Arena[*byte]
	useOnce := func() {
		for range 50 {
			pointers.New(&data.Clone([]byte("some bytes"))[0])
		}
		data.Reset()
		pointers.Reset()
	}
	useOnce()
	if count := testing.AllocsPerRun(10, useOnce); count != 0 {
		t.Errorf("got %v allocations, expected 0", count)
	}
}
