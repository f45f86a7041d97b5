package dml

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// rowRules are the compiled constraints and expressions of a table that concern a single row.
//
// They work on extended rows: the columns, the values of the index expressions, then one flag per
// index that says whether a partial index has the row.
type rowRules struct {
	table           *schema.Table
	layout          *table.Layout
	namespaceName   string
	expressionRole  schema.OID
	schemaVersion   int64
	isRegionDurable bool
	// readOnlyRegions accept no further rows (S22).
	readOnlyRegions []clusterid.RegionID
	// isReadable is set if the user has SELECT on the table.
	isReadable bool
	// firstSlot is where the expressions read the columns.
	firstSlot int
	generated []assignment
	// generatedInputs has the columns that each generated column reads, by its ordinal.
	generatedInputs map[int][]int
	notNull         []int
	checks          []check
	indexes         []indexRule
	// hasIndexExpressions is set if one of indexes is partial or has an expression.
	hasIndexExpressions bool
}

// assignment stores value at ordinal.
type assignment struct {
	ordinal int
	value   exec.Expr
}

type check struct {
	*schema.Check
	condition exec.Expr
}

type indexRule struct {
	*table.Index
	expressions []assignment
	// predicate is nil for a total index.
	predicate   exec.Expr
	flagOrdinal int
	// enclosingKey is the result of writer.findEnclosingKey.
	enclosingKey *foreignKey
	// bit stands for the index in a set of the table's indexes.
	bit uint64
	// determinesHome is the result of rowRules.determinesHome.
	determinesHome bool
	// isIncomplete is the result of schema.Table.IsIncomplete.
	isIncomplete bool
	// isVerified is set if the entries of stored rows get an entryCheck.
	isVerified bool
	// hasFlag is set if rows have a value at flagOrdinal even without a predicate.
	hasFlag bool
}

// compileDefault returns NULL for a hidden column, which batch.completeRow fills.
func compileDefault(scope *plan.Scope, column *schema.Column) (exec.Expr, error) {
	text := scope.Environment.Catalog.GetEffectiveDefault(column)
	if column.Hidden || column.Generated != "" {
		return exec.NewConstant(column.Type, types.Null), nil
	} else if text == "" {
		return compileNull(scope, column)
	}
	value, err := scope.NewSibling().CompileStoredValue(text, column.Type, column.Name)
	if err != nil || column.Identity == 0 {
		return value, err
	}
	return exec.Rewrite(value, replaceIdentityCall), nil
}

// compileNull returns NULL as a value of column, whose domain may reject it.
func compileNull(scope *plan.Scope, column *schema.Column) (exec.Expr, error) {
	return scope.CoerceAssignment(exec.NewConstant(column.Type, types.Null), column.Type, column.Name)
}

// replaceIdentityCall returns, if e calls nextval, a call that needs no privilege on the sequence.
func replaceIdentityCall(e exec.Expr) exec.Expr {
	call, ok := e.(*exec.Call)
	if !ok || call.Function.Name != "nextval" {
		return nil
	}
	function := *call.Function
	function.Eval = func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		value, err := c.Session.NextIdentityValue(c.Ctx, schema.OID(arguments[0].Int()))
		return types.NewInt(value), err
	}
	return &exec.Call{Operation: call.Operation, Function: &function}
}

