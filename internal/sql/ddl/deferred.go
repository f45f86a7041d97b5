package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// checkDeferredRegionKeys rejects a statement that ends a foreign key of region_from while the transaction has
// deferred a violation of it. The commit would not check that row, which may duplicate a key in another region.
func (s *statement) checkDeferredRegionKeys() {
	if len(s.Context.DeferredKeys) == 0 {
		return
	}
	for _, oid := range s.result.ChangedRelations {
		original, edited := s.base.GetTable(oid), s.editor.GetTable(oid)
		if edited == nil {
			continue
		}
		for _, key := range original.ListEnforcedForeignKeys() {
			if key.SharesRegion() && !hasRegionKey(edited, key.OID) {
				s.requireNoDeferredViolation(original, key.OID)
			}
		}
	}
}

func hasRegionKey(relation *schema.Table, oid schema.OID) bool {
	isSame := func(key schema.ForeignKey) bool { return key.OID == oid && key.SharesRegion() }
	return slices.ContainsFunc(relation.ListEnforcedForeignKeys(), isSame)
}

// requireNoDeferredViolation reads the rows of child as they were stored before the statement.
func (s *statement) requireNoDeferredViolation(child *schema.Table, key schema.OID) {
	modes := exec.ConstraintModes{exec.AllConstraints: true, key: false}
	err := dml.VerifyDeferredKeys(s.command.newEnvironment(s.base), s.Context, modes)
	if pgerror.GetCode(err) == pgerrcode.ForeignKeyViolation {
		fail(pgerrcode.ObjectInUse, `cannot ALTER TABLE "%s" because it has pending trigger events`, child.Name)
	}
	pgerror.Raise(err)
}
