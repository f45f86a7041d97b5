//go:build external

package calls

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
)

// generateQueries yields count queries with the names of their targets. Every other query takes the next
// target in turn, so that each overload is called. The rest choose a name at random, so that a function
// with one overload gets as many of them as an operator with dozens.
func generateQueries(seed uint64, targets []target, count int) iter.Seq2[string, string] {
	overloadsByName := map[string][]target{}
	for _, target := range targets {
		overloadsByName[target.name] = append(overloadsByName[target.name], target)
	}
	names := slices.Sorted(maps.Keys(overloadsByName))
	return func(yield func(name, query string) bool) {
		g := &generator{rand.New(rand.NewPCG(seed, 0))}
		for i := range count {
			target := targets[i/2%len(targets)]
			if i%2 == 1 {
				target = pick(g, overloadsByName[pick(g, names...)]...)
			}
			if !yield(target.name, g.generateSetting()+"SELECT "+target.generate(g)) {
				return
			}
		}
	}
}

// generateSetting returns a statement that changes a setting for the rest of its query, or "".
func (g *generator) generateSetting() string {
	if !g.drawOneIn(4) {
		return ""
	}
	return "SET LOCAL " + g.pickWord(`TimeZone='America/New_York' TimeZone='Europe/London' TimeZone='Asia/Kolkata'
		extra_float_digits=0 extra_float_digits=-3 IntervalStyle=iso_8601 DateStyle=DMY`) + "; "
}
