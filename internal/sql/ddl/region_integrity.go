package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// integrityPageRows bounds the rows that one transaction of an IntegrityCheck scans.
const integrityPageRows = 4096

var errChangedTable = pgerror.New(pgerrcode.ObjectInUse, "the table was altered meanwhile; run the command again")

// ListTables returns the current catalog, and the layouts of its tables that can have rows in the region.
func (e *RegionEditor) ListTables(ctx context.Context) (catalog *schema.Catalog, layouts []*table.Layout, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog = pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
	})
	if err != nil {
		return nil, nil, err
	}
	for _, relation := range catalog.ListBaseTables() {
		if layout := table.NewLayout(relation, e.manager.getRegions(catalog)); slices.Contains(layout.Homes, e.region) {
			layouts = append(layouts, layout)
		}
	}
	return catalog, layouts, nil
}

// RollBackChanges ends the online schema changes of all tables, and the restores into the region. One that had written
// lost rows must not finish.
func (e *RegionEditor) RollBackChanges(ctx context.Context) error {
	err := e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) { pgerror.Raise(e.rollBackRestores(ctx, txn, "recovered")) })
	if err != nil {
		return err
	}
	catalog, _, err := e.ListTables(ctx)
	if err != nil {
		return err
	}
	hasChange := func(t *schema.Table) bool { return t.Change != nil }
	if len(catalog.FilterTables(hasChange)) == 0 {
		return nil
	}
	return e.commitEdits(ctx, func(_ kv.Txn, editor *schema.Editor) {
		for _, relation := range editor.FilterTables(hasChange) {
			editor.Put(relation.CloneWithoutChange())
		}
	})
}

// integrityPass is one check of the entries in span, which belong to relation.
type integrityPass struct {
	relation *schema.Table
	span     kvkey.Span
	check    func(*dml.IntegrityChecker, []kv.Pair) error
}

// IntegrityCheck follows a loss of rows or of schema changes. It takes no lock but on the entries that it repairs.
type IntegrityCheck struct {
	// Session evaluates the tables' expressions.
	Session OperatorSession
	// Report receives each row that violates a constraint.
	Report func(line string)
	// StartedAt precedes the first repair.
	StartedAt hlc.Timestamp

	repairCount, violationCount int
}

// Run repairs the secondary indexes of the regions of editors. It then reports the violations by their rows, and the
// rows of any region that have lost a parent there.
func (c *IntegrityCheck) Run(ctx context.Context, editors ...*RegionEditor) error {
	var firstErr error
	for _, runPhase := range []func(context.Context, *RegionEditor) error{c.repairTables, c.findLaggingSequences, c.findViolations} {
		for _, e := range editors {
			firstErr = cmp.Or(firstErr, runPhase(ctx, e))
		}
	}
	if firstErr != nil {
		return fmt.Errorf("the check is incomplete; run the command again: %w", firstErr)
	}
	c.Report(fmt.Sprintf("Index entries repaired: %d. Rows that violate a constraint: %d.",
		c.repairCount, c.violationCount))
	return nil
}

// runPasses continues after the failure of one pass. onPage may be nil.
func (c *IntegrityCheck) runPasses(
	ctx context.Context, e *RegionEditor, passes []integrityPass, onPage func(*dml.IntegrityChecker),
) (firstErr error) {
	for _, pass := range passes {
		for !pass.span.IsEmpty() {
			checker, err := e.checkNextPage(ctx, c.Session, &pass)
			if err != nil {
				firstErr = cmp.Or(firstErr, fmt.Errorf(`check table "%s": %w`, pass.relation.Name, err))
				break
			}
			c.repairCount += checker.RepairCount
			c.violationCount += len(checker.Violations)
			for _, violation := range checker.Violations {
				c.Report(violation)
			}
			if onPage != nil {
				onPage(checker)
			}
		}
	}
	return firstErr
}

