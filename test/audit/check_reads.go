package main

// observation is a read with its transaction. Its amounts leave out the reader's own.
type observation struct {
	read
	reader *transaction
}

func (c *checker) checkReads() {
	defaultReads := map[rowKey][]observation{}
	for _, t := range c.Transactions {
		for _, r := range t.Reads {
			if r.Amounts&r.OwnAmounts != r.OwnAmounts {
				c.addViolation(serializableSnapshots, "%v misses its own write of %v", t, r.Row)
			}
			r.Amounts &^= r.OwnAmounts
			o := observation{r, t}
			c.checkCommittedRead(o)
			if t.MaxStaleness > 0 {
				c.checkStaleRead(o)
			} else {
				c.checkFreshRead(o)
				defaultReads[r.Row] = append(defaultReads[r.Row], o)
			}
		}
	}
	for _, observations := range defaultReads {
		c.checkMonotonicReads(observations)
	}
}

func (c *checker) checkCommittedRead(o observation) {
	unexplained := o.Amounts
	for _, w := range c.storedWrites[o.Row] {
		if w.writer != o.reader && w.writer.Start < o.ReturnedAt {
			unexplained &^= w.amount
		}
	}
	if unexplained != 0 {
		c.addViolation(committedReads, "%v sees the uncommitted amounts %#x in %v", o.reader, unexplained, o.Row)
	}
}

func (c *checker) checkFreshRead(o observation) {
	for _, w := range c.storedWrites[o.Row] {
		if o.Amounts&w.amount == 0 && w.writer.Outcome == committed && w.writer.End < o.reader.Start {
			c.addViolation(freshness, "%v misses %v in %v", o.reader, w.writer, o.Row)
		}
	}
}

// checkStaleRead also checks that the value is that of the reported timestamp, to within the clock bound.
func (c *checker) checkStaleRead(o observation) {
	oldest, timestamp := o.reader.Start-o.reader.MaxStaleness, o.reader.ReadTimestamp
	if timestamp < oldest {
		c.addViolation(boundedStaleness, "%v with bound %v read at %v", o.reader, o.reader.MaxStaleness, timestamp)
	}
	for _, w := range c.storedWrites[o.Row] {
		isSeen := o.Amounts&w.amount != 0
		if !isSeen && w.writer.Outcome == committed && w.writer.End < max(oldest, timestamp-c.MaxClockOffset) {
			c.addViolation(boundedStaleness, "%v at %v misses %v in %v", o.reader, timestamp, w.writer, o.Row)
		}
		if isSeen && w.writer.Start > timestamp+c.MaxClockOffset {
			c.addViolation(boundedStaleness, "%v at %v sees %v in %v", o.reader, timestamp, w.writer, o.Row)
		}
	}
}

// checkMonotonicReads takes the default reads of one row.
func (c *checker) checkMonotonicReads(observations []observation) {
	for _, later := range observations {
		for _, earlier := range observations {
			if earlier.ReturnedAt < later.reader.Start && earlier.Amounts&^later.Amounts != 0 {
				c.addViolation(monotonicReads, "%v sees less of %v than %v", later.reader, later.Row, earlier.reader)
				break
			}
		}
	}
}
