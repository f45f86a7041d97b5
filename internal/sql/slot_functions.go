package sql

import (
	"bytes"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/feed"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/types"
)

// slotFunction returns the rows of a function of slots, concatenated. It raises its errors.
type slotFunction func(s *Session, node *logical.Node, arguments []types.Value) []types.Value

func init() {
	for _, optional := range []string{"", ", bool", ", bool, bool"} {
		builtin.DefineSet("pg_create_logical_replication_slot(name, name"+optional+") table slot_name name lsn pg_lsn volatile irreversible",
			adaptSlotFunction(createLogicalSlot))
	}
	drop := adaptSlotFunction(func(s *Session, node *logical.Node, arguments []types.Value) []types.Value {
		pgerror.Raise(s.dropSlot(node, arguments[0].Text(), false))
		return nil
	})
	builtin.Define("pg_drop_replication_slot(name) void volatile irreversible", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		_, err := drop(c, arguments)
		return types.VoidValue, err
	})
	builtin.DefineSet("pg_replication_slot_advance(name, pg_lsn) table slot_name name end_lsn pg_lsn volatile irreversible",
		adaptSlotFunction(advanceSlot))
	for verb, consumes := range map[string]bool{"get": true, "peek": false} {
		for infix, dataType := range map[string]string{"": "text", "_binary": "bytea"} {
			for _, optional := range []string{"", ", text..."} {
				builtin.DefineSet(fmt.Sprintf("pg_logical_slot_%s%s_changes(name, pg_lsn, int4%s) table lsn pg_lsn xid xid data %s "+
					"volatile irreversible nonstrict", verb, infix, optional, dataType), adaptSlotFunction(newChangeFunction(consumes, infix != "")))
			}
		}
	}
	builtin.Define("pg_current_wal_lsn pg_current_wal_insert_lsn pg_current_wal_flush_lsn() pg_lsn volatile only_varies",
		func(c *builtin.Context, _ []types.Value) (_ types.Value, err error) {
			defer pgerror.RecoverRaised(&err)
			s := pgerror.Must(getSession(c))
			return pgerror.Must(s.waitForCurrentLSN(pgerror.Must(s.engine.getLogicalNode()))).ToValue(), nil
		})
	registerSlotView("pg_catalog.pg_replication_slots", "slot_name name, plugin name, slot_type text, datoid oid, database name, "+
		"temporary bool, active bool, active_pid int4, xmin xid, catalog_xmin xid, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, "+
		"wal_status text, safe_wal_size int8, two_phase bool", describeStandardSlot)
	registerSlotView("regionsql.replication_slots", "slot_name name, region text, shard text, confirmed_at timestamptz, "+
		"retained_bytes int8, quota_bytes int8, invalid_reason text", describeSlotScope)
	registerSlotView("pg_catalog.pg_stat_replication", "pid int4, usesysid oid, usename name, application_name text, "+
		"client_addr text, client_hostname text, client_port int4, backend_start timestamptz, backend_xmin xid, state text, "+
		"sent_lsn pg_lsn, write_lsn pg_lsn, flush_lsn pg_lsn, replay_lsn pg_lsn, write_lag interval, flush_lag interval, "+
		"replay_lag interval, sync_priority int4, sync_state text, reply_time timestamptz", describeSender)
}

func adaptSlotFunction(run slotFunction) func(*builtin.Context, []types.Value) ([]types.Value, error) {
	return func(c *builtin.Context, arguments []types.Value) (_ []types.Value, err error) {
		defer pgerror.RecoverRaised(&err)
		s := pgerror.Must(getSession(c))
		node := pgerror.Must(s.getSlotNode(s.settings.GetUser()))
		// No rollback undoes the call, so the statement must not run again.
		pgerror.Raise(s.execution.Txn.RequireSnapshot(c.Ctx, kv.FixedSnapshot))
		s.txn.Request.IsIrreversible = true
		return run(s, node, arguments), nil
	}
}

func createLogicalSlot(s *Session, node *logical.Node, arguments []types.Value) []types.Value {
	if len(arguments) > 3 && arguments[3].Bool() {
		pgerror.Raise(logical.ErrTwoPhase)
	}
	isTemporary := len(arguments) > 2 && arguments[2].Bool()
	snapshot := pgerror.Must(s.createSlot(node, arguments[0].Text(), arguments[1].Text(), isTemporary, kv.FixedSnapshot))
	defer snapshot.Rollback()
	return []types.Value{arguments[0], logical.GetEndLSN(snapshot.ReadTimestamp()).ToValue()}
}

