package sqlhistory

import (
	"fmt"
)

// shape appends one statement on a row, or a few that applications send together.
type shape struct {
	weight int
	append func(g *generator, id rowID)
}

// readShapes write and lock nothing.
var readShapes = []shape{
	{6, (*generator).appendPointRead},
	{3, func(g *generator, id rowID) {
		g.appendStatement(g.buildSelect(g.drawSelection(id), g.drawProjection()))
	}},
	{1, func(g *generator, id rowID) { g.appendStatement(buildCount(g.drawSelection(id))) }},
	{1, func(g *generator, id rowID) {
		g.appendStatement(g.buildLineSelect(g.selectByKeyList(getParent(id), g.drawPartialKey())))
	}},
}

var writeShapes = []shape{
	{12, func(g *generator, id rowID) { g.appendStatement(g.drawReservation(id, projection{})) }},
	{4, func(g *generator, id rowID) { g.appendStatement(g.drawReservation(id, g.drawProjection())) }},
	{4, func(g *generator, id rowID) { g.appendPointUpdate(id, g.drawDelta(g.drawAmount())) }},
	{4, func(g *generator, id rowID) { g.appendPointUpdate(id, g.drawIndependentAssignment()) }},
	{3, (*generator).appendOverwrite},
	{2, func(g *generator, id rowID) { g.appendPointUpdate(id, g.assignConstant(capacity, g.random.Int32N(5))) }},
	{2, func(g *generator, id rowID) {
		g.appendPointUpdate(id, g.assignSum(reserved, pick[int32](g.random, 1, 2, -1)))
	}},
	{2, func(g *generator, id rowID) {
		g.appendPointUpdate(id, g.assignSum(points, pick[int32](g.random, 15000, 20000, -20000)))
	}},
	{2, func(g *generator, id rowID) {
		g.appendPointUpdate(id, g.assignConstant(token, pick[int32](g.random, 1, 1, 2, null)))
	}},
	{3, func(g *generator, id rowID) {
		target := g.drawSelection(id).addCondition(g.requireMinimum(available, 1))
		g.appendStatement(g.buildUpdate(target, g.drawDelta(-1), g.drawReturning()))
	}},
	{2, func(g *generator, id rowID) {
		g.appendStatement(g.buildUpdate(g.drawSelection(id), g.drawIndependentAssignment(), g.drawReturning()))
	}},
	{3, func(g *generator, id rowID) { g.appendLockingRead(g.selectByKey(id, wholeKey)) }},
	{1, func(g *generator, id rowID) { g.appendLockingRead(g.drawSelection(id)) }},
	{3, func(g *generator, id rowID) {
		g.appendPointRead(id)
		g.appendStatement(g.drawReservation(id, projection{}))
	}},
	// In the next two shapes no lock protects the read at the commit, as in write skew.
	{8, func(g *generator, id rowID) {
		g.appendStatement(g.buildSelect(g.selectByKey(id, wholeKey), wholeRow))
		g.appendStatement(g.drawReservation(g.drawOtherRow(id), projection{}))
	}},
	{4, func(g *generator, id rowID) {
		if g.isInBlock {
			g.appendStatement(savepointStatement)
			g.appendStatement(g.drawReservation(id, projection{}))
			g.appendStatement(rollbackStatement)
		}
		g.appendStatement(g.drawReservation(g.drawOtherRow(id), projection{}))
	}},
	{6, func(g *generator, id rowID) {
		g.appendStatement(g.drawReservation(id, projection{}))
		g.appendPointUpdate(id, g.drawIndependentAssignment())
	}},
	{3, func(g *generator, id rowID) {
		g.appendStatement(g.drawReservation(id, projection{}))
		g.appendPointRead(id)
	}},
	{2, func(g *generator, id rowID) {
		g.appendPointRead(id)
		g.appendOverwrite(id)
	}},
	{2, func(g *generator, id rowID) {
		g.appendStatement(buildCount(g.drawSelection(id)))
		g.appendStatement(g.buildInsert(id^g.drawPartialKey(), g.drawAmount()))
	}},
	{2, func(g *generator, id rowID) { g.appendStatement(g.buildInsert(id, g.initialCount)) }},
	{3, func(g *generator, id rowID) { g.appendStatement(g.buildUpsert(id, g.random.Int32N(3))) }},
	{2, func(g *generator, id rowID) {
		g.appendStatement(g.buildDelete(g.selectByKey(id, wholeKey), g.drawReturning()))
	}},
	{1, func(g *generator, id rowID) { g.appendStatement(g.buildDelete(g.drawSelection(id), g.drawReturning())) }},
	{3, func(g *generator, id rowID) {
		keyBit := pick(g.random, regionBit, regionBit, shardBit, itemBit)
		g.appendStatement(g.buildMove(pick(g.random, id, id, id^keyBit), keyBit))
	}},
	// Rows of different regions race for one unique key. The loser releases its earlier locks.
	{3, func(g *generator, id rowID) {
		claimant := getParent(id) ^ rowID(g.random.IntN(rowsPerTable))
		g.appendStatement(g.buildUpsert(claimant, 1))
		g.appendPointUpdate(claimant, g.assignConstant(token, 1))
	}},
	// A later assignment does not depend on a global commit with a single hold (S17).
	{3, func(g *generator, id rowID) {
		g.appendStatement(g.drawReservation(id, projection{}))
		g.appendPointUpdate(id, g.drawIndependentAssignment())
		g.appendOverwrite(g.drawOtherRow(id))
	}},
	{2, func(g *generator, id rowID) { g.appendStatement(g.buildCopy(id, g.drawRow())) }},
	{3, (*generator).appendTransfer},
	{2, func(g *generator, id rowID) {
		parent, line := getParent(id), g.random.IntN(linesPerRow)
		source := fmt.Sprintf("SELECT region, shard, %s::int, item, %d FROM changed", g.bindArgument(g.historyID), line)
		reservation := g.drawReservation(parent, projection{hasKey: true})
		g.appendStatement(chainStatements(reservation, buildLineInsert(parent, line, source)))
	}},
	{3, (*generator).appendLineInsert},
	// The keys of a new parent's children are assumed to be absent.
	{3, func(g *generator, id rowID) {
		parent := getParent(id)
		g.appendStatement(g.buildUpsert(parent, g.random.Int32N(3)))
		g.appendLineInsert(parent)
	}},
	{1, func(g *generator, id rowID) {
		g.appendStatement(g.buildLineDelete(getParent(id), g.random.IntN(linesPerRow)))
	}},
}

