package sql

import (
	"cmp"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/subscription"
	"regionsql/internal/sql/types"
)

// utility runs one statement that has no plan.
type utility struct {
	run func(*Session, *step) (completion, error)
	// describe is nil if the statement returns no rows.
	describe func(*Session) (Description, error)
	// acceptsHint is set if the statement contains a query, to which it passes its hint.
	acceptsHint bool
}

func newUtility[N any](node N, run func(*Session, *step, N) (completion, error)) *utility {
	return &utility{run: func(s *Session, st *step) (completion, error) { return run(s, st, node) }}
}

func newDescribedUtility[N any](
	node N, run func(*Session, *step, N) (completion, error), describe func(*Session, N) (Description, error),
) *utility {
	u := newUtility(node, run)
	u.describe = func(s *Session) (Description, error) { return describe(s, node) }
	return u
}

func (u *utility) acceptHint() *utility {
	u.acceptsHint = true
	return u
}

func (st *statement) isDescribedUtility() bool {
	return st != nil && st.utility != nil && st.utility.describe != nil
}

// needsOwnTransaction reports whether PostgreSQL refuses st inside a transaction block.
func (st *statement) needsOwnTransaction() bool {
	if st == nil || st.utility == nil {
		return false
	}
	node := st.Node
	return node.GetDiscardStmt().GetTarget() == pg_query.DiscardMode_DISCARD_ALL ||
		node.GetCreatedbStmt() != nil || node.GetDropdbStmt() != nil || subscription.GetTag(node) != "" ||
		node.GetIndexStmt().GetConcurrent() || node.GetDropStmt().GetConcurrent()
}

// findUtility returns nil for a statement that package plan compiles.
func findUtility(node *pg_query.Node) *utility {
	if node.GetRefreshMatViewStmt().GetConcurrent() {
		return newUtility(node, (*Session).runConcurrentRefresh)
	} else if discard := node.GetDiscardStmt(); discard != nil {
		return newUtility(discard, (*Session).runDiscard)
	} else if ddl.GetTag(node) != "" {
		return newUtility(node, (*Session).runSchemaChange)
	} else if subscription.GetTag(node) != "" {
		return newUtility(node, (*Session).runSubscriptionStatement)
	} else if executor.IsPlanned(node) {
		return nil
	}
	switch n := node.Node.(type) {
	case *pg_query.Node_TransactionStmt:
		return newUtility(n.TransactionStmt, (*Session).runTransactionStatement)
	case *pg_query.Node_VariableSetStmt:
		return newUtility(n.VariableSetStmt, (*Session).runSet)
	case *pg_query.Node_VariableShowStmt:
		return newDescribedUtility(n.VariableShowStmt, (*Session).runShow, (*Session).describeShow)
	case *pg_query.Node_CopyStmt:
		if isBackupCopy(n.CopyStmt) {
			return newUtility(n.CopyStmt, (*Session).runBackupCopy)
		} else if isRecoveryCopy(n.CopyStmt) {
			return newUtility(n.CopyStmt, (*Session).runRecoveryCopy)
		} else if n.CopyStmt.IsFrom {
			return newUtility(n.CopyStmt, (*Session).runCopyFrom)
		}
		return newUtility(n.CopyStmt, (*Session).runCopyTo).acceptHint()
	case *pg_query.Node_PrepareStmt:
		return newUtility(n.PrepareStmt, (*Session).runPrepare).acceptHint()
	case *pg_query.Node_ExecuteStmt:
		return newDescribedUtility(n.ExecuteStmt, (*Session).runExecute, (*Session).describeExecute)
	case *pg_query.Node_DeallocateStmt:
		return newUtility(n.DeallocateStmt, (*Session).runDeallocate)
	case *pg_query.Node_DeclareCursorStmt:
		return newUtility(n.DeclareCursorStmt, (*Session).runDeclare).acceptHint()
	case *pg_query.Node_FetchStmt:
		return newDescribedUtility(n.FetchStmt, (*Session).runFetch, (*Session).describeFetch)
	case *pg_query.Node_ClosePortalStmt:
		return newUtility(n.ClosePortalStmt, (*Session).runClose)
	case *pg_query.Node_LockStmt:
		return newUtility(n.LockStmt, (*Session).runLock)
	case *pg_query.Node_VacuumStmt:
		return newUtility(n.VacuumStmt, (*Session).runVacuum)
	case *pg_query.Node_ListenStmt, *pg_query.Node_UnlistenStmt, *pg_query.Node_NotifyStmt:
		return newUtility(node, (*Session).runNotificationStatement)
	case *pg_query.Node_CheckPointStmt: // Every commit is durable.
		return newUtility("CHECKPOINT", skipStatement)
	case *pg_query.Node_ConstraintsSetStmt:
		return newUtility(n.ConstraintsSetStmt, (*Session).runSetConstraints)
	}
	return newUtility(node, refuseStatement)
}

