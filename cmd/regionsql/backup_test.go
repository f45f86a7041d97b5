package main

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func startSingleNode(t *testing.T) (url string, connection *pgx.Conn) {
	testutil.SkipIfShort(t, "the test starts a node")
	node := servertest.StartOnLoopback(t, server.Config{DataDirectory: t.TempDir(), SingleNode: true})
	return servertest.GetSQLURL(node), servertest.ConnectOnLoopback(t, node)
}

func TestBackupAndRestoreCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	sourceURL, source := startSingleNode(t)
	targetURL, target := startSingleNode(t)
	servertest.Execute(t, source, "CREATE TABLE items (id int); INSERT INTO items SELECT generate_series(1, 1234)")
	const expectedSummary = "1,234 rows in 1 table, and 1 role"
	for _, line := range []string{"backup --url " + sourceURL, "restore --verify-only", "restore --url " + targetURL} {
		if output := executeCommandLine(t, line+" complete"); !strings.Contains(output, expectedSummary) {
			t.Errorf("regionsql %s printed %q, expected %q", line, output, expectedSummary)
		}
	}
	servertest.WaitUntilTrue(t, target, 0, "SELECT count(*) = 1234 FROM items")
	if info, err := os.Stat("complete"); err != nil || info.Mode() != 0o600 {
		t.Errorf("got %v and the error %v, expected a file of mode 0600", info, err)
	}

	data, err := os.ReadFile("complete")
	if err := errors.Join(err, os.WriteFile("half", data[:len(data)/2], 0o600)); err != nil {
		t.Fatal(err)
	}
	for line, expected := range map[string]string{
		"backup complete --url " + sourceURL:     "already exists",
		"backup missing/file --url " + sourceURL: "no such file",
		"restore complete --url " + targetURL:    "nothing was restored",
		"restore half --url " + targetURL:        "truncated",
		"restore . --verify-only":                "not a regular file",
	} {
		if _, err := executeCommand(t.Context(), strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("regionsql %s returned %v, expected %q", line, err, expected)
		}
	}
}

func TestInterruptedBackupLeavesNoFile(t *testing.T) {
	t.Chdir(t.TempDir())
	err := createFileAtomically("shop.backup", func(file io.Writer) error {
		_, err := io.WriteString(file, "data")
		if _, err := os.Stat("shop.backup"); err == nil {
			t.Error("the file exists before it is complete")
		}
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if entries, _ := os.ReadDir("."); !errors.Is(err, io.ErrUnexpectedEOF) || len(entries) > 0 {
		t.Errorf("got the error %v and the files %v, expected the write's error and no file", err, entries)
	}
}

func TestBackupKeepsAFileThatAppearsMeanwhile(t *testing.T) {
	t.Chdir(t.TempDir())
	err := createFileAtomically("shop.backup", func(io.Writer) error {
		return os.WriteFile("shop.backup", []byte("other"), 0o600)
	})
	entries, _ := os.ReadDir(".")
	if data, _ := os.ReadFile("shop.backup"); err == nil || string(data) != "other" || len(entries) != 1 {
		t.Errorf("got the error %v, the data %q and the files %v, expected only the other file", err, data, entries)
	}
}

// serveFailingBackup sends data and then the error code, unless that is empty, for the query after backupSettings.
func serveFailingBackup(connection net.Conn, data []byte, code string) {
	defer connection.Close()
	backend := pgproto3.NewBackend(connection, connection)
	_, err := backend.ReceiveStartupMessage()
	var result pgproto3.BackendMessage = &pgproto3.CommandComplete{}
	if code != "" {
		result = &pgproto3.ErrorResponse{Severity: "ERROR", Code: code}
	}
	for _, messages := range [][]pgproto3.BackendMessage{
		{&pgproto3.AuthenticationOk{}}, {&pgproto3.CommandComplete{}},
		{&pgproto3.CopyOutResponse{}, &pgproto3.CopyData{Data: data}, result},
	} {
		for _, message := range append(messages, &pgproto3.ReadyForQuery{TxStatus: 'I'}) {
			backend.Send(message)
		}
		if err != nil || backend.Flush() != nil {
			return
		}
		_, err = backend.Receive()
	}
}

func TestBackupStartsOverOnlyAfterALostSnapshot(t *testing.T) {
	t.Chdir(t.TempDir())
	sourceURL, _ := startSingleNode(t)
	executeCommandLine(t, "backup complete --url "+sourceURL)
	complete, err := os.ReadFile("complete")
	if err != nil {
		t.Fatal(err)
	}
	// Each element of codes is the result of one expected attempt.
	for name, codes := range map[string][]string{
		"repeated": {"40001", "40001", ""}, "exhausted": {"40001", "40001", "40001"}, "unavailable": {"58R01"},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		var attemptCount atomic.Int32
		go func() {
			defer listener.Close()
			for _, code := range codes {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				attemptCount.Add(1)
				data := complete
				if code != "" {
					data = data[:len(data)/2]
				}
				serveFailingBackup(connection, data, code)
			}
		}()
		_, err = executeCommand(t.Context(), "backup", name, "--url", "postgres://root@"+listener.Addr().String()+"?sslmode=disable")
		_ = listener.Close()
		written, readErr := os.ReadFile(name)
		if count := int(attemptCount.Load()); count != len(codes) {
			t.Errorf("%s: got %d attempts, expected %d", name, count, len(codes))
		}
		if code := codes[len(codes)-1]; code == "" && (err != nil || string(written) != string(complete)) {
			t.Errorf("%s: got %d bytes and the error %v, expected the %d of the last attempt", name, len(written), err, len(complete))
		} else if code != "" && (err == nil || !strings.Contains(err.Error(), code) || readErr == nil) {
			t.Errorf("%s: got %d bytes and the error %v, expected no file and %s", name, len(written), err, code)
		}
	}
}
