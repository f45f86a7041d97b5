package ddl

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// regionStepInterval separates two generations of the regions. Only a transaction that lasts longer can conflict
// with them (S22). Safety does not depend on it.
const regionStepInterval = 3 * time.Second

var errConcurrentRegionChange = pgerror.New(pgerrcode.ObjectInUse,
	"another session changed the regions meanwhile; run the command again")

// RegionEditor changes whether one region can hold rows. After any failure, a method can be called again.
type RegionEditor struct {
	manager *Manager
	region  clusterid.RegionID
	name    string
	// Job, unless nil, is the job whose lease each change of the state checks. Drop requires it.
	Job *jobs.Execution
	// OnLockWait, unless nil, is called periodically, on another goroutine, while a recovery waits for the catalog lock.
	OnLockWait func()
}

// NewRegionEditor returns the editor of region, which the topology must know.
func NewRegionEditor(store kv.Store, catalogs *schema.Cache, region clusterid.RegionID) *RegionEditor {
	return &RegionEditor{manager: NewManager(Config{Store: store, Catalogs: catalogs}), region: region, name: store.GetRegionName(region)}
}

// GetState returns the current state of the region. That of an unchanged initial region is schema.RegionOpen.
func (e *RegionEditor) GetState(ctx context.Context) (state schema.RegionState, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		state = e.getStateIn(pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn)))
	})
	return state, err
}

func (e *RegionEditor) getStateIn(catalog *schema.Catalog) schema.RegionState {
	state := catalog.GetRegionState(e.region)
	if state == schema.RegionUnchanged && int(e.region) <= len(e.manager.store.InitialRegions()) {
		return schema.RegionOpen
	}
	return state
}

// Open makes a new region, whose nodes are running, accept rows. checkServing runs once the region's groups exist. If
// it fails, statements do not begin to read the region.
func (e *RegionEditor) Open(ctx context.Context, checkServing func() error) error {
	ensurePartitions := func(catalog *schema.Catalog) {
		regions := make([]string, e.region)
		regions[e.region-1] = e.name
		pgerror.Raise(EnsurePartitions(ctx, e.manager.store, listAllVersions(catalog), regions))
		pgerror.Raise(checkServing())
	}
	if err := e.runStep(ctx, schema.RegionUnchanged, schema.RegionOpening, ensurePartitions); err != nil {
		return err
	}
	return e.runStep(ctx, schema.RegionOpening, schema.RegionOpen, nil)
}

// DropIfNeverOpened returns the state of the region. If no statement has ever read it, txn removes it from the schema.
func (e *RegionEditor) DropIfNeverOpened(ctx context.Context, txn kv.Txn) (schema.RegionState, error) {
	return e.editState(ctx, txn, schema.RegionDropped, nil, schema.RegionUnchanged)
}

// Reopen undoes, in txn, the steps of a Drop that has not removed the region.
func (e *RegionEditor) Reopen(ctx context.Context, txn kv.Txn) error {
	_, err := e.editState(ctx, txn, schema.RegionOpen, nil, schema.RegionClosing, schema.RegionClosed)
	return err
}

// Drop removes the region from the schema, which makes e.Job irreversible. It returns 55000 if rows are homed there.
func (e *RegionEditor) Drop(ctx context.Context) error {
	// This check spares a region that is in use from being read-only.
	if _, err := e.checkEmpty(ctx); err != nil {
		return err
	}
	for _, step := range [][2]schema.RegionState{
		{schema.RegionOpening, schema.RegionClosing}, {schema.RegionOpen, schema.RegionClosing},
		{schema.RegionClosing, schema.RegionClosed},
	} {
		if err := e.runStep(ctx, step[0], step[1], nil); err != nil {
			return err
		}
	}
	checkedGeneration, err := e.checkEmpty(ctx)
	if err != nil {
		return err
	}
	err = e.Job.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		state := pgerror.Must(e.editState(ctx, txn, schema.RegionDropped, func(catalog *schema.Catalog) {
			if catalog.GetRegionGeneration() != checkedGeneration {
				pgerror.Raise(errConcurrentRegionChange)
			}
		}, schema.RegionClosed))
		if state != schema.RegionClosed && state != schema.RegionDropped {
			return errConcurrentRegionChange
		}
		pgerror.Raise(e.rollBackRestores(ctx, txn, "dropped"))
		txn.RequireExport(e.region, 0) // The deletions that have emptied the region were local commits.
		return e.Job.MakeIrreversible(ctx, txn)
	})
	if err != nil {
		return err
	}
	return ctxtime.Sleep(ctx, regionStepInterval)
}

// runStep commits editState, and waits for regionStepInterval after a change.
func (e *RegionEditor) runStep(ctx context.Context, from, to schema.RegionState, prepare func(*schema.Catalog)) error {
	var previous schema.RegionState
	err := e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		previous = pgerror.Must(e.editState(ctx, txn, to, prepare, from))
		if e.Job != nil {
			pgerror.Raise(e.Job.CheckLease(ctx, txn))
		}
	})
	if err != nil || previous != from {
		return err
	}
	return ctxtime.Sleep(ctx, regionStepInterval)
}

// editState returns the state of the region, and replaces it with to if it is one of from. prepare, unless nil,
// precedes that change, under the schema's lock.
func (e *RegionEditor) editState(
	ctx context.Context, txn kv.Txn, to schema.RegionState, prepare func(*schema.Catalog), from ...schema.RegionState,
) (schema.RegionState, error) {
	catalog, err := e.manager.catalogs.LockCatalog(ctx, txn)
	if err != nil {
		return "", err
	}
	state := e.getStateIn(catalog)
	if !slices.Contains(from, state) {
		return state, nil
	}
	if prepare != nil {
		prepare(catalog)
	}
	editor := catalog.Edit()
	editor.SetRegionState(e.manager.store.InitialRegions(), e.region, e.name, to)
	if to == schema.RegionDropped {
		e.removeFromRepairStates(editor)
	}
	return state, e.manager.saveEdits(ctx, txn, catalog, editor)
}

// checkEmpty returns 55000 if a table or a row is homed in the region. generation is that of its snapshot.
func (e *RegionEditor) checkEmpty(ctx context.Context) (generation int64, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		generation = catalog.GetRegionGeneration()
		for _, relation := range listAllVersions(catalog) {
			layout := table.NewLayout(relation, e.manager.getRegions(catalog))
			if relation.Kind == schema.TableKind && slices.Contains(layout.Homes, e.region) {
				e.requireNoRows(ctx, txn, layout)
			}
		}
	})
	return generation, err
}

func (e *RegionEditor) requireNoRows(ctx context.Context, txn kv.Txn, layout *table.Layout) {
	refusal := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		`cannot drop region "%s" because rows of table "%s" are homed there`, e.name, layout.Table.Name)
	if layout.RegionOrdinal < 0 {
		refusal.Hint = "Drop the table, or change its home_region."
		pgerror.Raise(refusal)
	}
	refusal.Hint = "Delete those rows, or update their region column."
	scans := []kv.Scan{{Span: layout.Primary().GetHomeSpan(e.region), Limit: 1}}
	pgerror.Raise(table.VisitPairs(ctx, txn, scans, kv.ReadOptions{}, func(kv.Pair) error { return refusal }))
}

func listAllVersions(catalog *schema.Catalog) (relations []*schema.Table) {
	for _, relation := range catalog.FilterTables(nil) {
		relations = append(relations, listVersions(relation)...)
	}
	return relations
}
