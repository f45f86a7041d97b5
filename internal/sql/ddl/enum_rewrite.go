package ddl

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// renumberLabels spreads the ranks of enum evenly. The random offset makes them differ from all earlier ones, so that a
// plan recognizes a parameter that was parsed before.
func (s *statement) renumberLabels(enum *schema.UserType) {
	offset := choose(s, schema.NewRandomID) % rankInterval
	for i := range enum.Labels {
		enum.Labels[i].Rank = int64(i)*rankInterval + offset
	}
}

// rewriteEnumUsers gives the values of the enum oid their new ranks in each table, within the statement's transaction.
func (s *statement) rewriteEnumUsers(oid schema.OID) {
	s.propagateTypeChanges()
	var rewrites []*rowWork
	for _, original := range s.base.ListBaseTables() {
		if !slices.ContainsFunc(listStoredTypes(original), func(t *types.Type) bool { return t.DependsOn(oid) }) {
			continue
		} else if original.Change != nil {
			pgerror.Raise(errChangeInProgress)
		}
		b := s.editTable(s.editor.GetTable(original.OID))
		b.original, b.needsRewrite = original, true
		for i := range b.table.Columns {
			if column := &b.table.Columns[i]; column.Type.DependsOn(oid) {
				b.change.Conversions[column.ID] = types.QuoteIdentifier(column.Name) + "::text::" + column.Type.GetQualifiedName()
				column.Missing = nil
			}
		}
		b.finish()
		b.change.FloatDigitsDropped = 0 // The text of a record may contain floats.
		rewrites, s.rowWork = append(rewrites, s.rowWork), nil
	}
	// The conversions name the new definition. They keep each foreign key valid.
	s.runQuery = func() {
		for _, work := range rewrites {
			pgerror.Raise(work.run(s.Environment, s.Context, work.source, s.readAllRows(work.source)))
		}
	}
}