func (c *IntegrityCheck) findViolations(ctx context.Context, e *RegionEditor) error {
	catalog, layouts, err := e.ListTables(ctx)
	if err != nil {
		return err
	}
	var passes []integrityPass
	for _, layout := range layouts {
		addPass := func(check func(*dml.IntegrityChecker, []kv.Pair) error) {
			passes = append(passes, integrityPass{layout.Table, layout.Primary().GetHomeSpan(e.region), check})
		}
		addPass((*dml.IntegrityChecker).FindInvalidRows)
		for position, index := range layout.Indexes {
			if index.Unique && index.SpansHomes && !index.Hidden {
				addPass(func(c *dml.IntegrityChecker, pairs []kv.Pair) error {
					return c.FindDuplicates(position, pairs)
				})
			}
		}
		for _, key := range layout.Table.ForeignKeys {
			if !slices.ContainsFunc(layouts, func(parent *table.Layout) bool { return parent.Table.OID == key.Parent }) {
				addPass(func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.FindOrphans(key, pairs) })
			}
		}
		for _, reference := range catalog.ListReferences(layout.Table.OID) {
			child := table.NewLayout(reference.Child, e.manager.getRegions(catalog))
			passes = append(passes, e.planReferencePasses(layout, child, reference.ForeignKey)...)
		}
	}
	return c.runPasses(ctx, e, passes, nil)
}

func (e *RegionEditor) planReferencePasses(parent, child *table.Layout,
	key schema.ForeignKey) (passes []integrityPass) {
	homes := child.Homes
	position := slices.Index(key.ParentColumns, parent.Table.Locality.RegionColumn)
	if position >= 0 && key.Columns[position] == child.Table.Locality.RegionColumn {
		homes = []clusterid.RegionID{e.region} // A child has the home of its parent.
	}
	for _, home := range homes {
		passes = append(passes, integrityPass{child.Table, child.Primary().GetHomeSpan(home),
			func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.FindOrphans(key, pairs) }})
	}
	return passes
}

// checkNextPage shrinks pass.span by the entries that it has checked.
func (e *RegionEditor) checkNextPage(
	ctx context.Context, session OperatorSession, pass *integrityPass,
) (checker *dml.IntegrityChecker, err error) {
	m, scans := e.manager, make([]kv.Scan, 1)
	err = m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
		if !schema.Equal(catalog.GetDescriptor(pass.relation.OID), pass.relation) {
			pgerror.Raise(errChangedTable)
		}
		environment, execution := session.newContext(ctx, txn, catalog, pass.relation)
		checker = pgerror.Must(dml.NewIntegrityChecker(environment, execution, pass.relation))
		scans[0] = kv.Scan{Span: pass.span, Limit: integrityPageRows}
		pgerror.Raise(txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}))
		pgerror.Raise(pass.check(checker, scans[0].Pairs))
	})
	pass.span = scans[0].Span
	if scans[0].Done {
		pass.span = kvkey.Span{}
	}
	return checker, err
}

// OperatorSession is the session of a recovery's command, which may be in any database.
type OperatorSession struct {
	Sessions Sessions
	State    *jobspb.Session
}

// newContext returns what the expressions of relation need: a copy of s in its database, with its owner's privileges.
func (s OperatorSession) newContext(
	ctx context.Context, txn kv.Txn, catalog *schema.Catalog, relation *schema.Table,
) (*plan.Environment, *exec.Context) {
	state := proto.CloneOf(s.State)
	state.Database, state.SessionRole, state.Role = catalog.GetNamespace(relation.Namespace).Database, schema.RootRoleOID, 0
	environment, execution, err := s.Sessions.NewContext(ctx, state, catalog)
	pgerror.Raise(err)
	execution.Txn = txn
	restrictToStoredRows(execution.Host, catalog, relation) // The copy is discarded afterwards.
	return environment, execution
}

// restrictToStoredRows precedes a pass that repeats the expressions of relation for its rows, whose writers needed EXECUTE.
func restrictToStoredRows(host exec.Host, catalog *schema.Catalog, relation *schema.Table) (restore func()) {
	endRestriction, previous := host.RestrictTo(catalog.GetExpressionRole(relation)), host.AllowCallsOf(schema.RootRoleOID)
	return func() {
		host.AllowCallsOf(previous)
		endRestriction()
	}
}
