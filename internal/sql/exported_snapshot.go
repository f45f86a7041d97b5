package sql

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

func init() { builtin.Define("pg_export_snapshot() text volatile irreversible", exportSnapshot) }

// A transaction may export uncheckedExportCount snapshots on a node without memory, and maxExportCount in all.
const uncheckedExportCount, maxExportCount = 4, 100_000

// snapshotExports describes those of the current transaction.
type snapshotExports struct {
	count int
	// lastPinned is the timestamp of the last one. Exports of one timestamp share a pin.
	lastPinned hlc.Timestamp
}

// countExport returns an error unless the transaction may export another snapshot.
func (s *Session) countExport() error {
	switch count := s.exports.count; {
	case count == 0:
		s.txn.CallAtEnd(func() { s.exports = snapshotExports{} })
	case count == maxExportCount:
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a transaction may export at most %d snapshots", maxExportCount)
	case count >= uncheckedExportCount:
		if err := memory.Check(); err != nil {
			return err
		}
	}
	s.exports.count++
	return nil
}

func exportSnapshot(c *builtin.Context, _ []types.Value) (_ types.Value, err error) {
	defer pgerror.RecoverRaised(&err)
	s := pgerror.Must(getSession(c))
	node, txn := pgerror.Must(s.engine.getLogicalNode()), s.execution.Txn
	if s.txn.CountSavepoints() > 0 {
		return types.Null, pgerror.New(pgerrcode.ActiveSQLTransaction, "cannot export a snapshot from a subtransaction")
	}
	pgerror.Raise(s.countExport())
	pgerror.Raise(txn.RequireSnapshot(c.Ctx, kv.SettledSnapshot))
	s.txn.KeepSnapshot()
	// A row lock would move the transaction's own snapshot, and with it the pin.
	exported := logical.ExportedSnapshot{Timestamp: txn.ReadTimestamp(), Database: s.database.OID}
	if exported.Timestamp != s.exports.lastPinned {
		pgerror.Raise(s.pinUntilEnd(exported))
		s.exports.lastPinned = exported.Timestamp
	}
	s.txn.Request.IsIrreversible = true
	name, withdraw := node.ExportSnapshot(exported)
	s.txn.CallAtEnd(withdraw)
	return types.NewString(name), nil
}

// pinUntilEnd keeps snapshot readable until the transaction ends, if it is now.
func (s *Session) pinUntilEnd(snapshot logical.ExportedSnapshot) error {
	keeper := s.engine.config.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true, Snapshot: snapshot.Timestamp})
	s.txn.CallAtEnd(keeper.Rollback)
	keeper.BeginStatement(s.txn.NewStatementOptions(0))
	_, err := keeper.GetSchemaVersion(s.execution.Ctx)
	return err
}

// importSnapshot implements SET TRANSACTION SNAPSHOT.
func (s *Session) importSnapshot(name string) (err error) {
	defer pgerror.RecoverRaised(&err)
	if s.txn.GetPhase() != sqltxn.Explicit || s.txn.HasSnapshot() || s.txn.CountSavepoints() > 0 {
		return pgerror.New(pgerrcode.ActiveSQLTransaction, "SET TRANSACTION SNAPSHOT must be called in a transaction block, before any query")
	}
	snapshot := pgerror.Must(pgerror.Must(s.engine.getLogicalNode()).FindSnapshot(s.execution.Ctx, name))
	if snapshot.Database != s.database.OID {
		return pgerror.Unsupported("importing a snapshot from a different database")
	}
	// The exporter may end as soon as this statement has.
	pgerror.Raise(s.pinUntilEnd(snapshot))
	pgerror.Raise(s.engine.logical.WaitForPin(s.execution.Ctx, snapshot))
	return s.txn.ImportSnapshot(snapshot.Timestamp)
}
