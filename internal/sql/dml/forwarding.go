package dml

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
)

// preventUselessForwarding keeps a statement with several mutations on its gateway if one of them inserts
// into the gateway's region. Shipped to the region of its first lock, it would call back for each of those rows.
func (g *writerGroup) preventUselessForwarding(s *exec.State) error {
	if len(g.writers) == 1 && g.writers[0].mutationCount == 1 {
		return nil
	}
	for _, n := range g.insertions {
		if home, isKnown := n.findConstantHome(s); isKnown && home == s.LocalRegion {
			return s.Txn.MaybeForward(n.layout.Primary().AppendPrefix(nil, home))
		}
	}
	return nil
}

// findConstantHome returns the home of the first inserted row, if that is known before the statement runs.
func (n *insertion) findConstantHome(s *exec.State) (home clusterid.RegionID, isKnown bool) {
	if n.layout.RegionOrdinal < 0 {
		return n.layout.Homes[0], true
	}
	if !n.hasConstantRegion {
		return 0, false
	}
	region, err := n.rows[0][n.layout.RegionOrdinal].Eval(s)
	if err != nil || region.IsNull() {
		return 0, false
	}
	return n.layout.FindHome(region.Text())
}

// addInsertion records n, whose rows are compiled.
func (g *writerGroup) addInsertion(scope *plan.Scope, n *insertion) {
	n.runLocal, n.writesNewRows = scope.AllocateLocal(), true
	g.insertions = append(g.insertions, n)
	if n.layout.RegionOrdinal >= 0 {
		region := n.rows[0][n.layout.RegionOrdinal]
		n.hasConstantRegion = exec.CanEvaluateInAdvance(region)
	}
}
