//go:build knownissues

package knownissues

import (
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// PostgreSQL binds the literal at CREATE VIEW, and returns old_mood.
func TestStoredTypeLiteralStillFollowsItsName(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TYPE mood AS ENUM (); CREATE VIEW named_type AS SELECT 'mood'::regtype::text AS name;
		ALTER TYPE mood RENAME TO old_mood; CREATE TYPE mood AS ENUM ()`)
	if name := servertest.QueryValue[string](t, connection, "SELECT name FROM named_type"); name != "mood" {
		t.Errorf("the view returns %q, expected the new type mood; %s", name, removalHint)
	}
}