// getParent returns the row of stockTable with the same key as id.
func getParent(id rowID) rowID { return id & wholeKey }

func (g *generator) appendLineInsert(id rowID) {
	parent, line := getParent(id), g.random.IntN(linesPerRow)
	g.appendStatement(buildLineInsert(parent, line, fmt.Sprintf("VALUES (%s, %d)", g.formatKey(parent), line)))
}

func (g *generator) appendPointRead(id rowID) {
	g.appendStatement(g.buildSelect(g.selectByKey(id, wholeKey), g.drawProjection()))
}

func (g *generator) appendLockingRead(from selection) {
	clause := pick(g.random, "FOR UPDATE", "FOR UPDATE", "FOR UPDATE", "FOR SHARE", "FOR UPDATE NOWAIT")
	g.appendStatement(addLockingClause(g.buildSelect(from, g.drawProjection()), clause))
}

func (g *generator) appendPointUpdate(id rowID, change assignment) {
	g.appendStatement(g.buildUpdate(g.selectByKey(id, wholeKey), change, g.drawReturning()))
}

func (g *generator) appendOverwrite(id rowID) {
	g.appendPointUpdate(id, g.assignConstant(available, pick[int32](g.random, 0, 0, 1, 2, 5, null)))
}

// appendTransfer reserves units of source and, if that succeeds, adds to another row in the same statement.
func (g *generator) appendTransfer(source rowID) {
	destination := g.drawOtherRow(source)
	output := pick(g.random, projection{hasKey: true}, g.drawProjection())
	target := g.selectByKey(destination, wholeKey)
	target.sql += " AND EXISTS (SELECT FROM changed)"
	deposit := g.buildUpdate(target, g.drawDelta(1), g.drawReturning())
	g.appendStatement(chainStatements(g.drawReservation(source, output), deposit))
}

