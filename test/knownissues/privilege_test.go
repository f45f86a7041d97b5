//go:build knownissues

package knownissues

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// PostgreSQL does not repeat the check of a value that already has the domain's type.
func TestCopyOfADomainColumnStillGivesAPrivilegeError(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE ROLE reader; GRANT CREATE ON SCHEMA public TO reader;
		CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'; REVOKE ALL ON FUNCTION is_valid FROM PUBLIC;
		CREATE DOMAIN amount AS int CHECK (is_valid(VALUE)); CREATE TABLE t (total amount); INSERT INTO t VALUES (1); GRANT SELECT ON t TO reader`)
	servertest.Execute(t, connection, "SET ROLE reader")
	servertest.Execute(t, connection, "CREATE TABLE base_copy AS SELECT total::int FROM t")
	_, err := connection.Exec(t.Context(), "CREATE TABLE domain_copy AS SELECT total FROM t")
	testutil.ExpectError(t, err, pgerrcode.InsufficientPrivilege)
}
