package pgwire

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"net"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/sql"
	"regionsql/internal/transport/socket"
)

// The types of the client's messages.
const (
	bindMessage         = 'B'
	closeMessage        = 'C'
	describeMessage     = 'D'
	executeMessage      = 'E'
	functionCallMessage = 'F'
	flushMessage        = 'H'
	parseMessage        = 'P'
	queryMessage        = 'Q'
	syncMessage         = 'S'
	terminateMessage    = 'X'
	copyDoneMessage     = 'c'
	copyDataMessage     = 'd'
	copyFailMessage     = 'f'
	passwordMessage     = 'p'
)

const (
	// idleStatus is the transaction status of a session outside a transaction block.
	idleStatus = 'I'
	// maxIdleBufferBytes bounds the output buffer that an idle connection keeps.
	maxIdleBufferBytes = 16 << 10
	// finalWriteTimeout bounds the wait for a terminated client to take its last messages.
	finalWriteTimeout = time.Second
)

// connection is one client. Only Interrupt may be called from another goroutine.
type connection struct {
	messageWriter
	reader messageReader
	server *Server
	socket net.Conn
	// stream is socket, for reading and writing.
	stream  *socket.BatchedConn `prefetch:"follow"`
	session *sql.Session        `prefetch:"follow"`
	// isSkipping is set from an error in the extended protocol until the next Sync.
	isSkipping bool
	binding    sql.Binding
	// requestCount schedules the updates of workingSet.
	requestCount uint64
	workingSet   prefetch.WorkingSet
}

func newConnection(server *Server, accepted net.Conn) *connection {
	c := &connection{server: server, socket: accepted, stream: socket.NewBatchedConn(socket.Wrap(accepted))}
	c.output, c.reader.input = c.stream, bufio.NewReaderSize(c.stream, readBufferBytes)
	c.reader.inputMemory, _ = c.reader.input.Peek(0)
	return c
}

// Interrupt implements sql.Client. Setting a deadline fails only on a closed socket.
func (c *connection) Interrupt() {
	c.interruptRead()
	_ = c.socket.SetWriteDeadline(time.Now().Add(finalWriteTimeout))
}

func (c *connection) interruptRead() { _ = c.socket.SetReadDeadline(time.Unix(1, 0)) }

func (c *connection) serve() {
	err := c.runHandshake()
	if err == nil {
		c.server.config.Scheduler.RunTask(func() { err = c.serveMessages() })
		_ = c.stream.FinishWrites() // The client may be gone.
	}
	if c.session != nil {
		if !isOutcomeUnknown(err) {
			err = cmp.Or(c.session.GetTermination(), err)
		}
		c.session.Close()
	}
	if _, isForClient := errors.AsType[*pgerror.Error](err); isForClient {
		c.Interrupt()
		c.writeError("FATAL", err)
		_ = c.Flush() // The client may be gone.
	}
}

// isOutcomeUnknown reports whether err is a 40003. The cause of a termination must not replace that, because it
// would tell the client that nothing was committed.
func isOutcomeUnknown(err error) bool {
	return pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown
}

// errClosedByClient ends a connection without a message.
var errClosedByClient = errors.New("pgwire: the client ended the connection")

// serveMessages returns the error that ends the connection.
func (c *connection) serveMessages() error {
	for err := c.sendReady(); ; err = c.serveMessage() {
		if err != nil {
			return err
		}
	}
}

func (c *connection) serveMessage() error {
	kind, body, err := c.reader.readMessage(MaxMessageBytes)
	if err != nil {
		return err
	}
	switch kind {
	case terminateMessage:
		return errClosedByClient
	case copyDataMessage, copyDoneMessage, copyFailMessage:
		return c.flushIfAwaited(kind) // The remainder of a failed COPY.
	case syncMessage:
		c.isSkipping = false
	case bindMessage, closeMessage, describeMessage, executeMessage, functionCallMessage, flushMessage,
		parseMessage, queryMessage:
	default:
		return newProtocolError("invalid frontend message type %d", kind)
	}
	if c.isSkipping {
		return c.flushIfAwaited(kind)
	}
	endsRequest := kind == syncMessage || kind == queryMessage || kind == functionCallMessage
	if err := c.handleMessage(kind, fieldReader{rest: body}); err != nil {
		err = c.session.Fail(err)
		if fatal := cmp.Or(c.session.GetTermination(), c.reader.err); fatal != nil {
			if isOutcomeUnknown(err) {
				return err
			}
			return fatal
		}
		c.writeError("ERROR", err)
		c.isSkipping = !endsRequest
	}
	if endsRequest {
		return c.sendReady()
	}
	return c.flushIfAwaited(kind)
}

// flushIfAwaited sends the output if the client may be waiting for it after a message of type kind.
// An error is sent at once, unless more input, such as its Sync, has already arrived.
func (c *connection) flushIfAwaited(kind byte) error {
	if kind == flushMessage || c.isSkipping && c.reader.input.Buffered() == 0 ||
		len(c.buffer) >= sql.FlushThresholdBytes {
		return c.Flush()
	}
	return nil
}

