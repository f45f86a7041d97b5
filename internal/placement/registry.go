package placement

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

const (
	maxUpdateAttempts = 100
	maxUpdateBackoff  = 100 * time.Millisecond
)

// errStaleRecord reports a change that was derived from a version that is no longer the latest.
var errStaleRecord = errors.New("the topology changed concurrently")

// Registry holds a node's newest view of the topology. It is safe for concurrent use.
type Registry struct {
	current atomic.Pointer[topology.Topology]
	changed chan struct{}
}

// NewRegistry returns a registry that starts from view.
func NewRegistry(view *topology.Topology) *Registry {
	r := &Registry{changed: make(chan struct{}, 1)}
	r.current.Store(view)
	return r
}

// Get returns the current view.
func (r *Registry) Get() *topology.Topology { return r.current.Load() }

// Changed signals its one receiver after the view has changed.
func (r *Registry) Changed() <-chan struct{} { return r.changed }

// Merge adds committed records, of any age, to the view.
func (r *Registry) Merge(records ...topology.Record) {
	r.update(func(view *topology.Topology) *topology.Topology { return view.Merge(records...) })
}

func (r *Registry) update(derive func(*topology.Topology) *topology.Topology) {
	for {
		view := r.current.Load()
		next := derive(view)
		if next == view {
			return
		}
		if r.current.CompareAndSwap(view, next.RecordReassignments(view, time.Now())) {
			select {
			case r.changed <- struct{}{}:
			default:
			}
			return
		}
	}
}

// updateTopology commits the records that plan derives from the current view, and plans again
// after a conflict. plan returns no records if nothing is left to change.
func (c *Controller) updateTopology(
	ctx context.Context, plan func(*topology.Topology) ([]topology.Record, error), dependencies ...clusterid.GroupID,
) error {
	for range maxUpdateAttempts {
		records, err := plan(c.Registry.Get())
		if err != nil || len(records) == 0 {
			return err
		}
		if err := c.commitRecords(ctx, records, dependencies...); !errors.Is(err, errStaleRecord) {
			return err
		}
		if err := ctxtime.Sleep(ctx, rand.N(maxUpdateBackoff)); err != nil {
			return err
		}
	}
	return errStaleRecord
}

// commitRecords atomically stores records, unless a stored version is at least as high as its new one. The commit
// waits for the export of what the groups in dependencies have logged so far (X2), unless they are excluded (X6).
func (c *Controller) commitRecords(ctx context.Context, records []topology.Record, dependencies ...clusterid.GroupID) error {
	keys, rows := make([][]byte, len(records)), make([]kvrow.Row, len(records))
	for i, record := range records {
		keys[i] = record.GetKey()
	}
	err := kv.RunTransaction(ctx, c.Store.NewSession(), kv.TxnOptions{ForbidsBulk: true}, func(txn kv.Txn) error {
		for _, id := range dependencies {
			if group := c.Registry.Get().Groups[id]; !c.Registry.Get().IsExcluded(group.Partition) {
				txn.RequireExport(group.Partition.Home, 0)
			}
		}
		if err := txn.Get(ctx, keys, kv.ReadOptions{Columns: kvrow.AllColumns}, rows); err != nil {
			return err
		}
		for i, record := range records {
			if err := c.checkSupersedes(record, rows[i]); err != nil {
				return err
			}
			if err := txn.Put(keys[i], topology.EncodeRow(record), kvrow.AllColumns); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		c.Registry.Merge(records...)
	}
	return err
}

func (c *Controller) checkSupersedes(record topology.Record, row kvrow.Row) error {
	if row == nil {
		return nil
	}
	stored, err := topology.DecodeRow(row)
	if err == nil && stored.GetVersion() >= record.GetVersion() {
		return errStaleRecord
	}
	return err
}
