package sqltxn

import (
	"fmt"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/table"
)

// localOnlyChecker implements exec.KeyChecker for the setting local_only.
type localOnlyChecker struct{ *Transaction }

func (t localOnlyChecker) CheckKey(key []byte, isWrite bool) error {
	partition := kvkey.GetPartition(key)
	isStale := t.IsStatementStale()
	hasUsableReplica := partition.Home == clusterid.GlobalHome || isStale && partition.Class > 0
	if partition.Home == t.execution.LocalRegion || hasUsableReplica && !isWrite {
		return nil
	}
	index := table.NewIndexDirectory(t.Schema.Catalog, t.execution.Regions).FindIndex(key)
	if index == nil {
		return nil // The key is internal.
	}
	access, location := "reads", "every region"
	if isWrite {
		access = "locks"
	}
	if partition.Home != clusterid.GlobalHome {
		location = fmt.Sprintf(`region "%s"`, t.execution.Regions[partition.Home-1])
	}
	err := pgerror.New(pgerror.CrossRegionAccess,
		`local_only is on, but the statement %s index "%s" of table "%s" in %s`,
		access, index.Name, index.Layout.Table.Name, location)
	err.Hint = "EXPLAIN shows the regions of each read, check and cascade."
	return err
}
