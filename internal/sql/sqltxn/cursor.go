package sqltxn

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// maxStoredCursors bounds the cursors that routines keep open in one transaction.
const maxStoredCursors = 1000

// StoredRows is the whole result of a query. It is immutable.
type StoredRows struct {
	Columns []exec.Column
	// RowType is the record type of Columns.
	RowType       types.Type
	Rows          [][]types.Value
	IsForwardOnly bool
	// BelongsToLoop makes the cursor outlast the transactions that its procedure ends.
	BelongsToLoop bool
	// LastWritePosition is the position that a cursor must reach before PostgreSQL, which computes rows on demand, has made
	// all writes of the query. It is 0 if there were none.
	LastWritePosition int64
}

// StoredCursors holds the cursors that routines have opened. They close with the transaction. A copy is a snapshot.
type StoredCursors struct {
	// open is immutable.
	open []storedCursor
	// unnamedCount numbers the generated names.
	unnamedCount int
}

type storedCursor struct {
	*StoredRows
	name string
	// position is the number of the current row. It is 0 before the first row, and len(Rows)+1 after the last.
	position int64
	// hasEarlyWrites is set until position has reached LastWritePosition.
	hasEarlyWrites bool
}

func (s *StoredCursors) findIndex(name string) int {
	return slices.IndexFunc(s.open, func(c storedCursor) bool { return c.name == name })
}

// Find returns the rows of the cursor name, or 34000.
func (s *StoredCursors) Find(name string) (*StoredRows, error) {
	if index := s.findIndex(name); index >= 0 {
		return s.open[index].StoredRows, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidCursorName, `cursor "%s" does not exist`, name)
}

// GenerateName returns the name for a cursor whose variable is NULL.
func (s *StoredCursors) GenerateName() string {
	s.unnamedCount++
	return fmt.Sprintf("<unnamed portal %d>", s.unnamedCount)
}

// Open adds the cursor name, which does not exist.
func (s *StoredCursors) Open(name string, rows *StoredRows) error {
	if len(s.open) == maxStoredCursors {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "routines may keep at most %d cursors open", maxStoredCursors)
	}
	s.open = append(slices.Clip(s.open), storedCursor{StoredRows: rows, name: strings.Clone(name), hasEarlyWrites: rows.LastWritePosition > 0})
	return nil
}

func (s *StoredCursors) closeMatching(matches func(storedCursor) bool) {
	s.open = slices.DeleteFunc(slices.Clone(s.open), matches)
}

// checkNoEarlyWrites returns 0A000 if a matching cursor has made writes that PostgreSQL would not have made.
func (s *StoredCursors) checkNoEarlyWrites(matches func(storedCursor) bool) error {
	for _, c := range s.open {
		if c.hasEarlyWrites && matches(c) {
			return pgerror.Unsupported(`ending cursor "%s" of a routine before the rows for which its query writes are fetched`, c.name)
		}
	}
	return nil
}

// checkCommit skips the cursors of loops, since a commit runs those to their end in PostgreSQL too.
func (s *StoredCursors) checkCommit() error {
	return s.checkNoEarlyWrites(func(c storedCursor) bool { return !c.BelongsToLoop })
}

// Close removes the cursor name, or all if that is empty. After an error they stay open, so the commit fails too.
func (s *StoredCursors) Close(name string) error {
	matches := func(c storedCursor) bool { return name == "" || c.name == name }
	err := s.checkNoEarlyWrites(matches)
	if err == nil {
		s.closeMatching(matches)
	}
	return err
}

// keepOnly closes the cursors that earlier lacks. As in PostgreSQL, a rollback does not undo FETCH or CLOSE.
func (s StoredCursors) keepOnly(earlier StoredCursors) StoredCursors {
	s.closeMatching(func(c storedCursor) bool {
		return !slices.ContainsFunc(earlier.open, func(kept storedCursor) bool { return kept.StoredRows == c.StoredRows })
	})
	return s
}

// ListLoopCursors returns the cursors that have BelongsToLoop, for the next transaction.
func (s StoredCursors) ListLoopCursors() StoredCursors {
	s.closeMatching(func(c storedCursor) bool { return !c.BelongsToLoop })
	for i := range s.open {
		s.open[i].hasEarlyWrites = false
	}
	return s
}

// Fetch moves the cursor name, which exists, and returns the rows of FETCH.
func (s *StoredCursors) Fetch(name string, direction pg_query.FetchDirection, count int64) ([][]types.Value, error) {
	index := s.findIndex(name)
	c := s.open[index]
	end := int64(len(c.Rows)) + 1
	count = min(max(count, -end), end)
	target, returnsPassedRows := c.position+count, count != 0
	switch direction {
	case pg_query.FetchDirection_FETCH_BACKWARD:
		target = c.position - count
	case pg_query.FetchDirection_FETCH_RELATIVE:
		returnsPassedRows = false
	case pg_query.FetchDirection_FETCH_ABSOLUTE:
		if target, returnsPassedRows = count, false; count < 0 {
			target += end
		}
	}
	isOnRow := c.position > 0 && c.position < end
	if c.IsForwardOnly && (target < c.position || target == c.position && isOnRow || count < 0 && !returnsPassedRows) {
		return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "cursor can only scan forward")
	}
	target = min(max(target, 0), end)
	s.open = slices.Clone(s.open)
	s.open[index].position, s.open[index].hasEarlyWrites = target, c.hasEarlyWrites && target < c.LastWritePosition
	first, last := target, target
	if returnsPassedRows && target > c.position {
		first = c.position + 1
	} else if returnsPassedRows {
		last = c.position - 1
	}
	rows := c.Rows[max(first, 1)-1 : max(min(last, end-1), 0)]
	if target < c.position {
		rows = slices.Clone(rows)
		slices.Reverse(rows)
	}
	return rows, nil
}
