package sql

import "errors"

// In PostgreSQL, Parse locks the statement's tables, so their columns cannot change before an Execute in the same
// transaction. Here they can. The session then replaces the RowDescription, if the client has not received it.

// RecordDescriptionEnd is called after the RowDescription of the unnamed portal has been written.
func (s *Session) RecordDescriptionEnd() {
	s.portals.unnamed.descriptionEnd = getWrittenOffset(s.client)
}

// tryRedescribe replaces the RowDescription of st, for which followsOnlyDescription held, if err calls for that.
func (s *Session) tryRedescribe(st *step, err error) bool {
	if !errors.Is(err, ErrResultTypeChanged) || s.txn.Request.IsIrreversible || st.portal.prepared != st.prepared ||
		!isUnflushed(s.client, st.portal.descriptionStart) {
		return false
	}
	s.client.Retract(st.portal.descriptionStart)
	st.prepared.columns = st.prepared.plan.Columns
	s.client.WriteRowDescription(st.prepared.columns, st.formats)
	return true
}

// followsOnlyDescription reports whether st runs the unnamed statement, and nothing but the latest message to the
// client depends on its columns.
func (s *Session) followsOnlyDescription(st *step) bool {
	if st.portal != &s.portals.unnamed || st.isResumed || len(st.formats) > 1 || len(s.portals.named) > 0 {
		return false
	}
	p := st.prepared
	return p.descriptionCount == 1 && st.portal.descriptionEnd == st.start &&
		p == s.statements[""] && p.isDescribed
}
