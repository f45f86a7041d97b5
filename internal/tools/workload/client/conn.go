package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"regionsql/internal/transport/socket"
)

const (
	connectTimeout = 5 * time.Second
	copyChunkBytes = 64 << 10
)

// Conn is a connection for one goroutine at a time. pgconn authenticates it;
// statements then bypass pgconn, whose per-call context watcher and timers
// would take CPU time from servers on the same machine.
type Conn struct {
	// Node is the server at the other end.
	Node Node

	socket   net.Conn
	frontend *pgproto3.Frontend
	names    map[string]string // prepared statement names by SQL text
	lostErr  error             // non-nil once the connection is unusable

	isInTransaction bool
	readTimestamp   string
	result          Result
	argumentData    []byte
	bind            pgproto3.Bind
	poolIndex       int
}

// keepHostName is a pgconn.LookupFunc that leaves name resolution to the dialer.
func keepHostName(_ context.Context, host string) ([]string, error) { return []string{host}, nil }

func (t *Target) parseConfig(sqlURL string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(sqlURL)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, t.Settings)
	if t.Dial != nil {
		config.DialFunc = t.Dial
		config.LookupFunc = keepHostName
	} else {
		config.DialFunc = DialSocket
	}
	return config, nil
}

// Connect opens a connection to node.
func (t *Target) Connect(ctx context.Context, node Node) (*Conn, error) {
	config, err := t.buildConfig(&node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	authenticated, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoConnection, err)
	}
	if err := authenticated.SyncConn(ctx); err != nil {
		return nil, errors.Join(ErrNoConnection, err, authenticated.Close(ctx))
	}
	hijacked, err := authenticated.Hijack()
	if err != nil {
		return nil, errors.Join(ErrNoConnection, err, authenticated.Close(ctx))
	}
	return &Conn{Node: node, socket: hijacked.Conn, frontend: pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn), names: map[string]string{}}, nil
}

// DialSocket is the default of Target.Dial.
func DialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket.Wrap(conn), nil
}

// Close closes the socket. It may be called from any goroutine to interrupt a statement.
func (c *Conn) Close() { _ = c.socket.Close() }

// IsLost reports whether an I/O error or timeout has made the connection unusable.
func (c *Conn) IsLost() bool { return c.lostErr != nil }

// SetDeadline sets the time at which statements fail with ErrConnectionLost.
func (c *Conn) SetDeadline(deadline time.Time) {
	_ = c.socket.SetDeadline(deadline) // The next statement reports a closed socket.
}

// Prepare prepares each statement that the connection has not prepared yet.
func (c *Conn) Prepare(statements ...string) error {
	for _, sql := range statements {
		if c.names[sql] != "" {
			continue
		}
		name := "s" + strconv.Itoa(len(c.names))
		c.frontend.SendParse(&pgproto3.Parse{Name: name, Query: sql})
		if _, err := c.Sync(nil); err != nil {
			return fmt.Errorf("preparing %q: %w", sql, err)
		}
		c.names[sql] = name
	}
	return nil
}

// Query executes sql as a prepared statement. AppendValue lists the argument types.
func (c *Conn) Query(sql string, arguments ...any) (*Result, error) {
	if err := c.Prepare(sql); err != nil {
		return nil, err
	}
	c.Enqueue(sql, arguments...)
	return c.Sync(nil)
}

// QueryText executes sql with the simple protocol.
func (c *Conn) QueryText(sql string) (*Result, error) { return c.QueryScript(sql, nil) }

// QueryScript is QueryText that also calls visit, if not nil, with the result of each statement in sql.
func (c *Conn) QueryScript(sql string, visit func(*Result)) (*Result, error) {
	c.frontend.SendQuery(&pgproto3.Query{String: sql})
	return c.exchange(visit, nil)
}

