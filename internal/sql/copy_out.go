package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/copyformat"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// copyEncoder writes the rows of COPY TO.
type copyEncoder struct {
	statement *pg_query.CopyStmt
	options   *copyformat.Options
	row, text []byte
}

func (e *copyEncoder) start(client Client, columns []exec.Column) (err error) {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	if e.options, err = copyformat.ParseOptions(e.statement, names); err != nil {
		return err
	}
	client.StartCopyOut(e.options.Format == copyformat.Binary, len(columns))
	if header := e.options.AppendHeader(nil); header != nil {
		client.WriteCopyData(header)
	}
	return nil
}

// encodeRow returns data that is valid until the next call.
func (e *copyEncoder) encodeRow(env *types.Env, columns []exec.Column, row []types.Value) []byte {
	e.row = e.row[:0]
	if e.options.Format == copyformat.Binary {
		e.row = AppendTuple(e.row, env, columns, Formats{true}, row)
		return e.row
	}
	for i, value := range row {
		if !value.IsNull() {
			e.text = types.AppendText(e.text[:0], env, columns[i].Type, value)
		}
		e.row = e.options.AppendField(e.row, i, e.text, value.IsNull())
		checkResultRowSize(len(e.row))
	}
	e.row = append(e.row, '\n')
	return e.row
}

func checkCopySupported(node *pg_query.CopyStmt) error {
	if node.Filename != "" || node.IsProgram {
		err := pgerror.Unsupported("COPY with a file or program on the server")
		err.Hint = `Use STDIN or STDOUT, as psql's \copy does.`
		return err
	} else if node.WhereClause != nil {
		return pgerror.Unsupported("COPY FROM with WHERE")
	}
	return nil
}

// resolveCopyColumns returns the ordinals and names of the listed columns, by default of all that
// are neither hidden nor generated.
func resolveCopyColumns(relation *schema.Table, list []*pg_query.Node) (ordinals []int, names []string, err error) {
	for i, column := range relation.Columns {
		if len(list) == 0 && !column.Hidden && column.Generated == "" {
			ordinals, names = append(ordinals, i), append(names, column.Name)
		}
	}
	for _, item := range list {
		name := item.GetString_().GetSval()
		switch ordinal := relation.FindColumn(name); {
		case ordinal < 0:
			return nil, nil, pgerror.New(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`,
				name, relation.Name)
		case slices.Contains(ordinals, ordinal):
			return nil, nil, pgerror.New(pgerrcode.DuplicateColumn, `column "%s" specified more than once`, name)
		case relation.Columns[ordinal].Generated != "":
			return nil, nil, pgerror.New(pgerrcode.InvalidColumnReference, `column "%s" is a generated column`, name)
		default:
			ordinals, names = append(ordinals, ordinal), append(names, name)
		}
	}
	return ordinals, names, nil
}

// buildCopyQuery returns the query whose rows COPY TO writes.
func (s *Session) buildCopyQuery(st *step, node *pg_query.CopyStmt) (*pg_query.Node, error) {
	if node.Query.GetMergeStmt() != nil {
		return nil, pgerror.Unsupported("MERGE in COPY")
	} else if err := checkCopySupported(node); err != nil || node.Query != nil {
		return node.Query, err
	}
	if err := s.beginStatementFor(st.prepared.statement, 0); err != nil {
		return nil, err
	}
	relation, err := s.resolveTable(node.Relation)
	if err != nil {
		return nil, err
	}
	_, names, err := resolveCopyColumns(relation, node.Attlist)
	query := &pg_query.SelectStmt{
		Op: pg_query.SetOperation_SETOP_NONE, FromClause: []*pg_query.Node{
			{Node: &pg_query.Node_RangeVar{RangeVar: node.Relation}},
		},
	}
	for _, name := range names {
		column := pg_query.MakeColumnRefNode([]*pg_query.Node{pg_query.MakeStrNode(name)}, -1)
		query.TargetList = append(query.TargetList, pg_query.MakeResTargetNodeWithVal(column, -1))
	}
	return &pg_query.Node{Node: &pg_query.Node_SelectStmt{SelectStmt: query}}, err
}

func (s *Session) runCopyTo(st *step, node *pg_query.CopyStmt) (completion, error) {
	query, err := s.buildCopyQuery(st, node)
	if err != nil {
		return completion{}, err
	}
	p, err := prepareInner(st.prepared, query)
	if err != nil {
		return completion{}, err
	}
	st.copyOut, st.maxRows = &copyEncoder{statement: node}, 0
	outcome, err := s.runPlanned(st, p, nil)
	if err != nil {
		return completion{}, err
	} else if !p.plan.ReturnsRows {
		return completion{}, pgerror.New(pgerrcode.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	if trailer := st.copyOut.options.AppendTrailer(nil); trailer != nil {
		s.client.WriteCopyData(trailer)
	}
	s.client.FinishCopyOut()
	outcome.command = "COPY"
	return outcome, nil
}