// drawReservation returns a decrement of one row, usually with a guard.
func (g *generator) drawReservation(id rowID, output projection) statement {
	target, amount := g.selectByKey(id, wholeKey), g.drawAmount()
	if !g.drawOneIn(4) {
		target = target.addCondition(g.requireMinimum(available, amount))
	}
	if g.drawOneIn(5) {
		target = target.addCondition(g.drawCondition())
	}
	return g.buildUpdate(target, g.drawDelta(-amount), output)
}

func (g *generator) drawAmount() int32 { return pick[int32](g.random, 1, 1, 2) }

// drawDelta adds amount to the column available, and sometimes changes others too.
func (g *generator) drawDelta(amount int32) assignment {
	change := g.assignSum(available, amount)
	if g.drawOneIn(5) {
		change = joinAssignments(change, g.assignSum(reserved, 1))
	}
	if g.drawOneIn(g.assignmentOdds) {
		change = joinAssignments(change, g.drawIndependentAssignment())
	}
	if g.drawOneIn(4 * g.assignmentOdds) {
		// Other statements use this column as a counter.
		change = joinAssignments(change, g.assignConstant(points, pick[int32](g.random, 0, 20000)))
	}
	return change
}

// drawIndependentAssignment returns one that does not read the row. The model omits updated_at. Each
// note is unique, so it shows which assignment was the last.
func (g *generator) drawIndependentAssignment() assignment {
	touch := assignment{"updated_at = now()", func(*row) {}}
	if g.drawOneIn(5) {
		return touch
	}
	g.lastNote++
	change := g.assignConstant(note, g.lastNote)
	return pick(g.random, change, joinAssignments(change, touch))
}

func (g *generator) drawCondition() condition {
	switch g.random.IntN(8) {
	case 0:
		return condition{"reserved + 1 <= available", func(r row) bool {
			return r.values[reserved] < r.values[available]
		}}
	case 1:
		return condition{"capacity % 2 = 1", func(r row) bool { return r.values[capacity]%2 == 1 }}
	case 2:
		expected := g.initialCount - g.random.Int32N(2)
		sql := "available = " + g.bindArgument(int(expected))
		return condition{sql, func(r row) bool { return r.values[available] == expected }}
	case 3:
		return condition{"note = 0", func(r row) bool { return r.values[note] == 0 }}
	case 4:
		return condition{"reserved < capacity", func(r row) bool { return r.values[reserved] < r.values[capacity] }}
	case 5:
		return g.requireMinimum(capacity, 2)
	}
	return inStock
}

// drawPartialKey returns the bits of some key columns, but not all.
func (g *generator) drawPartialKey() rowID {
	return pick(g.random, regionBit|shardBit, regionBit, rowID(g.random.IntN(int(wholeKey))))
}

// drawSelection selects several rows around id: by a list of keys, a span of the primary key, or an index.
func (g *generator) drawSelection(id rowID) selection {
	selectRows := pick(g.random, g.selectByKey, g.selectByKey, g.selectByKeyList)
	selected := selectRows(id, g.drawPartialKey())
	if g.drawOneIn(2) {
		return selected.addCondition(g.drawCondition())
	}
	return selected
}

func (g *generator) drawProjection() projection {
	other := projection{columns: []column{pick(g.random, allColumns...)}}
	counter := projection{columns: []column{available}}
	return pick(g.random, counter, counter, other, other, wholeRow, projection{hasKey: true})
}

func (g *generator) drawReturning() projection {
	if g.drawOneIn(6) {
		return g.drawProjection()
	}
	return projection{}
}
