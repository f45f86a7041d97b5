package admin

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

func init() {
	pgcatalog.Register("regionsql.ranges", "schema_name text, table_name text, index_name text, home_region text, "+
		"start_key text, end_key text, is_manual_split bool, group_id int4, leader_node_id int4, voters _int4, "+
		"read_replicas _int4, moving_to_group_id int4, standbys _int4, witnesses _int4", listRanges)
	declareKeyFunction("regionsql.split_range(regclass, any...) void volatile", splitRange)
	declareKeyFunction("regionsql.move_range(regclass, any...) int4 volatile", moveRange)
}

func listRanges(c *exec.Context) (rows [][]types.Value, err error) {
	resolver, reports := getResolver(&c.Context), getController(&c.Context).CollectReports(c.Ctx)
	// Boundaries are values of rows, and colocated tables share those of their keyspace.
	isUnreadable := map[uint32]bool{}
	for _, relation := range resolver.Catalog.ListTables(resolver.Database) {
		if relation.Kind == schema.TableKind && !resolver.Catalog.CanReadRows(resolver.User, relation) {
			for _, index := range relation.Indexes {
				isUnreadable[index.Keyspace] = true
			}
		}
	}
	for _, relation := range resolver.Catalog.ListTables(resolver.Database) {
		if relation.Kind != schema.TableKind || !resolver.Catalog.CanReadRows(resolver.User, relation) {
			continue
		}
		layout := table.NewLayout(relation, c.Regions)
		for _, index := range layout.Indexes {
			for _, home := range layout.Homes {
				rows, err = appendRangeRows(c.Ctx, rows, &c.Context, reports, index, home, isUnreadable[index.Keyspace])
				if err != nil {
					return nil, err
				}
			}
		}
	}
	return rows, nil
}

func appendRangeRows(
	ctx context.Context, rows [][]types.Value, c *builtin.Context, reports placement.Reports, index *table.Index,
	home clusterid.RegionID, hidesBounds bool,
) ([][]types.Value, error) {
	controller, relation := getController(c), index.Layout.Table
	ranges, err := controller.ListRanges(ctx, kvkey.AppendRoutingKey(nil, index.AppendPrefix(nil, home)))
	view, leaders := controller.Registry.Get(), map[clusterid.GroupID]clusterid.NodeID{}
	for _, listed := range ranges {
		group, target := view.Groups[listed.Group], types.Null
		if _, isKnown := leaders[group.ID]; !isKnown {
			leaders[group.ID] = reports.FindLeader(group.ID)
		}
		if move := view.FindMove(listed.Span); move != nil {
			target = newInteger(move.Target)
		}
		rows = append(rows, []types.Value{
			types.NewString(getResolver(c).Catalog.GetNamespace(relation.Namespace).Name),
			types.NewString(relation.Name),
			types.NewString(index.Name), types.NewString(view.GetRegionName(home)),
			formatBound(c, index, listed.Span.Start, hidesBounds), formatBound(c, index, listed.Span.End, hidesBounds),
			types.NewBool(listed.IsManual()),
			newInteger(group.ID), newNodeID(leaders[group.ID]), newNodeList(group.Voters),
			newNodeList(group.ReadReplicas), target, newNodeList(group.Standbys), newNodeList(group.Witnesses),
		})
	}
	return rows, err
}

// formatBound prints the values of a routing key, or returns NULL for either end of the keyspace.
func formatBound(c *builtin.Context, index *table.Index, routingKey []byte, isHidden bool) types.Value {
	remainder := routingKey[kvkey.KeyspacePrefixLength:]
	if len(remainder) == 0 || remainder[0] == 0xFF {
		return types.Null
	} else if isHidden {
		return types.NewString("<insufficient privilege>")
	}
	return types.NewString(index.FormatKeyValues(&c.Env, remainder))
}

func splitRange(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	routingKey, err := buildRoutingKey(c, arguments)
	if err != nil {
		return types.Null, err
	}
	return types.NewString(""), getController(c).SplitRange(c.Ctx, routingKey)
}

func moveRange(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	if err := checkSuperuser(c); err != nil {
		return types.Null, err
	}
	routingKey, err := buildRoutingKey(c, arguments)
	if err != nil {
		return types.Null, err
	}
	if kvkey.GetPartition(routingKey).Home == clusterid.GlobalHome {
		return types.Null, pgerror.Unsupported("moving a range of a global table")
	}
	target, err := getController(c).MoveRange(c.Ctx, routingKey)
	return newInteger(target), err
}

// buildRoutingKey encodes a table that the user owns, then its region if it is regional by row, then
// leading values of the rest of its primary key. The key separates no colocated rows.
func buildRoutingKey(c *builtin.Context, arguments []types.Value) ([]byte, error) {
	resolver, values := getResolver(c), arguments[1:]
	regions := resolver.Catalog.GetRegions(getController(c).Store.InitialRegions())
	relation := resolver.Catalog.GetTable(schema.OID(arguments[0].Int()))
	if relation == nil || relation.Kind != schema.TableKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, "only a table has ranges")
	}
	if err := resolver.Catalog.CheckOwner(resolver.User, relation); err != nil {
		return nil, err
	}
	layout := table.NewLayout(relation, regions)
	primary, home := layout.Primary(), layout.Homes[0]
	if layout.RegionOrdinal >= 0 {
		var exists bool
		home, exists = layout.FindHome(values[0].Text())
		if !exists {
			return nil, table.NewUnknownRegionError(values[0].Text(), regions)
		}
		values = values[1:]
	}
	if len(values) > len(primary.KeyColumns) {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, `too many values for the primary key of table "%s"`,
			relation.Name)
	}
	routingKey := kvkey.AppendRoutingKey(nil, primary.AppendPrefix(nil, home))
	for i, column := range primary.KeyColumns[:len(values)] {
		value, err := types.ParseText(&c.Env, column.Type, values[i].Text())
		if err != nil {
			return nil, err
		}
		routingKey = types.AppendKey(routingKey, value, column.Order)
	}
	return table.GetKeyspaces(resolver.Catalog, regions).AlignKey(routingKey), nil
}

// declareKeyFunction registers eval, which receives the arguments after the table as text. Their
// columns, and so their types, are not known until the table is.
func declareKeyFunction(signature string, eval builtin.EvalFunc) {
	builtin.Declare(signature, builtin.Function{Eval: eval, Specialize: func(resolved *builtin.Function) error {
		resolved.Eval = func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
			arguments = slices.Clone(arguments)
			for i := 1; i < len(arguments); i++ {
				arguments[i] = types.NewString(types.FormatText(&c.Env, resolved.Arguments[i], arguments[i]))
			}
			return eval(c, arguments)
		}
		return nil
	}})
}