// CopyFrom executes a COPY FROM STDIN statement with data as its input.
func (c *Conn) CopyFrom(sql string, data []byte) (*Result, error) {
	c.frontend.SendQuery(&pgproto3.Query{String: sql})
	return c.exchange(nil, data)
}

// Enqueue adds a statement, which must have been prepared, to the pipeline that Sync sends.
func (c *Conn) Enqueue(sql string, arguments ...any) {
	c.argumentData = slices.Grow(c.argumentData[:0], 1) // A nil parameter would be NULL.
	c.bind = pgproto3.Bind{PreparedStatement: c.names[sql], Parameters: c.bind.Parameters[:0]}
	for _, argument := range arguments {
		start := len(c.argumentData)
		c.argumentData = AppendValue(c.argumentData, argument)
		c.bind.Parameters = append(c.bind.Parameters, c.argumentData[start:])
	}
	c.frontend.SendBind(&c.bind)
	c.frontend.SendExecute(&pgproto3.Execute{})
}

// Sync sends the pipeline, calls visit (if not nil) with the result of each
// statement, and returns the last result or the first error.
func (c *Conn) Sync(visit func(*Result)) (*Result, error) {
	c.frontend.SendSync(&pgproto3.Sync{})
	return c.exchange(visit, nil)
}

// Rollback ends the open transaction, if any. If that fails the connection is lost.
func (c *Conn) Rollback() {
	if !c.isInTransaction || c.IsLost() {
		return
	}
	if _, err := c.QueryText("ROLLBACK"); err != nil {
		_ = c.markLost(err)
	}
}

// ReadTimestamp returns the timestamp that the server reported for the last bounded-stale query.
func (c *Conn) ReadTimestamp() (time.Time, error) {
	var timestamp pgtype.Timestamptz
	if err := timestamp.Scan(c.readTimestamp); err != nil {
		return time.Time{}, fmt.Errorf("parsing last_read_timestamp %q: %w", c.readTimestamp, err)
	}
	return timestamp.Time, nil
}

// exchange flushes the buffered messages and reads replies up to ReadyForQuery.
func (c *Conn) exchange(visit func(*Result), copyData []byte) (*Result, error) {
	if err := c.frontend.Flush(); err != nil {
		return nil, c.markLost(err)
	}
	var serverErr error
	isResultComplete := true
	startResult := func() {
		if isResultComplete {
			c.result.reset()
			isResultComplete = false
		}
	}
	startResult()
	for {
		message, err := c.frontend.Receive()
		if err != nil {
			return nil, c.markLost(errors.Join(serverErr, err))
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			startResult()
			c.result.appendRow(message.Values)
		case *pgproto3.CommandComplete:
			startResult()
			tag := message.CommandTag
			c.result.AffectedCount, isResultComplete = parseInt(tag[bytes.LastIndexByte(tag, ' ')+1:]), true
			if visit != nil {
				visit(&c.result)
			}
		case *pgproto3.ParameterStatus:
			if message.Name == "last_read_timestamp" {
				c.readTimestamp = message.Value
			}
		case *pgproto3.CopyInResponse:
			if err := c.sendCopyData(copyData); err != nil {
				return nil, c.markLost(err)
			}
		case *pgproto3.ErrorResponse:
			serverErr = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			c.isInTransaction = message.TxStatus != 'I'
			if serverErr != nil {
				return nil, serverErr
			}
			return &c.result, nil
		}
	}
}

func (c *Conn) sendCopyData(data []byte) error {
	for chunk := range slices.Chunk(data, copyChunkBytes) {
		c.frontend.Send(&pgproto3.CopyData{Data: chunk})
	}
	c.frontend.Send(&pgproto3.CopyDone{})
	return c.frontend.Flush()
}

func (c *Conn) markLost(cause error) error {
	if c.lostErr == nil {
		c.lostErr = fmt.Errorf("%w to node %d: %v", ErrConnectionLost, c.Node.ID, cause)
		c.Close()
	}
	return c.lostErr
}
