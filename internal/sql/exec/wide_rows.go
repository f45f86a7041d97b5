package exec

import (
	"errors"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// The size of a row is known only once it has been read. If the rows of one request exceed 1/requestBudgetDivisor of
// the memory budget, an indexReader divides their number by requestShrinkFactor.
const (
	requestBudgetDivisor = 8
	requestShrinkFactor  = 4
)

func (s *State) getMaxRequestBytes() int { return int(s.GetMemoryLimit() / requestBudgetDivisor) }

// fetchFirstPages requests the first page of the current group, and of as many later ones as fit into one request.
func (r *indexReader) fetchFirstPages() error {
	for {
		r.fetchedGroups = r.group + 1
		for r.fetchedGroups+1 < len(r.groupBounds) &&
			r.groupBounds[r.fetchedGroups+1]-r.groupBounds[r.group] <= r.spanLimit {
			r.fetchedGroups++
		}
		bounds := r.groupBounds[r.group : r.fetchedGroups+1]
		if r.usesHomeRule() {
			if err := r.applyHomeRule(bounds); err != nil {
				return err
			}
		}
		if err := r.fetch(bounds); !errors.Is(err, kv.ErrRowsTooLarge) {
			return err
		}
		r.spanLimit = (bounds[len(bounds)-1] - bounds[0]) / requestShrinkFactor
	}
}

// getPrimaryRows reads the table rows of all entries of a secondary index in one request. If they are too large, it
// leaves them to getNextPrimaryRows.
func (r *indexReader) getPrimaryRows(scans []kv.Scan, pages []page) error {
	for i := range pages {
		pages[i].primaryRows = pages[i].primaryRows[:0]
	}
	if err := r.readPrimaryRows(scans); errors.Is(err, kv.ErrRowsTooLarge) {
		r.primaryRowLimit = max(1, len(r.keys)/requestShrinkFactor)
		return nil
	} else if err != nil {
		return err
	}
	rows := r.rows
	for i := range scans {
		count := len(scans[i].Pairs)
		pages[i].primaryRows, rows = append(pages[i].primaryRows, rows[:count]...), rows[count:]
	}
	return nil
}

// getNextPrimaryRows frees the table rows of p, which have all been returned, and reads those of its next pairs.
func (r *indexReader) getNextPrimaryRows(p *page, pairs []kv.Pair) error {
	pairs = pairs[p.position:]
	for {
		pairs = pairs[:min(len(pairs), r.primaryRowLimit)]
		if err := r.readPrimaryRows([]kv.Scan{{Pairs: pairs}}); err == nil {
			break
		} else if !errors.Is(err, kv.ErrRowsTooLarge) {
			return err
		}
		r.primaryRowLimit = max(1, len(pairs)/requestShrinkFactor)
	}
	growth := countRowBytes(r.rows) - countRowBytes(p.primaryRows)
	clear(p.primaryRows)
	p.primaryRows, p.byteCount = append(p.primaryRows, r.rows...), p.byteCount+growth
	return r.account.grow(r.s, growth)
}

func countRowBytes(rows []kvrow.Row) (byteCount int) {
	for _, row := range rows {
		byteCount += len(row)
	}
	return byteCount
}