func compileRules(scope *plan.Scope, target *schema.Table) (*rowRules, error) {
	scope = scope.NewSibling()
	r := &rowRules{table: target, layout: table.NewLayout(target, scope.Environment.Regions),
		namespaceName: scope.Environment.Catalog.GetNamespace(target.Namespace).Name,
		firstSlot:     scope.AddRow(target, target.Name)}
	r.readOnlyRegions = scope.Environment.Catalog.ListReadOnlyRegions()
	r.isRegionDurable = scope.Environment.Catalog.IsRegionDurable(target)
	r.expressionRole = scope.Environment.Catalog.GetExpressionRole(target)
	r.generatedInputs = map[int][]int{}
	r.schemaVersion = scope.Environment.Catalog.Version
	r.isReadable = scope.Environment.Catalog.CanSelectRows(scope.Environment.User, target)
	for ordinal, column := range target.Columns {
		if column.NotNull {
			r.notNull = append(r.notNull, ordinal)
		}
		if column.Generated != "" {
			restoreDateOrder := scope.PinDateOrder()
			value, err := scope.CompileStoredValue(column.Generated, column.Type, column.Name)
			restoreDateOrder()
			if err != nil {
				return nil, err
			}
			r.generated = append(r.generated, assignment{ordinal, value})
			r.generatedInputs[ordinal] = r.listReadOrdinals(r.firstSlot, value)
		}
	}
	for i := range target.Checks {
		condition, err := scope.CompileStoredCondition(target.Checks[i].Expression)
		if err != nil {
			return nil, err
		}
		r.checks = append(r.checks, check{&target.Checks[i], condition})
	}
	for _, index := range r.layout.Indexes {
		if err := r.addIndex(scope, index); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *rowRules) addIndex(scope *plan.Scope, index *table.Index) (err error) {
	defer scope.PinDateOrder()()
	rule := indexRule{Index: index, flagOrdinal: r.layout.Width + len(r.indexes), bit: 1 << len(r.indexes)}
	rule.determinesHome = r.determinesHome(scope.Environment.Catalog, index.Index)
	if index.Predicate != "" {
		if rule.predicate, err = scope.CompileStoredCondition(index.Predicate); err != nil {
			return err
		}
	}
	for _, column := range slices.Concat(index.KeyColumns, index.TokenSources) {
		if column.Expression != "" {
			value, err := scope.CompileStoredValue(column.Expression, column.Type, index.Name)
			if err != nil {
				return err
			}
			rule.expressions = append(rule.expressions, assignment{column.Ordinal, value})
		}
	}
	if r.table.IsIncomplete(index.Index) {
		rule.markIncomplete()
	} else if rule.mayChangeResults() {
		rule.isVerified, rule.hasFlag = true, true
	}
	r.hasIndexExpressions = r.hasIndexExpressions || rule.predicate != nil || len(rule.expressions) > 0
	r.indexes = append(r.indexes, rule)
	return nil
}

// markIncomplete lets the flag of a stored row exclude it, as in a partial index.
func (x *indexRule) markIncomplete() {
	x.isIncomplete, x.isVerified, x.hasFlag = true, false, len(x.expressions) > 0
}

func (r *rowRules) allocateRow() []types.Value {
	return make([]types.Value, r.layout.Width+len(r.layout.Indexes))
}

// getSlots returns the slots of a row of the table that starts at firstSlot.
func (r *rowRules) getSlots(s *exec.State, firstSlot int) []types.Value {
	return s.Slots[firstSlot : firstSlot+len(r.table.Columns)]
}

// listReadOrdinals returns the columns that expressions read from a row that starts at firstSlot.
func (r *rowRules) listReadOrdinals(firstSlot int, expressions ...exec.Expr) []int {
	return exec.ListReadOrdinals(firstSlot, len(r.table.Columns), expressions...)
}

// listIndexedOrdinals returns the columns of listEntryOrdinals and those of index predicates.
func (r *rowRules) listIndexedOrdinals() []int {
	ordinals := r.listEntryOrdinals()
	for _, index := range r.indexes {
		ordinals = append(ordinals, r.listReadOrdinals(r.firstSlot, index.predicate)...)
	}
	return ordinals
}

// listEntryOrdinals returns the columns on which a key, or the value of a secondary index's entry, depends.
func (r *rowRules) listEntryOrdinals() []int {
	var ordinals []int
	for _, index := range r.indexes {
		ordinals = append(ordinals, r.listReadOrdinals(r.firstSlot, listValues(index.expressions)...)...)
		for ordinal, column := range r.table.Columns {
			isKey := ordinal == r.layout.RegionOrdinal || slices.Contains(index.ListColumnIDs(), column.ID)
			if isKey || !index.IsPrimary() && index.HasColumn(ordinal) {
				ordinals = append(ordinals, ordinal)
			}
		}
	}
	return ordinals
}

func listValues(assignments []assignment) []exec.Expr {
	values := make([]exec.Expr, len(assignments))
	for i := range assignments {
		values[i] = assignments[i].value
	}
	return values
}

func applyAssignments(s *exec.State, assignments []assignment, row []types.Value) (err error) {
	for _, a := range assignments {
		if row[a.ordinal], err = a.value.Eval(s); err != nil {
			return err
		}
	}
	return nil
}

func (r *rowRules) evaluateGenerated(s *exec.State, row []types.Value) error {
	restoreRounding := s.SuspendFloatRounding()
	defer restoreRounding()
	copy(r.getSlots(s, r.firstSlot), row)
	return applyAssignments(s, r.generated, row)
}

// updateGenerated computes the generated columns of change.newRow that read an assigned or changed column, and the
// region. The others keep their values, which after ALTER TYPE may differ from the results of their expressions.
func (r *rowRules) updateGenerated(s *exec.State, change *rowChange) (err error) {
	restoreRounding := s.SuspendFloatRounding()
	defer restoreRounding()
	copy(r.getSlots(s, r.firstSlot), change.newRow)
	region := r.layout.RegionOrdinal
	for _, generated := range r.generated {
		inputs := r.generatedInputs[generated.ordinal]
		assignsInput := func(a assignment) bool { return slices.Contains(inputs, a.ordinal) }
		// region_from changes the region without an assignment.
		readsNewRegion := slices.Contains(inputs, region) && !change.keepsColumns([]int{region})
		if generated.ordinal != region && !readsNewRegion && !slices.ContainsFunc(change.assignments, assignsInput) {
			change.newRow[generated.ordinal] = change.oldRow[generated.ordinal] // Undoes SET column = DEFAULT.
		} else if change.newRow[generated.ordinal], err = generated.value.Eval(s); err != nil {
			return err
		}
	}
	return nil
}

// checkRow computes the generated columns of row and enforces NOT NULL and CHECK. isExisting marks
// a row that a schema change validates.
func (r *rowRules) checkRow(s *exec.State, row []types.Value, isExisting bool) error {
	if len(r.generated) > 0 {
		if err := r.evaluateGenerated(s, row); err != nil {
			return err
		}
	}
	return r.checkConstraints(s, row, isExisting)
}

// checkConstraints is checkRow for a row whose generated columns have their values.
func (r *rowRules) checkConstraints(s *exec.State, row []types.Value, isExisting bool) error {
	for _, ordinal := range r.notNull {
		if row[ordinal].IsNull() {
			return r.newNullError(s, row, ordinal, isExisting)
		}
	}
	if len(r.checks) > 0 {
		copy(r.getSlots(s, r.firstSlot), row)
	}
	for _, c := range r.checks {
		if isExisting && c.NotValid {
			continue
		}
		result, err := c.condition.Eval(s)
		if err != nil {
			return err
		}
		if !result.IsNull() && !result.Bool() {
			return r.newCheckError(s, row, c.Name, isExisting)
		}
	}
	return nil
}

// extendRow computes the part of row that follows the columns, and returns its home. row may be nil.
func (r *rowRules) extendRow(s *exec.State, row []types.Value) (home clusterid.RegionID, err error) {
	return r.computeExtension(s, row, nil)
}

// extendStoredRow is extendRow, but leaves row out of the incomplete and verified indexes whose expressions fail for it.
func (r *rowRules) extendStoredRow(s *exec.State, row []types.Value) (home clusterid.RegionID, failedIndexes uint64, err error) {
	if r.hasIndexExpressions && s.Host != nil { // PostgreSQL does not repeat these calls, so a deletion needs no EXECUTE there.
		defer s.Host.AllowCallsOf(s.Host.AllowCallsOf(r.expressionRole))
	}
	home, err = r.computeExtension(s, row, &failedIndexes)
	return home, failedIndexes, err
}

// computeExtension takes failedIndexes only for a stored row.
func (r *rowRules) computeExtension(s *exec.State, row []types.Value, failedIndexes *uint64) (home clusterid.RegionID, err error) {
	if row == nil {
		return 0, nil
	}
	if r.hasIndexExpressions {
		if err := r.evaluateIndexExpressions(s, row, failedIndexes); err != nil {
			return 0, err
		}
	}
	return r.layout.GetHome(row)
}

// checkHomeAcceptsRow checks a row that goes from oldHome to newHome. Either is clusterid.GlobalHome if there is no row.
func (r *rowRules) checkHomeAcceptsRow(s *exec.State, oldHome, newHome clusterid.RegionID) error {
	if newHome != oldHome && slices.Contains(r.readOnlyRegions, newHome) {
		return table.NewReadOnlyRegionError(s.Regions[newHome-1])
	}
	return nil
}

func (r *rowRules) evaluateIndexExpressions(s *exec.State, row []types.Value, failedIndexes *uint64) (err error) {
	restoreRounding := s.SuspendFloatRounding()
	defer restoreRounding()
	copy(r.getSlots(s, r.firstSlot), row)
	for i := 0; i < len(r.indexes) && err == nil; i++ {
		index := &r.indexes[i]
		if err = index.evaluateExpressions(s, row); err != nil && failedIndexes != nil && index.toleratesError(err) {
			row[index.flagOrdinal], *failedIndexes, err = types.NewBool(false), *failedIndexes|index.bit, nil
		}
	}
	return err
}

// evaluateExpressions requires that the slots have row.
func (x *indexRule) evaluateExpressions(s *exec.State, row []types.Value) (err error) {
	row[x.flagOrdinal] = types.NewBool(true)
	if x.predicate != nil {
		row[x.flagOrdinal], err = x.predicate.Eval(s)
	}
	if err == nil && x.hasRow(row) {
		err = applyAssignments(s, x.expressions, row)
	}
	return err
}

// hasRow reports whether the extended row, which may be nil, has an entry in the index.
func (x *indexRule) hasRow(row []types.Value) bool {
	return row != nil && (x.predicate == nil && !x.hasFlag || row[x.flagOrdinal].Bool())
}
