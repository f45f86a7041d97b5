package dml

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

const (
	// An eventList keeps 1/listBudgetDivisor of the statement's memory budget in memory.
	listBudgetDivisor = 16
	// eventOverheadBytes is charged for each event in memory, in addition to its values.
	eventOverheadBytes = 48
	// eventHeaderWidth is the number of values that precede those of an event in a file.
	eventHeaderWidth = 3
)

// eventList is a sequence of events that spills to disk. All events are added before the first is read.
type eventList struct {
	count int
	// head has the first events, which take headBytes. tail, unless nil, has the others.
	head      []event
	headBytes int
	tail      *exec.RowFile
	record    []types.Value
}

func (e *event) measure() int { return eventOverheadBytes + types.MeasureValues(e.values) }

func (l *eventList) isHeadFull(s *exec.State) bool {
	return int64(l.headBytes) >= s.GetMemoryLimit()/listBudgetDivisor
}

func (l *eventList) addToHead(s *exec.State, e event) error {
	l.head, l.headBytes = append(l.head, e), l.headBytes+e.measure()
	return s.Reserve(e.measure())
}

func (l *eventList) add(s *exec.State, e event) (err error) {
	l.count++
	if l.tail == nil {
		if !l.isHeadFull(s) || s.TemporaryFiles == nil {
			return l.addToHead(s, e)
		}
		if l.tail, err = s.NewRowFile(); err != nil {
			return err
		}
	}
	l.record = append(l.record[:0],
		types.NewInt(int64(e.number)), types.NewInt(int64(e.rowNumber)), types.NewInt(int64(e.scanNumber)))
	l.record = append(l.record, e.values...)
	return l.tail.AppendRow(l.record)
}

// peekRows returns the events of the first rows. kinds is writerGroup.eventKinds.
func (l *eventList) peekRows(s *exec.State, kinds []*eventKind) ([]event, error) {
	for len(l.head) < l.count {
		if end := len(l.head) - 1; l.isHeadFull(s) && end > 0 && l.head[end].rowNumber != l.head[end-1].rowNumber {
			return l.head[:end], nil // The file may have further events of the last row.
		}
		record, err := l.tail.ReadRow()
		if err != nil {
			return nil, err
		}
		e := event{kinds[record[0].Int()], record[eventHeaderWidth:], int32(record[1].Int()), int32(record[2].Int())}
		if err := l.addToHead(s, e); err != nil {
			return nil, err
		}
	}
	return l.head, nil
}

// remove drops the first count events, which peekRows has returned.
func (l *eventList) remove(s *exec.State, count int) {
	for i := range l.head[:count] {
		l.headBytes -= l.head[i].measure()
		s.Release(l.head[i].measure())
	}
	clear(l.head[:count])
	if l.head, l.count = l.head[count:], l.count-count; l.count == 0 && l.tail != nil {
		l.tail.Close()
	}
}
