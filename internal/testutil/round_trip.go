package testutil

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/kr/pretty"
)

// CheckRoundTrip fails unless roundTrip preserves every field of random values. All fields of T must be exported.
// normalize, unless nil, first removes what T's invariants exclude.
func CheckRoundTrip[T any](t *testing.T, normalize func(*T), roundTrip func(*T) (*T, error)) {
	t.Helper()
	const sampleCount = 20
	random := rand.New(rand.NewSource(1))
	for range sampleCount {
		value, _ := quick.Value(reflect.TypeFor[T](), random) // It panics for an unexported field.
		original := value.Addr().Interface().(*T)
		if normalize != nil {
			normalize(original)
		}
		decoded, err := roundTrip(original)
		RequireNoError(t, err)
		// Unlike reflect.DeepEqual, Diff takes an empty list for nil.
		if differences := pretty.Diff(original, decoded); len(differences) > 0 {
			t.Fatalf("the round trip of a %T changed %s", original, differences[0])
		}
	}
}
