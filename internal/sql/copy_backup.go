package sql

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/table"
)

// isBackupCopy reports whether node copies regionsql.backup, which stands for the whole cluster, or sends a request.
func isBackupCopy(node *pg_query.CopyStmt) bool {
	name := node.Relation.GetRelname()
	return node.Relation.GetSchemaname() == "regionsql" && (name == "backup" || name == "backup_request" && node.IsFrom)
}

func (s *Session) runBackupCopy(st *step, node *pg_query.CopyStmt) (completion, error) {
	if err := checkCopySupported(node); err != nil {
		return completion{}, err
	}
	switch {
	case len(node.Attlist) > 0 || node.IsFrom && len(node.Options) > 0:
		return completion{}, pgerror.Unsupported("COPY regionsql.backup with columns or options")
	case !s.txn.Request.IsSingleStatement:
		return completion{}, pgerror.New(pgerrcode.ActiveSQLTransaction,
			"COPY regionsql.backup cannot run inside a transaction block")
	case node.IsFrom:
		return s.runBackupInput(node.Relation.Relname == "backup_request")
	}
	return newCompletion("COPY"), s.runBackup(node.Options)
}

func (s *Session) checkBackupPrivilege() error {
	if !s.isSuperuser() {
		return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser to back up or restore a cluster")
	}
	return nil
}

// parseExcludedRegions accepts any number of options exclude_region.
func (s *Session) parseExcludedRegions(options []*pg_query.Node) (names []string, err error) {
	for _, item := range options {
		option := item.GetDefElem()
		if option.Defname != "exclude_region" {
			return nil, pgerror.Unsupported(`COPY regionsql.backup with the option "%s"`, option.Defname)
		}
		name := option.Arg.GetString_().GetSval()
		if _, exists := schema.FindRegion(s.execution.Regions, name); !exists {
			return nil, table.NewUnknownRegionError(name, s.execution.Regions)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (s *Session) runBackup(options []*pg_query.Node) error {
	start := sqltxn.StatementStart{Txn: kv.TxnOptions{ReadOnly: true}}
	if err := cmp.Or(s.beginStatement(start), s.checkBackupPrivilege()); err != nil {
		return err
	}
	excluded, err := s.parseExcludedRegions(options)
	if err != nil {
		return err
	}
	// The server can retry only before the first output.
	if err := s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.PinnedSnapshot); err != nil {
		return err
	}
	manifest, err := s.engine.backups.PrepareExport(s.execution.Ctx, s.execution.Txn, s.getCatalog(), excluded)
	if err != nil {
		return err
	}
	s.client.StartCopyOut(true, 0)
	s.txn.Schema.RecordUseOfAll()
	// An outdated index is exported as it is, and upgraded after the restore.
	s.txn.Schema.AllowOutdatedIndexes()
	err = backup.Export(s.execution.Ctx, s.execution.Txn, manifest, copyDataWriter{s.client})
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

// runBackupInput reads a backup to restore, or else a request.
func (s *Session) runBackupInput(isRequest bool) (completion, error) {
	if err := s.txn.CheckWritable("COPY FROM"); err != nil {
		return completion{}, err
	}
	if err := s.refreshCatalog(0); err != nil {
		return completion{}, err
	}
	if err := s.checkBackupPrivilege(); err != nil {
		return completion{}, err
	}
	s.txn.Request.IsIrreversible = true
	input, err := s.client.StartCopyIn(true, 0)
	if err != nil {
		return completion{}, err
	}
	if isRequest {
		return newCompletion("COPY"), s.engine.backups.ServeRequest(s.execution.Ctx, input, s.reportLine)
	}
	rowCount, err := s.engine.backups.RestoreStream(s.execution.Ctx, input, func(line string) {
		s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning, "%s", line))
	})
	s.engine.config.Logger.Info("restore ended", "user", s.loginRole.Name, "rows", rowCount,
		"sqlstate", pgerror.GetCode(err))
	return completion{command: "COPY", rowCount: rowCount}, err
}