func advanceSlot(s *Session, node *logical.Node, arguments []types.Value) (row []types.Value) {
	target := min(logical.LSN(arguments[1].LSN()), getCurrentLSN(node))
	pgerror.Raise(s.useSlot(node, arguments[0].Text(), func(hold *logical.Hold) error {
		if confirmed := hold.GetSlot().Feed.Confirmed; target.GetResolved() < confirmed {
			return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "cannot advance replication slot to %v, minimum is %v",
				target, logical.GetEndLSN(confirmed))
		}
		// No later commit may lie below the new position.
		if err := node.WaitUntilSettled(s.execution.Ctx, target.GetResolved()); err != nil {
			return err
		}
		row = []types.Value{arguments[0], logical.GetEndLSN(target.GetResolved()).ToValue()}
		return hold.Confirm(s.execution.Ctx, target.GetResolved())
	}))
	return row
}

func parsePluginOptions(arguments []types.Value) logical.Options {
	if len(arguments)%2 != 0 {
		pgerror.Raise(pgerror.New(pgerrcode.FeatureNotSupported, "array must have even number of elements"))
	}
	options := logical.Options{}
	for i := 0; i < len(arguments); i += 2 {
		if arguments[i].IsNull() || arguments[i+1].IsNull() {
			pgerror.Raise(pgerror.New(pgerrcode.FeatureNotSupported, "array must not contain nulls"))
		}
		options[arguments[i].Text()] = arguments[i+1].Text()
	}
	return options
}

func newChangeFunction(consumes, isBinary bool) slotFunction {
	const columnCount = 3
	return func(s *Session, node *logical.Node, arguments []types.Value) (values []types.Value) {
		name, end, maxRows := arguments[0], arguments[1], arguments[2]
		if name.IsNull() {
			pgerror.Raise(pgerror.New(pgerrcode.NullValueNotAllowedDataException, "slot name must not be null"))
		}
		config, ctx := s.newDecoderConfig(parsePluginOptions(arguments[3:])), s.execution.Ctx
		if config.Through = getCurrentLSN(node).GetResolved(); !end.IsNull() {
			config.Through = min(config.Through, logical.LSN(end.LSN()).GetResolved())
		}
		var meter memory.Meter
		config.Output = func(position logical.LSN, transactionID uint32, message []byte) error {
			values = append(values, position.ToValue(), types.NewInt(int64(transactionID)), types.NewBytes(bytes.Clone(message)))
			return meter.Add(types.MeasureValues(values[len(values)-columnCount:]))
		}
		pgerror.Raise(s.useSlot(node, name.Text(), func(hold *logical.Hold) error {
			if plugin := hold.GetSlot().Plugin; !isBinary && plugin != logical.TextPluginName {
				return pgerror.New(pgerrcode.FeatureNotSupported,
					`logical decoding output plugin "%s" produces binary output, but the function expects textual data`, plugin)
			}
			position, err := hold.Decode(ctx, config, s.settings.UnavailableTimeout, func() bool {
				return !maxRows.IsNull() && maxRows.Int() > 0 && int64(len(values)/columnCount) >= maxRows.Int()
			})
			if err != nil || !consumes {
				return err
			}
			return hold.Confirm(ctx, position)
		}))
		return values
	}
}

// slotDescription is what the views show of a slot. hold is nil if it is inactive.
type slotDescription struct {
	*logical.Slot
	hold  *logical.HoldStatus
	usage feed.Usage
}

// registerSlotView adds a view of the slots of the cluster. describe returns nil to omit one.
func registerSlotView(name, columns string, describe func(*Session, slotDescription) []types.Value) {
	registerView(name, columns, func(s *Session) (rows [][]types.Value) {
		if s.engine.logical == nil {
			return nil
		}
		node, ctx := pgerror.Must(s.engine.getLogicalNode()), s.execution.Ctx
		slots := pgerror.Must(node.ListSlots(ctx))
		if len(slots) == 0 {
			return nil
		}
		holds, usages := node.CollectHolds(ctx, slots), node.Feeds.CollectUsages(ctx)
		for _, slot := range slots {
			description := slotDescription{Slot: slot, usage: usages[slot.Feed.Name]}
			if hold, isActive := holds[slot.Holder]; isActive {
				description.hold = &hold
			}
			if row := describe(s, description); row != nil {
				rows = append(rows, row)
			}
		}
		return rows
	})
}

