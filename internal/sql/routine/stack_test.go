package routine_test

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// No plan of the function has the expression of the domain, so only the stack itself shows the size of a call.
func TestRecursionThroughADomainCheckIsBounded(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(256 << 20))
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, fmt.Sprintf(`
		CREATE FUNCTION is_valid(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE DOMAIN valid AS int CHECK (%sis_valid(VALUE)%s > 0);
		CREATE OR REPLACE FUNCTION is_valid(int) RETURNS int LANGUAGE plpgsql AS 'DECLARE checked valid := 1; BEGIN RETURN 1; END'`,
		strings.Repeat("abs(", 900), strings.Repeat(")", 900)))
	if _, err := connection.Exec(t.Context(), "SELECT is_valid(1)"); servertest.GetSQLState(err) != pgerrcode.StatementTooComplex {
		t.Errorf("got %v, expected 54001", err)
	}
}
