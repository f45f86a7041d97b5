package history

import (
	"math"
	"slices"
	"time"
)

// never is later than every offset in a history.
const never = time.Duration(math.MaxInt64)

// row gathers the operations on one key.
type row struct {
	key      Key
	writes   []*write
	elements map[int]*write
	reads    []read
	soldOuts []soldOut
	// final is the longest committed state that any read returned: the order of a list's versions.
	final []int
}

type write struct {
	writer  *Transaction
	element int
	// firstReader is the default read that ended first among those that returned element, if any.
	firstReader *Transaction
}

type read struct {
	reader *Transaction
	// elements excludes the reader's own writes, so it is a committed state of the row.
	elements []int
}

type soldOut struct {
	requester *Transaction
	// ownCount is the number of units that requester held at that point.
	ownCount int
}

func (w *write) getAcknowledgement() time.Duration {
	if w.writer.Outcome != Committed {
		return never
	}
	return w.writer.End
}

func (c *checker) indexOperations() {
	for _, t := range c.Transactions {
		if t.IsErrorUnexpected {
			c.violations.Addf(unexpectedError, "%v: %s", t, t.Error)
		}
		c.isApplied[t.ID] = t.Outcome == Committed
		ownElements := map[Key][]int{}
		for _, operation := range t.Operations {
			row, own := c.getRow(operation.Key), ownElements[operation.Key]
			switch operation.Action {
			case Write:
				added := &write{writer: t, element: operation.Element}
				row.writes, row.elements[added.element] = append(row.writes, added), added
				ownElements[operation.Key] = append(own, added.element)
			case SoldOut:
				row.soldOuts = append(row.soldOuts, soldOut{requester: t, ownCount: len(own)})
			case Read:
				row.reads = append(row.reads, read{reader: t, elements: c.removeOwnWrites(t, operation, own)})
			}
		}
	}
}

func (c *checker) getRow(key Key) *row {
	if c.rows[key] == nil {
		c.rows[key] = &row{key: key, elements: map[int]*write{}}
		c.rowList = append(c.rowList, c.rows[key])
	}
	return c.rows[key]
}

// removeOwnWrites checks that a read shows the elements that its transaction has written, and returns the others.
func (c *checker) removeOwnWrites(t *Transaction, operation Operation, own []int) []int {
	if len(own) == 0 {
		return operation.Elements
	}
	others := slices.DeleteFunc(slices.Clone(operation.Elements), func(element int) bool { return slices.Contains(own, element) })
	if len(others)+len(own) != len(operation.Elements) || operation.Key.Table != Counters && !slices.Equal(operation.Elements[len(others):], own) {
		c.violations.Addf(ownWriteMissed, "%v wrote %v, then %v", t, own, operation)
	}
	return others
}

// checkVersions checks that the row's reads, those of failed transactions included, are states of one sequence of commits.
func (c *checker) checkVersions(row *row) {
	for _, read := range row.reads {
		if len(read.elements) > len(row.final) {
			row.final = read.elements
		}
		for i, element := range read.elements {
			switch write := row.elements[element]; {
			case write == nil || write.writer == read.reader || write.writer.Start > read.reader.End:
				c.violations.Addf(unwrittenValue, "%v read %v = %v before %d was sent", read.reader, row.key, read.elements, element)
			case write.writer.Outcome == Failed:
				c.violations.Addf(failedWriteVisible, "%v read element %d of %v from %v, which got %q", read.reader, element, row.key, write.writer, write.writer.Error)
			case slices.Contains(read.elements[:i], element):
				c.violations.Addf(duplicateWrite, "%v read %v = %v; %d is from %v", read.reader, row.key, read.elements, element, write.writer)
			default:
				c.isApplied[write.writer.ID] = true
				if read.reader.Kind != BoundedStale && (write.firstReader == nil || read.reader.End < write.firstReader.End) {
					write.firstReader = read.reader
				}
			}
		}
	}
	for _, read := range row.reads {
		isEarlierState := slices.Equal(read.elements, row.final[:len(read.elements)])
		if row.key.Table == Counters {
			isEarlierState = !slices.ContainsFunc(read.elements, func(element int) bool { return !slices.Contains(row.final, element) })
		}
		if !isEarlierState {
			c.violations.Addf(divergentVersions, "%v read %v = %v, and another transaction read %v", read.reader, row.key, read.elements, row.final)
		}
	}
}

