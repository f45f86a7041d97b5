package sql

import (
	"cmp"
	"hash/fnv"
	"net"
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
	"regionsql/internal/topology"
)

// This file runs the commands of the replication protocol, and holds a session's slots.

// replicationState is zero in a session that has used no slot.
type replicationState struct {
	// acceptsCommands is set by the startup parameter replication.
	acceptsCommands bool
	temporarySlots  map[string]*logical.Hold
	// withdrawSnapshot, unless nil, ends the export of CREATE_REPLICATION_SLOT, which lasts until the next command.
	withdrawSnapshot func()
}

func (r *replicationState) endSnapshotExport() {
	if r.withdrawSnapshot != nil {
		r.withdrawSnapshot()
		r.withdrawSnapshot = nil
	}
}

func (r *replicationState) close() {
	r.endSnapshotExport()
	for _, hold := range r.temporarySlots {
		hold.Release()
	}
}

// applyReplicationParameter handles the startup parameter replication.
func (s *Session) applyReplicationParameter(value string) error {
	switch isPhysical, isBoolean := types.ParseBool(value); {
	case value == "database" && !s.loginRole.Superuser && !s.loginRole.CanReplicate:
		return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser or replication role to start walsender")
	case value == "database":
		s.replication.acceptsCommands = true
	case !isBoolean:
		return pgerror.New(pgerrcode.InvalidParameterValue, `invalid value for parameter "replication": "%s"`, value)
	case isPhysical:
		return logical.ErrPhysicalReplication
	}
	return nil
}

// getLogicalNode returns an error in an engine without a cluster.
func (e *Engine) getLogicalNode() (*logical.Node, error) {
	if e.logical == nil {
		return nil, pgerror.Unsupported("logical replication without a cluster")
	}
	eventloop.Detach()
	return e.logical, nil
}

// getSlotNode is getLogicalNode for a role that may use slots.
func (s *Session) getSlotNode(user schema.OID) (*logical.Node, error) {
	if role := s.getCatalog().GetRole(user); role == nil || !role.Superuser && !role.CanReplicate {
		return nil, pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser or replication role to use replication slots")
	}
	return s.engine.getLogicalNode()
}

func (s *Session) describeClient() logical.ClientInfo {
	info := logical.ClientInfo{
		ProcessID: s.pid, User: s.loginRole.OID, ApplicationName: s.settings.GetText("application_name"), StartTime: s.startTime,
	}
	if address, isTCP := s.address.(*net.TCPAddr); isTCP {
		info.Address, info.Port = address.IP.String(), address.Port
	}
	return info
}

// runReplicationCommand runs text as a statement, so that it can be cancelled and shows in pg_stat_activity.
func (s *Session) runReplicationCommand(text string) error {
	if err := types.ValidateText(text); err != nil {
		return err
	}
	command, err := logical.ParseCommand(text)
	if err != nil {
		return err
	}
	p := &prepared{text: text, statement: &statement{utility: newUtility(command, (*Session).dispatchReplicationCommand)}}
	return s.runStep(&step{prepared: p, describesRows: true, isLast: true})
}

func (s *Session) dispatchReplicationCommand(_ *step, command logical.Command) (completion, error) {
	s.stopTimer() // As in PostgreSQL, statement_timeout does not apply.
	s.txn.Request.IsIrreversible = true
	if err := s.refreshCatalog(0); err != nil {
		return completion{}, err
	}
	node, err := s.getSlotNode(s.loginRole.OID)
	if err != nil {
		return completion{}, err
	}
	switch command.Name {
	case logical.IdentifySystem:
		err = s.identifySystem(node)
	case logical.CreateSlot:
		err = s.runCreateSlot(node, command)
	case logical.DropSlot:
		err = s.dropSlot(node, command.Slot, command.Waits)
	case logical.StartReplication:
		err = s.startReplication(node, command)
	}
	return newCompletion(command.Name), err
}

func (s *Session) writeOneRow(columns []exec.Column, row []types.Value) {
	s.client.WriteRowDescription(columns, nil)
	s.client.WriteRow(&s.execution.Env, columns, nil, row)
}

