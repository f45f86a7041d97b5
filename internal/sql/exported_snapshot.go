package sql

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

func init() { builtin.Define("pg_export_snapshot() text volatile", exportSnapshot) }

func exportSnapshot(c *builtin.Context, _ []types.Value) (_ types.Value, err error) {
	defer pgerror.RecoverRaised(&err)
	s := pgerror.Must(getSession(c))
	node, txn := pgerror.Must(s.engine.getLogicalNode()), s.execution.Txn
	if s.txn.CountSavepoints() > 0 {
		return types.Null, pgerror.New(pgerrcode.ActiveSQLTransaction, "cannot export a snapshot from a subtransaction")
	}
	pgerror.Raise(txn.RequireSnapshot(c.Ctx, kv.SettledSnapshot))
	s.txn.KeepSnapshot()
	// A row lock would move the transaction's own snapshot, and with it the pin.
	exported := logical.ExportedSnapshot{Timestamp: txn.ReadTimestamp(), Database: s.database.OID}
	pgerror.Raise(s.pinUntilEnd(exported))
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
