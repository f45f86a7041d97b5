package sql

import (
	"time"

	"regionsql/internal/sql/schema"
)

// accessOverlay caches the latest result of applyAccessChanges, so that its plans are reused.
type accessOverlay struct {
	snapshot, latest, merged *schema.Catalog
}

// applyAccessChanges returns snapshot, the schema of the open transaction, with the roles and privileges
// that are in force now. As in PostgreSQL, a REVOKE therefore applies from the next statement on.
func (s *Session) applyAccessChanges(snapshot *schema.Catalog, staleness time.Duration) (*schema.Catalog, error) {
	t := &s.transaction
	latest, err := s.engine.readCatalog(s.execution.Ctx, s.getStatementOptions(staleness))
	if err != nil || latest.Version == t.baseCatalog.Version {
		return snapshot, err
	}
	if t.overlay.snapshot != snapshot || t.overlay.latest != latest {
		t.overlay = accessOverlay{snapshot, latest, snapshot.WithAccessChanges(t.baseCatalog, latest)}
	}
	return t.overlay.merged, nil
}

func (s *Session) isSuperuser() bool { return s.catalog.IsSuperuser(s.settings.GetUser()) }