// checkFinalState checks durability and atomicity.
func (c *checker) checkFinalState(row *row) {
	for _, write := range row.writes {
		if write.writer.Outcome == Unknown && c.isApplied[write.writer.ID] && !slices.Contains(row.final, write.element) {
			c.violations.Addf(partialCommit, "%v has a visible write, but its element %d of %v was never read", write.writer, write.element, row.key)
		}
		if write.writer.Outcome != Committed {
			continue
		}
		for _, read := range row.reads {
			if read.reader.Kind == Final && !slices.Contains(read.elements, write.element) {
				c.violations.Addf(lostWrite, "%v wrote %d, but %v read %v = %v", write.writer, write.element, read.reader, row.key, read.elements)
			}
		}
	}
}

// checkTiming checks which writes each read must, or must not, include because of when it ran.
func (c *checker) checkTiming(row *row) {
	for _, read := range row.reads {
		if read.reader.Kind == BoundedStale {
			c.checkStaleRead(row, read)
			continue
		}
		for _, write := range row.writes {
			switch {
			case slices.Contains(read.elements, write.element):
			case write.getAcknowledgement() < read.reader.Start:
				c.violations.Addf(staleRead, "%v read %v = %v without %d from %v", read.reader, row.key, read.elements, write.element, write.writer)
			case write.firstReader != nil && write.firstReader.End < read.reader.Start:
				c.violations.Addf(nonMonotonicRead, "%v read %v = %v after %v had read %d from %v",
					read.reader, row.key, read.elements, write.firstReader, write.element, write.writer)
			}
		}
	}
}

// checkStaleRead relies on a commit's timestamp being within MaxClockOffset of
// the interval between the transaction's start and its acknowledgement.
func (c *checker) checkStaleRead(row *row, read read) {
	t := read.reader
	if t.Outcome != Committed {
		return
	}
	// The reported timestamp is truncated to a microsecond, and readClockLocked can be slightly ahead.
	const resolution = 2 * time.Microsecond
	// A bound below MaxClockOffset is met by a default read, which reports the clock of its node. That
	// may be further behind than the bound, but then the read must not lag at all.
	allowedLag := t.MaxStaleness
	if t.ReadTimestamp+resolution < t.Start-t.MaxStaleness {
		allowedLag = 0
	}
	if t.ReadTimestamp+resolution < t.Start-max(t.MaxStaleness, c.MaxClockOffset) {
		c.violations.Addf(stalenessBound, "%v with bound %v reported timestamp %v", t, t.MaxStaleness, t.ReadTimestamp)
	} else if t.ReadTimestamp-resolution > t.End+c.MaxClockOffset {
		c.violations.Addf(wrongTimestamp, "%v reported the future timestamp %v", t, t.ReadTimestamp)
	}
	for _, write := range row.writes {
		switch isRead := slices.Contains(read.elements, write.element); {
		case !isRead && write.getAcknowledgement() < t.Start-allowedLag:
			c.violations.Addf(stalenessBound, "%v with bound %v read %v = %v without %d from %v", t, t.MaxStaleness, row.key, read.elements, write.element, write.writer)
		case !isRead && write.getAcknowledgement() < t.ReadTimestamp-c.MaxClockOffset-resolution,
			isRead && write.writer.Start > t.ReadTimestamp+c.MaxClockOffset+resolution:
			c.violations.Addf(wrongTimestamp, "%v read %v = %v at timestamp %v, but %d is from %v", t, row.key, read.elements, t.ReadTimestamp, write.element, write.writer)
		}
	}
}

func (c *checker) checkStock(row *row) {
	countReservations := func(startedBefore time.Duration, excluded *Transaction) (count int) {
		for _, write := range row.writes {
			if c.isApplied[write.writer.ID] && write.writer.Start < startedBefore && write.writer != excluded {
				count++
			}
		}
		return count
	}
	if count := countReservations(never, nil); count > counterStock {
		c.violations.Addf(oversell, "%v confirmed %d reservations of %d units", row.key, count, counterStock)
	}
	for _, answer := range row.soldOuts {
		if count := answer.ownCount + countReservations(answer.requester.End, answer.requester); count < counterStock {
			c.violations.Addf(falseSoldOut, "%v was refused by %v when at most %d of %d units were reserved", answer.requester, row.key, count, counterStock)
		}
	}
}
