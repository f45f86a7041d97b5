package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const (
	minReservedOIDCount = 16
	// maxPendingDescriptorCount bounds the memory of a Pending, in which each statement keeps a catalog.
	maxPendingDescriptorCount = 200_000
	// reservationLockTimeout bounds a wait that deadlock detection cannot attribute to the client's transaction.
	reservationLockTimeout = 2 * time.Second
)

var (
	// ErrOutdatedCatalog means that the statement must run again at a newer snapshot.
	ErrOutdatedCatalog = errors.New("ddl: a schema change has committed since the snapshot")
	// ErrCatalogLocked means that the statement must run again without Request.Pending.
	ErrCatalogLocked = errors.New("ddl: another transaction has locked the catalog")

	errConflictingChange = pgerror.New(pgerrcode.SerializationFailure,
		"could not serialize access due to a concurrent schema change")
)

// Pending holds the schema changes of a transaction that a client keeps open. They lock only the objects that
// they change, and the whole catalog only from Save on. If another schema change commits meanwhile, their edits
// are repeated on its catalog, and must give the same result.
//
// The zero value is empty. A copy shares no mutable state, so it can be restored at a rollback to a savepoint.
type Pending struct {
	// statements is immutable. The first edits base, and each other one the result of the preceding ones.
	statements    []*statement
	base, catalog *schema.Catalog
	// regionGeneration is that in which the first statement ran.
	regionGeneration int64
	// The OIDs from nextOID up to endOID are reserved and unused.
	nextOID, endOID  schema.OID
	reservedOIDCount schema.OID
}

// IsEmpty reports whether Save has nothing to write.
func (p *Pending) IsEmpty() bool { return len(p.statements) == 0 }

// IsFull reports whether p must be saved instead of taking a further statement.
func (p *Pending) IsFull() bool {
	return !p.IsEmpty() && len(p.statements)*p.catalog.CountDescriptors() > maxPendingDescriptorCount
}

// KeepReservedOIDs gives p the unused OIDs of attempt, a copy of p whose statement must run again. A further
// reservation would wait for another schema change, and so outdate the statement's catalog again.
func (p *Pending) KeepReservedOIDs(attempt *Pending) {
	p.nextOID, p.endOID, p.reservedOIDCount = attempt.nextOID, attempt.endOID, attempt.reservedOIDCount
}

// Apply returns the catalog with p's changes, given the one that the transaction reads.
func (p *Pending) Apply(ctx context.Context, txn kv.Txn, stored *schema.Catalog) (*schema.Catalog, error) {
	if p.IsEmpty() {
		return stored, nil
	}
	err := pgerror.Catch(func() { p.rebase(ctx, txn, stored) })
	return p.catalog, err
}

func (p *Pending) rebase(ctx context.Context, txn kv.Txn, base *schema.Catalog) {
	if p.base != nil && p.base.Version == base.Version {
		return
	}
	if p.IsEmpty() {
		p.regionGeneration = base.GetRegionGeneration()
	} else if base.GetRegionGeneration() > p.regionGeneration+1 {
		pgerror.Raise(errConflictingChange) // S22
	}
	rebased := *p
	rebased.statements, rebased.base, rebased.catalog = nil, base, base
	for _, original := range p.statements {
		repeated := original.command.newStatement(ctx, txn, rebased.catalog)
		repeated.choices = slices.Clip(original.choices)
		err := pgerror.Catch(repeated.editCatalog)
		pgerror.Raise(context.Cause(ctx))
		if err != nil || !repeated.hasSameEffect(original) {
			pgerror.Raise(errConflictingChange)
		}
		if base.GetRegionGeneration() != p.base.GetRegionGeneration() {
			repeated.ensurePartitions()
		}
		rebased.add(repeated)
	}
	*p = rebased
}

func (p *Pending) add(s *statement) {
	p.statements = append(slices.Clip(p.statements), s)
	if s.editor.HasChanges() {
		p.catalog = s.editor.Catalog
	}
}

