package sql

import (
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
	return s.usedObjects.ListKeys(s.transaction.baseCatalog)
}

// recordUsedTables records the relations of locks, which cover views, foreign keys and referential actions.
func (s *Session) recordUsedTables(locks []sessionlock.Lock) {
	for _, lock := range locks {
		s.usedObjects.Add(schema.OID(lock.Key))
	}
}

// recordFailedUse accounts for err, after which the transaction may continue from a savepoint. Unless it is
// about rows, it can reveal a part of the schema that no plan has recorded, such as the absence of a table.
func (s *Session) recordFailedUse(err error) {
	code := pgerror.GetCode(err)
	if !pgerrcode.IsIntegrityConstraintViolation(code) && code != pgerrcode.LockNotAvailable {
		s.usedObjects.AddAll()
	}
}
