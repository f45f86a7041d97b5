package builtin

import "regionsql/internal/sql/types"

// retiredFunctions are the overloads of calls that an earlier release accepted and PostgreSQL rejects.
var retiredFunctions = map[string][]*Function{}

// ResolveStoredFunction is ResolveFunction for a stored definition, which an earlier release may have created.
func ResolveStoredFunction(name string, arguments []types.Type) (*Function, error) {
	function, err := ResolveFunction(name, arguments)
	if err != nil {
		if candidates := selectCandidates(retiredFunctions[name], arguments); len(candidates) == 1 {
			return instantiateFunction(*candidates[0], arguments)
		}
	}
	return function, err
}
