package integration

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestErrorInACommittedResultIsAnUnknownOutcome(t *testing.T) {
	runWithRemoteBuyers(t, func(b *remoteBuyers) {
		servertest.Execute(b, b.home, "ALTER TABLE units ADD weights numeric[]")
		// Each array has 40 MB of text, so seven exceed the limit on a result row.
		servertest.Execute(b, b.home, "UPDATE units SET weights = array_fill(0e-16000, ARRAY[2500]) WHERE region = 'us-east'")
		statement := reserveUnit + " RETURNING available" + strings.Repeat(", weights", 7)
		for path, connection := range map[string]*pgx.Conn{"local": b.home, "forwarded": b.connections[0]} {
			initialStock := b.readStock(b.home)
			_, err := connection.PgConn().Exec(b.Context(), statement).ReadAll()
			soldCount := initialStock - b.readStock(b.home)
			if servertest.GetSQLState(err) != pgerrcode.StatementCompletionUnknown || soldCount != 1 {
				b.Errorf("%s: error %v and %d units sold, expected 40003 and 1", path, err, soldCount)
			}
		}
	})
}
