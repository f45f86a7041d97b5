package pgwire_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

func TestInlinedLiteralsSharePlansAndKeepTheirIndexes(t *testing.T) {
	registry, store := prometheus.NewRegistry(), kvtest.NewStore()
	node := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Metrics: registry, Store: store}})
	connection := node.Connect(t)
	servertest.Execute(t, connection, `
		CREATE TABLE tickets (id int PRIMARY KEY, customer int, status text, details jsonb);
		CREATE INDEX ON tickets (customer) WHERE status = 'open';
		CREATE INDEX ON tickets ((details ->> 'code'));
		CREATE VIEW renamed (owner, state) AS SELECT customer, status FROM tickets;
		INSERT INTO tickets SELECT n, n, 'open', jsonb_build_object('code', n) FROM generate_series(0, 99) n`)
	for _, format := range []string{
		"SELECT id FROM tickets WHERE customer = %d AND status = 'open'",
		"SELECT owner FROM renamed WHERE state IN ('open') AND owner = %d",
		"SELECT id FROM tickets WHERE details ->> 'code' = '%d'",
		"SELECT EXISTS (SELECT FROM tickets WHERE id = %d)",
		"SELECT id FROM unnest(ARRAY[%d, 1000]) n JOIN tickets ON id = n",
		"UPDATE tickets SET customer = CASE id WHEN %d THEN greatest(%[1]d, 0) ELSE 0 END WHERE id = %[1]d",
		"INSERT INTO tickets SELECT 1000 + %d, '7', 'copy', '{}' FROM tickets WHERE id = 1",
	} {
		const executionCount, maxRowsPerExecution = 10, 2
		plansBefore, rowsBefore := getCounter(t, registry, "regionsql_sql_plans_total"), store.RowsRead.Load()
		for i := range executionCount {
			tag, err := connection.Exec(t.Context(), fmt.Sprintf(format, i))
			if err != nil || tag.RowsAffected() != 1 {
				t.Fatalf("%s with %d returned %q, %v", format, i, tag, err)
			}
		}
		planCount := getCounter(t, registry, "regionsql_sql_plans_total") - plansBefore
		rowCount := store.RowsRead.Load() - rowsBefore
		if planCount > 2 || rowCount > executionCount*maxRowsPerExecution {
			t.Errorf("%s was planned %v times and read %d rows", format, planCount, rowCount)
		}
	}
}
