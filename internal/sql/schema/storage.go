package schema

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// The indexes of kvkey.SchemaKeyspace. Descriptors and search rows are in kvkey.LeasedGlobal; package table
// and package ddl own the others.
const (
	descriptorIndex uint32 = iota + 1
	SequenceStateIndex
	SequenceGenerationIndex
	CleanupIndex
	AdvisoryLockIndex
	searchIndex
	regionIndex
	RewriteIndex
	SequenceLimitIndex
)

// A descriptor row holds the format version and a JSON document. The row at headerOID holds the
// catalog's version, next OID and regions, so that one scan yields a whole catalog.
const (
	descriptorFormat = 1
	headerOID        = 0

	formatColumn   kvrow.ColumnID = 1
	documentColumn kvrow.ColumnID = 2
	// writerColumn is the schema version that wrote a descriptor's row, so no two writes store the same value.
	writerColumn kvrow.ColumnID = 3
	// versionColumn is the column of kvkey.SchemaVersionKey.
	versionColumn kvrow.ColumnID = 1
)

// document is the stored form of a descriptor or of the header. Go field names are part of the format.
type document struct {
	Version      int64         `json:",omitempty"`
	NextOID      OID           `json:",omitempty"`
	RecoveryID   int64         `json:",omitempty"`
	Regions      regionList    `json:",omitzero"`
	Database     *Database     `json:",omitempty"`
	Namespace    *Namespace    `json:",omitempty"`
	Table        *Table        `json:",omitempty"`
	UserType     *UserType     `json:"Enum,omitempty"`
	Publication  *Publication  `json:",omitempty"`
	Subscription *Subscription `json:",omitempty"`
	Routine      *Routine      `json:",omitempty"`
	Role         *Role         `json:",omitempty"`

	SearchConfiguration *SearchConfiguration `json:",omitempty" version:"5"`
}

func (c *Catalog) getHeader() document {
	return document{Version: c.Version, NextOID: c.nextOID, Regions: c.regions, RecoveryID: c.recoveryID}
}

func (c *Catalog) setHeader(header document) {
	c.Version, c.nextOID, c.regions, c.recoveryID = header.Version, header.NextOID, header.Regions, header.RecoveryID
}

func newDocument(d Descriptor) document {
	return document{Database: castDescriptor[*Database](d), Namespace: castDescriptor[*Namespace](d),
		Table: castDescriptor[*Table](d), Role: castDescriptor[*Role](d), Routine: castDescriptor[*Routine](d),
		Publication: castDescriptor[*Publication](d), Subscription: castDescriptor[*Subscription](d),
		UserType: castDescriptor[*UserType](d), SearchConfiguration: castDescriptor[*SearchConfiguration](d)}
}

func (d document) getDescriptor() Descriptor {
	switch {
	case d.Database != nil:
		return d.Database
	case d.Namespace != nil:
		return d.Namespace
	case d.Table != nil:
		return d.Table
	case d.UserType != nil:
		return d.UserType
	case d.Routine != nil:
		return d.Routine
	case d.Publication != nil:
		return d.Publication
	case d.Subscription != nil:
		return d.Subscription
	case d.Role != nil:
		return d.Role
	case d.SearchConfiguration != nil:
		return d.SearchConfiguration
	}
	return nil
}

func (d document) encode() kvrow.Row {
	text, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("schema: descriptor is not serializable: %v", err))
	}
	return kvrow.NewRow(nil).AppendInt(formatColumn, descriptorFormat).AppendBytes(documentColumn, text)
}

// checkFieldsActive refuses a document that the binary of an older node could not decode.
func (d document) checkFieldsActive(txn kv.Txn) error {
	active := txn.GetClusterVersion()
	field, version := clusterversion.FindInactiveField(d, active)
	if field == "" {
		return nil
	}
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		"this schema change needs cluster version %d for the field %s, but version %d is active", version, field, active)
	err.Hint = "Upgrade all nodes, and run regionsql upgrade finalize."
	return err
}

func decodeDocument(row kvrow.Row) (document, error) {
	var decoded document
	fields := row.Fields()
	if !fields.Next() || fields.Int != descriptorFormat {
		return decoded, pgerror.New(pgerrcode.DataCorrupted, "descriptor has format %d, expected %d",
			fields.Int, descriptorFormat)
	}
	fields.Next()
	if err := codec.DecodeJSON(fields.Bytes, &decoded); err != nil {
		return decoded, pgerror.New(pgerrcode.DataCorrupted, "descriptor is malformed or of a newer release: %v", err)
	}
	return decoded, nil
}

// Clone returns a deep copy of descriptor, which the caller may modify.
func Clone[T Descriptor](descriptor T) T {
	decoded, err := decodeDocument(newDocument(descriptor).encode())
	if err != nil {
		panic(err)
	}
	return decoded.getDescriptor().(T)
}

// Equal reports whether a and b have the same stored form.
func Equal(a, b Descriptor) bool {
	return a == b || slices.Equal(newDocument(a).encode(), newDocument(b).encode())
}

