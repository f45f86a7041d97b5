package schema

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Editor builds the next catalog. Its Catalog reflects each Put and Remove at once.
type Editor struct {
	*Catalog
	base    *Catalog
	changed map[OID]bool
	// hasReservedOIDs is set by ReserveOIDs.
	hasReservedOIDs bool
	// invalidated has the arguments of InvalidateUses.
	invalidated []OID
}

// NewRandomID returns a positive 63-bit number from a generator that the operating system seeds.
func NewRandomID() int64 { return 1 + rand.Int64N(math.MaxInt64) }

// Edit starts a change to c.
func (c *Catalog) Edit() *Editor {
	next := &Catalog{Version: NewRandomID(), nextOID: c.nextOID, regions: c.regions, recoveryID: c.recoveryID,
		descriptors: maps.Clone(c.descriptors), publications: c.publications,
		names: maps.Clone(c.names), indexTables: maps.Clone(c.indexTables),
		userTypes: maps.Clone(c.userTypes), unrepairedTables: maps.Clone(c.unrepairedTables),
		outdatedIndexes: maps.Clone(c.outdatedIndexes), overloads: maps.Clone(c.overloads), routinesByName: maps.Clone(c.routinesByName)}
	return &Editor{Catalog: next, base: c, changed: map[OID]bool{}}
}

// AllocateOID returns an unused OID. Keyspaces and storage identifiers are OIDs too.
func (e *Editor) AllocateOID() OID {
	e.nextOID++
	return e.nextOID - 1
}

// MarkAllocated records the use of oid, which may come from Catalog.ReserveOIDRange.
func (e *Editor) MarkAllocated(oid OID) { e.nextOID = max(e.nextOID, oid+1) }

// ReserveOIDs marks the OIDs that other has allocated as allocated, and makes Save record the
// allocations even if no descriptor differs.
func (e *Editor) ReserveOIDs(other *Catalog) {
	e.nextOID, e.hasReservedOIDs = max(e.nextOID, other.nextOID), true
}

// Put adds descriptor or replaces the one with its OID. To change a descriptor, Put a modified Clone.
func (e *Editor) Put(descriptor Descriptor) {
	e.Remove(descriptor.GetObject().OID)
	e.add(descriptor)
}

// Remove deletes the descriptor oid.
func (e *Editor) Remove(oid OID) {
	e.remove(oid)
	e.changed[oid] = true
	e.Version = NewRandomID()
}

// InvalidateUses makes the changes conflict with the transactions that have used the descriptor oid, even if that is unchanged.
func (e *Editor) InvalidateUses(oid OID) { e.invalidated = append(e.invalidated, oid) }

// Revert undoes every Put and Remove. The allocated OIDs stay allocated.
func (e *Editor) Revert() {
	nextOID := e.nextOID
	*e = *e.base.Edit()
	e.nextOID = nextOID
}

// ListChanged returns the OIDs that were put or removed, in increasing order.
func (e *Editor) ListChanged() []OID { return slices.Sorted(maps.Keys(e.changed)) }

func (e *Editor) listDifferent() []OID {
	isUnchanged := func(oid OID) bool { return Equal(e.base.descriptors[oid], e.descriptors[oid]) }
	return slices.DeleteFunc(e.ListChanged(), isUnchanged)
}

// HasChanges reports whether a descriptor differs.
func (e *Editor) HasChanges() bool { return len(e.listDifferent()) > 0 }

// Save writes the changes and a new schema version. It writes nothing if no descriptor differs.
func (e *Editor) Save(txn kv.Txn) error {
	changed := e.listDifferent()
	hasChangedRegions := e.regions.Generation != e.base.regions.Generation
	if len(changed) == 0 && !e.hasReservedOIDs && !hasChangedRegions {
		return nil
	}
	if hasChangedRegions {
		if err := txn.Put(getRegionKey(e.getRegionParity()), e.newVersionRow(), kvrow.AllColumns); err != nil {
			return err
		}
	}
	if err := e.saveInitialUseRow(txn, changed); err != nil {
		return err
	}
	if e.base.Version == 0 || e.hasReservedOIDs {
		// The initial descriptors have no rows yet. After ReserveOIDs, the OIDs of open transactions may be taken.
		changed = slices.AppendSeq(changed, maps.Keys(e.descriptors))
		slices.Sort(changed)
		changed = slices.Compact(changed)
	}
	if err := e.saveCatalogUseRows(txn, changed); err != nil {
		return err
	}
	if err := e.saveSearchRows(txn, changed); err != nil {
		return err
	}
	for _, oid := range e.listAffected(changed) {
		if err := e.saveDescriptor(txn, oid); err != nil {
			return err
		}
		if err := e.saveDatabaseUseRow(txn, oid, changed); err != nil {
			return err
		}
	}
	if err := e.getHeader().checkFieldsActive(txn); err != nil {
		return err
	}
	if err := txn.Put(getDescriptorKey(headerOID), e.getHeader().encode(), kvrow.AllColumns); err != nil {
		return err
	}
	return txn.Put(kvkey.SchemaVersionKey, e.newVersionRow(), kvrow.AllColumns)
}

func (e *Editor) newVersionRow() kvrow.Row {
	return kvrow.NewRow(nil).AppendInt(versionColumn, e.Version)
}

func (e *Editor) saveDescriptor(txn kv.Txn, oid OID) error {
	if descriptor := e.descriptors[oid]; descriptor != nil {
		stored := newDocument(descriptor)
		if err := stored.checkFieldsActive(txn); err != nil {
			return err
		}
		return txn.Put(getDescriptorKey(oid), stored.encode().AppendInt(writerColumn, e.Version), kvrow.AllColumns)
	}
	return txn.Delete(getDescriptorKey(oid))
}
