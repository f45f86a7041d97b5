package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestLongInListAcceptsVolatileSubquery(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, connection, _ *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
		const operand = "(SELECT max(k) + floor(random())::int FROM t a JOIN t b USING (k))"
		for _, condition := range []string{
			"(" + operand + ", 1) IN (" + strings.Repeat("(0, 1), ", 1000) + "(1, 1))",
			operand + " IN (" + strings.Repeat("k + 1, ", 1000) + "k)",
		} {
			if response := exchangeMessages(t, connection, "SELECT k FROM t WHERE "+condition); !strings.Contains(response, `["1"] | SELECT 1`) {
				t.Errorf("%.100s: got %s, expected the row with k = 1", condition, response)
			}
		}
	})
}