// MarshalJSON encodes the header and the descriptors as a list of their stored documents.
func (c *Catalog) MarshalJSON() ([]byte, error) {
	documents := []document{c.getHeader()}
	for _, descriptor := range c.ListDescriptors() {
		documents = append(documents, newDocument(descriptor))
	}
	return json.Marshal(documents)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (c *Catalog) UnmarshalJSON(text []byte) error {
	var documents []document
	if err := codec.DecodeJSON(text, &documents); err != nil {
		return err
	}
	*c = *newCatalog()
	for _, decoded := range documents {
		if descriptor := decoded.getDescriptor(); descriptor != nil {
			c.add(descriptor)
		} else {
			c.setHeader(decoded)
		}
	}
	if c.GetRole(RootRoleOID) == nil {
		return fmt.Errorf("the catalog lacks the role %s", RootRoleName)
	}
	return nil
}

func getDescriptorPrefix() []byte {
	return kvkey.AppendIndexPrefix(nil, kvkey.LeasedGlobal, kvkey.SchemaKeyspace, descriptorIndex)
}

// ListCatalogSpans returns the rows that Cache.GetCatalog reads, and the states of sequences.
func ListCatalogSpans() []kvkey.Span {
	return []kvkey.Span{
		kvkey.PrefixSpan(kvkey.SchemaVersionKey), kvkey.PrefixSpan(getDescriptorPrefix()),
		kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, SequenceStateIndex)),
	}
}

// getDescriptorKey widens oid so that its encoding does not start with 0xFF.
func getDescriptorKey(oid OID) []byte {
	return binary.BigEndian.AppendUint64(getDescriptorPrefix(), uint64(oid))
}

// maxCachedCatalogs leaves room for the committed version beside those of open transactions.
const maxCachedCatalogs = 16

// Cache holds a node's recently loaded catalogs. The zero value is ready, and safe for concurrent use.
type Cache struct {
	// recent is immutable, newest first. A lost update only costs another load.
	recent atomic.Pointer[[]*Catalog]
	// defaultNumbering is the argument of SetDefaultOIDNumbering.
	defaultNumbering atomic.Pointer[NumberingResolver]
}

// GetCatalog returns the catalog that the current statement of txn sees. A cache hit takes no lock
// and does not allocate.
func (c *Cache) GetCatalog(ctx context.Context, txn kv.Txn) (*Catalog, error) {
	version, err := txn.GetSchemaVersion(ctx)
	if err != nil {
		return nil, err
	}
	if catalog := c.find(version); catalog != nil {
		return catalog, nil
	}
	previous := newCatalog()
	if recent := c.listRecent(); len(recent) > 0 {
		previous = recent[0]
	}
	catalog := NewInitialCatalog()
	if version != 0 {
		if catalog, err = loadCatalog(ctx, txn, previous); err != nil {
			return nil, err
		}
	}
	if catalog.Version != version {
		return nil, pgerror.New(pgerrcode.SerializationFailure,
			"could not serialize access due to a concurrent schema change")
	}
	if !c.applyDefaultOIDNumbering(catalog) {
		return catalog, nil
	}
	if concurrent := c.find(version); concurrent != nil {
		return concurrent, nil
	}
	recent := append([]*Catalog{catalog}, c.listRecent()...)
	recent = slices.Delete(recent, min(len(recent), maxCachedCatalogs), len(recent))
	c.recent.Store(&recent)
	return catalog, nil
}

func (c *Cache) listRecent() []*Catalog {
	if recent := c.recent.Load(); recent != nil {
		return *recent
	}
	return nil
}

func (c *Cache) find(version int64) *Catalog {
	for _, catalog := range c.listRecent() {
		if catalog.Version == version {
			return catalog
		}
	}
	return nil
}

// loadCatalog reads all descriptors, and shares the unchanged ones with previous. The read of the
// schema version stands for them in the read set.
func loadCatalog(ctx context.Context, txn kv.Txn, previous *Catalog) (*Catalog, error) {
	catalog := newCatalog()
	for scans := []kv.Scan{{Span: kvkey.PrefixSpan(getDescriptorPrefix())}}; !scans[0].Done; {
		if err := txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns, IsUntracked: true}); err != nil {
			return nil, err
		}
		for _, pair := range scans[0].Pairs {
			if err := catalog.addStored(pair, previous); err != nil {
				return nil, err
			}
		}
	}
	return catalog, nil
}

// addStored adds the header or the descriptor of pair.
func (c *Catalog) addStored(pair kv.Pair, previous *Catalog) error {
	oid := OID(binary.BigEndian.Uint64(pair.Key[kvkey.IndexPrefixLength:]))
	if row := previous.rows[oid]; row == string(pair.Row) {
		c.add(previous.descriptors[oid])
		c.rows[oid] = row
		return nil
	}
	decoded, err := decodeDocument(pair.Row)
	if err != nil {
		return err
	}
	if oid == headerOID {
		c.setHeader(decoded)
	} else if descriptor := decoded.getDescriptor(); descriptor != nil {
		c.add(descriptor)
		c.rows[oid] = string(pair.Row)
	} else {
		return pgerror.New(pgerrcode.DataCorrupted, "descriptor %d has an unknown type", oid)
	}
	return nil
}
