package sqlhistory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxWriterCount bounds the checker's search, which may try every order of the writers.
	maxWriterCount       = 8
	maxRandomReaderCount = 3
	// maxShapesPerTransaction does not count savepoint commands.
	maxShapesPerTransaction = 4
	// slowClientDelay exceeds the time after which a leader drops an idle escrow hold.
	slowClientDelay = 5500 * time.Millisecond
	maxStaleness    = time.Second
	// firstNote exceeds every available count, which buildCopy also stores as a note.
	firstNote = 100
)

// protocol is how a client sends a transaction.
type protocol int

const (
	// interactive takes one round trip for each statement.
	interactive protocol = iota
	// partlyPipelined sends batches of random lengths.
	partlyPipelined
	// pipelined sends everything from BEGIN to COMMIT at once.
	pipelined
	// implicit sends the statements at once, without BEGIN and COMMIT.
	implicit
)

// generator draws one history. Each history has its own rows, subset of the shapes and time scale:
// a uniform mix would rarely run, say, six escrow updates without an exclusive lock among them.
type generator struct {
	builder
	random *rand.Rand
	// A choice is repeated in these lists in proportion to its probability.
	hotRows       []rowID
	clientRegions []string
	protocols     []protocol
	shapes        []shape

	initialCount int32
	// One in assignmentOdds deltas also assigns a value, and likewise for savepoints.
	assignmentOdds, savepointOdds int
	// Transactions start within startWindow, and wait up to maxThinkTime before a statement.
	startWindow, maxThinkTime time.Duration

	lastNote int32
	// The fields below belong to the transaction that is being drawn.
	steps                         []step
	isInBlock, recoversFromErrors bool
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawDuration draws log-uniformly, so that races of every time scale occur.
func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), random.Float64()))
}

func (g *generator) drawOneIn(odds int) bool { return g.random.IntN(odds) == 0 }

// drawHistory depends only on its arguments. homes has at least two values for the column region.
func drawHistory(seed uint64, id int, homes []string) *history {
	g := newGenerator(seed, id, homes)
	hasSlowWriter := g.drawOneIn(4)
	if hasSlowWriter {
		// A leader drops an idle hold only for a request that has to wait for it.
		g.initialCount = pick[int32](g.random, 1, 2, 2)
	}
	h := &history{id: id, setup: g.drawSetup()}
	for range 3 + g.random.IntN(maxWriterCount-2) {
		h.concurrent = append(h.concurrent, g.drawWriter(pick(g.random, g.protocols...)))
	}
	if g.drawOneIn(8) {
		g.replaceWithEqualReservations(h.concurrent[1+g.random.IntN(len(h.concurrent)/2):])
	}
	if hasSlowWriter {
		h.concurrent[0] = g.drawSlowWriter()
	}
	h.concurrent = append(h.concurrent, g.drawReaders(h.concurrent, homes)...)
	h.final = g.drawFinalRead()
	return h
}

func newGenerator(seed uint64, id int, regions []string) *generator {
	random := rand.New(rand.NewPCG(seed, uint64(id)))
	order := random.Perm(len(regions))
	g := &generator{
		builder:        builder{historyID: id, homes: [2]string{regions[order[0]], regions[order[1]]}},
		random:         random,
		protocols:      []protocol{interactive, interactive, partlyPipelined, pipelined, implicit},
		initialCount:   pick[int32](random, 1, 2, 2, 3, 4, 6, 20),
		assignmentOdds: pick(random, 1, 4, 4, 100, 100),
		savepointOdds:  pick(random, 2, 8, 100),
		startWindow:    drawDuration(random, 5*time.Millisecond, 2*time.Second),
		maxThinkTime:   drawDuration(random, time.Millisecond, 400*time.Millisecond),
		lastNote:       firstNote,
	}
	g.protocols = append(g.protocols, slices.Repeat([]protocol{pick(random, g.protocols...)}, 4)...)
	g.clientRegions = slices.Concat(regions, slices.Repeat(g.homes[:1], pick(random, 0, 3, 6, 30)))
	g.drawHotRows()
	keptOdds := pick(random, 1, 2, 4, 8)
	// Every history has plain reservations, and one other shape that is as frequent.
	g.shapes = []shape{writeShapes[0], {writeShapes[0].weight, g.drawShape(writeShapes).append}}
	for _, candidate := range slices.Concat(writeShapes[1:], readShapes) {
		if g.drawOneIn(keptOdds) {
			g.shapes = append(g.shapes, candidate)
		}
	}
	return g
}

