package sqltxn

import (
	"time"

	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
)

// Schema is a session's view of the schema, and its record of the objects on which its transaction depends.
type Schema struct {
	// Catalog is the schema that the latest statement saw.
	Catalog *schema.Catalog
	// Resolver follows Catalog. Its owner sets the database, the user and the search path.
	Resolver schema.Resolver

	txn *Transaction
	// used belongs to the kv.Txn.
	used schema.UsedObjects
	// recordedNames identifies the latest state of Resolver that used includes.
	recordedNames nameState
	schemaChanges
}

// nameState changes with the kv.Txn, and with the roles, the search path and the regions of its statements.
type nameState struct {
	txnNumber       int
	settingsVersion uint64
	catalog         *schema.Catalog
}

// schemaChanges is the part of a Schema that ends with the transaction.
type schemaChanges struct {
	// baseCatalog is the committed schema at the snapshot: it lacks the transaction's own changes.
	baseCatalog *schema.Catalog
	// hasSavedChanges is set once the kv.Txn has schema changes. pendingChanges are not in it yet.
	hasSavedChanges bool
	pendingChanges  ddl.Pending
	// pendingAtRestart is set if the running statement has saved pendingChanges, which its restart undoes.
	pendingAtRestart *ddl.Pending
	// isChanging is set while ExecuteChange runs.
	isChanging bool
	// locksCatalog is set once schema changes cannot be pending any more.
	locksCatalog bool
	overlay      accessOverlay
	// check is set while RunWithoutRestart runs.
	check *schemaCheck
}

// HasOwnChanges reports whether the transaction has changed the schema.
func (s *Schema) HasOwnChanges() bool { return s.hasSavedChanges || !s.pendingChanges.IsEmpty() }

// HasUsed reports whether a statement of the kv.Txn has used the relation oid.
func (s *Schema) HasUsed(oid schema.OID) bool { return s.used.Contains(oid) }

// SetCatalog makes catalog the schema of all expressions, without any check.
func (s *Schema) SetCatalog(catalog *schema.Catalog) {
	s.Catalog, s.Resolver.Catalog = catalog, catalog
	s.txn.execution.Regions = catalog.GetRegions(s.txn.node.InitialRegions)
}

// loadCatalog reads the schema in the statement that has begun. hasNewSnapshot is set if that has chosen the snapshot.
func (s *Schema) loadCatalog(staleness time.Duration, hasNewSnapshot bool) error {
	c := s.txn.execution
	catalog, err := s.txn.node.Catalogs.GetCatalog(c.Ctx, c.Txn)
	if err != nil {
		return err
	}
	if !s.hasSavedChanges {
		s.baseCatalog = catalog
	}
	if catalog, err = s.pendingChanges.Apply(c.Ctx, c.Txn, catalog); err != nil {
		return err
	}
	// A bounded-stale statement may have restarted at a snapshot before a REVOKE.
	if !hasNewSnapshot {
		if catalog, err = s.applyAccessChanges(catalog, staleness); err != nil {
			return err
		}
	}
	return s.adoptCatalog(catalog, staleness)
}

// LoadLatestCatalog reads the committed schema outside the transaction.
func (s *Schema) LoadLatestCatalog(staleness time.Duration) error {
	catalog, err := s.ReadLatestCatalog(staleness)
	if err != nil {
		return err
	}
	return s.adoptCatalog(catalog, staleness)
}

// ReadLatestCatalog returns the committed schema, within the timeouts of the running statement.
func (s *Schema) ReadLatestCatalog(staleness time.Duration) (*schema.Catalog, error) {
	return s.txn.node.ReadCatalog(s.txn.execution.Ctx, s.txn.NewStatementOptions(staleness))
}

func (s *Schema) adoptCatalog(catalog *schema.Catalog, staleness time.Duration) error {
	if err := s.txn.client.CheckLogin(catalog, staleness); err != nil {
		return err
	}
	if catalog != s.Catalog {
		s.SetCatalog(catalog)
	}
	if s.txn.HasSnapshot() {
		if catalog.HasUnrepairedTables() {
			s.txn.execution.AddKeyChecker(catalog)
		}
		s.guardUnfinishedRecovery()
		s.RecordNames()
	}
	s.guardOutdatedIndexes()
	return nil
}

// RecordNames makes the transaction depend on the current roles and search path.
func (s *Schema) RecordNames() {
	if names := (nameState{s.txn.txnCount, s.txn.execution.SettingsVersion, s.Catalog}); names != s.recordedNames {
		s.recordedNames = names
		s.used.AddResolver(&s.Resolver)
		s.used.Add(s.txn.settings.SessionRole)
	}
}

// accessOverlay caches the latest result of applyAccessChanges, so that its plans are reused.
type accessOverlay struct {
	snapshot, latest, merged *schema.Catalog
}

// applyAccessChanges returns snapshot, the schema of the open transaction, with the roles and privileges
// that are in force now. As in PostgreSQL, a REVOKE therefore applies from the next statement on.
func (s *Schema) applyAccessChanges(snapshot *schema.Catalog, staleness time.Duration) (*schema.Catalog, error) {
	if s.txn.execution.Txn.IsLatestSchemaVersion(s.baseCatalog.Version) {
		return snapshot, nil
	}
	latest, err := s.ReadLatestCatalog(staleness)
	if err != nil || latest.Version == s.baseCatalog.Version {
		return snapshot, err
	}
	if s.overlay.snapshot != snapshot || s.overlay.latest != latest {
		s.overlay = accessOverlay{snapshot, latest, snapshot.WithAccessChanges(s.baseCatalog, latest)}
	}
	return s.overlay.merged, nil
}