func (s *Session) identifySystem(node *logical.Node) error {
	position, err := s.waitForCurrentLSN(node)
	if err != nil {
		return err
	}
	hash := fnv.New64a()
	hash.Write([]byte(s.engine.config.ClusterID))
	columns := newTextColumns("systemid", "timeline", "xlogpos", "dbname")
	row := newTextRow(strconv.FormatUint(hash.Sum64()>>1, 10), "", position.String(), s.database.Name)
	columns[1].Type, row[1] = types.Int4, types.NewInt(1)
	s.writeOneRow(columns, row)
	return nil
}

// waitForCurrentLSN returns a position for the client: after every acknowledged commit, and before each that begins
// later. The calls of one statement outside routines share it, so that a query of many rows waits once.
func (s *Session) waitForCurrentLSN(node *logical.Node) (logical.LSN, error) {
	request := &s.txn.Request
	if request.SettledTimestamp == 0 || s.executor.Call.Activation != nil {
		timestamp := getCurrentLSN(node).GetResolved()
		if err := node.WaitUntilSettled(s.execution.Ctx, timestamp); err != nil {
			return 0, err
		}
		request.SettledTimestamp = timestamp
	}
	return logical.GetEndLSN(request.SettledTimestamp), nil
}

// getCurrentLSN returns a position after every commit that has been acknowledged. It lies in the future.
func getCurrentLSN(node *logical.Node) logical.LSN {
	clock := node.Feeds.Host.Clock
	return logical.GetEndLSN(max(clock.Now(), clock.GetUncertaintyLimit()))
}

func (s *Session) runCreateSlot(node *logical.Node, command logical.Command) error {
	switch isInBlock := s.txn.GetPhase() == sqltxn.Explicit; {
	case command.Snapshot == logical.ExportSnapshot && isInBlock:
		return pgerror.New(pgerrcode.ActiveSQLTransaction, "%s ... (SNAPSHOT 'export') must not be called inside a transaction", command.Name)
	case command.Snapshot == logical.UseSnapshot && (!isInBlock || s.txn.HasSnapshot()):
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"%s ... (SNAPSHOT 'use') must be called inside a transaction, before any query", command.Name)
	}
	requirement := kv.PinnedSnapshot
	if command.Snapshot == logical.NoSnapshot {
		requirement = kv.FixedSnapshot
	}
	snapshot, err := s.createSlot(node, command.Slot, command.Plugin, command.IsTemporary, requirement)
	if err != nil {
		return err
	}
	row := newTextRow(command.Slot, logical.GetEndLSN(snapshot.ReadTimestamp()).String(), "", command.Plugin)
	switch row[2] = types.Null; command.Snapshot {
	case logical.ExportSnapshot:
		name, withdraw := node.ExportSnapshot(logical.ExportedSnapshot{Timestamp: snapshot.ReadTimestamp(), Database: s.database.OID})
		row[2], s.replication.withdrawSnapshot = types.NewString(name), func() {
			withdraw()
			snapshot.Rollback()
		}
	case logical.UseSnapshot:
		s.txn.CallAtEnd(snapshot.Rollback)
		s.txn.UsesSlotSnapshot = true
		err = s.txn.ImportSnapshot(snapshot.ReadTimestamp())
	default:
		snapshot.Rollback()
	}
	s.writeOneRow(newTextColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"), row)
	return err
}

