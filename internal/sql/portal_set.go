package sql

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// maxPortals bounds the named portals and cursors of one session.
const maxPortals = 1000

// portalSet holds the portals of a session.
type portalSet struct {
	// named includes the cursors.
	named   map[string]*portal
	unnamed portal
}

func (set *portalSet) add(name string, p *portal) error {
	if set.named[name] != nil {
		return pgerror.New(pgerrcode.DuplicateCursor, `cursor "%s" already exists`, name)
	} else if len(set.named) >= maxPortals {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a session may keep at most %d cursors and portals",
			maxPortals)
	}
	set.named[name] = p
	return nil
}

func (set *portalSet) find(name string) (*portal, error) {
	if name == "" && set.unnamed.prepared != nil {
		return &set.unnamed, nil
	} else if p := set.named[name]; p != nil {
		return p, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidCursorName, `cursor "%s" does not exist`, name)
}

func (set *portalSet) list() []*portal {
	return append(slices.Collect(maps.Values(set.named)), &set.unnamed)
}

func (set *portalSet) closeNamed(name string) {
	if name == "" {
		set.unnamed.close()
	} else if p := set.named[name]; p != nil {
		p.close()
		delete(set.named, name)
	}
}

func (set *portalSet) closeMatching(matches func(*portal) bool) {
	if matches(&set.unnamed) {
		set.unnamed.close()
	}
	if len(set.named) == 0 {
		return
	}
	for name, p := range set.named {
		if matches(p) {
			set.closeNamed(name)
		}
	}
}

// copyHeld returns a set of the cursors that earlier transactions have left.
func (set *portalSet) copyHeld() portalSet {
	held := maps.Clone(set.named)
	maps.DeleteFunc(held, func(_ string, p *portal) bool { return !p.isHeld })
	return portalSet{named: held}
}

// hasStaleRows reports whether a bounded-stale portal has rows left to compute.
func (set *portalSet) hasStaleRows() bool {
	return slices.ContainsFunc(set.list(), func(p *portal) bool {
		return p.result.cursor != nil && p.result.options.MaxStaleness > 0
	})
}

func (set *portalSet) hasUnstartedQuery(includesLocking bool) bool {
	if len(set.named) == 0 {
		return set.unnamed.needsSnapshot(includesLocking)
	}
	return slices.ContainsFunc(set.list(), func(p *portal) bool { return p.needsSnapshot(includesLocking) })
}
