package sql

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/subscription"
	"regionsql/internal/sql/types"
)

func init() {
	registerSubscriptionView("pg_catalog.pg_stat_subscription", "subid oid, subname name, pid int4, relid oid, received_lsn pg_lsn, "+
		"last_msg_send_time timestamptz, last_msg_receipt_time timestamptz, latest_end_lsn pg_lsn, latest_end_time timestamptz", listWorkerRows)
	registerSubscriptionView("pg_catalog.pg_subscription_rel", "srsubid oid, srrelid oid, srsubstate char, srsublsn pg_lsn", listSubscribedTableRows)
}

func (e *Engine) enableSubscriptions() {
	e.subscriptions = subscription.NewService(subscription.Config{
		Host: e.config.Feeds.Host, Store: e.config.Store, Jobs: e.config.Jobs, Catalogs: &e.node.Catalogs, ClusterID: e.config.ClusterID,
		OpenSession: e.openApplySession, Dial: e.config.Dial,
	})
}

func (s *Session) runSubscriptionStatement(_ *step, node *pg_query.Node) (completion, error) {
	tag := subscription.GetTag(node)
	if err := s.txn.CheckWritable(tag); err != nil {
		return completion{}, err
	} else if !s.txn.Request.IsSingleStatement || s.execution.Depth > 0 {
		return completion{}, pgerror.New(pgerrcode.ActiveSQLTransaction, "%s cannot run inside a transaction block", tag)
	} else if err := s.refreshCatalog(0); err != nil {
		return completion{}, err
	} else if !s.isSuperuser() {
		return completion{}, pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser to run %s", tag)
	} else if _, err := s.engine.getLogicalNode(); err != nil {
		return completion{}, err
	}
	s.txn.Request.IsIrreversible = true
	return newCompletion(tag), s.engine.subscriptions.Execute(s.execution.Ctx, subscription.Request{
		Statement: node, Catalog: s.getCatalog(), Database: s.database.OID, User: s.settings.GetUser(), WriteNotice: s.writeNotice,
	})
}

// registerSubscriptionView adds a view that has the rows of listRows for each subscription.
func registerSubscriptionView(name, columns string, listRows func(*Session, *schema.Subscription, subscription.Status) [][]types.Value) {
	registerView(name, columns, func(s *Session) (rows [][]types.Value) {
		subscriptions := s.getCatalog().ListSubscriptions()
		if len(subscriptions) == 0 {
			return nil
		}
		pgerror.Must(s.engine.getLogicalNode())
		statuses := s.engine.subscriptions.CollectStatuses(s.execution.Ctx)
		for _, described := range subscriptions {
			rows = append(rows, listRows(s, described, statuses[described.OID])...)
		}
		return rows
	})
}

func listWorkerRows(_ *Session, described *schema.Subscription, status subscription.Status) [][]types.Value {
	convertTime := func(t time.Time) types.Value { return nullUnless(!t.IsZero(), types.NewTimestamp(t)) }
	return [][]types.Value{{
		types.NewInt(int64(described.OID)), types.NewString(described.Name),
		nullUnless(status.ProcessID != 0, types.NewInt(int64(status.ProcessID))),
		nullUnless(status.CopiedTable != 0, types.NewInt(int64(status.CopiedTable))),
		nullUnless(status.Received != 0, types.NewLSN(uint64(status.Received))), convertTime(status.SendTime), convertTime(status.ReceiptTime),
		nullUnless(status.Applied != 0, types.NewLSN(uint64(status.Applied))), convertTime(status.AppliedTime),
	}}
}

func nullUnless(isPresent bool, value types.Value) types.Value {
	if !isPresent {
		return types.Null
	}
	return value
}

func listSubscribedTableRows(s *Session, described *schema.Subscription, status subscription.Status) (rows [][]types.Value) {
	uncopied := pgerror.Must(s.engine.subscriptions.ListUncopiedTables(s.execution.Ctx, described))
	for _, table := range described.Tables {
		state := "r"
		if isUncopied := slices.Contains(uncopied, table.Table); isUncopied && table.Table == status.CopiedTable {
			state = "d"
		} else if isUncopied {
			state = "i"
		}
		if described.Database == s.database.OID && !table.IsRemoved && s.getCatalog().GetTable(table.Table) != nil {
			rows = append(rows, []types.Value{
				types.NewInt(int64(described.OID)), types.NewInt(int64(table.Table)), types.NewString(state), types.Null,
			})
		}
	}
	return rows
}

