package ddl

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// integrityPageRows bounds the rows that one transaction of CheckIntegrity scans.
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

// RollBackChanges ends the online schema changes of all tables. One that had backfilled lost rows must not finish.
func (e *RegionEditor) RollBackChanges(ctx context.Context, catalog *schema.Catalog) error {
	for _, relation := range catalog.FilterTables(func(t *schema.Table) bool { return t.Change != nil }) {
		if err := e.manager.rollBackChange(ctx, relation.OID, relation.Change.ID); err != nil {
			return err
		}
	}
	return nil
}

// integrityPass is one check of the entries in span, which belong to relation.
type integrityPass struct {
	relation *schema.Table
	span     kv.Span
	check    func(*dml.IntegrityChecker, []kv.Pair) error
}

// CheckIntegrity follows a loss of rows of the region. It repairs the region's secondary indexes, and reports each
// row, of any region, that has lost its parent or is a duplicate. It takes no lock but on the entries that it repairs.
func (e *RegionEditor) CheckIntegrity(ctx context.Context, report func(line string)) error {
	catalog, layouts, err := e.ListTables(ctx)
	if err != nil {
		return err
	}
	// Parents are looked up in indexes, so those come first.
	var indexPasses, referencePasses []integrityPass
	for _, layout := range layouts {
		indexPasses = append(indexPasses, e.planIndexPasses(layout)...)
		for _, reference := range catalog.ListReferences(layout.Table.OID) {
			child := table.NewLayout(reference.Child, e.manager.getRegions(catalog))
			referencePasses = append(referencePasses, e.planReferencePasses(layout, child, reference.ForeignKey)...)
		}
	}
	repairCount, violationCount := 0, 0
	for _, pass := range slices.Concat(indexPasses, referencePasses) {
		for !pass.span.IsEmpty() {
			checker, err := e.checkNextPage(ctx, &pass)
			if err != nil {
				return fmt.Errorf(`check table "%s": %w`, pass.relation.Name, err)
			}
			repairCount += checker.RepairCount
			violationCount += len(checker.Violations)
			for _, violation := range checker.Violations {
				report(violation)
			}
		}
	}
	report(fmt.Sprintf("Index entries repaired: %d. Rows that violate a constraint: %d.", repairCount, violationCount))
	return nil
}

func (e *RegionEditor) planIndexPasses(layout *table.Layout) (passes []integrityPass) {
	for position, index := range layout.Indexes {
		if !index.IsPrimary() {
			passes = append(passes, integrityPass{layout.Table, index.GetHomeSpan(e.region),
				func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.RepairStaleEntries(position, pairs) }})
		}
		if !index.IsPrimary() || index.SpansHomes && !index.Hidden {
			passes = append(passes, integrityPass{layout.Table, layout.Primary().GetHomeSpan(e.region),
				func(c *dml.IntegrityChecker, pairs []kv.Pair) error {
					return c.RepairMissingEntries(position, pairs)
				}})
		}
	}
	return passes
}

func (e *RegionEditor) planReferencePasses(parent, child *table.Layout,
	key schema.ForeignKey) (passes []integrityPass) {
	homes := child.Homes
	position := slices.Index(key.ParentColumns, parent.Table.Locality.RegionColumn)
	if position >= 0 && key.Columns[position] == child.Table.Locality.RegionColumn {
		homes = []kv.RegionID{e.region} // A child has the home of its parent.
	}
	for _, home := range homes {
		passes = append(passes, integrityPass{child.Table, child.Primary().GetHomeSpan(home),
			func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.FindOrphans(key, pairs) }})
	}
	return passes
}

// checkNextPage shrinks pass.span by the entries that it has checked.
func (e *RegionEditor) checkNextPage(ctx context.Context, pass *integrityPass) (checker *dml.IntegrityChecker,
	err error) {
	m, scans := e.manager, make([]kv.Scan, 1)
	err = m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
		if !schema.Equal(catalog.GetDescriptor(pass.relation.OID), pass.relation) {
			pgerror.Raise(errChangedTable)
		}
		environment := m.newRootEnvironment(catalog, pass.relation)
		execution := &exec.Context{Txn: txn, Regions: environment.Regions, LocalRegion: m.store.LocalRegion()}
		execution.Ctx = ctx
		checker = pgerror.Must(dml.NewIntegrityChecker(environment, execution, pass.relation))
		scans[0] = kv.Scan{Span: pass.span, Limit: integrityPageRows}
		pgerror.Raise(txn.Scan(ctx, scans, kv.ReadOptions{Columns: kv.AllColumns}))
		pgerror.Raise(pass.check(checker, scans[0].Pairs))
	})
	pass.span = scans[0].Span
	if scans[0].Done {
		pass.span = kv.Span{}
	}
	return checker, err
}

func (m *Manager) newRootEnvironment(catalog *schema.Catalog, relation *schema.Table) *plan.Environment {
	database := catalog.GetDatabase(catalog.GetNamespace(relation.Namespace).Database)
	return &plan.Environment{
		Catalog: catalog, Database: database.Name, User: schema.RootRoleOID, Regions: m.getRegions(catalog),
	}
}
