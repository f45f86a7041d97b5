package sql

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
)

// ListUsedSchemaKeys implements kv.SchemaUser.
func (s *Session) ListUsedSchemaKeys() [][]byte {
	if s.transaction.baseCatalog == nil {
		return nil // The first statement failed while it loaded the catalog.
	}
	keys := s.usedObjects.ListKeys(s.transaction.baseCatalog)
	if check := s.transaction.schemaCheck; check != nil {
		check.listedKeyCount = len(keys)
	}
	return keys
}

// schemaCheck holds the number of schema rows that the transaction layer validates, or 0 for all of them.
type schemaCheck struct{ listedKeyCount int }

// VerifiesSchemaUse implements kv.SchemaUser.
func (s *Session) VerifiesSchemaUse() bool { return s.transaction.schemaCheck != nil }

// runWithoutSchemaRestart lets work, which has no output, keep its catalog after an unrelated schema change.
func (s *Session) runWithoutSchemaRestart(work func() error) error {
	var check schemaCheck
	s.transaction.schemaCheck = &check
	defer func() { s.transaction.schemaCheck = nil }()
	if err := work(); err != nil || check.listedKeyCount == 0 {
		return err
	}
	// The used objects only grow, so the same count means the same rows.
	if len(s.usedObjects.ListKeys(s.transaction.baseCatalog)) != check.listedKeyCount {
		return pgerror.New(pgerrcode.SerializationFailure,
			"could not serialize access due to a concurrent schema change")
	}
	return nil
}

// checkSchemaUse follows the planning and the execution of a statement, which may have used a schema from before the
// commit of a lock's previous holder.
func (s *Session) checkSchemaUse() error {
	if s.execution.Txn == nil {
		return nil
	}
	return s.execution.Txn.CheckSchemaUse(s.execution.Ctx)
}

// recordUsedTables records the relations of locks, which cover views, foreign keys and referential actions.
func (s *Session) recordUsedTables(locks []sessionlock.Lock) {
	for _, lock := range locks {
		s.usedObjects.Add(schema.OID(lock.Key))
	}
}

// recordFailedUse accounts for err, after which the transaction may continue from a savepoint. Unless it is
// about rows, it can reveal a part of the schema that no plan has recorded, such as the absence of a table.
// It returns the error for the client, which is 40001 if an outdated schema may have caused err.
func (s *Session) recordFailedUse(err error) error {
	code := pgerror.GetCode(err)
	if !pgerrcode.IsIntegrityConstraintViolation(code) && code != pgerrcode.LockNotAvailable {
		s.usedObjects.AddAll()
	}
	if isRowError(err) || code == pgerrcode.InvalidSchemaName {
		return cmp.Or(s.checkSchemaUse(), err)
	}
	return err
}