func (s *Session) runNotificationStatement(_ *step, node *pg_query.Node) (completion, error) {
	tag, err := s.executor.RunNotificationStatement(node)
	return newCompletion(tag), err
}

func skipStatement(_ *Session, _ *step, command string) (completion, error) {
	return newCompletion(command), nil
}

// statementNames holds the names that do not follow from the name of the node type.
var statementNames = map[string]string{
	"create_range": "CREATE TYPE AS RANGE", "rule": "CREATE RULE", "create_stats": "CREATE STATISTICS", "alter_stats": "ALTER STATISTICS",
	"create_event_trig": "CREATE EVENT TRIGGER", "alter_event_trig": "ALTER EVENT TRIGGER", "create_fdw": "CREATE FOREIGN DATA WRAPPER",
	"create_foreign_server": "CREATE SERVER", "create_table_space": "CREATE TABLESPACE", "drop_table_space": "DROP TABLESPACE",
	"create_op_class": "CREATE OPERATOR CLASS", "create_op_family": "CREATE OPERATOR FAMILY", "create_plang": "CREATE LANGUAGE",
	"create_am": "CREATE ACCESS METHOD", "sec_label": "SECURITY LABEL",
	"alter_tsdictionary": "ALTER TEXT SEARCH DICTIONARY",
	"define":             "CREATE TYPE, AGGREGATE, OPERATOR or COLLATION",
}

func refuseStatement(_ *Session, _ *step, node *pg_query.Node) (completion, error) {
	message := node.ProtoReflect()
	kind := strings.TrimSuffix(string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name()), "_stmt")
	return completion{}, pgerror.Unsupported("%s",
		cmp.Or(statementNames[kind], strings.ToUpper(strings.ReplaceAll(kind, "_", " "))))
}

func (s *Session) runSchemaChange(st *step, node *pg_query.Node) (completion, error) {
	for waitStart := time.Now(); ; {
		outcome, err := s.trySchemaChange(st, node)
		if outcome.unfinished == nil || !outcome.unfinished.NeedsClientTransaction() {
			return outcome, err
		}
		s.txn.DiscardTxn() // The change that it waits for needs the lock on the catalog.
		if err := outcome.unfinished.WaitForRetry(s.execution.Ctx, waitStart); err != nil {
			return completion{}, err
		}
	}
}

func (s *Session) trySchemaChange(st *step, node *pg_query.Node) (completion, error) {
	if err := s.txn.CheckWritable(ddl.GetTag(node)); err != nil {
		return completion{}, err
	}
	if err := s.beginStatement(sqltxn.StatementStart{MayWrite: true, IsSchemaChange: true}); err != nil {
		return completion{}, err
	}
	if isRefused := node.GetDropdbStmt() != nil && !s.txn.Request.IsSingleStatement; !isRefused {
		if err := s.requireUnusedDatabase(node); err != nil {
			return completion{}, err
		}
	}
	environment := s.executor.NewEnvironment(st.prepared.statement.Source)
	environment.Variables = st.prepared.statement.Variables
	change, err := s.executeWithTriggers(&ddl.Request{
		Context: s.execution, Environment: environment, Statement: node, SkipsBodyChecks: s.settings.GetText("check_function_bodies") == "off",
		IsImplicit: s.txn.Request.IsSingleStatement, ParameterTypes: st.prepared.parameterTypes, RunQuery: s.newQueryRunner(st),
		CanDiscardTxn:             s.canDiscardTxn(st),
		DescribeSession:           s.describeSession,
		ReserveTemporaryNamespace: s.reserveTemporaryNamespace,
		CheckSetting: func(name, value string) error {
			return s.settings.CheckStored(s.getAuthority(), name, value)
		},
		CheckSettingReset: func(name string) error { return s.settings.CheckStoredReset(s.getAuthority(), name) },
	})
	if err != nil {
		return completion{}, err
	}
	if change.Unfinished == nil {
		if err := s.refreshPortalCatalog(); err != nil {
			return completion{}, err
		}
	}
	for _, notice := range change.Notices {
		severity := "NOTICE"
		if pgerrcode.IsWarning(notice.Code) {
			severity = "WARNING"
		}
		s.writeNotice(severity, notice)
	}
	return completion{command: change.Tag, rowCount: NoRowCount, storedRowCount: change.RowCount, unfinished: change.Unfinished}, nil
}

