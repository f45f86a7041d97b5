package admin

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/health"
	"regionsql/internal/placement"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
	"regionsql/internal/topology"
)

func init() {
	pgcatalog.Register("regionsql.regions", "region text, is_primary bool, state text, node_count int4, export text, "+
		"tolerated_losses int4, enforced_losses int4, unexported_group_count int4, export_lag_ms float8, "+
		"excluded_tables _text", listRegions)
	builtin.Define("regionsql.set_region(text, text, int4) void volatile nonstrict", setRegion)
	builtin.Define("regionsql.add_region(text) int4 volatile", addRegion)
	builtin.Define("regionsql.drop_region(text) void volatile", dropRegion)
}

func listRegions(c *exec.Context) (rows [][]types.Value, err error) {
	controller, catalogs := getController(&c.Context), new(schema.Cache)
	resolver, view, reports := getResolver(&c.Context), controller.Registry.Get(), controller.CollectReports(c.Ctx)
	for _, region := range view.ListRegions() {
		state, err := ddl.NewRegionEditor(controller.Store, catalogs, region).GetState(c.Ctx)
		if err != nil {
			return nil, err
		}
		if state == schema.RegionUnchanged {
			state = "waiting for nodes"
		}
		export := getMonitor(&c.Context).DescribeExport(region)
		lag := types.Null
		if export.LagMS != nil {
			lag = types.NewFloat(*export.LagMS)
		}
		var excludedTables []types.Value
		for _, name := range health.ListExcludedTables(resolver.Catalog, view, reports, region, resolver.User) {
			excludedTables = append(excludedTables, types.NewString(name))
		}
		rows = append(rows, []types.Value{
			types.NewString(view.GetRegionName(region)), types.NewBool(region == clusterid.PrimaryRegion),
			types.NewString(string(state)), newInteger(len(view.ListRegionNodes(region))),
			types.NewString(export.Setting), newInteger(export.ToleratedLosses), newInteger(export.EnforcedLosses),
			newInteger(export.UnexportedGroupCount), lag, types.NewArray(excludedTables),
		})
	}
	return rows, nil
}

// setRegion takes the region's name, its export and its tolerated losses. NULL leaves a setting as it is.
func setRegion(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	if arguments[0].IsNull() {
		return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "the region name must not be null")
	}
	controller, name := getController(c), arguments[0].Text()
	region, err := findRegion(controller.Registry.Get(), name)
	if err != nil {
		return types.Null, err
	}
	if controller.Registry.Get().IsRegionDropped(region) {
		return types.Null, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `region "%s" has been dropped`, name)
	}
	var settings placement.ExportSettings
	if !arguments[1].IsNull() {
		settings.Export = arguments[1].Text()
	}
	if !arguments[2].IsNull() {
		settings.ToleratedLosses = new(int(arguments[2].Int()))
	}
	return types.NewString(""), controller.SetExportPolicy(c.Ctx, region, settings)
}

// addRegion returns the number of nodes that the region needs.
func addRegion(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	controller := getController(c)
	err := controller.AddRegion(c.Ctx, arguments[0].Text())
	getMonitor(c).Jobs.WakeCoordinator()
	return newInteger(placement.CountRequiredNodes(controller.Registry.Get())), err
}

// findRegion also finds a dropped region.
func findRegion(view *topology.Topology, name string) (clusterid.RegionID, error) {
	if region := view.FindRegion(name); region != 0 {
		return region, nil
	}
	var names []string
	for _, region := range view.ListRegions() {
		names = append(names, view.GetRegionName(region))
	}
	return 0, table.NewUnknownRegionError(name, names)
}

func dropRegion(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	controller, name := getController(c), arguments[0].Text()
	region, err := findRegion(controller.Registry.Get(), name)
	switch {
	case err != nil:
		return types.Null, err
	case region == clusterid.PrimaryRegion:
		return types.Null, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			`cannot drop the primary region "%s"`, name)
	case region == controller.Host.Region:
		return types.Null, pgerror.New(pgerrcode.ObjectInUse,
			`this connection is to region "%s"; connect to another region`, name)
	}
	regions := regionJobs{registry: getMonitor(c).Jobs, controller: controller}
	return types.NewString(""), regions.dropAndWait(c.Ctx, region)
}
