package sql

import "errors"

// In PostgreSQL, Parse locks the statement's tables, so their columns cannot change before an Execute in the same
// transaction. Here they can. The session then replaces the RowDescription, if the client has not received it.

// RecordDescriptionEnd is called after the RowDescription of the unnamed portal has been written.
func (s *Session) RecordDescriptionEnd() { s.unnamedPortal.descriptionEnd = s.getWrittenOffset() }

// attemptWithRetries runs st, and again after each conflict or change of its columns that the client cannot notice.
func (s *Session) attemptWithRetries(st *step) error {
	// The error of a replay may be that of an earlier step.
	isRedescribable := len(s.replay.steps) == 0 && s.followsOnlyDescription(st)
	for attemptCount := 1; ; attemptCount++ {
		err := s.attemptStep(st)
		if err != nil {
			err = s.replaySteps(st, err)
		}
		if !isRedescribable || !errors.Is(err, ErrResultTypeChanged) || st.isIrreversible || attemptCount == maxReplays ||
			st.portal.prepared != st.prepared || !s.isUnflushed(st.portal.descriptionStart) {
			return err
		}
		s.client.Retract(st.portal.descriptionStart)
		st.prepared.columns = st.prepared.plan.Columns
		s.client.WriteRowDescription(st.prepared.columns, st.formats)
	}
}

// followsOnlyDescription reports whether st runs the unnamed statement, and nothing but the latest message to the
// client depends on its columns.
func (s *Session) followsOnlyDescription(st *step) bool {
	if st.portal != &s.unnamedPortal || st.isResumed || len(st.formats) > 1 || len(s.portals) > 0 {
		return false
	}
	p := st.prepared
	return p.descriptionCount == 1 && st.portal.descriptionEnd == s.getWrittenOffset() &&
		p == s.statements[""] && p.isDescribed
}
