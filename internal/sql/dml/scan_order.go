package dml

import (
	"cmp"
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file decides whether one order of the scanned parent rows removes each child before it is checked.

// findScannedRows returns the numbers of the two rows of one scan whose order determines that of the events o and
// other, if there are such rows.
func (o *eventOrder) findScannedRows(other *eventOrder) (rowNumber, otherRowNumber int, ok bool) {
	for ; o != nil && other != nil && o.rowNumber != other.rowNumber; o, other = o.ancestor, other.ancestor {
		if o.cause == other.cause {
			return o.rowNumber, other.rowNumber, true
		}
	}
	return 0, 0, false
}

// orderConstraint keeps blockedRows, which lead to a check, after any one row that leads to the removal of its child.
type orderConstraint struct {
	matchIndex  int
	blockedRows []int
	isSatisfied bool
}

// solveScanOrder takes the matches of one child table in the order of their events. It marks the checks that must
// follow the changes, and reports whether all checks of RESTRICT then pass.
func solveScanOrder(matches []childMatch, defersNoAction bool) (isPostponed []bool, isSolved bool) {
	changesByChild := map[string][]int{}
	for i, match := range matches {
		if match.changesChildren() {
			changesByChild[string(match.primaryKey)] = append(changesByChild[string(match.primaryKey)], i)
		}
	}
	isPostponed = make([]bool, len(matches))
	var constraints []*orderConstraint
	satisfiedByRow := map[int][]*orderConstraint{}
	for i, check := range matches {
		if check.changesChildren() {
			continue
		}
		// NO ACTION also passes if another parent takes the key.
		isOptional := check.action == schema.NoAction && (defersNoAction || check.event != parentDeleted)
		constraint := &orderConstraint{matchIndex: i, isSatisfied: isOptional}
		for _, changeIndex := range changesByChild[string(check.primaryKey)] {
			change := matches[changeIndex]
			if !change.canRemoveReference(check.reference) {
				continue
			}
			if changeRow, checkRow, ok := change.parent.order.findScannedRows(&check.parent.order); ok {
				isPostponed[i] = changeIndex > i
				constraint.blockedRows = append(constraint.blockedRows, checkRow)
				satisfiedByRow[changeRow] = append(satisfiedByRow[changeRow], constraint)
			} else if changeIndex < i {
				constraint.isSatisfied = true
			}
		}
		if !constraint.isSatisfied {
			constraints = append(constraints, constraint)
		}
	}
	satisfyConstraints(constraints, satisfiedByRow)
	isSolved = true
	for _, constraint := range constraints {
		if !constraint.isSatisfied {
			isPostponed[constraint.matchIndex], isSolved = false, false
		}
	}
	return isPostponed, isSolved
}

// satisfyConstraints sorts the rows topologically, and marks the constraints that this order satisfies.
func satisfyConstraints(constraints []*orderConstraint, satisfiedByRow map[int][]*orderConstraint) {
	blockCounts := map[int]int{}
	for _, constraint := range constraints {
		for _, row := range constraint.blockedRows {
			blockCounts[row]++
		}
	}
	var readyRows []int
	for row := range satisfiedByRow {
		if blockCounts[row] == 0 {
			readyRows = append(readyRows, row)
		}
	}
	for i := 0; i < len(readyRows); i++ {
		for _, constraint := range satisfiedByRow[readyRows[i]] {
			if constraint.isSatisfied {
				continue
			}
			constraint.isSatisfied = true
			for _, row := range constraint.blockedRows {
				if blockCounts[row]--; blockCounts[row] == 0 {
					readyRows = append(readyRows, row)
				}
			}
		}
	}
}

// canPendingRowsComeFirst reports whether the rows that w has deleted so far pass RESTRICT in some order, without
// the actions of its later rows. Otherwise their actions could remove a child that must restrict a later row.
func (w *writer) canPendingRowsComeFirst(s *exec.State) (bool, error) {
	var children []*writer
	for i, r := range w.references {
		if r.action != schema.Restrict || len(w.getBatch(s).removedKeys[i]) == 0 || slices.Contains(children, r.child) ||
			!slices.ContainsFunc(w.references, func(other *reference) bool { return !r.commutesWith(other) }) {
			continue
		}
		children = append(children, r.child)
		matches, err := w.listRestrictedMatches(s, r.child)
		if _, isSolved := solveScanOrder(matches, true); err != nil || !isSolved {
			return false, err
		}
	}
	return true, nil
}

// listRestrictedMatches returns, in order, the pending events of w for each row of child that RESTRICT concerns.
func (w *writer) listRestrictedMatches(s *exec.State, child *writer) (matches []childMatch, err error) {
	var restricted keySet
	byteCount := 0
	for _, isCheck := range []bool{true, false} {
		for i, r := range w.references {
			isNeeded := isCheck && r.action == schema.Restrict || !isCheck && r.changesChildren() && len(matches) > 0
			if r.child != child || !isNeeded {
				continue
			}
			err := r.visitChildren(s, w.getBatch(s).removedKeys[i], func(row []types.Value, parent *removedKey) error {
				key := child.getBatch(s).getPrimaryKey(row)
				if !isCheck && restricted.find(key) < 0 {
					return nil
				}
				position, _ := restricted.add(key)
				matches, byteCount = append(matches, childMatch{r, parent, restricted.keys[position]}), byteCount+len(key)
				return s.Reserve(len(key))
			})
			if err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(matches, func(a, b childMatch) int {
		return cmp.Or(compareEvents(a.parent, b.parent), cmp.Compare(a.OID, b.OID))
	})
	return matches, s.Reserve(-byteCount)
}
