package pgwire_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

func tryLogin(t *testing.T, config *pgx.ConnConfig, text string) error {
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		return err
	}
	defer connection.Close(t.Context())
	return <-startStatement(t, connection, text)
}

func TestLogin(t *testing.T) {
	for _, test := range []struct {
		isTrusting                              bool
		user, password, options, text, expected string
	}{
		{false, "clerk", "pässword", `-c application_name=a\ b --lock-timeout=5`, "SELECT 1 / (current_setting('application_name') = 'a b')::int", success},
		{false, "clerk", "wrong", "", "", "28P01"},
		{true, "clerk", "wrong", "", "", "28P01"},
		{false, "missing", "", "", "", "28P01"},
		{true, "missing", "", "", "", "28000"},
		{false, "open", "", "", "", "28P01"},
		{true, "open", "", "", "", success},
		{false, "barred", "p", "", "", "28000"},
		{true, "open", "", "-c role=root", "", "42501"},
		{true, "open", "", "", "SET SESSION AUTHORIZATION root", "42501"},
		{true, "open", "", "", "SELECT set_config('role', 'root', true)", "42501"},
		{true, "open", "", "-c max_staleness=5s", "", "42501"},
		{true, "open", "", "", "ALTER ROLE open SET statement_memory_limit = '9GB'", "42501"},
		{true, "open", "", "-c missing=1", "", "42704"},
	} {
		node := pgwiretest.Start(t, pgwiretest.Options{Server: pgwire.Config{TrustRolesWithoutPassword: test.isTrusting}})
		servertest.Execute(t, node.Connect(t), "CREATE USER clerk PASSWORD 'pässword'; CREATE USER open; CREATE ROLE barred PASSWORD 'p'")
		config := node.NewConfig(t)
		config.User, config.Password, config.RuntimeParams["options"] = test.user, test.password, test.options
		if err := tryLogin(t, config, test.text); getCode(err) != test.expected {
			t.Errorf("%+v: got %v", test, err)
		}
		if _, err := node.Engine.VerifyPassword(t.Context(), test.user, test.password, test.isTrusting); (err == nil) != (test.password == "pässword" || test.isTrusting && test.user == "open") {
			t.Errorf("%+v: VerifyPassword returned %v", test, err)
		}
	}
}

func TestTLSIsRequiredOnceConfigured(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	node := pgwiretest.Start(t, pgwiretest.Options{Server: pgwire.Config{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}}})
	config := node.NewConfig(t)
	expectCode(t, tryLogin(t, config, ""), "28000")
	config.TLSConfig = &tls.Config{RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
	expectCode(t, tryLogin(t, config, "SELECT repeat('x', 1000000)"), success)
}

func TestConnectionAndMessageLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := pgwiretest.Start(t, pgwiretest.Options{Server: pgwire.Config{MaxConnections: 1}})
		connection := node.Connect(t)
		expectCode(t, tryLogin(t, node.NewConfig(t), ""), "53300")
		if _, err := connection.PgConn().Conn().Write(binary.BigEndian.AppendUint32([]byte{'Q'}, pgwire.MaxMessageBytes+5)); err != nil {
			t.Fatal(err)
		}
		expectCode(t, receiveError(t, connection), "54000")
		time.Sleep(time.Second)
		node.Connect(t)
	})
}

func TestDrainLetsTransactionsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		node := startNode(t, store)
		idle, committing, late := node.Connect(t), node.Connect(t), node.Connect(t)
		createCounters(t, idle)
		servertest.Execute(t, committing, "BEGIN; UPDATE t SET v = 1 WHERE k = 1")
		servertest.Execute(t, late, "BEGIN; UPDATE t SET v = 2 WHERE k = 2")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go node.Server.Drain(ctx)
		expectCode(t, receiveError(t, idle), "57P01")
		time.Sleep(30 * time.Second)
		servertest.Execute(t, committing, "COMMIT")
		expectCode(t, receiveError(t, committing), "57P01")
		expectCode(t, receiveError(t, late), "57P01")
		expectValue(t, startNode(t, store).Connect(t), "SELECT sum(v) FROM t", 1)
	})
}

func TestDrainingNodeServesCancelRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t, kvtest.NewStore())
		connection := node.Connect(t)
		result := startWaiting(t, connection, "SELECT pg_sleep(60)")
		var drain sync.WaitGroup
		drain.Go(func() { node.Server.Drain(t.Context()) })
		synctest.Wait()
		_, err := pgx.ConnectConfig(t.Context(), node.NewConfig(t))
		if getCode(err) != "57P03" {
			t.Errorf("a new connection got %v, expected SQLSTATE 57P03", err)
		}
		if err := connection.PgConn().CancelRequest(t.Context()); err != nil {
			t.Error(err)
		}
		expectCode(t, <-result, "57014")
		drain.Wait()
		if socket, err := node.Dial(t.Context()); err == nil {
			socket.Close()
			t.Error("the listener is open after the drain")
		}
	})
}

// FuzzMessages sends arbitrary bytes as the start of a connection and after a login. The server must
// answer in valid messages, without an internal error, and release everything.
func FuzzMessages(f *testing.F) {
	for _, line := range []string{
		"BEGIN; UPDATE t SET v = 1 WHERE k = 1; DECLARE c CURSOR FOR TABLE t; FETCH 1 c; SAVEPOINT a; SET x.y = 1; ROLLBACK TO a",
		"Parse s SELECT * FROM t WHERE k > $1 | Describe S s | Bind p s 0 | Describe P p | Execute p 1 | Flush | Close P p | Sync",
		`COPY t FROM STDIN CSV | CopyData "3,\"4\"\n" | CopyDone | COPY t TO STDOUT`,
	} {
		f.Add(encodeMessages(line))
	}
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30,
		Parameters: map[string]string{"user": "root", "database": "defaultdb"}}).Encode(nil)
	f.Add(startup)
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			store := kvtest.NewStore()
			node := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}, Server: pgwire.Config{TrustRolesWithoutPassword: true}})
			connection := node.Connect(t)
			createCounters(t, connection)
			servertest.Execute(t, connection, "ALTER ROLE root PASSWORD NULL")
			_, _ = io.Copy(io.Discard, sendBytes(t, node, input))
			checkResponses(t, sendBytes(t, node, slices.Concat(startup, input)))
			if node.Server.Close(); store.CountLocks() != 0 {
				t.Errorf("%d locks remain", store.CountLocks())
			}
		})
	})
}

// sendBytes returns what the server answers to input, on a new connection, within a second.
func sendBytes(t *testing.T, node *pgwiretest.Node, input []byte) io.Reader {
	socket, err := node.Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Second))
	go socket.Write(input)
	return socket
}

func checkResponses(t *testing.T, output io.Reader) {
	data, _ := io.ReadAll(output)
	for frontend := pgproto3.NewFrontend(bytes.NewReader(data), nil); ; {
		message, err := frontend.Receive()
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return
		} else if failure, ok := message.(*pgproto3.ErrorResponse); err != nil || ok && failure.Code == "XX000" {
			t.Fatalf("received %+v, %v", failure, err)
		}
	}
}
