package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
)

// crossRegionCheck is an index or foreign key that makes inserts depend on other regions than their row's.
type crossRegionCheck struct {
	oid            schema.OID
	effect, remedy string
}

// addCrossRegionNotices reports each crossRegionCheck that the statement introduces.
func (b *tableBuilder) addCrossRegionNotices() {
	known := b.listCrossRegionChecks(b.original)
	for _, check := range b.listCrossRegionChecks(b.table) {
		if !slices.ContainsFunc(known, func(other crossRegionCheck) bool { return other.oid == check.oid }) {
			notice := &pgerror.Error{Code: pgerrcode.SuccessfulCompletion, Message: check.effect, Hint: check.remedy}
			b.result.Notices = append(b.result.Notices, notice)
		}
	}
}

// listCrossRegionChecks returns the checks of a version of the table being built, which may be nil.
func (b *tableBuilder) listCrossRegionChecks(version *schema.Table) (checks []crossRegionCheck) {
	if version == nil || version.Locality.Kind != schema.RegionalByRow {
		return nil
	}
	region := version.GetColumn(version.Locality.RegionColumn).Name
	for _, index := range pgerror.Must(dml.ListCrossRegionIndexes(b.Environment, version)) {
		effect := fmt.Sprintf(`every insert into "%s" checks unique index "%s" in all regions`,
			version.Name, index.Name)
		remedy := fmt.Sprintf(`To keep inserts local, add column "%s" to the key, generate that column from the key, `+
			`or fill the key with gen_random_uuid() or an identity.`, region)
		checks = append(checks, crossRegionCheck{index.OID, effect, remedy})
	}
	for _, key := range version.ForeignKeys {
		if check, crossesRegions := b.describeForeignKey(version, key); crossesRegions {
			checks = append(checks, check)
		}
	}
	return checks
}

func (b *tableBuilder) describeForeignKey(child *schema.Table, key schema.ForeignKey) (crossRegionCheck, bool) {
	parent := b.getTable(key.Parent)
	check := crossRegionCheck{oid: key.OID}
	switch parent.Locality.Kind {
	case schema.Regional:
		check.effect = fmt.Sprintf(`every insert into "%s" checks foreign key "%s" in region "%s"`,
			child.Name, key.Name, b.Environment.Regions[parent.Locality.Partition.Home-1])
		check.remedy = fmt.Sprintf(`If table "%s" is rarely written, give it the locality "global".`, parent.Name)
		return check, true
	case schema.RegionalByRow:
		check.effect = fmt.Sprintf(`lookups and cascades by foreign key "%s" read "%s" in all regions`,
			key.Name, child.Name)
		check.remedy = fmt.Sprintf(`To store each row in the region of its row of "%s", set region_from = '%s'.`,
			parent.Name, formatColumnList(child, key.Columns))
		return check, !key.SharesRegion() && !slices.Contains(key.Columns, child.Locality.RegionColumn)
	}
	return check, false
}

func formatColumnList(owner *schema.Table, ids []kvrow.ColumnID) string {
	var names []string
	for _, id := range ids {
		names = append(names, owner.GetColumn(id).Name)
	}
	return strings.Join(names, ", ")
}
