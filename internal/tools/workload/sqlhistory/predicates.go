package sqlhistory

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// In a predicate history each writer scans with a filter and then changes another row, or moves a row into or out of
// the filters of others. Few statements share a row, so only the validation of the scans orders the transactions.

// maxFilterValue bounds the constants of filters and the values that are written, so that writes often cross a filter.
const maxFilterValue = 4

// One in transientMatchDivisor predicate histories is that of drawTransientMatchHistory.
const transientMatchDivisor = 3

// drawPredicateHistory depends only on its arguments.
func drawPredicateHistory(seed uint64, id int, homes []string) *history {
	g := newGenerator(seed, id, homes)
	if id%transientMatchDivisor == 0 {
		return g.drawTransientMatchHistory()
	}
	g.initialCount = 1 + g.random.Int32N(maxFilterValue)
	first, keyCount := g.hotRows[0], pick(g.random, int(regionBit), rowsPerTable)
	g.hotRows = []rowID{first}
	for range 3 {
		g.hotRows = append(g.hotRows, first^rowID(g.random.IntN(keyCount)))
	}
	filters := []condition{g.drawFilter(2), g.drawFilter(1)}
	appendScan := func(g *generator, id rowID) { g.appendFilteredRead(id, pick(g.random, filters...)) }
	g.shapes = []shape{
		{3, (*generator).appendFilterCrossing},
		{8, func(g *generator, id rowID) {
			appendScan(g, id)
			g.appendFilterCrossing(id)
		}},
		// The scan sees the transaction's own change, which the stored row lacks.
		{3, func(g *generator, id rowID) {
			g.appendPointUpdate(id, g.assignSum(available, pick[int32](g.random, -1, 1, 2)))
			appendScan(g, id)
		}},
		{2, func(g *generator, id rowID) { g.appendFilteredWrite(id, pick(g.random, filters...)) }},
	}
	h := &history{id: id, setup: g.drawSetup()}
	for range 3 + g.random.IntN(maxWriterCount-3) {
		h.concurrent = append(h.concurrent, g.drawWriter(pick(g.random, g.protocols...)))
	}
	if g.drawOneIn(3) {
		h.concurrent[0] = g.drawSlowScanner()
	}
	h.concurrent = append(h.concurrent, g.drawReaders(h.concurrent, homes)...)
	h.final = g.drawFinalRead()
	return h
}

// drawTransientMatchHistory lets a row match a filter for a few milliseconds, which may lie between two copies of a range
// move. A slow writer scans meanwhile, and then takes the other row out of the filter, as in write skew.
func (g *generator) drawTransientMatchHistory() *history {
	transient := rowID(pick(g.random, stockTable, countersTable)*rowsPerTable) + rowID(g.random.IntN(int(regionBit)))
	g.clientRegions = g.homes[:1]
	g.appendStatement(g.buildInsert(transient, 0))
	g.appendStatement(g.buildInsert(transient^itemBit, 1))
	h := &history{id: g.historyID, setup: g.finishTransaction(implicit)}
	setAvailable := func(id rowID, value int32) {
		g.appendStatement(g.buildUpdate(g.selectByKey(id, wholeKey), g.assignConstant(available, value), projection{}))
	}
	setAvailable(transient, 1)
	entry := g.finishTransaction(implicit)
	entry.startDelay, entry.usesParameters = drawDuration(g.random, 20*time.Millisecond, 200*time.Millisecond), false
	drawScanner := func(removed rowID, sentAs protocol) *transaction {
		g.appendStatement(beginBlock)
		g.appendStatement(buildCount(g.selectByKey(transient, regionBit|shardBit).addCondition(g.requireMinimum(available, 1))))
		setAvailable(removed, 0)
		g.appendStatement(commitBlock)
		t := g.finishTransaction(sentAs)
		t.trigger, t.usesParameters = entry, false
		t.steps[1].isBatched = true
		return t
	}
	slow, fast := drawScanner(transient^itemBit, interactive), drawScanner(transient, pipelined)
	slow.steps[2].thinkTime = drawDuration(g.random, 300*time.Millisecond, 2*time.Second)
	fast.startDelay = drawDuration(g.random, time.Millisecond, 5*time.Millisecond)
	h.concurrent, h.final = []*transaction{entry, slow, fast}, g.drawFinalRead()
	return h
}

