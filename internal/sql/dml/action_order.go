package dml

import (
	"cmp"
	"container/heap"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Referential actions run in the order of PostgreSQL's trigger queue: row by row, each row's foreign keys in the
// order of their creation, and the rows that actions change after all earlier ones. A round is the events that
// the statement, or the previous round, has caused. It searches once per foreign key, and then takes each child
// through the events that concern it. PostgreSQL's order of the rows of one scan is physical, so the checks pass
// if all of them would in one such order.

// eventOrder is the position of a changed parent row in its round.
type eventOrder struct {
	// cause is the rank of the event that changed the row, or the EventRank of the mutation that did.
	cause, rowNumber int
	// ancestor is the order of the row that caused that event, or nil for a mutation.
	ancestor *eventOrder
	// position is zero for a row that an action has changed.
	position exec.RowPosition
}

// getEventOrder returns the order of the row that was written last.
func (b *batch) getEventOrder() eventOrder {
	order := b.parents.order
	if position := b.state.Position; order.ancestor == nil && position.Step != nil {
		order.cause, order.position = position.Step.EventRank, position
	}
	return order
}

func compareEvents(a, b *removedKey) int {
	return cmp.Or(a.order.cause-b.order.cause, a.order.rowNumber-b.order.rowNumber)
}

// eventGroup is the events of one reference in a round.
type eventGroup struct {
	*reference
	keys []removedKey
	// keysByValue indexes keys by their old values. It is built on demand.
	keysByValue map[string][]*removedKey
}

// childMatch is a child row that references the removed key of an event.
type childMatch struct {
	*reference
	parent     *removedKey
	primaryKey []byte
}

// runActions runs rounds until no event is left. With onlyChanges, those of RESTRICT and NO ACTION stay pending.
func (g *writerGroup) runActions(s *exec.State, onlyChanges bool) error {
	var cycle moveCycle
	for {
		if !onlyChanges {
			if err := g.repeatEventsInChildHomes(s); err != nil {
				return err
			}
		}
		round := g.takeRound(s, onlyChanges)
		if len(round) == 0 {
			return nil
		}
		cycle.observe(round[0])
		byteCount := 0
		var children []*writer
		for _, events := range round {
			byteCount += measureRemovedKeys(events.keys...)
			if !slices.Contains(children, events.child) {
				children = append(children, events.child)
			}
		}
		for _, child := range children {
			pass := childPass{batch: child.getBatch(s), breaksCycle: cycle.isDetected}
			pass.groups = slices.DeleteFunc(slices.Clone(round), func(e *eventGroup) bool { return e.child != child })
			if err := pass.run(); err != nil {
				return err
			}
		}
		if err := g.verifyDefaultedChildren(s); err != nil {
			return err
		}
		if err := cmp.Or(s.Reserve(-byteCount), g.verifyChecksAfterActions(s)); err != nil {
			return err
		}
	}
}

// takeRound removes the pending events and ranks them. The groups are in the order of their first events.
func (g *writerGroup) takeRound(s *exec.State, onlyChanges bool) (round []*eventGroup) {
	for _, parent := range g.writers {
		for i, r := range parent.references {
			if b := parent.getBatch(s); len(b.removedKeys[i]) > 0 && (r.changesChildren() || !onlyChanges) {
				round, b.removedKeys[i] = append(round, &eventGroup{reference: r, keys: b.removedKeys[i]}), nil
			}
		}
	}
	slices.SortStableFunc(round, func(a, b *eventGroup) int { return cmp.Compare(a.OID, b.OID) })
	var keys []*removedKey
	for _, events := range round {
		slices.SortStableFunc(events.keys, func(a, b removedKey) int { return compareEvents(&a, &b) })
		for i := range events.keys {
			keys = append(keys, &events.keys[i])
		}
	}
	slices.SortStableFunc(keys, compareEvents)
	for i, key := range keys {
		key.rank = i + 1
	}
	slices.SortFunc(round, func(a, b *eventGroup) int { return a.keys[0].rank - b.keys[0].rank })
	return round
}

// moveCycle detects, by Brent's algorithm, rows that take their regions from each other and keep exchanging them.
type moveCycle struct {
	reference  *reference
	key        removedKey
	roundCount int
	isDetected bool
}

// observe is called with the first events of each round.
func (c *moveCycle) observe(events *eventGroup) {
	isRepeated := func(key removedKey) bool {
		return slices.EqualFunc(key.oldValues, c.key.oldValues, types.Equal) &&
			slices.EqualFunc(key.newValues, c.key.newValues, types.Equal)
	}
	if events.event == parentMoved && events.reference == c.reference && slices.ContainsFunc(events.keys, isRepeated) {
		c.isDetected = true
	}
	if c.roundCount++; c.roundCount&(c.roundCount-1) == 0 {
		c.reference, c.key = events.reference, events.keys[0]
	}
}

// childPass applies the events of a round to one child table.
type childPass struct {
	*batch
	groups []*eventGroup
	// breaksCycle lets a child follow its parent only to a lower home, so that a cycle settles in one.
	breaksCycle bool
	// changedChildren have been changed by an event, and concern a later one.
	changedChildren childQueue
	// referencedKeys had a child at their turn under NO ACTION, so another parent must have taken them.
	referencedKeys parentChecks
	// postponedChecks are the events of RESTRICT and NO ACTION that are applied after the changes of the pass.
	postponedChecks map[*removedKey]bool
	reservedBytes   int
}

type changedChild struct {
	childMatch
	row []types.Value
}

// childQueue is a heap.Interface, ordered by the rank of each child's next event.
type childQueue []changedChild

func (q childQueue) Len() int           { return len(q) }
func (q childQueue) Less(i, j int) bool { return q[i].parent.rank < q[j].parent.rank }
func (q childQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *childQueue) Push(child any)    { *q = append(*q, child.(changedChild)) }

func (q *childQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}

func (p *childPass) run() error {
	s := p.state
	// As in PostgreSQL, the child's defaults and checks have the privileges of its owner.
	updatesChildren := func(e *eventGroup) bool { return e.changesChildren() && !e.deletesChildren() }
	if s.SetActingUser != nil && slices.ContainsFunc(p.groups, updatesChildren) {
		s.SetActingUser(p.table.Owner)
		defer s.SetActingUser(0)
	}
	matches, err := p.findMatches()
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(matches, maxBatchRows) {
		if err := p.endMutation(p.applyMatches(chunk)); err != nil {
			return err
		}
	}
	for err == nil && len(p.changedChildren) > 0 {
		err = p.applyToChangedChild()
	}
	p.parents.order.cause, p.parents.order.ancestor = 0, nil
	if err := p.endMutation(err); err != nil {
		return err
	}
	if err := p.applyPostponedChecks(); err != nil {
		return err
	}
	return cmp.Or(p.referencedKeys.verify(s, true), s.Reserve(-p.reservedBytes))
}

func (p *childPass) reserve(byteCount int) error {
	p.reservedBytes += byteCount
	return p.state.Reserve(byteCount)
}

// findMatches returns, in order, the events that concern each stored child, up to the first that changes it.
func (p *childPass) findMatches() (matches []childMatch, err error) {
	firstChange := slices.IndexFunc(p.groups, (*eventGroup).changesChildren)
	hasOneParent := !slices.ContainsFunc(p.groups, func(e *eventGroup) bool {
		return len(e.keys) > 1 || e.keys[0].order.rowNumber != p.groups[0].keys[0].order.rowNumber
	})
	for _, events := range p.groups {
		err := events.visitChildren(p.state, events.keys, func(child []types.Value, parent *removedKey) error {
			match := childMatch{reference: events.reference, parent: parent}
			if firstChange < 0 || hasOneParent && parent.rank < p.groups[firstChange].keys[0].rank {
				return p.checkChild(match)
			}
			match.primaryKey = slices.Clone(p.getPrimaryKey(child))
			matches = append(matches, match)
			return p.reserve(len(match.primaryKey))
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(matches, func(a, b childMatch) int { return a.parent.rank - b.parent.rank })
	if len(p.groups) == 1 {
		return matches, nil
	}
	var changed keySet
	return slices.DeleteFunc(p.postponeChecks(matches), func(match childMatch) bool {
		if changed.find(match.primaryKey) >= 0 {
			return true
		} else if match.changesChildren() {
			changed.add(match.primaryKey)
		}
		return false
	}), nil
}

// postponeChecks moves to postponedChecks each check whose child another order of a scan would change first.
func (p *childPass) postponeChecks(matches []childMatch) []childMatch {
	isPostponed, _ := solveScanOrder(matches, p.checksAtStatementEnd())
	p.postponedChecks = map[*removedKey]bool{}
	remaining := matches[:0]
	for i, match := range matches {
		if isPostponed[i] {
			p.postponedChecks[match.parent] = true
		} else {
			remaining = append(remaining, match)
		}
	}
	return remaining
}

func (p *childPass) applyPostponedChecks() error {
	for _, events := range p.groups {
		var keys []removedKey
		for i := range events.keys {
			if p.postponedChecks[&events.keys[i]] {
				keys = append(keys, events.keys[i])
			}
		}
		err := events.visitChildren(p.state, keys, func(_ []types.Value, parent *removedKey) error {
			return p.checkChild(childMatch{reference: events.reference, parent: parent})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// applyMatches locks the children. Each is as the search saw it: had it changed, taking the lock would have
// restarted the statement.
func (p *childPass) applyMatches(matches []childMatch) error {
	var keys [][]byte
	for _, match := range matches {
		if match.changesChildren() {
			keys = append(keys, match.primaryKey)
		}
	}
	rows := make([]kv.Row, len(keys))
	if len(keys) > 0 {
		options := kv.ReadOptions{Lock: kv.LockWait, SeeStatementWrites: true}
		if err := p.state.Txn.Get(p.state.Ctx, keys, options, rows); err != nil {
			return err
		}
	}
	for _, match := range matches {
		for len(p.changedChildren) > 0 && p.changedChildren[0].parent.rank < match.parent.rank {
			if err := p.applyToChangedChild(); err != nil {
				return err
			}
		}
		if !match.changesChildren() {
			if err := p.checkChild(match); err != nil {
				return err
			}
			continue
		}
		if err := match.rowDecoder.Decode(match.primaryKey, rows[0], p.oldRow); err != nil {
			return err
		}
		rows = rows[1:]
		if err := p.changeChild(match); err != nil {
			return err
		}
	}
	return nil
}

func (p *childPass) applyToChangedChild() error {
	child := heap.Pop(&p.changedChildren).(changedChild)
	if err := p.reserve(-types.MeasureValues(child.row)); err != nil {
		return err
	}
	if !child.changesChildren() {
		return cmp.Or(p.checkChild(child.childMatch), p.queueNextEvent(child.row, child.parent.rank))
	}
	copy(p.oldRow, child.row)
	if err := p.changeChild(child.childMatch); err != nil {
		return err
	}
	return p.flushIfFull()
}

// checkChild applies RESTRICT or NO ACTION.
func (p *childPass) checkChild(match childMatch) error {
	if match.action == schema.Restrict {
		return match.newReferencedError(p.state, match.parent.oldValues)
	}
	checks := &p.referencedKeys
	if p.checksAtStatementEnd() {
		checks = p.parents
	}
	match.requireOldKey(p.state, checks)
	return nil
}

// checksAtStatementEnd reports whether the rounds may differ from PostgreSQL's, so that only the end of the
// statement counts for NO ACTION.
func (p *childPass) checksAtStatementEnd() bool {
	return p.parents.hasRunActionsEarly || p.group.countParentMutations() > 1
}

func (g *writerGroup) countParentMutations() (count int) {
	for _, w := range g.writers {
		if len(w.references) > 0 {
			count += w.mutationCount
		}
	}
	return count
}

func (m childMatch) requireOldKey(s *exec.State, checks *parentChecks) {
	checks.add(s, parentCheck{foreignKey: m.foreignKey, values: m.parent.oldValues, isRemoval: true}, kv.GlobalHome)
}

// changeChild applies the action of match to oldRow.
func (p *childPass) changeChild(match childMatch) error {
	ancestor := match.parent.order // A copy does not retain the keys of the round.
	p.parents.hasChangedChildren, p.parents.order.cause, p.parents.order.ancestor = true, match.parent.rank, &ancestor
	if err := p.recordChildChange(match); err != nil {
		return err
	}
	if match.deletesChildren() {
		return p.write(rowChange{oldRow: p.oldRow})
	}
	if p.breaksCycle && match.movesToHigherHome() {
		match.requireOldKey(p.state, p.parents)
		return p.queueNextEvent(p.oldRow, match.parent.rank)
	}
	change := rowChange{oldRow: p.oldRow, newRow: p.newRow, assignments: match.replacements}
	change.hasParentRegion = match.action == schema.Cascade && match.SharesRegion()
	copy(p.newRow, p.oldRow)
	copy(p.state.Slots[match.newKeySlot:], match.parent.newValues)
	if err := applyAssignments(p.state, match.replacements, p.newRow); err != nil {
		return err
	}
	if change.keepsColumns(match.childOrdinals) {
		match.requireOldKey(p.state, &p.referencedKeys)
	}
	if err := p.write(change); err != nil {
		return err
	}
	queuedCount := len(p.changedChildren)
	err := p.queueNextEvent(p.newRow, match.parent.rank)
	if len(p.changedChildren) == queuedCount {
		p.recordDefaultedChild(match)
	}
	return err
}

func (m childMatch) movesToHigherHome() bool {
	return m.event == parentMoved &&
		m.parentPrefix.listHomes(m.parent.newValues)[0] > m.parentPrefix.listHomes(m.parent.oldValues)[0]
}

// queueNextEvent adds row to changedChildren if it references the key of an event after rank.
func (p *childPass) queueNextEvent(row []types.Value, rank int) error {
	var next childMatch
	for _, events := range p.groups {
		if parent := events.findKey(row, rank); parent != nil && (next.parent == nil || parent.rank < next.parent.rank) {
			next = childMatch{reference: events.reference, parent: parent}
		}
	}
	if next.parent == nil {
		return nil
	}
	heap.Push(&p.changedChildren, changedChild{next, slices.Clone(row)})
	return p.reserve(types.MeasureValues(row))
}

// findKey returns the first key after rank that child references, or nil.
func (e *eventGroup) findKey(child []types.Value, rank int) *removedKey {
	if e.keys[len(e.keys)-1].rank <= rank || countNulls(child, e.childOrdinals) > 0 {
		return nil
	}
	ordinals := e.childOrdinals
	if e.reachesOtherHomes() {
		// SET DEFAULT leaves a child in its own home if the statement has removed the default parent.
		ordinals = e.listDeclaredOrdinals()
	}
	if e.keysByValue == nil {
		e.keysByValue = make(map[string][]*removedKey, len(e.keys))
		for i := range e.keys {
			value := string(appendGroupKeys(nil, e.keys[i].oldValues[:len(ordinals)]))
			e.keysByValue[value] = append(e.keysByValue[value], &e.keys[i])
		}
	}
	for _, key := range e.keysByValue[string(appendGroupKeys(nil, appendProjection(nil, child, ordinals)))] {
		if key.rank > rank {
			return key
		}
	}
	return nil
}

// commutesWith reports whether the order of the actions of r and other, which follow deletes, changes no result,
// provided that NO ACTION is checked at the end of the statement.
func (r *reference) commutesWith(other *reference) bool {
	switch {
	case r == other || r.child != other.child || r.deletesChildren() && other.deletesChildren(),
		r.action == schema.NoAction || other.action == schema.NoAction:
		return true
	case !r.changesChildren() || !other.changesChildren():
		return r.changesChildren() == other.changesChildren()
	}
	return !r.sharesColumn(other)
}

// canRemoveReference reports whether the action of r can end a child's reference through other.
func (r *reference) canRemoveReference(other *reference) bool {
	return r.deletesChildren() || r.sharesColumn(other)
}

func (r *reference) sharesColumn(other *reference) bool {
	return slices.ContainsFunc(r.Columns, func(id kv.ColumnID) bool { return slices.Contains(other.Columns, id) })
}
