package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/sqltxn"
)

// The bits of DeclareCursorStmt.Options, in PostgreSQL's numbering.
const (
	binaryCursor     = 0x01
	scrollableCursor = 0x02
	holdableCursor   = 0x20
)

func (s *Session) runDeclare(st *step, node *pg_query.DeclareCursorStmt) (completion, error) {
	cursor := &portal{hasRun: true, formats: Formats{node.Options&binaryCursor != 0},
		isHoldable: node.Options&holdableCursor != 0, savepointCount: s.txn.CountSavepoints()}
	if node.Options&scrollableCursor != 0 {
		return completion{}, pgerror.Unsupported("DECLARE SCROLL CURSOR")
	} else if s.txn.Request.IsSingleStatement && !cursor.isHoldable {
		return completion{}, sqltxn.NewNoBlockError("DECLARE CURSOR")
	}
	if stored, _ := s.txn.Cursors.Find(node.Portalname); stored != nil {
		return completion{}, pgerror.New(pgerrcode.DuplicateCursor, `cursor "%s" already exists`, node.Portalname)
	}
	err := s.openCursor(st, cursor)
	if err == nil {
		err = s.portals.add(node.Portalname, cursor)
	}
	if err != nil {
		cursor.close()
		return completion{}, err
	}
	s.txn.Request.IsIrreversible = true
	outcome := newCompletion("DECLARE CURSOR")
	if cursor.result.options.MaxStaleness > 0 {
		outcome.staleTimestamp = s.execution.Txn.ReadTimestamp()
	}
	return outcome, nil
}

func (s *Session) openCursor(st *step, cursor *portal) error {
	p, err := prepareParameterizedQuery(st.prepared)
	if err != nil {
		return err
	}
	values, err := s.openPlan(p, slices.Clone(st.parameters))
	if err != nil {
		return err
	}
	cursor.prepared, p.returnsRows, p.columns = p, true, p.plan.Columns
	switch {
	case len(p.plan.Mutations) > 0:
		return pgerror.Unsupported("DECLARE CURSOR with a data-modifying statement in WITH")
	case p.plan.Writes && cursor.isHoldable:
		return pgerror.Unsupported("DECLARE CURSOR WITH HOLD ... FOR UPDATE")
	}
	cursor.result, err = s.startPortalResult(p, values, 0)
	if err == nil {
		s.keepReadView(&cursor.result)
	}
	return err
}

func (s *Session) describeFetch(node *pg_query.FetchStmt) (Description, error) {
	if stored, _ := s.txn.Cursors.Find(node.Portalname); stored != nil && !node.Ismove {
		return Description{ReturnsRows: true, Columns: stored.Columns}, nil
	}
	cursor := s.portals.named[node.Portalname]
	if cursor == nil || node.Ismove {
		return Description{}, nil
	}
	return Description{ReturnsRows: true, Columns: cursor.prepared.columns}, nil
}

func (s *Session) runFetch(st *step, node *pg_query.FetchStmt) (outcome completion, err error) {
	if stored, _ := s.txn.Cursors.Find(node.Portalname); stored != nil {
		return s.fetchStoredRows(st, node, stored)
	}
	cursor, err := s.portals.find(node.Portalname)
	switch {
	case err != nil:
		return outcome, err
	case node.Direction != pg_query.FetchDirection_FETCH_FORWARD || node.HowMany <= 0:
		return outcome, pgerror.Unsupported("FETCH or MOVE other than forward by a positive count")
	case !cursor.hasRun || !cursor.prepared.returnsRows:
		return outcome, pgerror.Unsupported("FETCH or MOVE on a portal that is not a started query")
	case st.maxRows > 0 && st.maxRows < node.HowMany && !node.Ismove:
		return outcome, pgerror.Unsupported("FETCH of more rows than the limit of the Execute message")
	}
	s.txn.Request.IsIrreversible = true
	rows := &cursor.result
	if node.Ismove {
		return s.fetchRows(rows, func() (completion, error) { return skipRows(rows, node.HowMany) })
	}
	if st.describesRows {
		st.formats = cursor.formats
		s.client.WriteRowDescription(cursor.prepared.columns, st.formats)
	}
	return s.fetchRows(rows, func() (completion, error) {
		rowCount, err := s.output.sendRows(rows, st, node.HowMany)
		return completion{command: "FETCH", rowCount: rowCount}, err
	})
}

func skipRows(r *result, count int64) (completion, error) {
	outcome := completion{command: "MOVE"}
	r.setFetchCount(count)
	for ; outcome.rowCount < count; outcome.rowCount++ {
		if _, ok, err := r.readRow(); !ok {
			return outcome, err
		}
	}
	return outcome, nil
}

func (s *Session) runClose(st *step, node *pg_query.ClosePortalStmt) (completion, error) {
	s.txn.Request.IsIrreversible = true
	stored, _ := s.txn.Cursors.Find(node.Portalname)
	if err := s.txn.Cursors.Close(node.Portalname); err != nil || stored != nil {
		return newCompletion("CLOSE CURSOR"), err
	} else if node.Portalname == "" {
		s.portals.closeMatching(func(p *portal) bool { return p != st.portal })
		return newCompletion("CLOSE CURSOR ALL"), nil
	}
	_, err := s.portals.find(node.Portalname)
	s.ClosePortal(node.Portalname)
	return newCompletion("CLOSE CURSOR"), err
}
