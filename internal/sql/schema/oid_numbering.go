package schema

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

// NumberingResolver returns the numbering of an upgraded cluster. It may block. Its result is a guess until isFinal.
type NumberingResolver func() (numbering OIDNumbering, isFinal bool)

// SetDefaultOIDNumbering applies resolve to the catalogs that record no numbering. It must precede the first load.
func (c *Cache) SetDefaultOIDNumbering(resolve NumberingResolver) { c.defaultNumbering.Store(&resolve) }

// applyDefaultOIDNumbering reports whether loaded may be cached.
func (c *Cache) applyDefaultOIDNumbering(loaded *Catalog) bool {
	resolve := c.defaultNumbering.Load()
	if resolve == nil || loaded.GetOIDNumbering() != 0 {
		return true
	}
	numbering, isFinal := (*resolve)()
	loaded.add(loaded.cloneRootWith(numbering))
	return isFinal
}

// RecordOIDNumbering does nothing if a numbering is already recorded.
func (e *Editor) RecordOIDNumbering(numbering OIDNumbering) {
	if e.GetOIDNumbering() == 0 {
		e.Put(e.cloneRootWith(numbering))
	}
}

func (c *Catalog) cloneRootWith(numbering OIDNumbering) *Role {
	root := Clone(c.GetRole(RootRoleOID))
	root.OIDNumbering = numbering
	return root
}
