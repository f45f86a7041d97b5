package sql

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/expiry"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// backgroundSession is an ordinary session for the statements of a job, so they have the settings, locks and retries of a
// client's. It discards rows and notices.
type backgroundSession struct {
	*Session
	output       *countingClient
	stopWatching func() bool
}

// newBackgroundSession terminates s, whose client is output, when ctx ends.
func newBackgroundSession(ctx context.Context, s *Session, output *countingClient) *backgroundSession {
	terminate := func() { s.Terminate(pgerror.New(pgerrcode.AdminShutdown, "the job of this session is stopping")) }
	return &backgroundSession{s, output, context.AfterFunc(ctx, terminate)}
}

// openOwnerSession implements expiry.SessionOpener. An owner needs neither LOGIN nor CONNECT.
func (e *Engine) openOwnerSession(
	ctx context.Context, catalog *schema.Catalog, relation *schema.Table, parameters map[string]string,
) (expiry.Session, error) {
	login, output := &Login{engine: e, parameters: parameters, catalog: catalog}, new(countingClient)
	s, err := login.openSession(output, identity{
		database: catalog.GetDatabase(catalog.GetNamespace(relation.Namespace).Database), loginRole: catalog.GetRole(catalog.GetExpressionRole(relation)),
	})
	if err != nil {
		return nil, err
	}
	return newBackgroundSession(ctx, s, output), nil
}

func (b *backgroundSession) Close() {
	b.stopWatching()
	b.Session.Close()
}

// runRequest surrounds run with the calls of a client's connection.
func (b *backgroundSession) runRequest(run func() error) (rowCount int64, err error) {
	if err = b.GetTermination(); err == nil {
		func() {
			defer b.RecoverPanic(&err)
			err = run()
		}()
	}
	if err != nil {
		err = b.Fail(err)
	}
	b.FinishRequest()
	if tags := b.output.tags; len(tags) > 0 {
		rowCount = int64(binary.BigEndian.Uint64(tags[len(tags)-8:]))
	}
	return rowCount, cmp.Or(err, b.output.Flush())
}

// RunStatement runs body as a writing statement, which the statistics and pg_stat_activity show as text. It repeats body
// after a conflict, and commits unless a transaction block is open.
func (b *backgroundSession) RunStatement(text string, body func(*executor.Executor) error) error {
	run := func(s *Session, _ *step) (completion, error) {
		if err := s.beginStatement(sqltxn.StatementStart{MayWrite: true}); err != nil {
			return completion{}, err
		}
		return newCompletion("UPDATE"), body(s.executor)
	}
	_, err := b.runRequest(func() error {
		return b.runStep(&step{prepared: &prepared{text: text, statement: &statement{utility: &utility{run: run}}}, isLast: true})
	})
	return err
}

// countingClient is a Client whose output has only the row count of each command tag, in 8 bytes.
type countingClient struct {
	tags         []byte
	flushedBytes int64
	copyInput    io.Reader
}

func (c *countingClient) WriteCommandTag(_ string, rowCount int64) {
	c.tags = binary.BigEndian.AppendUint64(c.tags, uint64(rowCount))
}

func (c *countingClient) GetOffsets() (flushed, written int64) {
	return c.flushedBytes, c.flushedBytes + int64(len(c.tags))
}

func (c *countingClient) Retract(offset int64) (messages []byte) {
	c.tags, messages = c.tags[:offset-c.flushedBytes], c.tags[offset-c.flushedBytes:]
	return messages
}

func (c *countingClient) Flush() error {
	c.flushedBytes, c.tags = c.flushedBytes+int64(len(c.tags)), c.tags[:0]
	return nil
}

func (c *countingClient) Restore(messages []byte)                  { c.tags = append(c.tags, messages...) }
func (c *countingClient) StartCopyIn(bool, int) (io.Reader, error) { return c.copyInput, c.Flush() }

func (*countingClient) WriteRowDescription([]exec.Column, Formats)                 {}
func (*countingClient) WriteRow(*types.Env, []exec.Column, Formats, []types.Value) {}
func (*countingClient) WriteEmptyQuery()                                           {}
func (*countingClient) WritePortalSuspended()                                      {}
func (*countingClient) WriteNotice(string, *pgerror.Error)                         {}
func (*countingClient) WriteParameterStatus(string, string)                        {}
func (*countingClient) IsSyncNext() (bool, error)                                  { return true, nil }
func (*countingClient) PeekStatements(func(string, string) bool)                   {}
func (*countingClient) StartCopyOut(bool, int)                                     {}
func (*countingClient) WriteCopyData([]byte)                                       {}
func (*countingClient) FinishCopyOut()                                             {}
func (*countingClient) StartCopyBoth() (func() ([]byte, error), error)             { return nil, io.EOF }
func (*countingClient) Interrupt()                                                 {}
