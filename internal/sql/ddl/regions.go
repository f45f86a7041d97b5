package ddl

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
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
	region  kv.RegionID
	name    string
}

// NewRegionEditor returns the editor of region, which the topology must know.
func NewRegionEditor(store kv.Store, catalogs *schema.Cache, region kv.RegionID) *RegionEditor {
	return &RegionEditor{&Manager{store: store, catalogs: catalogs}, region, store.GetRegionName(region)}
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

// DropIfNeverOpened removes the region from the schema if no statement has ever read it, and reports whether it did.
func (e *RegionEditor) DropIfNeverOpened(ctx context.Context) (bool, error) {
	if state, err := e.GetState(ctx); err != nil || state != schema.RegionUnchanged {
		return false, err
	}
	isDropped, err := e.changeState(ctx, schema.RegionUnchanged, schema.RegionDropped, nil)
	if !isDropped {
		return false, err
	}
	return true, ctxtime.Sleep(ctx, regionStepInterval)
}

// Drop removes the region from the schema. It returns 55000, and leaves the region open, if rows are homed there.
func (e *RegionEditor) Drop(ctx context.Context) error {
	err := e.closeAndDrop(ctx)
	if pgerror.GetCode(err) != pgerrcode.ObjectNotInPrerequisiteState {
		return err
	}
	for _, from := range []schema.RegionState{schema.RegionClosing, schema.RegionClosed} {
		if err := e.runStep(ctx, from, schema.RegionOpen, nil); err != nil {
			return err
		}
	}
	return err
}

func (e *RegionEditor) closeAndDrop(ctx context.Context) error {
	// This check spares a region that is in use from being read-only.
	if _, err := e.checkEmpty(ctx); err != nil {
		return err
	}
	for _, step := range [][2]schema.RegionState{
		{schema.RegionUnchanged, schema.RegionDropped}, {schema.RegionOpening, schema.RegionClosing},
		{schema.RegionOpen, schema.RegionClosing}, {schema.RegionClosing, schema.RegionClosed},
	} {
		if err := e.runStep(ctx, step[0], step[1], nil); err != nil {
			return err
		}
	}
	checkedGeneration, err := e.checkEmpty(ctx)
	if err != nil {
		return err
	}
	err = e.runStep(ctx, schema.RegionClosed, schema.RegionDropped, func(catalog *schema.Catalog) {
		if catalog.GetRegionGeneration() != checkedGeneration {
			pgerror.Raise(errConcurrentRegionChange)
		}
	})
	if err != nil {
		return err
	}
	state, err := e.GetState(ctx)
	if err == nil && state != schema.RegionDropped {
		return errConcurrentRegionChange
	}
	return err
}

// runStep calls changeState, and waits for regionStepInterval after a change.
func (e *RegionEditor) runStep(ctx context.Context, from, to schema.RegionState, prepare func(*schema.Catalog)) error {
	if isChanged, err := e.changeState(ctx, from, to, prepare); err != nil || !isChanged {
		return err
	}
	return ctxtime.Sleep(ctx, regionStepInterval)
}

// changeState sets the state of the region if that is from. prepare, unless nil, runs first, under the schema's lock.
func (e *RegionEditor) changeState(
	ctx context.Context, from, to schema.RegionState, prepare func(*schema.Catalog),
) (isChanged bool, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.LockCatalog(ctx, txn))
		isChanged = e.getStateIn(catalog) == from
		if !isChanged {
			return
		}
		if prepare != nil {
			prepare(catalog)
		}
		editor := catalog.Edit()
		editor.SetRegionState(e.manager.store.InitialRegions(), e.region, e.name, to)
		pgerror.Raise(editor.Save(txn))
	})
	return isChanged && err == nil, err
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