// drawHotRows draws a row of the first home, and up to three less frequent ones.
func (g *generator) drawHotRows() {
	drawTable := func() table {
		if g.drawOneIn(5) {
			return catalogTable
		}
		return pick(g.random, stockTable, countersTable)
	}
	hottest := rowID(drawTable()*rowsPerTable) + rowID(g.random.IntN(int(regionBit)))
	g.hotRows = slices.Repeat([]rowID{hottest}, 1+g.random.IntN(3))
	for range 1 + g.random.IntN(3) {
		otherTable := pick(g.random, hottest.getTable(), drawTable())
		keyCount := pick(g.random, int(regionBit), rowsPerTable, rowsPerTable)
		g.hotRows = append(g.hotRows, rowID(otherTable*rowsPerTable)+rowID(g.random.IntN(keyCount)))
	}
}

func (g *generator) drawRow() rowID { return pick(g.random, g.hotRows...) }

// drawOtherRow returns a hot row other than excluded, if there is one.
func (g *generator) drawOtherRow(excluded rowID) rowID {
	others := slices.DeleteFunc(slices.Clone(g.hotRows), func(id rowID) bool { return id == excluded })
	if len(others) == 0 {
		return excluded ^ regionBit
	}
	return pick(g.random, others...)
}

func (g *generator) drawShape(shapes []shape) (drawn shape) {
	totalWeight := 0
	for _, candidate := range shapes {
		totalWeight += candidate.weight
		if g.random.IntN(totalWeight) < candidate.weight {
			drawn = candidate
		}
	}
	return drawn
}

func (g *generator) appendStatement(s statement) {
	if g.recoversFromErrors && s.accessesRows() {
		g.steps = append(g.steps, step{statement: setRecoveryPoint})
	}
	g.steps = append(g.steps, step{statement: g.finishStatement(s)})
}

// finishTransaction returns a transaction of the statements that were appended since the last call.
func (g *generator) finishTransaction(sentAs protocol) *transaction {
	for i := 1; i < len(g.steps); i++ {
		isBatched := sentAs == implicit || sentAs == pipelined || sentAs == partlyPipelined && g.drawOneIn(2)
		g.steps[i].isBatched = isBatched
		if !isBatched && g.steps[i-1].accessesRows() {
			g.steps[i].thinkTime = pick(g.random, 0, time.Duration(g.random.Int64N(int64(g.maxThinkTime))))
		}
	}
	t := &transaction{region: pick(g.random, g.clientRegions...), usesParameters: g.drawOneIn(2), steps: g.steps}
	g.steps = nil
	return t
}

func (g *generator) drawSetup() *transaction {
	inserted := g.hotRows[0].toSet()
	for _, id := range g.hotRows {
		if !g.drawOneIn(8) {
			inserted |= id.toSet()
		}
	}
	for id := range inserted.iterateIDs() {
		g.appendStatement(g.buildInsert(id, g.initialCount))
		if id.getTable() == stockTable && g.drawOneIn(2) {
			g.appendStatement(buildLineInsert(id, 0, fmt.Sprintf("VALUES (%s, 0)", g.formatKey(id))))
		}
	}
	return g.finishTransaction(implicit)
}

// drawSlowWriter returns a transaction that starts first, and pauses after an early write while the others run.
func (g *generator) drawSlowWriter() *transaction {
	t := g.drawWriter(interactive)
	t.startDelay = 0
	for i, next := range t.steps {
		if next.kind == mutation && !g.drawOneIn(4) {
			t.steps[i+1].thinkTime = slowClientDelay
			break
		}
	}
	return t
}

// replaceWithEqualReservations makes writers send one statement at the same time. Its home region may combine them.
func (g *generator) replaceWithEqualReservations(writers []*transaction) {
	g.isInBlock = false
	g.appendStatement(g.drawReservation(g.hotRows[0], projection{}))
	first := g.finishTransaction(implicit)
	first.startDelay = writers[0].startDelay
	for i := range writers {
		writers[i] = new(*first)
		writers[i].steps = slices.Clone(first.steps)
	}
}

