package sql

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/backup"
)

// isBackupCopy reports whether node copies regionsql.backup, which stands for the whole cluster.
func isBackupCopy(node *pg_query.CopyStmt) bool {
	return node.Relation.GetSchemaname() == "regionsql" && node.Relation.GetRelname() == "backup"
}

func (s *Session) runBackupCopy(st *step, node *pg_query.CopyStmt) (completion, error) {
	if err := checkCopySupported(node); err != nil {
		return completion{}, err
	}
	switch {
	case len(node.Attlist) > 0 || len(node.Options) > 0:
		return completion{}, pgerror.Unsupported("COPY regionsql.backup with columns or options")
	case !st.isAlone:
		return completion{}, pgerror.New(pgerrcode.ActiveSQLTransaction, "COPY regionsql.backup cannot run inside a transaction block")
	case node.IsFrom:
		return s.runRestore(st)
	}
	return newCompletion("COPY"), s.runBackup()
}

func (s *Session) checkBackupPrivilege() error {
	if !s.isSuperuser() {
		return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser to back up or restore a cluster")
	}
	return nil
}

func (s *Session) runBackup() error {
	if err := cmp.Or(s.beginStatement(kv.TxnOptions{ReadOnly: true}, false, 0), s.checkBackupPrivilege()); err != nil {
		return err
	}
	config := &s.engine.config
	s.client.StartCopyOut(true, 0)
	s.usedObjects.AddAll()
	err := backup.Export(s.execution.Ctx, s.execution.Txn, s.catalog, s.execution.Regions, config.Version, copyDataWriter{s.client})
	if err == nil {
		s.client.FinishCopyOut()
	}
	return err
}

// copyDataWriter sends each write to the client as one CopyData message.
type copyDataWriter struct{ client Client }

func (w copyDataWriter) Write(data []byte) (int, error) {
	w.client.WriteCopyData(data)
	return len(data), w.client.Flush()
}

func (s *Session) runRestore(st *step) (completion, error) {
	if err := cmp.Or(s.checkWritable("COPY FROM"), s.refreshCatalog(0), s.checkBackupPrivilege()); err != nil {
		return completion{}, err
	}
	st.isIrreversible = true
	input, err := s.client.StartCopyIn(true, 0)
	if err != nil {
		return completion{}, err
	}
	rowCount, err := backup.Restore(s.execution.Ctx, s.engine.config.Store, input)
	s.engine.config.Logger.Info("restore ended", "user", s.loginRole.Name, "rows", rowCount, "sqlstate", pgerror.GetCode(err))
	return completion{command: "COPY", rowCount: rowCount}, err
}
