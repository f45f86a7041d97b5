package pgwire_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

func TestTerminationKeepsTheOutcomeOfACommit(t *testing.T) {
	for expected, outcome := range map[string]error{
		success: nil, "40003": pgerror.New("40003", "injected"), "57P01": pgerror.New("58R01", "injected"),
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := kvtest.NewStore()
				node := startNode(t, store)
				client, operator := node.Connect(t), node.Connect(t)
				createCounters(t, client)
				servertest.Execute(t, client, "BEGIN; DELETE FROM t")
				store.BeforeCommit = func() error {
					time.Sleep(3 * time.Second)
					return outcome
				}
				pid := client.PgConn().PID()
				done := startStatement(t, client, "COMMIT")
				synctest.Wait()
				servertest.Execute(t, operator, "SELECT pg_terminate_backend($1)", pid)
				expectCode(t, <-done, expected)
			})
		})
	}
}
