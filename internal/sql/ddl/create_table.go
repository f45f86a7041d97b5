package ddl

import (
	"fmt"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

func checkTableStorage(accessMethod, tablespace string) {
	rejectIf(accessMethod != "" && accessMethod != "heap", `table access method "%s"`, accessMethod)
	checkTablespace(tablespace)
}

func checkTablespace(name string) { rejectIf(name != "" && name != "pg_default", "TABLESPACE") }

func (s *statement) createTable(create *pg_query.CreateStmt) {
	rejectIf(len(create.InhRelations) > 0 && create.Partbound == nil, "INHERITS")
	rejectIf(create.OfTypename != nil, "CREATE TABLE OF")
	checkTableStorage(create.AccessMethod, create.Tablespacename)
	created := s.startRelation(create.Relation, schema.TableKind, create.IfNotExists)
	if created == nil {
		return
	}
	setOnCommit(created, create.Oncommit)
	b := s.buildTable(created)
	var parent *schema.Table
	if create.Partbound != nil {
		parent = b.startPartition(create)
	}
	var constraints []*pg_query.Constraint
	for _, element := range create.TableElts {
		if like := element.GetTableLikeClause(); like != nil {
			b.copyDefinition(like)
		} else if column := element.GetColumnDef(); column != nil && parent != nil {
			constraints = append(constraints, b.applyColumnConstraints(resolveColumn(b.table, column.Colname), column, true)...)
		} else if column != nil {
			constraints = append(constraints, b.addColumn(column)...)
		} else {
			constraints = append(constraints, element.GetConstraint())
		}
	}
	b.bindGenerations()
	b.addConstraints(mergeEqualKeys(constraints))
	if parent != nil {
		b.inheritObjects(parent, new(schema.Table))
		if !hasParameter(readParameters(create.Options), "locality") {
			b.setParameters(listLocalityOptions(parent), nil)
		}
	}
	if create.Partspec != nil {
		b.setPartitionKey(create.Partspec)
	}
	b.setParameters(create.Options, nil)
	if parent != nil {
		b.followParentParameters(parent, nil)
	}
	b.finish()
	s.emptiedTables = append(s.emptiedTables, created.OID)
}

// appendResultColumns adds the result columns of a query to relation, renamed by aliases.
func (s *statement) appendResultColumns(relation *schema.Table, columns []exec.Column, aliases []*pg_query.Node) {
	if len(aliases) > len(columns) {
		fail(pgerrcode.SyntaxError, "too many column names were specified")
	}
	for i, column := range columns {
		if i < len(aliases) {
			column.Name = formatArgument(aliases[i])
		}
		definition := schema.Column{Name: column.Name, Type: s.requireTypeUsage(column.Type), Collation: column.Collation}
		checkColumnType(appendColumn(relation, definition))
	}
}

func (s *statement) createTableAs(create *pg_query.CreateTableAsStmt) {
	into := create.Into
	rejectIf(create.Query.GetSelectStmt() == nil, "CREATE TABLE AS EXECUTE")
	checkTableStorage(into.AccessMethod, into.TableSpaceName)
	query := pgerror.Must(plan.Compile(s.Environment, create.Query, s.ParameterTypes))
	if count := len(query.ParameterTypes); count > len(s.ParameterTypes) {
		fail(pgerrcode.UndefinedParameter, "there is no parameter $%d", count)
	}
	pgerror.Raise(plan.CheckPrivileges(s.editor.Catalog, s.user, query))
	s.runQuery = func() { pgerror.Raise(s.UseQueryTables(query)) }
	created := s.startRelation(into.Rel, schema.TableKind, create.IfNotExists)
	if created == nil {
		return
	}
	setOnCommit(created, into.OnCommit)
	b := s.buildTable(created)
	s.appendResultColumns(created, query.Columns, into.ColNames)
	b.setParameters(into.Options, nil)
	b.finish()
	if !into.SkipData {
		s.runQuery = func() {
			s.result.RowCount = s.loadQuery(created, query)
			s.result.Tag = fmt.Sprintf("SELECT %d", s.result.RowCount)
		}
	}
}

func (s *statement) loadQuery(target *schema.Table, query *exec.Statement) (rowCount int64) {
	pgerror.Raise(s.UseQueryTables(query))
	s.ensurePartitions()
	invariant.AssertLocal(s.command.request.Context.Txn == s.Context.Txn, "CREATE TABLE AS runs in the client's transaction")
	loader := pgerror.Must(dml.NewQueryLoader(s.Environment, s.Context, target, exec.NewSlotRange(0, len(query.Columns))))
	pgerror.Raise(s.RunQuery(query, loader.Add))
	return pgerror.Must(loader.Finish())
}
