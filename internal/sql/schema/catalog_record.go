package schema

import (
	"encoding/binary"
	"maps"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// The operation records (kvkey.OperationIndex) of the schema keyspace give a decoder the catalog after each statement of
// a transaction. Their keys have an operation number and an OID, and their values the descriptor, or nil if it is dropped.

func getCatalogRecordKey(number uint64, oid OID) []byte {
	prefix := kvkey.AppendIndexPrefix(nil, kvkey.LeasedGlobal, kvkey.SchemaKeyspace, kvkey.OperationIndex)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, number), oid)
}

// catalogRecordMarker is written together with the other records, because a rollback to a savepoint may undo them.
var catalogRecordMarker = getCatalogRecordKey(0, headerOID)

// HasCatalogRecords reports whether txn has the writes of a RecordCatalogChange.
func HasCatalogRecords(txn kv.Txn) bool { return txn.HasWritten(catalogRecordMarker, kvrow.AllColumns) }

// ListDifferences returns the OIDs whose descriptors differ in c and other, in increasing order.
func (c *Catalog) ListDifferences(other *Catalog) []OID {
	oids := slices.AppendSeq(slices.Collect(maps.Keys(c.descriptors)), maps.Keys(other.descriptors))
	oids = slices.DeleteFunc(oids, func(oid OID) bool { return Equal(c.descriptors[oid], other.descriptors[oid]) })
	slices.Sort(oids)
	return slices.Compact(oids)
}

// RecordCatalogChange records, as one operation, that the descriptors oids have become those of catalog.
func RecordCatalogChange(txn kv.Txn, catalog *Catalog, oids []OID) error {
	number, err := kvkey.NewOperationNumber(), txn.Delete(catalogRecordMarker)
	for i := 0; i < len(oids) && err == nil; i++ {
		var row kvrow.Row
		if descriptor := catalog.descriptors[oids[i]]; descriptor != nil {
			row = newDocument(descriptor).encode()
		}
		if key := getCatalogRecordKey(number, oids[i]); row == nil {
			err = txn.Delete(key)
		} else {
			err = txn.Put(key, row, kvrow.AllColumns)
		}
	}
	return err
}

// CatalogChange is one call of RecordCatalogChange.
type CatalogChange struct {
	Number      uint64
	descriptors map[OID]Descriptor
}

// AppendCatalogRecord adds a record to changes, which has those with lower keys.
func AppendCatalogRecord(changes []CatalogChange, key []byte, row kvrow.Row) ([]CatalogChange, error) {
	number, oid := binary.BigEndian.Uint64(key[kvkey.IndexPrefixLength:]), binary.BigEndian.Uint32(key[kvkey.IndexPrefixLength+8:])
	if number == 0 {
		return changes, nil
	} else if len(changes) == 0 || changes[len(changes)-1].Number != number {
		changes = append(changes, CatalogChange{number, map[OID]Descriptor{}})
	}
	var decoded document
	var err error
	if row != nil {
		decoded, err = decodeDocument(row)
	}
	changes[len(changes)-1].descriptors[oid] = decoded.getDescriptor()
	return changes, err
}

// RecordsAllOperations reports whether the change has the descriptor of database, with RecordsOperations set.
func (c CatalogChange) RecordsAllOperations(database OID) bool {
	descriptor := castDescriptor[*Database](c.descriptors[database])
	return descriptor != nil && descriptor.RecordsOperations
}

// ApplyTo returns the catalog that the change makes of base.
func (c CatalogChange) ApplyTo(base *Catalog) *Catalog {
	editor := base.Edit()
	for oid := range c.descriptors { // A name may pass from one of them to another.
		editor.Remove(oid)
	}
	for _, descriptor := range c.descriptors {
		if descriptor != nil {
			editor.Put(descriptor)
		}
	}
	return editor.Catalog
}