// drawSlowScanner returns a transaction that pauses after its first read until the others' versions are flushed.
func (g *generator) drawSlowScanner() *transaction {
	t := g.drawWriter(interactive)
	t.startDelay = 0
	if index := slices.IndexFunc(t.steps, func(next step) bool { return next.kind == plainRead }); index >= 0 {
		t.steps[index+1].thinkTime = slowClientDelay
	}
	return t
}

// drawFilter returns a condition without parameters, with up to depth levels of AND and OR.
func (g *generator) drawFilter(depth int) condition {
	if depth == 0 || g.drawOneIn(2) {
		return g.drawComparison()
	}
	left, right := g.drawFilter(depth-1), g.drawFilter(depth-1)
	return pick(g.random,
		condition{"(" + left.sql + " AND " + right.sql + ")", func(r row) bool { return left.matches(r) && right.matches(r) }},
		condition{"(" + left.sql + " OR " + right.sql + ")", func(r row) bool { return left.matches(r) || right.matches(r) }})
}

func (g *generator) drawComparison() condition {
	target, constant := pick(g.random, available, available, capacity), 1+g.random.Int32N(maxFilterValue)
	compare := func(format string, matches func(value int32) bool) condition {
		return condition{fmt.Sprintf(format, target, constant), func(r row) bool {
			return r.values[target] != null && matches(r.values[target])
		}}
	}
	return pick(g.random,
		compare("%s = %d", func(value int32) bool { return value == constant }),
		compare("%s <> %d", func(value int32) bool { return value != constant }),
		compare("%s < %d", func(value int32) bool { return value < constant }),
		compare("%s > %d", func(value int32) bool { return value > constant }),
		compare("%[2]d <= %[1]s", func(value int32) bool { return value >= constant }),
		compare("NOT %s > %d", func(value int32) bool { return value <= constant }),
		compare("%s IN (0, %d)", func(value int32) bool { return value == 0 || value == constant }),
		compare("%s + 1 = %d", func(value int32) bool { return value+1 == constant }),
		condition{"available IS NULL", func(r row) bool { return r.values[available] == null }})
}

// drawFilteredSelection scans a span of the primary key or of the secondary index, or looks up keys.
func (g *generator) drawFilteredSelection(id rowID, filter condition) selection {
	selected := g.selectByKey(id, pick(g.random, 0, regionBit, regionBit, regionBit|shardBit, itemBit))
	selected.sql += pick(g.random, " AND shard IN (0, 1)", " AND shard IN (0, 1)", "")
	return selected.addCondition(filter)
}

func (g *generator) appendFilteredRead(id rowID, filter condition) {
	from := g.drawFilteredSelection(id, filter)
	switch g.random.IntN(8) {
	case 0, 1:
		g.appendStatement(buildCount(from))
	case 2:
		g.appendStatement(buildJoin(from, g.drawFilteredSelection(g.drawRow(), g.drawFilter(0)), g.drawOneIn(2)))
	case 3:
		g.appendStatement(buildAntiJoin(g.selectByKey(id, wholeKey), from))
	case 4:
		g.appendLockingRead(from)
	default:
		g.appendStatement(g.buildSelect(from, pick(g.random, wholeRow, g.drawProjection())))
	}
}

func (g *generator) appendFilteredWrite(id rowID, filter condition) {
	from := g.drawFilteredSelection(id, filter)
	switch g.random.IntN(4) {
	case 0:
		g.appendStatement(g.buildDelete(from, g.drawReturning()))
	case 1:
		g.appendStatement(g.buildUpdate(from, g.drawCrossingAssignment(), g.drawReturning()))
	default:
		g.appendStatement(g.buildSumUpdate(from, id))
	}
}

