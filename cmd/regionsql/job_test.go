package main

import (
	"strings"
	"testing"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestJobCommands(t *testing.T) {
	url, connection := startSingleNode(t)
	servertest.Execute(t, connection, "CREATE TABLE items AS SELECT 1 AS id")
	servertest.Execute(t, connection, "CREATE INDEX by_id\n\tON items (id)")
	servertest.Execute(t, connection, "DROP INDEX by_id")
	id := servertest.QueryValue[string](t, connection, "SELECT job_id::text FROM regionsql.jobs WHERE ended_at IS NULL")
	for _, test := range [][2]string{
		{"pause " + id, "job " + id + ": paused"}, {"list", "CREATE INDEX by_id ON items (id)"}, {"list --all", id},
	} {
		if output := executeCommandLine(t, "job "+test[0]+" --url "+url); !strings.Contains(output, test[1]) {
			t.Errorf("regionsql job %s printed %q, expected %q", test[0], output, test[1])
		}
	}
	for line, expected := range map[string]string{
		"cancel " + id: "cannot be cancelled", "pause 7": "does not exist", "resume x": "invalid job id",
	} {
		_, err := executeCommand(t.Context(), strings.Fields("job "+line+" --url "+url)...)
		testutil.ExpectError(t, err, expected)
	}
	executeCommandLine(t, "job resume "+id+" --url "+url)
	servertest.WaitUntilTrue(t, connection, 0, "SELECT bool_and(state <> 'paused') FROM regionsql.jobs")
}
