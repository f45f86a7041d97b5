package builtin

import "strings"

// HasLastingEffect reports whether f changes a sequence or an advisory lock, which other sessions see at once.
func (f *Function) HasLastingEffect() bool {
	return f.Name == "nextval" || f.Name == "setval" || strings.Contains(f.Name, "_advisory_")
}