// applySession implements subscription.Session.
type applySession struct {
	*backgroundSession
	// plans were compiled with planCatalog. Their keys describe dml.KeyedChanges without its rows.
	plans       map[string]*changePlan
	planCatalog *schema.Catalog
}

// maxChangePlans bounds applySession.plans, since the updates of a table can assign many sets of columns.
const maxChangePlans = 256

// changePlan applies the rows that changes has when it runs.
type changePlan struct {
	executor.Plan
	changes dml.KeyedChanges
	locks   []sessionlock.Lock
}

func (e *Engine) openApplySession(ctx context.Context, parameters map[string]string) (subscription.Session, error) {
	login, err := e.StartLogin(ctx, parameters)
	if err != nil {
		return nil, err
	}
	output := new(countingClient)
	s, err := login.OpenSession(output, nil, 0)
	if err != nil {
		return nil, err
	}
	s.execution.SkipsForeignKeys = true
	s.executor.ConfineRoutines()
	return &applySession{backgroundSession: newBackgroundSession(ctx, s, output)}, nil
}

func (a *applySession) Run(statement string) (int64, error) {
	return a.runRequest(func() error { return a.RunQuery(statement) })
}

func (a *applySession) findChangePlan(x *executor.Executor, changes dml.KeyedChanges) (_ *changePlan, err error) {
	catalog := x.Txn.Schema.Catalog
	if a.planCatalog != catalog || len(a.plans) >= maxChangePlans {
		a.plans, a.planCatalog = map[string]*changePlan{}, catalog
	}
	changes.Rows = nil
	key := fmt.Sprintf("%d %#v", x.Settings.GetUser(), changes)
	if cached := a.plans[key]; cached != nil {
		return cached, nil
	}
	compiled := &changePlan{changes: changes}
	if compiled.Statement, err = dml.CompileKeyedChanges(*x.NewEnvironment(""), &compiled.changes); err != nil {
		return nil, err
	} else if err := plan.CheckPrivileges(catalog, x.Settings.GetUser(), compiled.Statement); err != nil {
		return nil, err
	}
	compiled.locks, a.plans[key] = sqltxn.ListPlanLocks(catalog, compiled.Statement), compiled
	return compiled, nil
}

func (a *applySession) ApplyChanges(changes *dml.KeyedChanges) error {
	return a.RunStatement("-- subscription "+changes.Command, func(x *executor.Executor) error {
		compiled, err := a.findChangePlan(x, *changes)
		if err != nil {
			return x.Txn.RetryOnFreshSchema(err)
		} else if err := x.Txn.UseTables(compiled.locks); err != nil {
			return err
		} else if err := x.Txn.Schema.CheckUse(); err != nil {
			return err
		}
		compiled.changes.Rows = changes.Rows
		defer func() { compiled.changes.Rows = nil }()
		_, err = x.Run(executor.Frame{}, &compiled.Plan, nil, executor.SinkFunc(func([]types.Value) error { return nil }))
		return err
	})
}

func (a *applySession) FinishWrites() (orphanTables []schema.OID, err error) {
	if len(a.execution.DeferredTriggers) > 0 {
		_, err = a.Run("SET CONSTRAINTS ALL IMMEDIATE")
	}
	for start := 0; start < len(a.execution.DeferredKeys) && err == nil; {
		end := len(a.execution.DeferredKeys)
		err = a.RunStatement("-- subscription regions", func(x *executor.Executor) error {
			found, err := dml.MoveChildrenToParents(x.NewEnvironment(""), &x.Context, x.Context.DeferredKeys[start:end], func(table *schema.Table) error {
				return x.Txn.UseTables(sqltxn.ListInsertLocks(x.Txn.Schema.Catalog, table))
			})
			orphanTables = append(orphanTables, found...)
			return err
		})
		start = end
	}
	return orphanTables, err
}

func (a *applySession) TruncateAlone(arguments string) error {
	a.execution.TruncatesAlone = true
	defer func() { a.execution.TruncatesAlone = false }()
	_, err := a.Run("TRUNCATE " + arguments)
	return err
}

func (a *applySession) SkipTriggers(isSkipped func(*schema.Trigger) bool) {
	a.execution.SkipsTrigger = isSkipped
}

func (a *applySession) Copy(statement string, input io.Reader) error {
	a.output.copyInput = input
	_, err := a.Run(statement)
	return err
}

func (a *applySession) RunInTransaction(oid schema.OID, body func(kv.Txn, *schema.Catalog) error) error {
	return a.RunStatement("-- progress", func(x *executor.Executor) error {
		x.Txn.Schema.RecordUse(oid)
		return body(x.Context.Txn, x.Txn.Schema.Catalog)
	})
}