// createSlot returns the transaction at whose snapshot the slot starts, which the caller must roll back.
func (s *Session) createSlot(
	node *logical.Node, name, plugin string, isTemporary bool, requirement kv.SnapshotRequirement,
) (snapshot kv.Txn, err error) {
	slot := logical.Slot{
		Name: name, Feed: &feed.Feed{QuotaBytes: uint64(s.settings.SlotQuotaBytes)},
		SlotState: logical.SlotState{Plugin: plugin, Database: s.database.OID, IsTemporary: isTemporary},
	}
	slot.Shard.Index, slot.Shard.Count = s.settings.SlotShardIndex, s.settings.SlotShardCount
	if region := s.settings.GetText(settings.SlotRegion); region != "" {
		regions := s.getCatalog().GetRegions(s.engine.node.InitialRegions)
		home, exists := schema.FindRegion(regions, region)
		if !exists && region != topology.GlobalName {
			return nil, table.NewUnknownRegionError(region, regions)
		}
		slot.Feed.Homes = []clusterid.RegionID{home}
	}
	ctx := s.execution.Ctx
	if err := node.SetKeyEncodings(ctx, &slot, s.getCatalog()); err != nil {
		return nil, err
	}
	hold, err := node.CreateSlot(ctx, s.describeClient(), slot, func() (hlc.Timestamp, error) {
		snapshot = s.engine.config.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
		snapshot.BeginStatement(s.txn.NewStatementOptions(0))
		// A commit that begins after the slot's creation must lie above its start.
		if err := cmp.Or(snapshot.RequireSnapshot(ctx, kv.SettledSnapshot), snapshot.RequireSnapshot(ctx, requirement)); err != nil {
			return 0, err
		}
		return snapshot.ReadTimestamp(), nil
	})
	switch {
	case err != nil && snapshot != nil:
		snapshot.Rollback()
	case err != nil:
	case !isTemporary:
		hold.Release()
	case s.replication.temporarySlots == nil:
		s.replication.temporarySlots = map[string]*logical.Hold{name: hold}
	default:
		s.replication.temporarySlots[name] = hold
	}
	return snapshot, err
}

func (s *Session) dropSlot(node *logical.Node, name string, waits bool) error {
	if hold := s.replication.temporarySlots[name]; hold != nil {
		delete(s.replication.temporarySlots, name)
		return hold.Drop(s.execution.Ctx)
	}
	return node.DropSlot(s.execution.Ctx, name, waits)
}

// useSlot holds the slot name while use runs.
func (s *Session) useSlot(node *logical.Node, name string, use func(*logical.Hold) error) error {
	if hold := s.replication.temporarySlots[name]; hold != nil {
		return use(hold)
	}
	hold, err := node.AcquireSlot(s.execution.Ctx, s.describeClient(), name, s.database.OID)
	if err != nil {
		return err
	}
	defer hold.Release()
	return use(hold)
}

func (s *Session) newDecoderConfig(options logical.Options) logical.DecoderConfig {
	return logical.DecoderConfig{
		Options: options, Environment: s.executor.NewEnvironment(""), Context: s.execution,
		InitialRegions: s.engine.node.InitialRegions, CreateTemporaryFile: s.engine.config.CreateTemporaryFile,
	}
}

func (s *Session) startReplication(node *logical.Node, command logical.Command) error {
	if s.txn.GetPhase() == sqltxn.Explicit {
		return pgerror.New(pgerrcode.ActiveSQLTransaction, "%s cannot run inside a transaction block", command.Name)
	}
	config := s.newDecoderConfig(command.Options)
	config.Start = command.Start
	err := s.useSlot(node, command.Slot, func(hold *logical.Hold) error {
		return hold.Send(s.execution.Ctx, replicationClient{s.client, &s.activity}, config, s.settings.SenderTimeout)
	})
	if err == nil {
		s.client.FinishCopyOut()
		s.client.WriteCommandTag("COPY", 0)
	}
	return err
}

// replicationClient implements logical.Connection.
type replicationClient struct {
	Client
	*activity
}

func (c replicationClient) GetPendingTermination() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.idleTermination
}

func (e *Engine) enableLogicalReplication() {
	e.logical = logical.NewNode(logical.Config{Feeds: e.config.Feeds, Catalogs: &e.node.Catalogs, ReadCatalog: e.node.ReadCatalog})
	e.background.Go(func() { e.config.Jobs.RunPeriodicTask("the search for orphaned slots", e.logical.DropOrphanedSlots) })
	e.background.Go(func() {
		e.config.Jobs.RunPeriodicTask("the search for recorded databases", e.logical.UpdateRecordedDatabases)
	})
}
