// Package invariant asserts conditions that only a bug can break. The checks stay on in production: a node that
// stops is repaired by its peers, while one that continues from a corrupt state can give wrong answers.
//
// No client input and no lost, late or duplicated message may reach a failing assertion; those are errors.
package invariant

import "fmt"

// Assert panics unless condition is true. description states the invariant.
func Assert(condition bool, description string) {
	if !condition {
		panic("invariant violated: " + description)
	}
}

// Failf panics with a description that includes values. The caller tests the condition, so that the arguments
// are not boxed on the hot path.
func Failf(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