func (c *connection) sendReady() error {
	status := c.session.FinishRequest()
	// An open transaction may hold locks, and waits in the queue once per statement.
	eventloop.SetExpedited(status != idleStatus)
	c.maybeCollectWorkingSet()
	listener := c.session.GetIdleListener()
	if listener != nil {
		if err := c.writeNotifications(listener, nil); err != nil {
			return err
		}
	}
	c.finishMessage(append(c.startMessage('Z'), status))
	if c.session.GetTermination() != nil {
		c.Interrupt() // A commit may have outlasted the write deadline that the termination set.
	}
	if err := c.flushIdle(); err != nil || listener == nil {
		return err
	}
	return c.serveNotifications(listener)
}

// maybeCollectWorkingSet follows each request. The buffers of a session grow during its first requests, and rarely later.
func (c *connection) maybeCollectWorkingSet() {
	const firstRequestCount, maxIntervalRequestCount = 32, 4096
	c.requestCount++
	if c.requestCount >= firstRequestCount && (bits.OnesCount64(c.requestCount) == 1 || c.requestCount%maxIntervalRequestCount == 0) {
		c.workingSet.Collect(c)
		eventloop.SetWorkingSet(&c.workingSet)
	}
}

// flushIdle also releases the large buffers.
func (c *connection) flushIdle() error {
	err := c.Flush()
	if cap(c.buffer) > maxIdleBufferBytes {
		c.buffer = nil
	}
	if c.reader.overflow.Cap() > 0 {
		c.reader.overflow, c.binding = bytes.Buffer{}, sql.Binding{}
	}
	return err
}

// handleMessage returns an error that fails the transaction, but not the connection.
func (c *connection) handleMessage(kind byte, fields fieldReader) (err error) {
	defer c.session.RecoverPanic(&err)
	switch kind {
	case queryMessage:
		text := fields.readString()
		if err := fields.checkEnd("Query"); err != nil {
			return err
		}
		return c.session.RunQuery(string(text))
	case parseMessage:
		return c.handleParse(fields)
	case bindMessage:
		return c.handleBind(fields)
	case describeMessage:
		return c.handleDescribe(fields)
	case executeMessage:
		return c.handleExecute(fields)
	case closeMessage:
		return c.handleClose(fields)
	case syncMessage:
		return c.session.Sync()
	case flushMessage:
		return c.session.StartBoundPortals()
	case functionCallMessage:
		return pgerror.Unsupported("the FunctionCall message")
	}
	return nil
}

func (c *connection) handleParse(fields fieldReader) error {
	name, text := fields.readString(), fields.readString()
	parameterOIDs := make([]uint32, fields.readCount())
	for i := range parameterOIDs {
		parameterOIDs[i] = fields.readUint(4)
	}
	if err := fields.checkEnd("Parse"); err != nil {
		return err
	}
	if err := c.session.Prepare(string(name), string(text), parameterOIDs); err != nil {
		return err
	}
	c.writeMessage(&pgproto3.ParseComplete{})
	return nil
}

func (c *connection) handleBind(fields fieldReader) error {
	binding := &c.binding
	binding.Portal, binding.Statement = fields.readString(), fields.readString()
	binding.ParameterFormats = fields.readFormats(binding.ParameterFormats)
	binding.Parameters = binding.Parameters[:0]
	for range fields.readCount() {
		binding.Parameters = append(binding.Parameters, fields.readValue())
	}
	binding.ResultFormats = fields.readFormats(binding.ResultFormats)
	if err := fields.checkEnd("Bind"); err != nil {
		return err
	}
	if err := c.session.Bind(binding); err != nil {
		return err
	}
	c.writeMessage(&pgproto3.BindComplete{})
	return nil
}

// readTarget decodes the body of a Describe or Close message.
func readTarget(fields fieldReader, messageName string) (isPortal bool, name string, err error) {
	kind, name := fields.readUint(1), string(fields.readString())
	fields.isMalformed = fields.isMalformed || kind != 'P' && kind != 'S'
	return kind == 'P', name, fields.checkEnd(messageName)
}

func (c *connection) handleDescribe(fields fieldReader) error {
	isPortal, name, err := readTarget(fields, "Describe")
	if err != nil {
		return err
	}
	describe := c.session.DescribeStatement
	if isPortal {
		describe = c.session.DescribePortal
	}
	description, err := describe(name)
	if err != nil {
		return err
	}
	if !isPortal {
		c.writeMessage(&pgproto3.ParameterDescription{ParameterOIDs: description.ParameterOIDs})
	}
	if description.ReturnsRows {
		c.WriteRowDescription(description.Columns, description.Formats)
		if isPortal && name == "" {
			c.session.RecordDescriptionEnd()
		}
	} else {
		c.writeMessage(&pgproto3.NoData{})
	}
	return nil
}

func (c *connection) handleExecute(fields fieldReader) error {
	portal, maxRows := string(fields.readString()), int32(fields.readUint(4))
	if err := fields.checkEnd("Execute"); err != nil {
		return err
	}
	// Sync makes this statement the last of its implicit transaction.
	isLast, err := c.IsSyncNext()
	if err != nil {
		return err
	}
	return c.session.Execute(portal, int64(max(maxRows, 0)), isLast)
}

func (c *connection) handleClose(fields fieldReader) error {
	isPortal, name, err := readTarget(fields, "Close")
	if err != nil {
		return err
	}
	if isPortal {
		c.session.ClosePortal(name)
	} else {
		c.session.CloseStatement(name)
	}
	c.writeMessage(&pgproto3.CloseComplete{})
	return nil
}
