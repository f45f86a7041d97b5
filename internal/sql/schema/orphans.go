package schema

// MarkOrphans returns a copy of table whose keys of region_from have MayHaveOrphans, or nil if table is nil or equal to that.
// A validation in progress then fails.
func MarkOrphans(table *Table) *Table {
	if table == nil {
		return nil
	}
	marked := Clone(table)
	versions := []*Table{marked}
	if marked.Change != nil {
		versions = append(versions, marked.Change.Target)
	}
	for _, version := range versions {
		for i := range version.ForeignKeys {
			key := &version.ForeignKeys[i]
			key.SharedRegion.MayHaveOrphans = key.SharesRegion()
		}
	}
	if Equal(marked, table) {
		return nil
	}
	return marked
}
