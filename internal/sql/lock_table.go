package sql

import (
	"errors"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/sqltxn"
)

func (s *Session) runLock(st *step, node *pg_query.LockStmt) (completion, error) {
	if s.txn.Request.IsSingleStatement {
		return completion{}, sqltxn.NewNoBlockError("LOCK TABLE")
	}
	if err := s.refreshCatalog(0); err != nil {
		return completion{}, err
	}
	for _, name := range node.Relations {
		if err := s.lockNamedRelation(name.GetRangeVar(), node); err != nil {
			return completion{}, err
		}
	}
	return newCompletion("LOCK TABLE"), nil
}

// lockNamedRelation resolves name again after each new lock, whose previous holder may have replaced the relation.
func (s *Session) lockNamedRelation(name *pg_query.RangeVar, node *pg_query.LockStmt) error {
	initialCount := s.locks.holder.CountTransactionLocks()
	var lockedOID schema.OID
	for {
		relation, err := s.resolveTable(name)
		if err != nil {
			return err
		} else if !isLockable(relation) {
			return pgerror.New(pgerrcode.WrongObjectType, `cannot lock relation "%s"`, relation.Name)
		}
		if relation.OID != lockedOID {
			s.locks.holder.ReleaseAfter(initialCount)
			lockedOID = relation.OID
		}
		previousCount := s.locks.holder.CountTransactionLocks()
		err = s.lockRelation(relation, s.settings.GetUser(), node, map[schema.OID]bool{})
		for _, partition := range s.getCatalog().ListDescendants(relation) {
			if err == nil && name.Inh {
				err = s.lockRelation(partition, partition.Owner, node, map[schema.OID]bool{})
			}
		}
		if err != nil || s.locks.holder.CountTransactionLocks() == previousCount {
			return err
		}
		if err := s.refreshCatalog(0); err != nil {
			return err
		}
	}
}

func isLockable(relation *schema.Table) bool {
	return relation.GetSQLKind() == schema.TableKind || relation.Kind == schema.ViewKind
}

// lockRelation locks relation with the privileges of role, and for a view also the relations that it reads.
func (s *Session) lockRelation(relation *schema.Table, role schema.OID, node *pg_query.LockStmt,
	isVisited map[schema.OID]bool) error {
	mode := sessionlock.ModesByStrength[node.Mode-1]
	privileges := schema.Update | schema.Delete | schema.Truncate
	switch mode {
	case sessionlock.AccessShare:
		privileges |= schema.Select
	case sessionlock.RowExclusive:
		privileges |= schema.Insert
	}
	if err := s.getCatalog().CheckPrivilege(role, relation, privileges); err != nil {
		return err
	}
	if isVisited[relation.OID] {
		return nil
	}
	isVisited[relation.OID] = true
	s.txn.Schema.RecordUse(relation.OID)
	err := s.acquireTableLock(sessionlock.NewTableLock(relation.OID, mode), s.txn.NewLockOptions(node.Nowait))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return pgerror.New(pgerrcode.LockNotAvailable, `could not obtain lock on relation "%s"`, relation.Name)
	} else if err != nil || relation.Kind != schema.ViewKind {
		return err
	}
	for _, oid := range relation.Dependencies {
		if source := s.getCatalog().GetTable(oid); source != nil && isLockable(source) {
			if err := s.lockRelation(source, relation.Owner, node, isVisited); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Session) acquireTableLock(lock sessionlock.Lock, options sessionlock.Options) (err error) {
	mayFollowHolder := true
	if lock.Mode.IsWeak() {
		mayFollowHolder, err = s.locks.holder.UseTable(s.execution.Ctx, lock, options)
	} else {
		err = s.locks.holder.LockTable(s.execution.Ctx, lock, options)
	}
	if err == nil && mayFollowHolder && !s.txn.IsDumping() {
		s.txn.MarkSnapshotOutdated()
	}
	return err
}
