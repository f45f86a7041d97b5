package sqltxn

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// ListUsedSchemaKeys implements kv.SchemaUser.
func (s *Schema) ListUsedSchemaKeys() [][]byte {
	if s.baseCatalog == nil {
		return nil // The first statement failed while it loaded the catalog.
	}
	keys := s.used.ListKeys(s.baseCatalog)
	if check := s.check; check != nil {
		check.listedKeyCount = len(keys)
	}
	return keys
}

// schemaCheck holds the number of schema rows that the transaction layer validates, or 0 for all of them.
type schemaCheck struct{ listedKeyCount int }

// VerifiesSchemaUse implements kv.SchemaUser.
func (s *Schema) VerifiesSchemaUse() bool { return s.check != nil }

// RunWithoutRestart lets work keep its catalog after an unrelated schema change. It then sets isCatalogOutdated, and
// nothing may use the catalog before it has been read again.
func (s *Schema) RunWithoutRestart(work func() error) (isCatalogOutdated bool, err error) {
	var check schemaCheck
	s.check = &check
	defer func() { s.check = nil }()
	if err := work(); err != nil || check.listedKeyCount == 0 {
		return check.listedKeyCount > 0, err
	}
	// The used objects only grow, so the same count means the same rows.
	if len(s.used.ListKeys(s.baseCatalog)) != check.listedKeyCount {
		return true, pgerror.New(pgerrcode.SerializationFailure,
			"could not serialize access due to a concurrent schema change")
	}
	return true, nil
}

// CheckUse follows the planning and the execution of a statement, which may have used a schema from before the
// commit of a lock's previous holder.
func (s *Schema) CheckUse() error {
	if s.txn.execution.Txn == nil {
		return nil
	}
	return s.txn.execution.Txn.CheckSchemaUse(s.txn.execution.Ctx)
}

// RecordUse makes the transaction depend on the object oid.
func (s *Schema) RecordUse(oid schema.OID) { s.used.Add(oid) }

// RecordUseOfAll makes the transaction depend on the whole schema.
func (s *Schema) RecordUseOfAll() { s.used.AddAll() }

// RecordFailedUse accounts for err, after which the transaction may continue from a savepoint. Unless it is
// about rows, it can reveal a part of the schema that no plan has recorded, such as the absence of a table.
// It returns the error for the client, which is 40001 if an outdated schema may have caused err.
func (s *Schema) RecordFailedUse(err error) error {
	code := pgerror.GetCode(err)
	if code == pgerrcode.DependentObjectsStillExist { // A role may own objects in any database.
		s.used.AddAll()
	} else if !pgerrcode.IsIntegrityConstraintViolation(code) && code != pgerrcode.LockNotAvailable {
		s.used.AddCatalog(s.Resolver.Database)
	}
	if IsRowError(err) || code == pgerrcode.InvalidSchemaName {
		return cmp.Or(s.CheckUse(), err)
	}
	return err
}

// IsRowError reports whether err arose from evaluating one row, or from a name or a privilege.
func IsRowError(err error) bool {
	code := pgerror.GetCode(err)
	return pgerrcode.IsDataException(code) || pgerrcode.IsCardinalityViolation(code) ||
		pgerrcode.IsSyntaxErrororAccessRuleViolation(code) || pgerrcode.IsFeatureNotSupported(code)
}
