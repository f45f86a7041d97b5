package dml

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// conflictClause is a compiled ON CONFLICT.
type conflictClause struct {
	arbiters []arbiter
	// assignments is empty for DO NOTHING. condition may be nil.
	assignments  []assignment
	condition    exec.Expr
	excludedSlot int
	rowDecoder   *table.Decoder
	// triggers are those of the update, or nil.
	triggers *triggerSet
}

// arbiter is a unique index whose conflicts the clause handles.
type arbiter struct {
	*indexRule
	// decoder extracts the primary key.
	decoder *table.Decoder
}

// compileConflict takes the table that the statement names, which is that of n or one of its ancestors.
func (n *insertion) compileConflict(
	scope *plan.Scope, named *schema.Table, alias string, clause *pg_query.OnConflictClause,
) (c *conflictClause, err error) {
	c = &conflictClause{rowDecoder: n.layout.Primary().NewFullDecoder()}
	if c.arbiters, err = n.inferArbiters(scope, alias, clause.Infer); err != nil {
		return nil, err
	}
	if clause.Action != pg_query.OnConflictAction_ONCONFLICT_UPDATE {
		return c, nil
	}
	if clause.Infer == nil {
		return nil, pgerror.New(pgerrcode.SyntaxError,
			"ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	scope.RequirePrivilege(n.table, "UPDATE")
	if err := checkStatementIdentity(scope, n.table, schema.Update); err != nil {
		return nil, err
	}
	n.tracksRows = n.tracksRows || n.source != nil || len(n.rows) > 1
	scope = scope.NewSibling()
	c.excludedSlot = scope.AllocateSlots(len(n.table.Columns))
	scope.AddPartitionRowAt(named, n.table, alias, n.firstSlot)
	scope.AddPartitionRowAt(named, n.table, "excluded", c.excludedSlot)
	if c.assignments, err = n.compileAssignments(scope, named, n.firstSlot, clause.TargetList); err != nil {
		return nil, err
	}
	if c.triggers, err = n.compileTriggers(scope, schema.Update, listOrdinals(c.assignments)); err != nil {
		return nil, err
	}
	// A column that ALTER TYPE has converted can change when it is computed again, although its inputs do not.
	recomputed := slices.DeleteFunc(listOrdinals(n.generated), func(o int) bool { return o == n.layout.RegionOrdinal })
	if err := n.addReferences(scope, false, recomputed); err != nil {
		return nil, err
	}
	if clause.WhereClause != nil {
		c.condition, err = scope.CompileCondition(clause.WhereClause, "WHERE")
	}
	return c, err
}

func (n *insertion) inferArbiters(
	scope *plan.Scope, alias string, infer *pg_query.InferClause,
) (arbiters []arbiter, err error) {
	matches := func(index *indexRule) bool {
		return infer == nil || index.Name == infer.Conname && index.ConstraintOID != 0
	}
	if infer != nil {
		scope.RequirePrivilege(n.table, "SELECT")
	}
	if len(infer.GetIndexElems()) > 0 {
		scope = scope.NewSibling()
		scope.AddRowAt(n.table, alias, n.rowRules.firstSlot)
		if matches, err = n.compileInference(scope, infer); err != nil {
			return nil, err
		}
	}
	for i := range n.indexes {
		if index := &n.indexes[i]; index.Unique && matches(index) {
			arbiters = append(arbiters, arbiter{index, index.NewDecoder(n.layout.ListPrimaryKeyOrdinals())})
		}
	}
	switch {
	case len(arbiters) > 0:
		return arbiters, nil
	case infer.Conname != "":
		return nil, pgerror.New(pgerrcode.UndefinedObject, `constraint "%s" for table "%s" does not exist`,
			infer.Conname, n.table.Name)
	case scope.Environment.SkipsExecutionChecks:
		return nil, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidColumnReference,
		"there is no unique or exclusion constraint matching the ON CONFLICT specification")
}

// compileInference returns a test for the indexes on exactly the elements of infer, whose
// predicate follows from infer's WHERE clause.
func (n *insertion) compileInference(scope *plan.Scope, infer *pg_query.InferClause) (func(*indexRule) bool, error) {
	var elements, conjuncts []exec.Expr
	for _, node := range infer.IndexElems {
		element := node.GetIndexElem()
		node = element.Expr
		if node == nil {
			node = pg_query.MakeColumnRefNode([]*pg_query.Node{pg_query.MakeStrNode(element.Name)}, infer.Location)
		}
		expression, err := scope.CompileExpression(node)
		if err != nil {
			return nil, err
		}
		elements = append(elements, expression)
	}
	if infer.WhereClause != nil {
		condition, err := scope.CompileCondition(infer.WhereClause, "WHERE")
		if err != nil {
			return nil, err
		}
		conjuncts = exec.SplitConjuncts(condition)
	}
	return func(index *indexRule) bool {
		declared := listValues(index.expressions)
		for _, ordinal := range n.table.GetOrdinals(index.ListColumnIDs()) {
			if ordinal >= 0 {
				declared = append(declared,
					exec.NewColumnRef(n.table.Columns[ordinal].Type, n.rowRules.firstSlot+ordinal))
			}
		}
		predicate := exec.SplitConjuncts(index.predicate)
		impliesPredicate := func(conjuncts []exec.Expr) bool { return plan.ImplyAll(conjuncts, predicate) }
		matchesColumns := func(elements []exec.Expr) bool {
			return isSubset(declared, elements) && isSubset(elements, declared)
		}
		stored := append(slices.Clip(declared), index.predicate)
		if !matchesColumns(elements) && !matchesColumns(respellLiterals(elements, stored, scope)) {
			return false
		} else if impliesPredicate(conjuncts) {
			return true
		}
		respelled := respellLiterals(conjuncts, stored, scope)
		return impliesPredicate(respelled) || plan.ImplyAll(
			evaluateInstants(respelled, scope.ParseSessionLiteral), evaluateInstants(predicate, parseStoredLiteral))
	}, nil
}

func isSubset(subset, superset []exec.Expr) bool {
	for _, expression := range subset {
		if !slices.ContainsFunc(superset, func(other exec.Expr) bool { return exec.AreEqual(expression, other) }) {
			return false
		}
	}
	return true
}

func (c *conflictClause) describe() []string {
	resolution, names := "NOTHING", []string(nil)
	if len(c.assignments) > 0 {
		resolution = "UPDATE"
	}
	for _, a := range c.arbiters {
		names = append(names, a.Name)
	}
	return []string{"Conflict Resolution: " + resolution, "Conflict Arbiter Indexes: " + strings.Join(names, ", ")}
}

// completeProposedRow computes all of the extended row, on which its conflicts depend.
func completeProposedRow(b *batch, row []types.Value, origins *keyOrigins) error {
	change := rowChange{newRow: row, origins: *origins}
	if err := b.completeRow(&change); err != nil {
		return err
	}
	*origins = change.origins
	_, err := b.extendRow(b.state, row)
	return err
}

// lockKeysInOtherHomes locks the unique keys of the proposed rows in the other homes, except those of a row
// that conflicts in one: a unique key that was found is in no other region.
func (n *insertion) lockKeysInOtherHomes(b *rowWriter, proposed *proposedRows) error {
	spansHomes := func(index indexRule) bool {
		return index.Unique && index.SpansHomes && b.listCompetingHomes(&index, false) != 0
	}
	if !slices.ContainsFunc(b.indexes, spansHomes) {
		return nil
	}
	return kv.SearchHomes(kv.ReadOptions{}, func(options kv.ReadOptions, isSelected func(clusterid.RegionID) bool) error {
		knownCount := b.lockedCount
		err := n.visitUndecidedKeys(b, proposed, func(key []byte) bool {
			return !isSelected(kvkey.GetPartition(key).Home) || b.requestKey(key)
		})
		if err != nil {
			return err
		}
		if err := b.lockKeysWith(options); err != nil {
			b.forgetEntriesAfter(knownCount)
			return err
		}
		return nil
	})
}

// visitUndecidedKeys visits the unique keys of the proposed rows for which no conflict has been found yet.
func (n *insertion) visitUndecidedKeys(b *rowWriter, proposed *proposedRows, visit func([]byte) bool) error {
	for i, origins := range proposed.origins {
		row := proposed.getRow(i)
		home, err := b.layout.GetHome(row)
		if err != nil {
			return err
		}
		hasConflict, err := n.conflict.isDecidedByKnownKeys(b, row)
		if err != nil {
			return err
		}
		if !hasConflict {
			n.visitUniqueKeys(b, row, home, origins.fresh, visit)
		}
	}
	return nil
}

// isDecidedByKnownKeys reports whether row has a conflict that no key in another home could change.
func (c *conflictClause) isDecidedByKnownKeys(b *rowWriter, row []types.Value) (bool, error) {
	if len(c.assignments) > 0 && len(c.arbiters) > 1 {
		return false, nil // The first arbiter with a conflict selects the row to update.
	}
	for i := range c.arbiters {
		if _, isFound, err := c.arbiters[i].findConflict(b, row); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

const allIndexes = ^uint64(0)

// visitUniqueKeys visits the unique keys of row: those of the set localIndexes only in home.
func (n *insertion) visitUniqueKeys(
	b *rowWriter, row []types.Value, home clusterid.RegionID, localIndexes uint64, visit func([]byte) bool,
) {
	for i := range b.indexes {
		if index := &b.indexes[i]; index.hasRow(row) && index.IsUniqueKey(row) {
			b.newKey = index.AppendKey(b.newKey[:0], home, row)
			visitKeyInHomes(index.Index, b.newKey, b.listCompetingHomes(index, localIndexes&index.bit != 0), visit)
		}
	}
}

// requestKey adds key to the next locking Get, unless it is known. It always returns true.
func (b *batch) requestKey(key []byte) bool {
	b.needsLock = !b.getEntry(key).isKnown || b.needsLock
	return true
}

// lockProposedKeys reads the unique keys of the proposed rows that have yet to be written, and then the rows behind
// conflicts in secondary indexes.
func (n *insertion) lockProposedKeys(run *insertRun) error {
	c, b, remaining := n.conflict, &run.rowWriter, run.proposed.getRowsFrom(run.position)
	proposed := &remaining
	run.lockedAtFlush = b.flushCount
	for i := range proposed.origins {
		home, err := b.layout.GetHome(proposed.getRow(i))
		if err != nil {
			return err
		}
		n.visitUniqueKeys(b, proposed.getRow(i), home, allIndexes, b.requestKey)
	}
	if err := b.lockKeys(); err != nil {
		return err
	}
	if err := n.lockKeysInOtherHomes(b, proposed); err != nil {
		return err
	}
	if len(c.assignments) > 0 && !c.arbiters[len(c.arbiters)-1].IsPrimary() {
		for rowIndex := range proposed.origins {
			for i := range c.arbiters {
				if primaryKey, _, err := c.arbiters[i].findConflict(b, proposed.getRow(rowIndex)); err != nil {
					return err
				} else if primaryKey != nil {
					b.requestKey(primaryKey)
				}
			}
		}
		if err := b.lockKeys(); err != nil {
			return err
		}
	}
	b.comparesVersions = b.comparesVersions || b.tracksRows && b.mutationCount == 1 && b.state.HasUsedHalfOfBudget()
	if b.comparesVersions {
		return b.forgetRewrittenEntries()
	}
	return nil
}

// forgetRewrittenEntries clears the stored value of each entry that an earlier batch of the statement wrote.
func (b *batch) forgetRewrittenEntries() error {
	initial := make([]kvrow.Row, len(b.uniqueEntries))
	err := b.state.Txn.Get(b.state.Ctx, b.uniqueKeys.keys, kv.ReadOptions{Lock: kv.LockWait}, initial)
	for i, row := range initial {
		if entry := &b.uniqueEntries[i]; !bytes.Equal(entry.stored, row) {
			entry.stored = nil
		}
	}
	return err
}

// findConflict returns the primary key of the row that has row's key, or nil if the batch wrote that key.
func (a *arbiter) findConflict(b *rowWriter, row []types.Value) (primaryKey []byte, isFound bool, err error) {
	if !a.hasRow(row) || !a.IsUniqueKey(row) {
		return nil, false, nil
	}
	home, err := b.layout.GetHome(row)
	b.newKey = a.AppendKey(b.newKey[:0], home, row)
	visitKeyInHomes(a.Index, b.newKey, b.listCompetingHomes(a.indexRule, false), func(key []byte) bool {
		position := b.uniqueKeys.find(key)
		if position < 0 {
			return true // This home was not needed.
		}
		entry := &b.uniqueEntries[position]
		isFound = entry.isPresent
		if entry.stored != nil {
			primaryKey = b.uniqueKeys.keys[position]
			if !a.IsPrimary() {
				err = a.decoder.Decode(key, entry.stored, b.oldRow)
				primaryKey = b.getPrimaryKey(b.oldRow)
			}
		}
		return !isFound
	})
	return primaryKey, isFound, err
}

func (n *insertion) upsertRow(b *rowWriter, row []types.Value, origins keyOrigins, emit func() error) error {
	for i := range n.conflict.arbiters {
		primaryKey, isFound, err := n.conflict.arbiters[i].findConflict(b, row)
		if err != nil || isFound && len(n.conflict.assignments) == 0 {
			return err
		}
		if isFound {
			return n.updateConflictingRow(b, primaryKey, row, emit)
		}
	}
	if err := b.writeCompleted(rowChange{newRow: row, origins: n.confirmOrigins(b.batch, origins), triggers: n.triggers}); err != nil {
		return err
	}
	return n.emitNewRow(b, row, emit)
}

func (n *insertion) updateConflictingRow(b *rowWriter, primaryKey []byte, excluded []types.Value, emit func() error) error {
	c, s := n.conflict, b.state
	isWritten := primaryKey == nil || b.getEntry(primaryKey).stored == nil || b.tracksRows && b.writtenRows.find(primaryKey) >= 0
	if !isWritten && b.events.hasRunStatements {
		var err error
		if isWritten, err = b.isChangedByNestedStatement(primaryKey); err != nil {
			return err
		}
	}
	if isWritten {
		return &pgerror.Error{Code: pgerrcode.CardinalityViolation,
			Message: "ON CONFLICT DO UPDATE command cannot affect row a second time",
			Hint: "Ensure that no rows proposed for insertion within the same command have duplicate " +
				"constrained values."}
	}
	// Decoded strings may alias the key, and must outlive the batch's buffers.
	if err := c.rowDecoder.Decode(slices.Clone(primaryKey), b.getEntry(primaryKey).stored, b.oldRow); err != nil {
		return err
	}
	copy(b.getSlots(s, n.firstSlot), b.oldRow)
	copy(b.getSlots(s, c.excludedSlot), excluded)
	if c.condition != nil {
		if result, err := c.condition.Eval(s); err != nil || !result.Bool() {
			return err
		}
	}
	b.getEntry(primaryKey).stored = nil
	s.Slots[n.xmaxSlot] = updatedXmax
	return b.updateRow(c.assignments, c.triggers, n.firstSlot, true, emit)
}
