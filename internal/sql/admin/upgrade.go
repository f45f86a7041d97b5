package admin

import (
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/subscription"
	"regionsql/internal/sql/types"
)

func init() {
	pgcatalog.Register("regionsql.node_versions",
		"node_id int4, region text, is_live bool, release text, oldest_version int4, latest_version int4", listNodeVersions)
	pgcatalog.Register("regionsql.cluster_version", "active_version int4, required_version int4", listClusterVersion)
	builtin.Define("regionsql.finalize_upgrade() int4 volatile", finalizeUpgrade)
}

func listNodeVersions(c *exec.Context) (rows [][]types.Value, err error) {
	controller := getController(&c.Context)
	view := controller.Registry.Get()
	reports := controller.CollectVersions(c.Ctx, view)
	for _, node := range view.ListNodes() {
		columns := []types.Value{types.NewBool(false), types.Null, types.Null, types.Null}
		if report := reports[node.ID]; report != nil {
			columns = []types.Value{
				types.NewBool(true), types.NewString(report.Release), newInteger(report.OldestVersion), newInteger(report.LatestVersion),
			}
		}
		rows = append(rows, append([]types.Value{newNodeID(node.ID), types.NewString(view.GetRegionName(node.Region))}, columns...))
	}
	return rows, nil
}

func listClusterVersion(c *exec.Context) ([][]types.Value, error) {
	version := getController(&c.Context).Registry.Get().GetClusterVersion()
	return [][]types.Value{{newInteger(int(version.Active)), newInteger(int(version.Required))}}, nil
}

func finalizeUpgrade(c *builtin.Context, _ []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	controller := getController(c)
	version, err := controller.FinalizeUpgrade(c.Ctx, func(previous clusterversion.Version) error {
		if previous >= clusterversion.Version6 {
			return nil
		}
		return kv.RunTransaction(c.Ctx, controller.Store.NewSession(), kv.TxnOptions{}, subscription.EnqueueUpgrade)
	})
	return newInteger(int(version)), err
}
