package exec

import (
	"math"
	"slices"
	"strings"

	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// TableRead is the part that Scan and LookupJoin share.
type TableRead struct {
	Access IndexAccess
	Alias  string
	// FirstSlot is the slot of the table's first column. The others follow it.
	FirstSlot int
	// Lock applies to every row that Access yields.
	Lock kv.LockPolicy
	// DefersLockInView suspends Lock while a ReadView is active. A LockRows must then lock the rows.
	DefersLockInView bool
	// IsUntracked marks the input of a LockRows that has a Recheck.
	IsUntracked bool
	// RowGoal, unless nil or NULL, is the number of rows that the consumer expects to read.
	RowGoal Expr
	// Filter may be nil. Unless HasResidual is set, Access enforces all of it.
	Filter      *RowFilter
	HasResidual bool

	ordinals []int
	decoder  *table.Decoder
	// The next two are nil unless the entries of a secondary index are joined with the table rows.
	primaryKeyDecoder, primaryDecoder *table.Decoder
	// join describes the read of those rows.
	join kv.IndexJoin
	// aliasesKeys is set if decoded values may point into the key.
	aliasesKeys bool
}

// prepare selects the columns to read. Reading no others keeps changes to those from conflicting.
func (r *TableRead) prepare(needed SlotSet) (produced SlotSet) {
	index := r.Access.Index
	produced = NewSlotRange(r.FirstSlot, len(index.Layout.Table.Columns)).Intersect(needed)
	var covered, uncovered, primaryKey []int
	for _, slot := range produced {
		ordinal := slot - r.FirstSlot
		r.ordinals = append(r.ordinals, ordinal)
		if index.HasColumn(ordinal) {
			covered = append(covered, ordinal)
		} else {
			uncovered = append(uncovered, ordinal)
		}
	}
	r.decoder = index.NewDecoder(covered)
	r.aliasesKeys = slices.ContainsFunc(index.KeyColumns, func(column table.KeyColumn) bool {
		kind := column.Type.Info().Kind
		return slices.Contains(covered, column.Ordinal) && kind != types.IntKind && kind != types.UUIDKind
	})
	if !index.IsPrimary() && (len(uncovered) > 0 || r.Lock != kv.NoLock || index.CallsRoutine()) { // Such an entry may have outlived its row.
		for _, column := range index.Layout.Primary().KeyColumns {
			primaryKey = append(primaryKey, column.Ordinal)
		}
		r.primaryKeyDecoder = index.NewDecoder(primaryKey)
		r.primaryDecoder = index.Layout.Primary().NewDecoder(uncovered)
		r.join = kv.IndexJoin{KeyRecipe: index.NewKeyRecipe(), Columns: r.primaryDecoder.Columns}
	}
	return produced
}

func (r *TableRead) describe(operator string, inputs ...Node) Description {
	index := r.Access.Index
	relation := index.Layout.Table
	if r.Access.IsReverse {
		operator += " Backward"
	}
	title := operator + " on " + relation.Name
	if r.Alias != relation.Name {
		title += " " + r.Alias
	}
	if !index.IsPrimary() {
		title += " using " + index.Name
	}
	details := r.Access.describe()
	var names []string
	for _, ordinal := range r.ordinals {
		names = append(names, relation.Columns[ordinal].Name)
	}
	if len(names) > 0 {
		details = append(details, "columns: "+strings.Join(names, ", "))
	}
	if r.primaryDecoder != nil {
		details = append(details, "joins the primary index")
	}
	if r.Lock != kv.NoLock {
		details = append(details, "lock: "+formatLockPolicy(r.Lock))
	}
	return Description{Title: title, Details: details, Inputs: inputs}
}

func (r *TableRead) newReader(s *State) indexReader {
	return indexReader{
		spanBuilder: spanBuilder{s: s, access: &r.Access,
			regionSlot: r.FirstSlot + r.Access.Index.Layout.RegionOrdinal}, read: r,
	}
}

// Scan reads rows of a table.
type Scan struct{ TableRead }

func (n *Scan) Prepare(needed SlotSet) SlotSet { return n.prepare(needed) }

func (n *Scan) Describe() Description {
	if n.Access.IsPoint {
		return n.describe("Get").withAccess(&n.Access)
	}
	return n.describe("Scan").withAccess(&n.Access)
}

func (d Description) withAccess(access *IndexAccess) Description {
	d.Expressions = append(d.Expressions, access.ListExpressions()...)
	return d.with("region filter", access.RegionFilter)
}

// ListExpressions returns the expressions that a evaluates. Some may be nil.
func (a *IndexAccess) ListExpressions() []Expr {
	expressions := slices.Concat([]Expr{a.RegionFilter, a.Lower.Value, a.Upper.Value}, a.Lower.Suffix, a.Upper.Suffix)
	for _, value := range append(slices.Concat(a.Prefixes...), a.Regions...) {
		expressions = append(expressions, value.Value)
	}
	for _, search := range a.Searches {
		expressions = append(expressions, search.Operand)
	}
	return expressions
}

func (n *Scan) NewIterator(s *State) Iterator { return &scanIterator{indexReader: n.newReader(s)} }

type scanIterator struct {
	indexReader
	groupCount int
}

func (it *scanIterator) Open() error {
	rowGoal, err := evalRowGoal(it.s, it.read.RowGoal, math.MaxInt)
	if err != nil {
		return err
	}
	it.reset(rowGoal)
	if report := it.s.getReport(it.read); report != nil && report.assignedSpans != nil {
		it.assignSpans(report.assignedSpans)
		it.groupCount = 1
		return nil
	}
	it.groupCount, err = it.addGroups()
	return err
}

func (it *scanIterator) Next() (bool, error) {
	if err := it.s.CheckCancellation(); err != nil {
		return false, err
	}
	return it.next(it.groupCount)
}

// LookupJoin finds the candidates in an index, with one storage request for a batch of left rows.
type LookupJoin struct {
	Join
	TableRead
	leftSlots SlotSet
}

func (n *LookupJoin) Prepare(needed SlotSet) SlotSet {
	needed = needed.With(n.Condition)
	n.rightSlots = n.prepare(needed)
	n.leftSlots = n.Left.Prepare(needed.With(n.Access.ListExpressions()...))
	return n.leftSlots.Union(n.rightSlots)
}

func (n *LookupJoin) Describe() Description {
	return n.describe("Lookup "+n.Kind.String(), n.Left).withAccess(&n.Access).with("condition", n.Condition)
}

func (n *LookupJoin) NewIterator(s *State) Iterator {
	batch := inputBatch{input: s.NewIterator(n.Left), source: n.Left}
	return &lookupIterator{LookupJoin: n, s: s, reader: n.newReader(s), batch: batch}
}

type lookupIterator struct {
	*LookupJoin
	s      *State
	reader indexReader
	batch  inputBatch
	loop   joinLoop
	// groupBounds holds the reader's first group for each row of the batch, followed by the group count.
	groupBounds []int
	// position is the index in the batch of the next left row.
	position int
}

func (it *lookupIterator) Open() error {
	it.loop, it.position = joinLoop{}, 0
	return it.batch.open(it.s, it.leftSlots, it.RowGoal)
}

func (it *lookupIterator) Next() (bool, error) { return it.loop.next(it.s, &it.Join, it) }

func (it *lookupIterator) nextLeft() (bool, error) {
	if it.position == it.batch.rowCount {
		if err := it.startBatch(); err != nil || it.batch.rowCount == 0 {
			return false, err
		}
	}
	it.batch.restore(it.s, it.position)
	it.reader.skipTo(it.groupBounds[it.position])
	it.position++
	return true, nil
}

func (it *lookupIterator) startBatch() error {
	it.position, it.groupBounds = 0, append(it.groupBounds[:0], 0)
	if err := it.batch.fill(it.s); err != nil {
		return err
	}
	rowGoal, err := evalRowGoal(it.s, it.RowGoal, maxRequestRows)
	if it.Condition == nil && (it.Kind == SemiJoin || it.Kind == AntiJoin) {
		rowGoal = 1
	}
	it.reader.reset(rowGoal)
	for i := 0; i < it.batch.rowCount && err == nil; i++ {
		it.batch.restore(it.s, i)
		var groupCount int
		groupCount, err = it.reader.addGroups()
		it.groupBounds = append(it.groupBounds, groupCount)
	}
	return err
}

func (it *lookupIterator) nextCandidate() (bool, error) {
	return it.reader.next(it.groupBounds[it.position])
}
