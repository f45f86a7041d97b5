package main

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func expectCommandError(t *testing.T, line, expected string) {
	t.Helper()
	if _, err := executeCommand(t.Context(), strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("regionsql %s returned %v, expected %q", line, err, expected)
	}
}

// checkLocationCommands uses locations below root.
func checkLocationCommands(t *testing.T, root string) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("key", []byte(strings.Repeat("ab", 32)+"\n"), 0o600))
	sourceURL, source := startSingleNode(t)
	targetURL, target := startSingleNode(t)
	servertest.Execute(t, source, "CREATE TABLE items (id int); INSERT INTO items SELECT generate_series(1, 1234); CREATE SCHEMA rescue")
	location := " --encryption-key-file key " + root + "/monday"
	const expectedSummary = "1,234 rows in 1 table, and 1 role"
	for _, line := range []string{"backup --url " + sourceURL, "restore --verify-only", "restore --url " + targetURL} {
		if output := executeCommandLine(t, line+location); !strings.Contains(output, expectedSummary) {
			t.Errorf("regionsql %s printed %q, expected %q", line, output, expectedSummary)
		}
	}
	executeCommandLine(t, "restore --table items --into rescue --url "+sourceURL+location)
	servertest.WaitUntilTrue(t, target, 0, "SELECT count(*) = 1234 FROM items")
	servertest.WaitUntilTrue(t, source, 0, "SELECT count(*) = 1234 FROM rescue.items")
	checkArchiveCommands(t, " --url "+sourceURL, source, " --encryption-key-file key "+root+"/archive")
	expectCommandError(t, "backup --url "+sourceURL+location, "already has a backup")
	expectCommandError(t, "restore --url "+sourceURL+location, "needs an empty cluster")
	expectCommandError(t, "restore --verify-only "+root+"/tuesday", "tuesday/manifest is missing")
	expectCommandError(t, "backup --url "+sourceURL+" --region-location mars="+root+"/mars "+root+"/tuesday", `"mars"`)
}

func checkArchiveCommands(t *testing.T, url string, source *pgx.Conn, location string) {
	executeCommandLine(t, "archive start"+url+location)
	servertest.WaitUntil(t, 2*time.Minute, func() error {
		if output := executeCommandLine(t, "archive status"+url); !strings.Contains(output, "Restorable from") {
			return errors.New(output)
		}
		return nil
	})
	servertest.Execute(t, source, "DROP TABLE rescue.items; DELETE FROM items WHERE id > 1000")
	beforeMistake := servertest.QueryValue[time.Time](t, source, "SELECT clock_timestamp() FROM pg_sleep(0.01)").Format(time.RFC3339Nano)
	servertest.Execute(t, source, "SELECT pg_sleep(0.01); UPDATE items SET id = 0")
	executeCommandLine(t, "archive stop"+url)
	expectCommandError(t, "archive status"+url, "no active archive")
	executeCommandLine(t, "archive status"+location)
	expectCommandError(t, "restore --as-of 2001-01-01T00:00:00Z"+url+location, "Restorable from")
	expectCommandError(t, "restore --as-of yesterday"+url+location, "invalid --as-of")
	executeCommandLine(t, "restore --table items --into rescue --as-of "+beforeMistake+url+location)
	servertest.WaitUntilTrue(t, source, 0, "SELECT sum(id) = 500500 FROM rescue.items")
}

func TestCommandsUseADirectory(t *testing.T) {
	checkLocationCommands(t, "file://"+t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("short", []byte("abcd"), 0o600))
	expectCommandError(t, "backup --encryption-key-file key plain", "need a LOCATION")
	expectCommandError(t, "restore --table items plain", "need a LOCATION")
	expectCommandError(t, "restore --verify-only --encryption-key-file short file:///absent", "64 hexadecimal digits")
}

// cancelingWriter interrupts a command at its first output.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func TestInterruptedCommandLeavesItsJobRunning(t *testing.T) {
	url, connection := startSingleNode(t)
	servertest.Execute(t, connection, "CREATE TABLE items AS SELECT generate_series(1, 100000) AS id")
	location := "file://" + t.TempDir()
	executeCommandLine(t, "backup --url "+url+" "+location)
	ctx, cancel := context.WithCancel(t.Context())
	root := newRootCommand()
	root.SetArgs([]string{"restore", "--url", url, "--database", "defaultdb", "--into", "copy", location})
	root.SetOut(cancelingWriter{cancel})
	root.SetErr(io.Discard)
	t.Log(root.ExecuteContext(ctx)) // The job may end before the command notices.
	const fromRestore = " FROM regionsql.jobs WHERE kind = 'restore'"
	servertest.WaitUntilTrue(t, connection, 2*time.Minute, "SELECT state IN ('succeeded', 'cancelled', 'failed')"+fromRestore)
	servertest.WaitUntilTrue(t, connection, 0, "SELECT state = 'succeeded'"+fromRestore)
}
