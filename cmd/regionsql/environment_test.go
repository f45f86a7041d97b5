package main

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// nodeProcess is a single node in a process of its own.
type nodeProcess struct {
	*exec.Cmd
	log                     io.Closer
	sqlAddress, httpAddress string
	connection              *pgx.Conn
}

var servingPattern = regexp.MustCompile(`msg=serving .*sql=(\S+) http=(\S+)`)

// startNodeProcess starts a node that may open 256 files.
func startNodeProcess(t *testing.T, dataDirectory string) *nodeProcess {
	testutil.SkipIfShort(t, "the test starts a node")
	node := &nodeProcess{Cmd: exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 256 && exec "$0" "$@"`,
		os.Args[0], "start", "--single-node", "--insecure", "--data-dir", dataDirectory,
		"--sql-listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0")}
	log, err := node.StderrPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The end of t.Context has killed it.
	for lines := bufio.NewScanner(log); node.sqlAddress == "" && lines.Scan(); {
		if match := servingPattern.FindStringSubmatch(lines.Text()); match != nil {
			node.log, node.sqlAddress, node.httpAddress = log, match[1], match[2]
		}
	}
	if node.sqlAddress == "" {
		t.Fatal("the node exited before it served")
	}
	go io.Copy(io.Discard, log)
	servertest.WaitUntil(t, time.Minute, func() (err error) {
		node.connection, err = node.connect(t)
		return err
	})
	return node
}

func (n *nodeProcess) connect(t *testing.T) (*pgx.Conn, error) {
	connection, err := pgx.Connect(t.Context(), "postgres://root@"+n.sqlAddress+"/defaultdb?sslmode=disable")
	if err == nil {
		t.Cleanup(func() { connection.PgConn().Conn().Close() })
	}
	return connection, err
}

func TestNodeMakesAnExistingDataDirectoryPrivate(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.Chmod(directory, 0o755))
	startNodeProcess(t, directory)
	for _, path := range []string{directory, directory + "/store", directory + "/membership"} {
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		if info.Mode()&groupAndOtherPermissions != 0 {
			t.Errorf("%s has mode %s, expected no permission for others", path, info.Mode())
		}
	}
}

func TestNodeSurvivesAHangupAndAClosedLog(t *testing.T) {
	node := startNodeProcess(t, t.TempDir())
	servertest.Execute(t, node.connection, "ALTER ROLE root PASSWORD 'secret'")
	testutil.RequireNoError(t, node.Process.Signal(syscall.SIGHUP))
	testutil.RequireNoError(t, node.log.Close())
	// The node logs a failed login before it answers.
	if _, err := node.connect(t); servertest.GetSQLState(err) != "28P01" {
		t.Fatalf("a login without the password returned %v, expected 28P01", err)
	}
	servertest.Execute(t, node.connection, "SELECT 1")
}

func TestIdleClientsLeaveDescriptorsForTheStore(t *testing.T) {
	node := startNodeProcess(t, t.TempDir())
	var err error
	for err == nil {
		_, err = node.connect(t)
	}
	if servertest.GetSQLState(err) != "53300" {
		t.Fatalf("the last connection returned %v, expected 53300", err)
	}
	for range 120 {
		for _, address := range []string{node.sqlAddress, node.httpAddress} {
			socket, err := net.Dial("tcp", address)
			testutil.RequireNoError(t, err)
			defer socket.Close()
		}
	}
	// A bulk transaction creates files.
	servertest.Execute(t, node.connection, "CREATE TABLE t (k int PRIMARY KEY, v text)")
	servertest.Execute(t, node.connection, "INSERT INTO t SELECT k, repeat('v', 1000) FROM generate_series(1, 80000) k")
}
