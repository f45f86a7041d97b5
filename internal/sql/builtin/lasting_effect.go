package builtin

import "strings"

// HasLastingEffect reports whether f changes a sequence or an advisory lock, which other sessions see at once.
func (f *Function) HasLastingEffect() bool {
	return f.Name == "nextval" || f.Name == "setval" || f.UsesAdvisoryLocks()
}

// UsesAdvisoryLocks reports whether f takes or releases advisory locks.
func (f *Function) UsesAdvisoryLocks() bool { return strings.Contains(f.Name, "_advisory_") }

// IsRepeatable reports whether a client cannot observe an additional call of f.
func (f *Function) IsRepeatable() bool {
	switch f.Name {
	case "clock_timestamp", "timeofday", "random", "gen_random_uuid", "gen_random_bytes", "gen_salt", "uuidv4", "uuidv7",
		"uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v4":
		return true
	}
	return f.Volatility != Volatile
}