// canDiscardTxn implements ddl.Request.CanDiscardTxn. The step of a routine's statement does not have isRunning.
func (s *Session) canDiscardTxn(st *step) bool {
	return st.isRunning && s.txn.GetPhase() == sqltxn.Implicit && s.replay.isAtFirstStep() && s.txn.Locks.CountTransactionLocks() == 0
}

// newQueryRunner returns the ddl.Request.RunQuery of st.
func (s *Session) newQueryRunner(st *step) func(*exec.Statement, func([]types.Value) error) error {
	return func(query *exec.Statement, visit func([]types.Value) error) error {
		return s.executor.RunInnerQuery(query, st.parameters, visit)
	}
}

// executeWithTriggers is executeChange, with the triggers of TRUNCATE.
func (s *Session) executeWithTriggers(request *ddl.Request) (change *ddl.Result, err error) {
	tables, err := s.engine.schemaChanges.ListTriggeredTables(request)
	if err != nil {
		return nil, err
	} else if len(tables) == 0 {
		return s.executeChange(request)
	}
	request.IsImplicit, request.CanDiscardTxn = false, false // It must not commit or roll back by itself.
	err = s.executor.RunWithTruncateTriggers(tables, func() (err error) {
		request.Environment = s.executor.NewEnvironment(request.Environment.Source)
		change, err = s.executeChange(request)
		return err
	})
	return change, err
}

func (s *Session) executeChange(request *ddl.Request) (change *ddl.Result, err error) {
	if ddl.IsTemporaryRoutineStatement(request.Statement) {
		routines, change, err := s.engine.schemaChanges.EditTemporaryRoutines(request)
		if err == nil {
			s.settings.SetTemporaryRoutines(routines)
		}
		return change, err
	}
	if change, err = s.txn.Schema.ExecuteChange(s.engine.schemaChanges, request); err != nil || s.execution.Depth == 0 {
		return change, err
	}
	if request.Statement.GetGrantStmt() == nil && request.Statement.GetCommentStmt() == nil {
		if err := s.executor.CheckRelationsUnused(change.Tag, change.ChangedRelations); err != nil {
			return nil, err
		}
	}
	return change, s.txn.Schema.Reload()
}

func (s *Session) runDiscard(st *step, node *pg_query.DiscardStmt) (completion, error) {
	outcome := newCompletion(strings.ReplaceAll(node.Target.String(), "_", " "))
	switch node.Target {
	case pg_query.DiscardMode_DISCARD_SEQUENCES:
		s.txn.Sequences.Discard()
		s.txn.Request.IsIrreversible = true
	case pg_query.DiscardMode_DISCARD_TEMP:
		return outcome, s.discardTemporaryObjects()
	case pg_query.DiscardMode_DISCARD_ALL:
		if !s.txn.Request.IsSingleStatement {
			return outcome, pgerror.New(pgerrcode.ActiveSQLTransaction,
				"DISCARD ALL cannot run inside a transaction block")
		}
		s.portals.closeMatching(func(*portal) bool { return true })
		s.deallocateAll()
		s.settings.Replace(s.settings.Startup, s.settings.Startup)
		s.txn.Sequences.Discard()
		s.lastReadTimestamp = 0
		return outcome, cmp.Or(s.txn.Notifications.ChangeChannel("", false), s.locks.ReleaseAdvisoryLocks(s.execution.Ctx), s.dropTemporaryNamespace())
	}
	return outcome, nil
}

func (s *Session) resolveTable(name *pg_query.RangeVar) (*schema.Table, error) {
	return s.txn.Schema.Resolver.ResolveTable(name.Catalogname, name.Schemaname, name.Relname)
}