// appendFilterCrossing writes one row without reading another.
func (g *generator) appendFilterCrossing(id rowID) {
	switch g.random.IntN(10) {
	case 0, 1:
		g.appendStatement(g.buildUpsert(id^rowID(g.random.IntN(int(regionBit))), 1+g.random.Int32N(maxFilterValue)))
	case 2:
		g.appendStatement(g.buildDelete(g.selectByKey(id, wholeKey), projection{}))
	case 3:
		g.appendStatement(g.buildMove(id, pick(g.random, regionBit, shardBit, itemBit)))
	default:
		g.appendPointUpdate(id, g.drawCrossingAssignment())
	}
}

func (g *generator) drawCrossingAssignment() assignment {
	target := pick(g.random, available, available, capacity)
	switch g.random.IntN(8) {
	case 0:
		return g.drawIndependentAssignment()
	case 1:
		return g.assignConstant(available, null)
	case 2, 3, 4:
		return g.assignConstant(target, g.random.Int32N(maxFilterValue+2))
	}
	return g.assignSum(target, pick[int32](g.random, -1, -1, 1, 2))
}

// buildJoin counts the pairs of rows with equal available counts. isOuter adds the rows of left without a pair.
func buildJoin(left, right selection, isOuter bool) statement {
	kind := "INNER"
	if isOuter {
		kind = "LEFT"
	}
	sql := fmt.Sprintf("SELECT count(*) FROM (SELECT available FROM %s WHERE %s) a %s JOIN "+
		"(SELECT available FROM %s WHERE %s) b USING (available)", left.table, left.sql, kind, right.table, right.sql)
	return statement{kind: plainRead, sql: sql, rows: left.rows | right.rows, apply: func(d *database) result {
		rowCount := 0
		for id := range left.findRows(d).iterateIDs() {
			value := d[id].values[available]
			isEqual := condition{matches: func(r row) bool { return value != null && r.values[available] == value }}
			pairCount := right.addCondition(isEqual).findRows(d).countRows()
			if isOuter {
				pairCount = max(pairCount, 1)
			}
			rowCount += pairCount
		}
		return newResult(1, []string{formatRow(strconv.Itoa(rowCount))})
	}}
}

// buildAntiJoin counts the rows of left for which right has no row of the same region and shard.
func buildAntiJoin(left, right selection) statement {
	sql := fmt.Sprintf("SELECT count(*) FROM %s a WHERE %s AND NOT EXISTS "+
		"(SELECT FROM %s WHERE region = a.region AND shard = a.shard AND %s)", left.table, left.sql, right.table, right.sql)
	return statement{kind: plainRead, sql: sql, rows: left.rows | right.rows, apply: func(d *database) result {
		unmatched := left.findRows(d)
		for id := range unmatched.iterateIDs() {
			for other := range right.findRows(d).iterateIDs() {
				if (id^other)&(regionBit|shardBit) == 0 {
					unmatched &^= id.toSet()
				}
			}
		}
		return newResult(1, []string{formatRow(strconv.Itoa(unmatched.countRows()))})
	}}
}

// buildSumUpdate sets the note of destination to the sum of the available counts in from, without returning it.
func (b *builder) buildSumUpdate(from selection, destination rowID) statement {
	sql := fmt.Sprintf("UPDATE %s SET note = (SELECT coalesce(sum(available), 0) FROM %s WHERE %s) WHERE %s",
		destination.getTable(), from.table, from.sql, b.selectByKey(destination, wholeKey).sql)
	return statement{kind: mutation, sql: sql, rows: from.rows | destination.toSet(), apply: func(d *database) result {
		if !d[destination].exists {
			return result{}
		}
		var sum int32
		for id := range from.findRows(d).iterateIDs() {
			if value := d[id].values[available]; value != null {
				sum += value
			}
		}
		d[destination].values[note] = sum
		return result{rowCount: 1}
	}}
}
