package sql

import (
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
)

// tableLockSet collects the table locks that PostgreSQL takes for a statement.
type tableLockSet struct {
	catalog *schema.Catalog
	locks   []sessionlock.Lock
	// writes holds the commands that addWrite has followed for each table.
	writes map[schema.OID]schema.Privileges
}

func (s *Session) newTableLockSet() *tableLockSet {
	return &tableLockSet{catalog: s.catalog, writes: map[schema.OID]schema.Privileges{}}
}

func (l *tableLockSet) addLock(relation schema.OID, mode sessionlock.Mode) {
	if lock := sessionlock.NewTableLock(relation, mode); !slices.Contains(l.locks, lock) {
		l.locks = append(l.locks, lock)
	}
}

// addWrite adds the locks of command, which is Insert, Update or Delete, with those of its foreign-key
// checks and referential actions.
func (l *tableLockSet) addWrite(relation *schema.Table, command schema.Privileges) {
	if l.writes[relation.OID]&command != 0 {
		return
	}
	l.writes[relation.OID] |= command
	l.addLock(relation.OID, sessionlock.RowExclusive)
	if command != schema.Delete {
		for _, key := range relation.ListEnforcedForeignKeys() {
			l.addLock(key.Parent, sessionlock.RowShare)
		}
	}
	if command == schema.Insert {
		return
	}
	for _, reference := range l.catalog.ListReferences(relation.OID) {
		action := reference.ForeignKey.OnUpdate
		if command == schema.Delete {
			action = reference.ForeignKey.OnDelete
		} else if reference.ForeignKey.SharesRegion() {
			action = schema.Cascade // The children move with their parent.
		}
		switch action {
		case schema.Cascade:
			l.addWrite(reference.Child, command)
		case schema.SetNull, schema.SetDefault:
			l.addWrite(reference.Child, schema.Update)
		default:
			l.addLock(reference.Child.OID, sessionlock.RowShare)
		}
	}
}

func (s *Session) listPlanLocks(compiled *exec.Statement) []sessionlock.Lock {
	set := s.newTableLockSet()
	for _, access := range compiled.Accesses {
		switch command := schema.ParsePrivilege(access.Privilege); {
		case command == schema.Select:
		case len(compiled.Mutations) == 0 && compiled.Command == "SELECT":
			set.addLock(access.Table.OID, sessionlock.RowShare)
		default:
			set.addWrite(access.Table, command)
		}
	}
	// Any other mode implies ACCESS SHARE.
	for _, access := range compiled.Accesses {
		lock := sessionlock.NewTableLock(access.Table.OID, sessionlock.AccessShare)
		if !slices.ContainsFunc(set.locks, func(other sessionlock.Lock) bool { return other.ID == lock.ID }) {
			set.locks = append(set.locks, lock)
		}
	}
	return set.locks
}

// listChangeLocks returns the locks on the relations that the schema change statement alters or drops.
func (s *Session) listChangeLocks(statement *pg_query.Node, relations []schema.OID) []sessionlock.Lock {
	mode := sessionlock.AccessExclusive
	switch statement.Node.(type) {
	case *pg_query.Node_GrantStmt:
		return nil
	case *pg_query.Node_CommentStmt:
		mode = sessionlock.ShareUpdateExclusive
	case *pg_query.Node_IndexStmt:
		mode = sessionlock.Share
		if statement.GetIndexStmt().Concurrent {
			mode = sessionlock.ShareUpdateExclusive
		}
	}
	set := s.newTableLockSet()
	for _, relation := range relations {
		set.addLock(relation, mode)
	}
	return set.locks
}

// runJobTransaction implements ddl.Request.RunWithTableLocks. It waits between the calls of run, whose transaction
// locks the catalog, because the holder of a table lock may need that.
func (s *Session) runJobTransaction(statement *pg_query.Node, run func(ddl.TableLocker) error) error {
	defer s.locks.ReleaseAfter(s.locks.CountTransactionLocks())
	ctx := s.execution.Ctx
	var requested sessionlock.Lock
	for {
		err := run(func(txn kv.Txn, relations []schema.OID) error {
			for _, requested = range s.listChangeLocks(statement, relations) {
				if _, err := s.locks.UseTable(ctx, requested, s.getLockOptions(true)); err != nil {
					return err
				}
			}
			return s.locks.CheckBeforeCommit(ctx, txn, s.getStatementOptions(0))
		})
		if !errors.Is(err, sessionlock.ErrNotAvailable) {
			return err
		}
		if _, err := s.locks.UseTable(ctx, requested, s.getLockOptions(false)); err != nil {
			return err
		}
	}
}

// useTables waits for every LOCK TABLE that conflicts with locks. After a wait the statement restarts, so
// that it sees what the locker committed.
func (s *Session) useTables(locks []sessionlock.Lock) error {
	s.recordUsedTables(locks)
	// The gateway holds the locks of a forwarded statement. A bounded-stale one must not need the global log.
	if s.proxy != nil || s.transaction.statementOptions.MaxStaleness > 0 {
		return nil
	}
	for _, lock := range locks {
		hasWaited, err := s.locks.UseTable(s.execution.Ctx, lock, s.getLockOptions(false))
		if err != nil {
			return err
		} else if hasWaited && !s.isDumping() {
			s.transaction.isSnapshotOutdated = true
			return kv.ErrRestartStatement
		}
	}
	return nil
}

func (s *Session) runLock(st *step, node *pg_query.LockStmt) (completion, error) {
	if st.isSingleStatement {
		return completion{}, newNoBlockError("LOCK TABLE")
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
	initialCount := s.locks.CountTransactionLocks()
	var lockedOID schema.OID
	for {
		relation, err := s.resolveTable(name)
		if err != nil {
			return err
		} else if relation.Kind == schema.SequenceKind {
			return pgerror.New(pgerrcode.WrongObjectType, `cannot lock relation "%s"`, relation.Name)
		}
		if relation.OID != lockedOID {
			s.locks.ReleaseAfter(initialCount)
			lockedOID = relation.OID
		}
		previousCount := s.locks.CountTransactionLocks()
		err = s.lockRelation(relation, s.settings.GetUser(), node, map[schema.OID]bool{})
		if err != nil || s.locks.CountTransactionLocks() == previousCount {
			return err
		}
		if err := s.refreshCatalog(0); err != nil {
			return err
		}
	}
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
	if err := s.catalog.CheckPrivilege(role, relation, privileges); err != nil {
		return err
	}
	if isVisited[relation.OID] {
		return nil
	}
	isVisited[relation.OID] = true
	s.usedObjects.Add(relation.OID)
	err := s.acquireTableLock(sessionlock.NewTableLock(relation.OID, mode), s.getLockOptions(node.Nowait))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return pgerror.New(pgerrcode.LockNotAvailable, `could not obtain lock on relation "%s"`, relation.Name)
	} else if err != nil || relation.Kind != schema.ViewKind {
		return err
	}
	for _, oid := range relation.Dependencies {
		if source := s.catalog.GetTable(oid); source != nil && source.Kind != schema.SequenceKind {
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
		mayFollowHolder, err = s.locks.UseTable(s.execution.Ctx, lock, options)
	} else {
		err = s.locks.LockTable(s.execution.Ctx, lock, options)
	}
	if err == nil && mayFollowHolder && !s.isDumping() {
		s.transaction.isSnapshotOutdated = true
	}
	return err
}