func (g *generator) drawWriter(sentAs protocol) *transaction {
	// Each statement adds reads that can abort a transaction, and so hide one that was not validated.
	shapeCount := 1 + min(g.random.IntN(maxShapesPerTransaction), g.random.IntN(maxShapesPerTransaction))
	g.isInBlock = sentAs != implicit
	if sentAs == implicit {
		g.appendWrites(pick(g.random, 1, 1, shapeCount))
	} else {
		g.recoversFromErrors = g.drawOneIn(3)
		g.appendStatement(beginBlock)
		g.appendWrites(shapeCount)
		g.recoversFromErrors = false
		if g.drawOneIn(12) {
			g.appendStatement(rollBackBlock)
		} else {
			g.appendStatement(commitBlock)
		}
	}
	t := g.finishTransaction(sentAs)
	t.startDelay = time.Duration(g.random.Int64N(int64(g.startWindow)))
	return t
}

func (g *generator) appendWrites(shapeCount int) {
	if g.drawOneIn(12) {
		g.appendStatement(addStalenessBound(g.buildSelect(g.selectByKey(g.drawRow(), wholeKey), g.drawProjection())))
	}
	id, hasSavepoint := g.drawRow(), false
	for range shapeCount {
		if g.isInBlock && g.drawOneIn(g.savepointOdds) {
			g.appendStatement(savepointStatement)
			hasSavepoint = true
		}
		g.drawShape(g.shapes).append(g, id)
		if hasSavepoint && g.drawOneIn(3) {
			g.appendStatement(rollbackStatement)
		}
		id = pick(g.random, id, g.drawRow(), g.drawRow())
	}
}

// drawReaders aims at the instants when a stale answer is most likely: just after a commit was
// acknowledged, and just after another reader first saw it.
func (g *generator) drawReaders(writers []*transaction, regions []string) (readers []*transaction) {
	for range g.random.IntN(maxRandomReaderCount + 1) {
		readers = append(readers, g.drawReader())
	}
	for _, writer := range writers {
		if g.drawOneIn(2) {
			readers = append(readers, g.drawRowReader(writer, g.hotRows))
		}
	}
	if g.drawOneIn(4) || g.hotRows[0].getTable() == catalogTable {
		poller := g.drawRowReader(nil, g.hotRows[:1])
		poller.isPolled = true
		readers = append(readers, poller, g.drawRowReader(poller, g.hotRows[:1]), g.drawRowReader(poller, g.hotRows))
	}
	for _, reader := range readers {
		reader.region = pick(g.random, reader.region, pick(g.random, regions...))
	}
	return readers
}

func (g *generator) drawRowReader(trigger *transaction, ids []rowID) *transaction {
	for _, id := range slices.Compact(slices.Clone(ids)) {
		g.appendStatement(g.buildSelect(g.selectByKey(id, wholeKey), wholeRow))
	}
	t := g.finishTransaction(implicit)
	t.trigger = trigger
	return t
}

func (g *generator) drawReader() *transaction {
	sentAs := pick(g.random, interactive, pick(g.random, g.protocols...))
	if sentAs == implicit {
		g.appendReads()
	} else {
		g.appendStatement(pick(g.random, beginBlock, beginReadOnlyBlock))
		g.appendReads()
		g.appendStatement(commitBlock)
	}
	t := g.finishTransaction(sentAs)
	// Commits across regions end well after the last writer has started.
	t.startDelay = time.Duration(g.random.Int64N(int64(g.startWindow + pick(g.random, 0, time.Second))))
	return t
}

func (g *generator) appendReads() {
	for range 1 + g.random.IntN(maxShapesPerTransaction) {
		g.drawShape(readShapes).append(g, g.drawRow())
	}
}

// drawFinalRead reads every row by its primary key, and again through each index.
func (g *generator) drawFinalRead() *transaction {
	for t := range tableCount {
		g.appendStatement(g.buildSelect(g.selectByKeyList(rowID(t*rowsPerTable), 0), wholeRow))
		g.appendStatement(g.buildSelect(g.selectTable(t), projection{hasKey: true, columns: []column{capacity}}))
		g.appendStatement(g.buildSelect(g.selectTable(t).addCondition(inStock), projection{hasKey: true}))
	}
	hasToken := g.selectTable(stockTable).addCondition(g.requireMinimum(token, 0))
	g.appendStatement(g.buildSelect(hasToken, projection{hasKey: true, columns: []column{token}}))
	g.appendStatement(g.buildLineSelect(g.selectByKeyList(0, 0)))
	return g.finishTransaction(implicit)
}
