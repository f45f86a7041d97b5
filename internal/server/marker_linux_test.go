package server

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"
	"unsafe"

	"regionsql/internal/replication"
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

func TestOtherLogMarkersIncludeOnlyOtherDirectories(t *testing.T) {
	first, second, written := t.TempDir(), t.TempDir(), [markerBytes]byte{}
	_, _ = rand.Read(written[:])
	marker, err := OpenLogMarker(first)
	if err != nil {
		t.Fatal(err)
	}
	*(*[markerBytes]byte)(unsafe.Pointer(marker)) = written
	isWritten := func(other *replication.LogMarker) bool {
		return *(*[markerBytes]byte)(unsafe.Pointer(other)) == written
	}
	for dataDirectory, expected := range map[string]bool{first: false, second: true} {
		if actual := slices.ContainsFunc(OpenOtherLogMarkers(dataDirectory), isWritten); actual != expected {
			t.Errorf("the other markers of %s include that of %s: %t, expected %t", dataDirectory, first, actual, expected)
		}
	}
}