func newOptionalText(text string) types.Value {
	if text == "" {
		return types.Null
	}
	return types.NewString(text)
}

func getObjectName(s *Session, oid uint32) types.Value {
	if descriptor := s.getCatalog().GetDescriptor(oid); descriptor != nil {
		return types.NewString(descriptor.GetObject().Name)
	}
	return types.Null
}

func describeStandardSlot(s *Session, slot slotDescription) []types.Value {
	pid, confirmed := types.Null, logical.GetEndLSN(slot.Feed.Confirmed).ToValue()
	restart, status, freeBytes := confirmed, "reserved", types.Null
	if slot.hold != nil {
		pid = types.NewInt(int64(slot.hold.ProcessID))
	}
	if slot.Feed.InvalidReason != "" {
		restart, status = types.Null, "lost"
	} else if slot.usage.QuotaBytes > 0 {
		freeBytes = types.NewInt(int64(slot.usage.QuotaBytes) - int64(slot.usage.RetainedBytes))
	}
	if status != "lost" && slot.usage.NeedsAlert() {
		status = "extended"
	}
	return append(newTextRow(slot.Name, slot.Plugin, "logical"), types.NewInt(int64(slot.Database)), getObjectName(s, slot.Database),
		types.NewBool(slot.IsTemporary), types.NewBool(slot.hold != nil), pid, types.Null, types.Null, restart, confirmed,
		types.NewString(status), freeBytes, types.False)
}

func describeSlotScope(s *Session, slot slotDescription) []types.Value {
	var region, shard string
	if len(slot.Feed.Homes) > 0 {
		region = s.engine.logical.Feeds.Host.GetTopology().GetRegionName(slot.Feed.Homes[0])
	}
	if slot.Shard.Count > 0 {
		shard = fmt.Sprintf("%d/%d", slot.Shard.Index+1, slot.Shard.Count)
	}
	retained, quota := types.Null, types.Null // The nodes measure a new slot within a second.
	if slot.usage.QuotaBytes > 0 {
		retained, quota = types.NewInt(int64(slot.usage.RetainedBytes)), types.NewInt(int64(slot.usage.QuotaBytes))
	}
	return []types.Value{
		types.NewString(slot.Name), newOptionalText(region), newOptionalText(shard), types.NewTimestamp(slot.Feed.Confirmed.Time()),
		retained, quota, newOptionalText(slot.Feed.InvalidReason),
	}
}

func describeSender(s *Session, slot slotDescription) []types.Value {
	hold := slot.hold
	if hold == nil || !hold.IsStreaming {
		return nil
	}
	getLag := func(position logical.LSN, at time.Time) types.Value {
		if position == 0 {
			return types.Null
		}
		return types.NewInterval(types.Duration{Microseconds: max(at.Sub(position.GetResolved().Time()), 0).Microseconds()})
	}
	const catchUpLag = 10 * time.Second
	state := "streaming"
	if time.Since(hold.Sent.GetResolved().Time()) > catchUpLag {
		state = "catchup"
	}
	private := []types.Value{
		newOptionalText(hold.Address), types.Null, types.NewInt(int64(hold.Port)), types.NewTimestamp(hold.StartTime), types.Null,
		types.NewString(state), hold.Sent.ToValue(), hold.Written.ToValue(), hold.Flushed.ToValue(), hold.Applied.ToValue(),
		getLag(hold.Written, hold.ReplyTime), getLag(hold.Flushed, hold.ReplyTime), getLag(hold.Applied, hold.ReplyTime),
		types.NewInt(0), types.NewString("async"), types.NewTimestamp(hold.ReplyTime),
	}
	if !s.canInspect(hold.User) {
		clear(private)
	}
	return append([]types.Value{
		types.NewInt(int64(hold.ProcessID)), types.NewInt(int64(hold.User)), getObjectName(s, hold.User), types.NewString(hold.ApplicationName),
	}, private...)
}
