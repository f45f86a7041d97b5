package dml

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// maxDeferredKeys bounds the violations that a transaction postpones.
const maxDeferredKeys = 1 << 20

// deferChecks moves the checks of deferred foreign keys to s.DeferredKeys, and returns the others.
func deferChecks(s *exec.State, missing []parentCheck) (immediate []parentCheck, err error) {
	for _, check := range missing {
		switch key := check.foreignKey; {
		case !s.ConstraintModes.IsDeferred(&key.ForeignKey):
			immediate = append(immediate, check)
		case len(s.DeferredKeys) == maxDeferredKeys:
			return nil, pgerror.New(pgerrcode.ProgramLimitExceeded,
				"a transaction may defer at most %d foreign key violations", maxDeferredKeys)
		default:
			s.DeferredKeys = append(s.DeferredKeys, exec.DeferredKey{
				Child: key.child.table.OID, Constraint: key.OID, Values: check.values, IsRemoval: check.isRemoval,
			})
		}
	}
	return immediate, nil
}

// VerifyDeferredKeys checks those of c.DeferredKeys that modes does not defer. It looks at the current
// rows, so keys whose children are gone or whose constraint was dropped pass.
func VerifyDeferredKeys(environment *plan.Environment, c *exec.Context, modes exec.ConstraintModes) error {
	scope, foreignKeys := plan.NewScope(environment), map[schema.OID]*foreignKey{}
	for _, deferred := range c.DeferredKeys {
		child := environment.Catalog.GetTable(deferred.Child)
		if child != nil && foreignKeys[deferred.Constraint] == nil && len(child.ListEnforcedForeignKeys()) > 0 {
			w, err := getWriter(scope, child)
			if err != nil {
				return err
			}
			for _, key := range w.foreignKeys {
				foreignKeys[key.OID] = key
			}
		}
	}
	s, checks := scope.NewState(c), parentChecks{hasChangedChildren: true}
	for _, deferred := range c.DeferredKeys {
		// After a rollback to a savepoint, another constraint can have the same OID.
		key := foreignKeys[deferred.Constraint]
		if key != nil && len(key.childOrdinals) == len(deferred.Values) && !modes.IsDeferred(&key.ForeignKey) {
			checks.add(s, parentCheck{foreignKey: key, values: deferred.Values, isRemoval: deferred.IsRemoval},
				kv.GlobalHome)
		}
	}
	return checks.verify(s, false)
}
