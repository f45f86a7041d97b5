package server

import (
	"os"
	"testing"
	"unsafe"
)

func TestLogMarkerLastsAsLongAsItsDataDirectory(t *testing.T) {
	openMarkerBytes := func(dataDirectory string) *[markerBytes]byte {
		marker, err := OpenLogMarker(dataDirectory)
		if err != nil {
			t.Fatal(err)
		}
		return (*[markerBytes]byte)(unsafe.Pointer(marker))
	}
	expectMarker := func(dataDirectory string, expected [markerBytes]byte) {
		t.Helper()
		if actual := *openMarkerBytes(dataDirectory); actual != expected {
			t.Errorf("marker of %s = %v, expected %v", dataDirectory, actual, expected)
		}
	}
	first, second, written := t.TempDir(), t.TempDir(), [markerBytes]byte{1, 2, 3}
	*openMarkerBytes(first) = written
	expectMarker(second, [markerBytes]byte{})
	expectMarker(first, written)

	if err := os.Remove(first); err != nil {
		t.Fatal(err)
	}
	expectMarker(second, [markerBytes]byte{})
	expectMarker(first, [markerBytes]byte{})
}
