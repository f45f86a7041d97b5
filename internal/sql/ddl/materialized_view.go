package ddl

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// materializedViewCommands are the commands of ALTER TABLE that apply to a materialized view, apart from OWNER TO.
var materializedViewCommands = []pg_query.AlterTableType{
	pg_query.AlterTableType_AT_SetRelOptions, pg_query.AlterTableType_AT_ResetRelOptions,
	pg_query.AlterTableType_AT_SetOptions, pg_query.AlterTableType_AT_ResetOptions,
	pg_query.AlterTableType_AT_SetStatistics, pg_query.AlterTableType_AT_SetStorage, pg_query.AlterTableType_AT_SetCompression,
	pg_query.AlterTableType_AT_ClusterOn, pg_query.AlterTableType_AT_DropCluster,
}

func getMaterialization(skipsData bool) schema.Materialization {
	if skipsData {
		return schema.Unpopulated
	}
	return schema.Populated
}

func (s *statement) createMaterializedView(create *pg_query.CreateTableAsStmt) {
	into := create.Into
	rejectIf(into.Rel.Relpersistence == "u", "an unlogged materialized view")
	checkTableStorage(into.AccessMethod, into.TableSpaceName)
	stored, query := s.bindViewQuery(create.Query)
	view := s.startRelation(into.Rel, schema.TableKind, create.IfNotExists)
	if view == nil {
		return
	}
	rejectIf(view.IsTemporary(), "a temporary materialized view")
	b := s.buildTable(view)
	view.Materialization = getMaterialization(into.SkipData)
	s.appendResultColumns(view, query.Columns, into.ColNames)
	s.setViewQuery(view, stored)
	b.setParameters(into.Options, nil)
	b.finish()
	if !into.SkipData {
		s.runQuery = func() { s.result.Tag = fmt.Sprintf("SELECT %d", s.loadMaterializedView(view)) }
	}
}

// refreshMaterializedView gives the view new storage, as TRUNCATE does. Readers keep their snapshot of the old one.
func (s *statement) refreshMaterializedView(refresh *pg_query.RefreshMatViewStmt) {
	view := updateDescriptor(s, s.resolveRefreshedView(refresh.Relation), func(t *schema.Table) {
		s.assignStorage(t, true)
		t.Materialization = getMaterialization(refresh.SkipData)
	})
	if !refresh.SkipData {
		s.runQuery = func() { s.loadMaterializedView(view) }
	}
}

func (s *statement) resolveRefreshedView(name *pg_query.RangeVar) *schema.Table {
	view := s.resolveOwnedRelation(name, anyKind)
	if view.GetSQLKind() != schema.MaterializedViewKind {
		fail(pgerrcode.FeatureNotSupported, `"%s" is not a materialized view`, view.Name)
	}
	return view
}

func (s *statement) loadMaterializedView(view *schema.Table) (rowCount int64) {
	query := pgerror.Must(plan.CompileMaterializedQuery(s.Environment, view))
	defer s.Context.Host.RestrictTo(view.Owner)()
	return s.loadQuery(view, query)
}

// ResolveConcurrentRefresh returns the view of a REFRESH MATERIALIZED VIEW CONCURRENTLY, if that may run.
func (m *Manager) ResolveConcurrentRefresh(request *Request) (view *schema.Table, err error) {
	defer pgerror.RecoverRaised(&err)
	refresh := request.Statement.GetRefreshMatViewStmt()
	s := m.newCommand(request).newStatement(request.Context.Ctx, request.Context.Txn, request.Environment.Catalog)
	view = s.resolveRefreshedView(refresh.Relation)
	identifiesRows := func(index schema.Index) bool {
		return index.Unique && !index.Hidden && index.Predicate == "" && !slices.Contains(index.ListColumnIDs(), 0)
	}
	switch {
	case view.Materialization == schema.Unpopulated:
		fail(pgerrcode.FeatureNotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case refresh.SkipData:
		fail(pgerrcode.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case !slices.ContainsFunc(view.Indexes, identifiesRows):
		pgerror.Raise(&pgerror.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
			Message: fmt.Sprintf(`cannot refresh materialized view "%s.%s" concurrently`, s.editor.GetNamespace(view.Namespace).Name, view.Name),
			Hint:    "Create a unique index with no WHERE clause on one or more columns of the materialized view."})
	}
	return view, nil
}

// RefreshConcurrently writes only the rows of view that differ from the result of its query. That is no schema change.
func RefreshConcurrently(request *Request, view *schema.Table) (err error) {
	defer pgerror.RecoverRaised(&err)
	query := pgerror.Must(plan.CompileMaterializedQuery(request.Environment, view))
	pgerror.Raise(request.UseQueryTables(query))
	defer request.Context.Host.RestrictTo(view.Owner)()
	return dml.ReplaceRows(request.Environment, request.Context, view, exec.NewSlotRange(0, len(query.Columns)),
		func(visit func([]types.Value) error) error { return request.RunQuery(query, visit) })
}