// hasSameEffect reports whether original's notices, and the rows that it has written or validated, hold for s.
func (s *statement) hasSameEffect(original *statement) bool {
	isSameNotice := func(a, b *pgerror.Error) bool { return a.Message == b.Message }
	if !slices.EqualFunc(s.result.Notices, original.result.Notices, isSameNotice) {
		return false
	}
	if s.choiceCount != original.choiceCount || !s.hasSameStoredResults(original) {
		return false
	}
	for _, oid := range slices.Concat(s.listDependencies(), original.listDependencies()) {
		isSameBefore := schema.Equal(s.base.GetDescriptor(oid), original.base.GetDescriptor(oid))
		if !isSameBefore || !schema.Equal(s.editor.GetDescriptor(oid), original.editor.GetDescriptor(oid)) {
			return false
		}
	}
	return true
}

// listDependencies returns the objects that s changes, and the tables whose rows it reads.
func (s *statement) listDependencies() []schema.OID {
	oids := s.editor.ListChanged()
	for _, work := range append([]*rowWork{cmp.Or(s.rowWork, new(rowWork))}, s.partitionWork...) {
		for _, key := range work.EarlyKeys {
			oids = append(oids, key.Parent)
		}
		for _, reference := range work.lateKeys {
			oids = append(oids, reference.Child.OID, reference.ForeignKey.Parent)
		}
	}
	return oids
}

// Save locks the catalog and moves the changes of p, which is not empty, to txn. A restart of txn's current
// statement would lose them.
func (p *Pending) Save(ctx context.Context, txn kv.Txn) error {
	return pgerror.Catch(func() {
		p.rebase(ctx, txn, pgerror.Must(p.statements[0].manager.catalogs.LockCatalog(ctx, txn)))
		for _, s := range p.statements {
			pgerror.Raise(s.manager.saveEdits(ctx, txn, s.base, s.editor))
		}
		*p = Pending{}
	})
}

// startPending runs the statement in txn, and adds it to p instead of saving it.
func (c *Command) startPending(ctx context.Context, txn kv.Txn, p *Pending) *statement {
	p.rebase(ctx, txn, pgerror.Must(c.manager.catalogs.GetCatalog(ctx, txn)))
	c.manager.requireLatestCatalog(ctx, p.base)
	s := c.newStatement(ctx, txn, p.catalog)
	s.generateOID = func() schema.OID { return p.takeOID(ctx, c) }
	s.editCatalog()
	pgerror.Raise(s.editor.LockChanged(ctx, txn))
	c.manager.requireLatestCatalog(ctx, p.base)
	s.ensurePartitions()
	s.recordCatalogChange()
	s.createSerialRecords()
	defer s.forbidWrites(s.editor.ListChanged())()
	if s.runQuery != nil {
		s.runQuery()
	}
	if s.rowWork != nil {
		s.runRowWork()
		s.recordFill()
	}
	s.runPartitionWork()
	s.reportChangedRelations()
	p.add(s)
	return s
}

func (m *Manager) requireLatestCatalog(ctx context.Context, catalog *schema.Catalog) {
	pgerror.Raise(m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		if pgerror.Must(txn.GetSchemaVersion(ctx)) != catalog.Version {
			pgerror.Raise(ErrOutdatedCatalog)
		}
	}))
}

// takeOID reserves OIDs in a transaction of its own, twice as many each time.
func (p *Pending) takeOID(ctx context.Context, c *Command) schema.OID {
	if p.nextOID == p.endOID {
		count := max(2*p.reservedOIDCount, minReservedOIDCount)
		p.nextOID = c.reserveOIDs(ctx, count)
		p.endOID, p.reservedOIDCount = p.nextOID+count, count
	}
	p.nextOID++
	return p.nextOID - 1
}

func (c *Command) reserveOIDs(ctx context.Context, count schema.OID) (first schema.OID) {
	timeout := min(cmp.Or(c.request.LockTimeout, reservationLockTimeout), reservationLockTimeout)
	err := c.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		txn.BeginStatement(kv.StatementOptions{LockTimeout: timeout, UnavailableTimeout: c.context.Timeouts.UnavailableTimeout})
		first = pgerror.Must(pgerror.Must(c.manager.catalogs.LockCatalog(ctx, txn)).ReserveOIDRange(txn, count))
	})
	code := pgerror.GetCode(err)
	if code == pgerrcode.LockNotAvailable || code == pgerrcode.StatementCompletionUnknown {
		err = ErrCatalogLocked
	}
	pgerror.Raise(err)
	return first
}
