package exec

// rowQueue holds rows that are read once, in the order of their arrival. Those beyond the memory budget go to a file.
type rowQueue struct {
	head rowBuffer
	// tail, unless nil, has the rows after head. Their keys are all empty.
	tail               *externalSorter
	rowCount, position int
}

func (q *rowQueue) reset(s *State, slots []int) {
	q.head.reset(s, slots)
	q.tail.close()
	q.tail, q.rowCount, q.position = nil, 0, 0
}

// add appends the current row.
func (q *rowQueue) add(s *State) (err error) {
	q.rowCount++
	if q.tail != nil {
		return q.tail.addRow(nil, q.tail.copyCurrentRow())
	}
	if s.shouldSpill(q.head.account.byteCount) {
		q.tail, err = newExternalSorter(s, q.head.slots)
		if err != nil {
			return err
		}
	}
	return q.head.save(s)
}

func (q *rowQueue) finishAdding() error {
	if q.tail == nil {
		return nil
	}
	return q.tail.startMerge()
}

// restoreNext makes the next row, which must exist, the current one.
func (q *rowQueue) restoreNext(s *State) (err error) {
	if q.position < q.head.rowCount {
		q.head.restore(s, q.position)
	} else {
		_, err = q.tail.restoreNextRow()
	}
	q.position++
	return err
}
