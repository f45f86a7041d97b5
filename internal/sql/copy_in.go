package sql

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/sql/copyformat"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

const (
	// maxRewindBytes bounds the COPY input that is kept so that the statement can be retried.
	maxRewindBytes = 16 << 20
	// COPY yields to other clients, as a job does, after each pacedRowCount rows.
	pacedRowCount = 512
)

// rewindableReader keeps the start of the client's COPY data, which the client sends only once.
type rewindableReader struct {
	source  io.Reader
	request *sqltxn.Request
	kept    []byte
	offset  int
}

func (r *rewindableReader) Read(buffer []byte) (int, error) {
	if r.offset < len(r.kept) {
		length := copy(buffer, r.kept[r.offset:])
		r.offset += length
		return length, nil
	}
	length, err := r.source.Read(buffer)
	r.offset += length
	if r.offset > maxRewindBytes {
		r.kept, r.request.IsIrreversible = nil, true
	} else {
		r.kept = append(memory.GrowByDoubling(r.kept, length), buffer[:length]...)
	}
	return length, err
}

// copyLoad is one attempt of COPY FROM.
type copyLoad struct {
	execution *exec.Context
	relation  *schema.Table
	ordinals  []int
	options   *copyformat.Options
	loader    *dml.Loader
	// lines holds the input line of each row after checkedRowCount, as the loader reports a violation by row number.
	lines           []int64
	checkedRowCount int64
}

func newCopyLoad(environment *plan.Environment, execution *exec.Context, node *pg_query.CopyStmt) (*copyLoad, error) {
	name := node.Relation
	relation, err := environment.NewResolver().ResolveTable(name.Catalogname, name.Schemaname, name.Relname)
	load := &copyLoad{execution: execution, relation: relation}
	if err != nil {
		return nil, err
	} else if load.relation.GetSQLKind() != schema.TableKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `cannot copy to %s "%s"`,
			load.relation.GetSQLKind(), load.relation.Name)
	}
	if err := environment.Catalog.CheckPrivilege(environment.User, load.relation, schema.Insert); err != nil {
		return nil, err
	}
	var names []string
	if load.ordinals, names, err = resolveCopyColumns(load.relation, node.Attlist); err != nil {
		return nil, err
	}
	if load.options, err = copyformat.ParseOptions(node, names); err != nil {
		return nil, err
	}
	load.loader, err = dml.NewLoader(environment, execution, load.relation, load.ordinals)
	return load, err
}

func (s *Session) runCopyFrom(st *step, node *pg_query.CopyStmt) (completion, error) {
	if err := checkCopySupported(node); err != nil {
		return completion{}, err
	}
	if err := s.txn.CheckWritable("COPY FROM"); err != nil {
		return completion{}, err
	}
	if err := s.beginStatement(sqltxn.StatementStart{MayWrite: true}); err != nil {
		return completion{}, err
	}
	load, err := newCopyLoad(s.executor.NewEnvironment(""), s.execution, node)
	if err != nil {
		return completion{}, err
	}
	s.executor.GetTableStatistics(load.relation.OID).MarkUsed()
	if err := s.txn.UseTables(sqltxn.ListInsertLocks(s.getCatalog(), load.relation)); err != nil {
		return completion{}, err
	}
	if st.copyIn == nil {
		source, err := s.client.StartCopyIn(load.options.Format == copyformat.Binary, len(load.ordinals))
		if err != nil {
			return completion{}, err
		}
		// The request for data reveals nothing, so a retry starts after it.
		st.copyIn, st.start = &rewindableReader{source: source, request: &s.txn.Request}, getWrittenOffset(s.client)
	}
	st.copyIn.offset = 0
	var rowCount int64
	reader := copyformat.NewReader(st.copyIn, load.options)
	if len(load.ordinals) > 0 && canStartWithByteOrderMark(load.relation.Columns[load.ordinals[0]].Type) {
		reader.OnAmbiguousMark = s.warnOfAmbiguousMark
	}
	_, err = s.txn.Schema.RunWithoutRestart(func() (err error) {
		if restore := s.executor.ConfineWrite(load.relation); restore != nil {
			defer restore()
		}
		if err := load.loader.Start(); err != nil {
			return err
		}
		if err := load.addRows(reader, s.engine.config.Jobs); err != nil {
			return err
		}
		rowCount, err = load.loader.Finish()
		return load.locateLoaderError(err)
	})
	if err != nil {
		return completion{}, err
	}
	if st.portal != nil {
		// The protocol ignores a Sync before CopyDone, so only one after it ends the transaction.
		st.isLast, err = s.client.IsSyncNext()
	}
	return completion{command: "COPY", rowCount: rowCount}, err
}

func canStartWithByteOrderMark(t types.Type) bool {
	if t.Category() == types.StringCategory || t.Is(types.Bytea) || t.Is(types.Char) {
		return true
	}
	return t.Category() == types.EnumCategory &&
		slices.ContainsFunc(t.ListLabels(), func(label types.EnumLabel) bool {
			return strings.HasPrefix(label.Text, copyformat.ByteOrderMark)
		})
}

func (s *Session) warnOfAmbiguousMark(isKept bool) {
	if !isKept {
		notice := pgerror.New(pgerrcode.SuccessfulCompletion, "COPY skipped the byte order mark (U+FEFF) of the CSV data")
		notice.Hint = "If U+FEFF is part of the first value, add the option BYTE_ORDER_MARK keep."
		s.writeNotice("NOTICE", notice)
		return
	}
	warning := pgerror.New(pgerrcode.Warning,
		"COPY data starts with U+FEFF, which may be a byte order mark, and is kept as part of the first value")
	warning.Hint = "If it is a byte order mark, add the option BYTE_ORDER_MARK skip."
	s.writeNotice("WARNING", warning)
}

func (l *copyLoad) addRows(reader *copyformat.Reader, pacer *jobs.Registry) error {
	values, execution := make([]types.Value, len(l.ordinals)), l.execution
	endBatch := func() {}
	defer func() { endBatch() }()
	for rowNumber := 1; execution.Ctx.Err() == nil; rowNumber++ {
		if rowNumber%pacedRowCount == 0 {
			endBatch()
			release, err := pacer.AdmitClientBatch(execution.Ctx)
			if err != nil {
				return err
			}
			endBatch = release
		}
		fields, err := reader.ReadRow()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return l.locateError(err, reader.GetLine(), "")
		}
		for i, field := range fields {
			column := &l.relation.Columns[l.ordinals[i]]
			if values[i], err = decodeValue(&execution.Env, column.Type, field,
				l.options.Format == copyformat.Binary); err != nil {
				return l.locateError(err, reader.GetLine(), ", column "+column.Name)
			}
		}
		if count := l.loader.CountCheckedRows(); count > l.checkedRowCount {
			l.lines, l.checkedRowCount = l.lines[count-l.checkedRowCount:], count
		}
		l.lines = append(l.lines, reader.GetLine())
		if err := l.loader.Add(values); err != nil {
			return l.locateLoaderError(err)
		}
	}
	return context.Cause(execution.Ctx)
}

func (l *copyLoad) locateLoaderError(err error) error {
	if row := l.loader.GetFailedRow(); err != nil && row > l.checkedRowCount {
		return l.locateError(err, l.lines[row-1-l.checkedRowCount], "")
	}
	return err
}

func (l *copyLoad) locateError(err error, line int64, suffix string) error {
	original, ok := errors.AsType[*pgerror.Error](err)
	if !ok {
		return err
	}
	located := *original
	located.Where, located.Position = fmt.Sprintf("COPY %s, line %d%s", l.relation.Name, line, suffix), 0
	return &located
}
