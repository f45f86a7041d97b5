package dml

import (
	"fmt"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// The regions of a check, as EXPLAIN prints them.
const (
	inAllRegions = "all"
	inOwnRegion  = "that of the row"
)

var actionTitles = map[schema.Action]string{
	schema.NoAction: "Child check", schema.Restrict: "Child check",
	schema.Cascade: "Cascade", schema.SetNull: "Set null", schema.SetDefault: "Set default",
}

// checkDescriber adds the checks and referential actions of a mutation to its description.
type checkDescriber struct {
	description *exec.Description
	// described prevents endless recursion in a cycle of foreign keys.
	described []*reference
}

// describeInsert adds the checks of n's new rows, and those of its ON CONFLICT DO UPDATE.
func (d *checkDescriber) describeInsert(n *insertion) {
	d.describeTable(n.writer)
	for i := range n.indexes {
		d.describeIndex(&n.indexes[i], n.isUsuallyFresh(&n.indexes[i]))
	}
	for _, key := range n.foreignKeys {
		d.describeForeignKey(key)
	}
	for _, r := range n.references {
		if r.SharedRegion.MayHaveOrphans && r.event == parentMoved {
			d.addLine("Move of orphans", r.Name+" on "+r.child.table.Name, inAllRegions)
		}
	}
	if n.conflict != nil {
		d.describeChange(n.writer, false, listOrdinals(n.conflict.assignments))
	}
}

func listOrdinals(assignments []assignment) (ordinals []int) {
	for _, a := range assignments {
		ordinals = append(ordinals, a.ordinal)
	}
	return ordinals
}

// describeChange adds what follows from deleting rows of w, or from assigning the columns at ordinals.
func (d *checkDescriber) describeChange(w *writer, isDelete bool, ordinals []int) {
	d.describeTable(w)
	ordinals = w.addDerivedOrdinals(ordinals)
	isAssigned := func(ordinal int) bool { return slices.Contains(ordinals, ordinal) }
	for i := range w.indexes {
		index := &w.indexes[i]
		used := w.listReadOrdinals(w.firstSlot, append(listValues(index.expressions), index.predicate)...)
		if slices.ContainsFunc(append(used, w.table.GetOrdinals(index.ListColumnIDs())...), isAssigned) {
			d.describeIndex(index, false)
		}
	}
	for _, key := range w.foreignKeys {
		isAction := slices.ContainsFunc(d.described, func(r *reference) bool { return r.OID == key.OID })
		if !isAction && slices.ContainsFunc(key.childOrdinals, isAssigned) {
			d.describeForeignKey(key)
		}
	}
	for _, r := range w.references {
		if !w.canCause(r.event, &r.ForeignKey, isDelete, ordinals) || slices.Contains(d.described, r) {
			continue
		}
		d.described = append(d.described, r)
		region := describeHome(r.child.layout, inAllRegions)
		if r.childPrefix.regionPosition >= 0 {
			region = r.describeKnownRegion()
		}
		d.addLine(actionTitles[r.action], r.Name+" on "+r.child.table.Name, region)
		if r.changesChildren() {
			d.describeChange(r.child, r.deletesChildren(), r.listAssignedOrdinals())
		}
	}
}

func (d *checkDescriber) describeTable(w *writer) {
	if w.table.Locality.Kind == schema.Global {
		d.description.GlobalCommitReason = "global table " + w.table.Name
	}
}

func (d *checkDescriber) describeIndex(index *indexRule, isFresh bool) {
	region := describeHome(index.Layout, inOwnRegion)
	if index.isCheckedEverywhere() && !isFresh {
		region = inAllRegions
	}
	if index.Unique && !index.Hidden {
		d.addLine("Unique check", index.Name, region)
	}
}

func (d *checkDescriber) describeForeignKey(key *foreignKey) {
	region := key.describeKnownRegion()
	if key.hasParentAnywhere() {
		region = inOwnRegion + " first"
	}
	parent := key.parentIndex.Layout
	d.addLine("Foreign key check", key.Name+" on "+parent.Table.Name, describeHome(parent, region))
}

// describeKnownRegion applies if the values of k include a region.
func (k *foreignKey) describeKnownRegion() string {
	if k.SharesRegion() {
		return inOwnRegion
	}
	return "named by the key"
}

// describeHome returns the one home of a table's rows, or else regionByRow.
func describeHome(layout *table.Layout, regionByRow string) string {
	switch {
	case layout.RegionOrdinal >= 0:
		return regionByRow
	case layout.Homes[0] == clusterid.GlobalHome:
		return "global table"
	}
	return layout.GetRegionName(layout.Homes[0])
}

func (d *checkDescriber) addLine(title, subject, region string) {
	line := fmt.Sprintf("%s: %s, region: %s", title, subject, region)
	if !slices.Contains(d.description.Details, line) {
		d.description.Details = append(d.description.Details, line)
	}
	if region == inAllRegions {
		d.description.GlobalCommitReason = subject
	}
}
