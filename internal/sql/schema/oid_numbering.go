package schema

import "cmp"

// OIDNumbering selects the OIDs of system views and built-in functions, to which stored values may refer.
// Zero means that none is recorded, and stands for FixedNumbering.
type OIDNumbering uint32

// Each numbering equals the directory format version of the release that introduced it.
const (
	Release1Numbering OIDNumbering = iota + 1
	Release2Numbering
	FixedNumbering
)

// GetOIDNumbering returns the numbering of the cluster.
func (c *Catalog) GetOIDNumbering() OIDNumbering { return c.GetRole(RootRoleOID).OIDNumbering }

// SetDefaultOIDNumbering applies numbering to the catalogs that record none. It must precede the first load.
func (c *Cache) SetDefaultOIDNumbering(numbering OIDNumbering) {
	c.defaultNumbering.Store(uint32(numbering))
}

func (c *Cache) applyDefaultOIDNumbering(loaded *Catalog) {
	if numbering := OIDNumbering(c.defaultNumbering.Load()); numbering != 0 && loaded.GetOIDNumbering() == 0 {
		loaded.add(loaded.cloneRootWith(numbering))
	}
}

// AcceptsOIDNumbering reports whether the numbering of a node's data directory replaces the recorded one.
// The newest wins, because a node with an older one has missed an upgrade.
func (c *Catalog) AcceptsOIDNumbering(numbering OIDNumbering) bool {
	return numbering > c.GetOIDNumbering() && !c.GetRole(RootRoleOID).IsNumberingRestored
}

// RecordOIDNumbering does nothing unless AcceptsOIDNumbering holds.
func (e *Editor) RecordOIDNumbering(numbering OIDNumbering) {
	if e.AcceptsOIDNumbering(numbering) {
		e.Put(e.cloneRootWith(numbering))
	}
}

// RestoreOIDNumbering makes the numbering of a restored catalog final. If it has none, that is defaultNumbering.
func (e *Editor) RestoreOIDNumbering(defaultNumbering OIDNumbering) {
	root := e.cloneRootWith(cmp.Or(e.GetOIDNumbering(), defaultNumbering))
	root.IsNumberingRestored = true
	e.Put(root)
}

func (c *Catalog) cloneRootWith(numbering OIDNumbering) *Role {
	root := Clone(c.GetRole(RootRoleOID))
	root.OIDNumbering = numbering
	return root
}
