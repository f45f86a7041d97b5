package testutil

import "testing"

// SkipIfShort skips t under "go test -short". reason names what makes it slow.
func SkipIfShort(t testing.TB, reason string) {
	t.Helper()
	if testing.Short() {
		t.Skip("skipped with -short: " + reason)
	}
}
