package plan

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// bindHomeRule returns the rule by which other columns of t determine its region, or nil. s holds the row of t.
func (s *Scope) bindHomeRule(t *tableSource) *exec.HomeRule {
	relation := t.layout.Table
	if key := schema.FindRegionKey(relation.ForeignKeys); key != nil {
		parent := table.NewParentIndex(s.Environment.Catalog, key, s.Environment.Regions)
		rule := &exec.HomeRule{Parent: parent}
		for _, column := range parent.KeyColumns[:parent.PointColumnCount] {
			index := slices.Index(key.ParentColumns, parent.Layout.Table.Columns[column.Ordinal].ID)
			rule.Ordinals = append(rule.Ordinals, relation.GetOrdinal(key.Columns[index]))
		}
		return rule
	}
	region := relation.GetColumn(relation.Locality.RegionColumn)
	if region == nil || region.Generated == "" {
		return nil
	}
	defer s.PinDateOrder()()
	rule := &exec.HomeRule{Region: pgerror.Must(s.CompileStoredValue(region.Generated, region.Type, region.Name))}
	if exec.MayCallRoutine(rule.Region) {
		rule.ExpressionRole = s.Environment.Catalog.GetExpressionRole(relation)
	}
	for _, slot := range exec.CollectSlots(rule.Region).Intersect(t.slots) {
		rule.Ordinals = append(rule.Ordinals, slot-t.firstSlot)
	}
	if !t.layout.AreKeysLossless(rule.Ordinals) {
		return nil
	}
	return rule
}

// matchHomeRule returns the table's rule if access names no region and its prefixes hold the rule's columns.
func (t *tableSource) matchHomeRule(access *exec.IndexAccess) *exec.HomeRule {
	if t.homeRule == nil || len(access.Regions) > 0 {
		return nil
	}
	prefix := access.Index.KeyColumns[:len(access.Prefixes[0])]
	for _, ordinal := range t.homeRule.Ordinals {
		if !slices.ContainsFunc(prefix, func(column table.KeyColumn) bool { return column.Ordinal == ordinal }) {
			return nil
		}
	}
	return t.homeRule
}
