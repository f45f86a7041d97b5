//go:build external

package calls

// exclusions are the differences that the fuzzer counts without failing. docs/sql-types.md lists them.
var exclusions = []struct {
	reason  string
	applies func(name string, c comparison) bool
}{}

// findExclusion returns the reason for which a difference is accepted, or "".
func findExclusion(name string, c comparison) string {
	for _, exclusion := range exclusions {
		if exclusion.applies(name, c) {
			return exclusion.reason
		}
	}
	return ""
}
