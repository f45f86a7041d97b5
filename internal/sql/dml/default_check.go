package dml

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// maxDefaultedKeys bounds parentChecks.defaultedChildren. Only a volatile default has many values.
const maxDefaultedKeys = 1024

// recordDefaultedChild notes that the action of match, if it is SET DEFAULT, is the round's last change of newRow.
func (p *childPass) recordDefaultedChild(match childMatch) {
	checks := p.parents
	if match.action != schema.SetDefault || p.state.ConstraintModes.IsDeferred(&match.ForeignKey) ||
		len(checks.defaultedChildren) == maxDefaultedKeys {
		return
	}
	key := checks.encodeReference(match.foreignKey, appendProjection(nil, p.newRow, match.childOrdinals))
	if checks.defaultedChildren == nil {
		checks.defaultedChildren = map[string]*removedKey{}
	}
	if checks.defaultedChildren[string(key)] == nil {
		checks.defaultedChildren[string(key)] = match.parent
	}
}

// verifyDefaultedChildren follows each round. It fails if an action has removed the parent that an earlier action
// of the round gave a child by SET DEFAULT, unless another order of one scan would exchange the two. PostgreSQL
// checks that child before the action of its new parent.
func (g *writerGroup) verifyDefaultedChildren(s *exec.State) error {
	checks := exec.GetLocal[parentChecks](s, g.local)
	causes := checks.defaultedChildren
	if checks.defaultedChildren = nil; causes == nil {
		return nil
	}
	for _, parent := range g.writers {
		for i, r := range parent.references {
			if !r.changesChildren() || r.event == parentMoved {
				continue
			}
			childAction, parentAction := g.findFirstActions(s, parent, r)
			for _, key := range parent.getBatch(s).removedKeys[i] {
				cause := causes[string(checks.encodeReference(r.foreignKey, key.oldValues))]
				precedesCheck := func(event *removedKey) bool { return event != nil && event.order.cause <= cause.rank }
				if cause == nil || precedesCheck(&key) || precedesCheck(childAction) || precedesCheck(parentAction) {
					continue
				}
				if _, _, dependsOnScan := cause.order.findScannedRows(key.order.ancestor); dependsOnScan {
					continue
				}
				if err := r.requireNewParent(s, key.oldValues); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
