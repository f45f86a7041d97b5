package settings

import (
	"slices"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// RoutineSettings applies the SET clauses of one routine, for one call at a time. It caches their result.
type RoutineSettings struct {
	clauses                 []schema.Parameter
	outer, inner, committed *Values
}

// BeginRoutine puts clauses in force until EndRoutine.
func (s *State) BeginRoutine(r *RoutineSettings, catalog *schema.Catalog, clauses []schema.Parameter) error {
	needsCheck := func(clause schema.Parameter) bool {
		return NamesRole(clause.Name) || clause.Name == AdmissionControl || clause.Name == replicationRole
	}
	if r.committed = s.Committed; r.outer == s.Values && !slices.ContainsFunc(clauses, needsCheck) {
		s.Replace(r.inner, s.Committed)
		return nil
	}
	outer := s.Values
	for _, clause := range clauses {
		if err := s.Set(Authority{catalog, s.SessionRole}, clause.Name, clause.Value, ScopeTransaction); err != nil {
			s.Replace(outer, s.Committed)
			return err
		}
	}
	r.clauses, r.outer, r.inner = clauses, outer, s.Values
	return nil
}

// EndRoutine restores the settings of the clauses, except those that the routine has changed by SET without LOCAL.
func (s *State) EndRoutine(r *RoutineSettings) {
	if s.Values == r.inner {
		s.Replace(r.outer, s.Committed)
		return
	}
	restored := s.Values
	for _, clause := range r.clauses {
		if s.Committed.GetText(clause.Name) != r.committed.GetText(clause.Name) {
			continue
		}
		if restored = pgerror.Must(restored.With(clause.Name, r.outer.GetText(clause.Name))); NamesRole(clause.Name) {
			restored.SessionRole, restored.role = r.outer.SessionRole, r.outer.role
		}
	}
	s.Replace(restored, s.Committed)
}

var messageLevels = []string{"DEBUG", "LOG", "INFO", "NOTICE", "WARNING", "ERROR"}

// ShowsMessage reports whether client_min_messages lets a notice of severity reach the client.
func (c *Values) ShowsMessage(severity string) bool {
	minimum := strings.ToUpper(c.GetText("client_min_messages"))
	return severity == "INFO" || slices.Index(messageLevels, severity) >= slices.Index(messageLevels, minimum)
}

// SetTemporaryRoutines keeps routines like a setting of the session, so that every rollback restores them.
func (s *State) SetTemporaryRoutines(routines *schema.TemporaryRoutines) {
	current, committed := *s.Values, *s.Committed
	current.TemporaryRoutines, committed.TemporaryRoutines = routines, routines
	s.Replace(&current, &committed)
}
