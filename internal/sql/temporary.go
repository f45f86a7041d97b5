package sql

import (
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
)

// This file has a session's part of temporary tables. temporary_cleanup.go has the node's.

var (
	errTemporaryNamespaceLost = pgerror.New(pgerrcode.AdminShutdown, "terminating connection because its temporary schema has been dropped")
	discardTemporary          = &pg_query.Node{Node: &pg_query.Node_DiscardStmt{
		DiscardStmt: &pg_query.DiscardStmt{Target: pg_query.DiscardMode_DISCARD_TEMP},
	}}
)

// temporaryState is reset together with schema.Resolver.TemporaryNamespace.
type temporaryState struct {
	// isCommitted is set once a transaction that has created the namespace has committed.
	isCommitted bool
	// relations are the session's in listedCatalog.
	relations     []*schema.Table
	listedCatalog *schema.Catalog
}

// reserveTemporaryNamespace implements ddl.Request.ReserveTemporaryNamespace. A rollback does not release the name.
func (s *Session) reserveTemporaryNamespace() (string, error) {
	resolver := &s.txn.Schema.Resolver
	if err := s.execution.CheckUnrestricted("create temporary table"); err != nil {
		return "", err
	} else if resolver.TemporaryNamespace == "" {
		resolver.TemporaryNamespace = s.engine.temporaryNamespaces.reserveName()
		s.execution.SettingsVersion++
	}
	return resolver.TemporaryNamespace, nil
}

// dropTemporaryNamespace runs for DISCARD ALL, which no rollback undoes. After an error the node's cleanup takes over.
func (s *Session) dropTemporaryNamespace() error {
	if !s.executor.UsesTemporaryNamespace() {
		return nil
	}
	err := s.engine.schemaChanges.DropTemporaryNamespaces(s.execution.Ctx, s.txn.Schema.Resolver.TemporaryNamespace)
	s.releaseTemporaryNamespace(err != nil)
	return err
}

func (s *Session) releaseTemporaryNamespace(needsCleanup bool) {
	if resolver := &s.txn.Schema.Resolver; resolver.TemporaryNamespace != "" {
		s.engine.temporaryNamespaces.releaseName(resolver.TemporaryNamespace, needsCleanup)
		resolver.TemporaryNamespace, s.temporary = "", temporaryState{}
		s.execution.SettingsVersion++
	}
}

func (s *Session) hasTemporaryNamespace(catalog *schema.Catalog) bool {
	return catalog.FindNamespace(s.database.OID, s.txn.Schema.Resolver.TemporaryNamespace) != nil
}

// CheckLogin implements sqltxn.Client. It also ends a session whose temporary namespace another node has dropped,
// because the names of its tables could then resolve to permanent ones.
func (c connection) CheckLogin(catalog *schema.Catalog, staleness time.Duration) error {
	if s := c.Session; s.executor.UsesTemporaryNamespace() {
		if s.hasTemporaryNamespace(catalog) {
			s.temporary.isCommitted = s.temporary.isCommitted || !s.txn.Schema.HasOwnChanges()
		} else if s.temporary.isCommitted {
			return s.reportMissingNamespace()
		}
	}
	return c.loginCheck.CheckLogin(catalog, staleness)
}

func (s *Session) reportMissingNamespace() error {
	latest, err := s.txn.Schema.ReadLatestCatalog(0)
	if err != nil {
		return err
	} else if s.hasTemporaryNamespace(latest) {
		return pgerror.Unsupported("a snapshot that is older than the session's first temporary table")
	}
	s.Terminate(errTemporaryNamespaceLost)
	return s.GetTermination()
}

func (s *Session) listTemporaryRelations() []*schema.Table {
	if t := &s.temporary; t.listedCatalog != s.getCatalog() {
		t.relations, t.listedCatalog = s.txn.Schema.Resolver.ListTemporaryRelations(), s.getCatalog()
	}
	return s.temporary.relations
}

// CommitWithActions implements executor.Connection.
func (c connection) CommitWithActions() error {
	s := c.Session
	if s.txn.MayHaveWritten() {
		if err := s.runCommitActions(); err != nil {
			return err
		}
	}
	createsNamespace := s.txn.Schema.HasOwnChanges() && s.hasTemporaryNamespace(s.getCatalog())
	err := s.txn.CommitTxn()
	s.temporary.isCommitted = s.temporary.isCommitted || createsNamespace && err == nil
	return err
}

// runCommitActions applies ON COMMIT DELETE ROWS and ON COMMIT DROP within the transaction.
func (s *Session) runCommitActions() error {
	view := &s.txn.Schema
	if view.HasOwnChanges() {
		if err := s.txn.RefreshCatalog(0); err != nil {
			return err
		}
	}
	dropsRelations := false
	for _, relation := range s.listTemporaryRelations() {
		dropsRelations = dropsRelations || relation.OnCommit == schema.DropRelation
		if relation.OnCommit != schema.DeleteRows || !view.HasOwnChanges() && !view.HasUsed(relation.OID) {
			continue
		}
		err := s.txn.RunSilentStatement(sqltxn.StatementStart{MayWrite: true}, func() error {
			return dml.DeleteAllRows(s.executor.NewEnvironment(""), s.execution, relation)
		})
		if err != nil {
			return err
		}
	}
	if !dropsRelations {
		return nil
	}
	return s.dropTemporaryRelations(true)
}

func (s *Session) dropTemporaryRelations(isCommitAction bool) error {
	return s.txn.RunSilentStatement(sqltxn.StatementStart{MayWrite: true, IsSchemaChange: true}, func() error {
		_, err := s.executeChange(&ddl.Request{
			Context: s.execution, Environment: s.executor.NewEnvironment(""), Statement: discardTemporary, IsCommitAction: isCommitAction,
		})
		return err
	})
}

// discardTemporaryObjects runs DISCARD TEMP.
func (s *Session) discardTemporaryObjects() error {
	s.settings.SetTemporaryRoutines(nil)
	if !s.executor.UsesTemporaryNamespace() {
		return nil
	} else if err := s.refreshCatalog(0); err != nil || len(s.listTemporaryRelations()) == 0 {
		return err
	} else if err := s.txn.CheckWritable("DISCARD TEMP"); err != nil {
		return err
	} else if err := s.beginStatement(sqltxn.StatementStart{MayWrite: true, IsSchemaChange: true}); err != nil {
		return err
	} else if err := s.dropTemporaryRelations(false); err != nil {
		return err
	}
	return s.refreshPortalCatalog()
}
