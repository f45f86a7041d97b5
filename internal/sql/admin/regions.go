package admin

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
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

const regionPollInterval = time.Second

var errRegionNotServing = pgerror.New(pgerror.RegionUnavailable, "the region's nodes do not serve yet")

func init() {
	pgcatalog.Register("regionsql.regions", "region text, is_primary bool, state text, node_count int4", listRegions)
	builtin.Define("regionsql.add_region(text) int4 volatile", addRegion)
	builtin.Define("regionsql.drop_region(text) void volatile", dropRegion)
}

func listRegions(c *exec.Context) (rows [][]types.Value, err error) {
	controller, catalogs := getController(&c.Context), new(schema.Cache)
	view := controller.Registry.Get()
	for _, region := range view.ListRegions() {
		state, err := ddl.NewRegionEditor(controller.Store, catalogs, region).GetState(c.Ctx)
		if err != nil {
			return nil, err
		}
		if state == schema.RegionUnchanged {
			state = "waiting for nodes"
		}
		rows = append(rows, []types.Value{
			types.NewString(view.GetRegionName(region)), types.NewBool(region == kv.PrimaryRegion),
			types.NewString(string(state)), newInteger(len(view.ListRegionNodes(region))),
		})
	}
	return rows, nil
}

// addRegion returns the number of nodes that the region needs.
func addRegion(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	controller := getController(c)
	err := controller.AddRegion(c.Ctx, arguments[0].Text())
	return newInteger(placement.CountRequiredNodes(controller.Registry.Get())), err
}

// OpenAddedRegions makes each added region accept rows once enough of its nodes serve, until ctx ends. The
// leader of the global group does that.
func OpenAddedRegions(ctx context.Context, controller *placement.Controller) {
	var catalogs schema.Cache
	for ctxtime.WaitForTick(ctx, regionPollInterval) == nil {
		view := controller.Registry.Get()
		for _, region := range view.ListRegions() {
			isAdded := int(region) > len(view.GetInitialRegions())
			if !isAdded || !controller.IsLeader(kv.GlobalGroup) {
				continue
			}
			if len(view.ListRegionNodes(region)) < placement.CountRequiredNodes(view) {
				continue
			}
			err := openRegion(ctx, ddl.NewRegionEditor(controller.Store, &catalogs, region), func() error {
				if !controller.IsRegionServing(ctx, region) {
					return errRegionNotServing
				}
				return nil
			})
			if err != nil && !errors.Is(err, errRegionNotServing) && ctx.Err() == nil {
				controller.Host.Logger.Warn("opening a region failed and will be repeated",
					"region", view.GetRegionName(region), "error", err)
			}
		}
	}
}

func openRegion(ctx context.Context, editor *ddl.RegionEditor, checkServing func() error) error {
	state, err := editor.GetState(ctx)
	if err != nil || state != schema.RegionUnchanged && state != schema.RegionOpening {
		return err
	}
	// This check spares the schema's lock, and creates no groups on nodes that never catch up.
	if state == schema.RegionUnchanged {
		if err := checkServing(); err != nil {
			return err
		}
	}
	return editor.Open(ctx, checkServing)
}

// findRegion also finds a dropped region.
func findRegion(view *topology.Topology, name string) (kv.RegionID, error) {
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
	case region == kv.PrimaryRegion:
		return types.Null, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			`cannot drop the primary region "%s"`, name)
	case region == controller.Host.Region:
		return types.Null, pgerror.New(pgerrcode.ObjectInUse,
			`this connection is to region "%s"; connect to another region`, name)
	}
	editor := ddl.NewRegionEditor(controller.Store, new(schema.Cache), region)
	wasNeverOpened, err := editor.DropIfNeverOpened(c.Ctx)
	if err == nil {
		err = editor.Drop(c.Ctx)
	}
	if err != nil {
		return types.Null, err
	}
	return types.NewString(""), controller.DropRegion(c.Ctx, region, wasNeverOpened)
}
