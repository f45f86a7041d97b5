package dml

import (
	"bytes"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxDeferredKeys bounds the violations that a transaction postpones.
const maxDeferredKeys = 1 << 20

// deferChecks moves the checks of deferred foreign keys to s.DeferredKeys, and returns the others.
func deferChecks(s *exec.State, missing []parentCheck) (immediate []parentCheck, err error) {
	for _, check := range missing {
		if !check.foreignKey.isDeferred(s) {
			immediate = append(immediate, check)
		} else if err := deferCheck(s, check, nil); err != nil {
			return nil, err
		}
	}
	return immediate, nil
}

// deferCheck adds check, which has failed, to s.DeferredKeys. primaryKey is that of exec.DeferredKey.
func deferCheck(s *exec.State, check parentCheck, primaryKey []byte) error {
	key := exec.DeferredKey{
		Child: check.foreignKey.child.table.OID, Constraint: check.foreignKey.OID, Values: check.values, IsRemoval: check.isRemoval,
		HasGuessedRegion: check.hasGuessedRegion, PrimaryKey: primaryKey,
	}
	if s.SkipsForeignKeys {
		deferRegionKey(s, key)
		return nil
	} else if len(s.DeferredKeys) >= maxDeferredKeys {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"a transaction may defer at most %d foreign key violations", maxDeferredKeys)
	}
	s.DeferredKeys = append(s.DeferredKeys, key)
	return nil
}

// exemptMovedRow follows an update that needs no check of key. If that moves the row to the primary key of a row
// that the transaction has removed, the deferred check of that row must not apply to it.
func exemptMovedRow(w *rowWriter, key *foreignKey, update *rowChange) error {
	if !key.NotValid || len(w.state.DeferredKeys) == 0 || !w.changesPrimaryKey(update) {
		return nil
	}
	primaryKey := w.getPrimaryKey(update.newRow)
	if !w.state.Txn.HasWritten(primaryKey, kvrow.AllColumns) {
		return nil
	}
	return deferCheck(w.state, parentCheck{foreignKey: key}, slices.Clone(primaryKey))
}

// checkedRows has the children to which the deferred checks of one NOT VALID foreign key apply.
type checkedRows struct {
	primaryKeys map[string]bool
	// hasAllRows is set if a check does not know its row, or the table has been rewritten since.
	hasAllRows bool
}

func (r *checkedRows) add(child *writer, deferred exec.DeferredKey) {
	key := deferred.PrimaryKey
	r.primaryKeys[string(key)] = deferred.Values != nil
	r.hasAllRows = r.hasAllRows || key == nil ||
		!bytes.HasPrefix(key, child.layout.Primary().AppendPrefix(nil, kvkey.GetPartition(key).Home))
}

// VerifyDeferredKeys checks those of c.DeferredKeys that modes does not defer. It looks at the current
// rows, so keys whose children are gone or whose constraint was dropped pass.
func VerifyDeferredKeys(environment *plan.Environment, c *exec.Context, modes exec.ConstraintModes) error {
	if c.SkipsForeignKeys { // MoveChildrenToParents takes its place.
		return nil
	}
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
	s, checks, checked := scope.NewState(c), parentChecks{}, map[*foreignKey]*checkedRows{}
	for _, deferred := range c.DeferredKeys {
		key := foreignKeys[deferred.Constraint]
		if key == nil || modes.IsDeferred(&key.ForeignKey) {
			continue
		}
		// After a rollback to a savepoint, another constraint can have the same OID.
		if len(key.childOrdinals) == len(deferred.Values) {
			checks.add(s, parentCheck{foreignKey: key, values: deferred.Values, isRemoval: deferred.IsRemoval},
				clusterid.GlobalHome)
		}
		if key.NotValid && !deferred.IsRemoval {
			if checked[key] == nil {
				checked[key] = &checkedRows{primaryKeys: map[string]bool{}}
			}
			checked[key].add(key.child, deferred)
		}
	}
	missing, err := checks.takeMissing(s)
	if err != nil {
		return err
	}
	return findOrphan(s, missing, func(check parentCheck, child []types.Value) (isExempt bool) {
		rows := checked[check.foreignKey]
		return rows != nil && !check.isRemoval && !rows.hasAllRows &&
			!rows.primaryKeys[string(check.foreignKey.child.getBatch(s).getPrimaryKey(child))]
	})
}
