package sqltxn

import (
	"context"
	"errors"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
)

// LockHolder holds the table locks and advisory locks of a transaction. *sessionlock.Holder documents its methods.
type LockHolder interface {
	UseTable(ctx context.Context, lock sessionlock.Lock, options sessionlock.Options) (hasWaited bool, err error)
	CheckBeforeCommit(ctx context.Context, txn kv.Txn, options kv.StatementOptions) error
	HasGrants() bool
	CountTransactionLocks() int
	ReleaseAfter(keptCount int)
	ReleaseTableUsesAfter(keptCount int)
	ReleaseRetainedLocks()
}

// NoLocks is the LockHolder of a job's batch, which only its snapshot and the schema version protect.
type NoLocks struct{}

func (NoLocks) UseTable(context.Context, sessionlock.Lock, sessionlock.Options) (bool, error) {
	return false, nil
}
func (NoLocks) CheckBeforeCommit(context.Context, kv.Txn, kv.StatementOptions) error { return nil }
func (NoLocks) HasGrants() bool                                                      { return false }
func (NoLocks) CountTransactionLocks() int                                           { return 0 }
func (NoLocks) ReleaseAfter(int)                                                     {}
func (NoLocks) ReleaseTableUsesAfter(int)                                            {}
func (NoLocks) ReleaseRetainedLocks()                                                {}

// NewLockOptions returns how the running statement waits for a table or advisory lock.
func (t *Transaction) NewLockOptions(noWait bool) sessionlock.Options {
	options := sessionlock.Options{StatementOptions: t.NewStatementOptions(0), NoWait: noWait}
	if t.deadlocks.count > 0 {
		options.FirstStart = t.deadlocks.firstStart
	}
	return options
}

// tableLockSet collects the table locks that PostgreSQL takes for a statement.
type tableLockSet struct {
	catalog *schema.Catalog
	locks   []sessionlock.Lock
	// writes holds the commands that addWrite has followed for each table.
	writes map[schema.OID]schema.Privileges
}

func newTableLockSet(catalog *schema.Catalog) *tableLockSet {
	return &tableLockSet{catalog: catalog, writes: map[schema.OID]schema.Privileges{}}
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
	for _, reference := range l.catalog.ListReferences(relation.OID) {
		if command == schema.Insert {
			if reference.ForeignKey.SharedRegion.MayHaveOrphans {
				l.addWrite(reference.Child, schema.Update)
			}
			continue
		}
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

// ListInsertLocks returns the locks of an insert into relation.
func ListInsertLocks(catalog *schema.Catalog, relation *schema.Table) []sessionlock.Lock {
	set := newTableLockSet(catalog)
	for _, target := range append(catalog.ListDescendants(relation), relation) {
		set.addWrite(target, schema.Insert)
	}
	return set.locks
}

// ListPlanLocks returns the locks of compiled.
func ListPlanLocks(catalog *schema.Catalog, compiled *exec.Statement) []sessionlock.Lock {
	set := newTableLockSet(catalog)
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
func listChangeLocks(statement *pg_query.Node, relations []schema.OID) []sessionlock.Lock {
	mode := sessionlock.AccessExclusive
	switch statement.Node.(type) {
	case *pg_query.Node_GrantStmt:
		return nil
	case *pg_query.Node_CommentStmt:
		mode = sessionlock.ShareUpdateExclusive
	case *pg_query.Node_CreateTrigStmt:
		mode = sessionlock.ShareRowExclusive
	case *pg_query.Node_IndexStmt:
		mode = sessionlock.Share
		if statement.GetIndexStmt().Concurrent {
			mode = sessionlock.ShareUpdateExclusive
		}
	}
	var set tableLockSet
	for _, relation := range relations {
		set.addLock(relation, mode)
	}
	return set.locks
}

// RunWithTableLocks implements ddl.Request.RunWithTableLocks. It waits between the calls of run, whose transaction
// locks the catalog, because the holder of a table lock may need that.
func (t *Transaction) RunWithTableLocks(statement *pg_query.Node, run func(ddl.TableLocker) error) error {
	defer t.Locks.ReleaseAfter(t.Locks.CountTransactionLocks())
	ctx := t.execution.Ctx
	var requested sessionlock.Lock
	for {
		err := run(func(txn kv.Txn, relations []schema.OID) error {
			for _, requested = range listChangeLocks(statement, relations) {
				if _, err := t.Locks.UseTable(ctx, requested, t.NewLockOptions(true)); err != nil {
					return err
				}
			}
			return t.Locks.CheckBeforeCommit(ctx, txn, t.NewStatementOptions(0))
		})
		if !errors.Is(err, sessionlock.ErrNotAvailable) {
			return err
		}
		if _, err := t.Locks.UseTable(ctx, requested, t.NewLockOptions(false)); err != nil {
			return err
		}
	}
}

// UseTables waits for every LOCK TABLE that conflicts with locks. After a wait the statement restarts, so
// that it sees what the locker committed.
func (t *Transaction) UseTables(locks []sessionlock.Lock) error {
	for _, lock := range locks { // Those cover views, foreign keys and referential actions.
		t.Schema.RecordUse(schema.OID(lock.Key))
	}
	// A bounded-stale statement must not need the global log.
	if t.IsStatementStale() {
		return nil
	}
	options := t.NewLockOptions(false)
	for _, lock := range locks {
		hasWaited, err := t.Locks.UseTable(t.execution.Ctx, lock, options)
		if err != nil {
			return err
		} else if hasWaited && !t.IsDumping() {
			t.MarkSnapshotOutdated()
			return kv.ErrRestartStatement
		}
	}
	return nil
}
