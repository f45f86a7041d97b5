package sqlhistory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

// All clients share one sequence, so no history can model it. Instead, clients in every region insert tickets
// whose explicit keys are aimed at the next draws, and rewind the sequence. No key may ever be stored twice (S23).

const (
	duplicateSerialKey = "two rows have the same serial key"
	maxTicketInterval  = 600 * time.Millisecond
)

func formatTicketSchema(target *client.Target) string {
	return "CREATE TABLE tickets (region text, id serial PRIMARY KEY)" + target.FormatLocality(regionalByRow)
}

// drawTicketTransaction returns one multi-statement query.
func drawTicketTransaction(random *rand.Rand, homes []string) string {
	if random.IntN(40) == 0 {
		return pick(random, "SELECT setval('tickets_id_seq', greatest(nextval('tickets_id_seq') - 5, 1))",
			"ALTER SEQUENCE tickets_id_seq RESTART")
	}
	var statements []string
	for range 1 + random.IntN(3) {
		draw := fmt.Sprintf("INSERT INTO tickets VALUES ('%s')", pick(random, homes...))
		// The larger distance reaches the block of another node.
		explicit := fmt.Sprintf("INSERT INTO tickets VALUES ('%s', nextval('tickets_id_seq') + %d)",
			pick(random, homes...), pick(random, 1, 2, 3, 33))
		conflictClause := pick(random, "", " ON CONFLICT DO NOTHING")
		statements = append(statements, pick(random, draw, draw, draw, explicit)+conflictClause)
	}
	return strings.Join(statements, "; ")
}

// insertTickets runs transactions through region until ctx ends.
func (w *Workload) insertTickets(ctx context.Context, random *rand.Rand, region string) {
	session := w.target.NewSession(region, random.IntN(len(w.target.Nodes)))
	defer session.Close()
	for ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(maxTicketInterval)))) == nil {
		sql := drawTicketTransaction(random, []string{region, region, pick(random, w.homes...)})
		err := session.Attempt(ctx, transactionTimeout, func(conn *client.Conn) error {
			_, err := conn.QueryText(sql)
			return err
		})
		isExpected := err == nil || isTransient(err) || client.GetSQLState(err) == pgerrcode.UniqueViolation
		if !isExpected && ctx.Err() == nil {
			example := fmt.Sprintf("%v in %s", err, sql)
			w.updateResult(func(result *Result) { result.addViolation(unexpectedError, example) })
		}
	}
}

// checkTickets reports duplicate keys. It retries until ctx ends.
func (w *Workload) checkTickets(ctx context.Context) error {
	session := w.target.NewSession(w.target.Regions[0], 0)
	defer session.Close()
	for {
		err := session.Attempt(ctx, transactionTimeout, func(conn *client.Conn) error {
			duplicates, err := conn.QueryText("SELECT id + 0 FROM tickets GROUP BY 1 HAVING count(*) > 1")
			if err == nil && duplicates.RowCount > 0 {
				w.updateResult(func(result *Result) { result.addViolation(duplicateSerialKey, duplicates.String()) })
			}
			return err
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		_ = ctxtime.Sleep(ctx, retryInterval) // After a cancellation the next attempt fails.
	}
}
