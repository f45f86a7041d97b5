package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// The parameter region_from lists the columns of a foreign key. Each row is then stored in its parent's region.

func splitColumnList(list string) []string {
	names := strings.Split(list, ",")
	for i, name := range names {
		names[i] = strings.TrimSpace(name)
	}
	return names
}

func renameInColumnList(list, oldName, newName string) string {
	names := splitColumnList(list)
	if index := slices.Index(names, oldName); index >= 0 {
		rejectIf(splitColumnList(newName)[0] != newName, `the column name "%s" in region_from`, newName)
		names[index] = newName
	}
	return strings.Join(names, ", ")
}

// resolveRegionFrom returns the sorted columns of the parameter region_from, or nil.
func (b *tableBuilder) resolveRegionFrom() (columns []kvrow.ColumnID) {
	if !hasParameter(b.table.Parameters, "region_from") {
		return nil
	}
	for _, name := range splitColumnList(b.getParameter("region_from", "")) {
		columns = append(columns, resolveColumn(b.table, name).ID)
	}
	region := b.table.GetColumn(b.table.Locality.RegionColumn)
	if slices.Contains(columns, region.ID) {
		fail(pgerrcode.InvalidParameterValue, `region_from cannot list the region column "%s"`, region.Name)
	}
	for _, column := range b.table.Columns {
		isInvolved := column.ID == region.ID || slices.Contains(columns, column.ID)
		if isInvolved && column.Generated != "" {
			fail(pgerrcode.InvalidParameterValue, `region_from does not apply to generated column "%s"`, column.Name)
		}
	}
	slices.Sort(columns)
	return columns
}

// applyRegionFrom sets SharedRegion of each foreign key. A dump adds the key after the parameter, so it may be absent.
func (b *tableBuilder) applyRegionFrom() {
	columns := b.resolveRegionFrom()
	for i := range b.table.ForeignKeys {
		key := &b.table.ForeignKeys[i]
		var shared schema.SharedRegion
		if !key.NotValid && slices.Equal(slices.Sorted(slices.Values(key.Columns)), columns) {
			shared.Column, shared.ParentColumn = b.table.Locality.RegionColumn, b.resolveParentRegion(key)
			shared.MayHaveOrphans = key.SharedRegion.MayHaveOrphans && !slices.Contains(b.validatedNames, key.Name)
			// A key of this statement keeps its OID, which orders the referential actions.
			if shared != key.SharedRegion && b.isStoredConstraint(key.OID) {
				key.OID = b.allocateOID() // It is a stricter constraint, which the stored rows have yet to pass.
			}
		}
		key.SharedRegion = shared
	}
	if columns != nil && schema.FindRegionKey(b.table.ForeignKeys) == nil {
		b.addNotice(pgerrcode.SuccessfulCompletion,
			`region_from has no effect until table "%s" has a validated foreign key on (%s)`,
			b.table.Name, formatColumnList(b.table, columns))
	}
}

func (b *tableBuilder) isStoredConstraint(oid schema.OID) bool {
	return b.original != nil &&
		slices.ContainsFunc(b.original.ForeignKeys, func(key schema.ForeignKey) bool { return key.OID == oid })
}

// resolveParentRegion returns the region column of the table that key references.
func (b *tableBuilder) resolveParentRegion(key *schema.ForeignKey) kvrow.ColumnID {
	parent := b.getTable(key.Parent)
	if parent.Change != nil && !key.SharesRegion() {
		pgerror.Raise(errChangeInProgress)
	}
	if parent.Locality.Kind != schema.RegionalByRow {
		fail(pgerrcode.InvalidParameterValue,
			`region_from requires the referenced table "%s" to have the locality "regional_by_row"`, parent.Name)
	}
	if slices.Contains(key.ParentColumns, parent.Locality.RegionColumn) {
		fail(pgerrcode.InvalidParameterValue,
			`region_from does not apply to foreign key "%s", which references a region column`, key.Name)
	}
	return parent.Locality.RegionColumn
}

// checkRegionOfChildren rejects a change that would move rows without the children that share their region.
func (b *tableBuilder) checkRegionOfChildren() {
	region := b.table.Locality.RegionColumn
	if b.original == nil || region == b.original.Locality.RegionColumn && !b.isConverted(region) {
		return
	}
	for _, reference := range b.listReferences() {
		if reference.ForeignKey.SharesRegion() {
			err := pgerror.New(pgerrcode.DependentObjectsStillExist,
				`cannot change the regions of table "%s" because table "%s" takes its regions from it`,
				b.table.Name, reference.Child.Name)
			err.Hint = `First reset the parameter region_from of table "` + reference.Child.Name + `".`
			pgerror.Raise(err)
		}
	}
}
