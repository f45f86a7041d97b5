package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// catalogPollInterval bounds how long a worker outlasts a change of its subscription.
const catalogPollInterval = 100 * time.Millisecond

var (
	errSubscriptionChanged = errors.New("the subscription has changed")
	errOrphansRecorded     = errors.New("the transaction has to be repeated, after a foreign key has got MayHaveOrphans")
	errSnapshotOutdated    = errors.New("the publisher has changed the table's definition or storage since the snapshot")
	errVersionActivated    = pgerror.New(pgerrcode.SerializationFailure, "the cluster version has changed since the search for orphans")
	errProgressChanged     = pgerror.New(pgerrcode.SerializationFailure, "an earlier worker of the subscription has committed")
)

// worker applies one version of a subscription.
type worker struct {
	service      *Service
	execution    *jobs.Execution
	subscription *schema.Subscription
	catalog      *schema.Catalog
	session      Session
	// progress is the committed one.
	progress        progress
	isInTransaction bool
	// latestCommit is the transaction of the latest change that writeBatch has got.
	latestCommit pglogrepl.LSN
}

func (w *worker) updateStatus(update func(*Status)) Status {
	return w.service.updateStatus(w.subscription.OID, update)
}

// runRecovering is the boundary of the worker's other goroutines.
func (w *worker) runRecovering(work func() error) error {
	return invariant.RunRecovering(w.service.Host.Logger, "a subscription", work)
}

// run returns only with an error.
func (w *worker) run(parent context.Context) (err error) {
	if err := w.service.checkCluster(w.subscription); err != nil {
		return err
	}
	var watcher sync.WaitGroup
	ctx, cancel := context.WithCancelCause(parent)
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(w.runRecovering(func() error { return w.waitForChange(ctx) })) })

	parameters := maps.Clone(textSettings)
	maps.Copy(parameters, map[string]string{
		"user": w.catalog.GetRole(w.subscription.Owner).Name, "database": w.catalog.GetDatabase(w.subscription.Database).Name,
		"application_name": "subscription " + w.subscription.Name, "session_replication_role": "replica",
		"default_transaction_read_only": "off", "idle_session_timeout": "0", "local_only": "off",
	})
	if w.session, err = w.service.OpenSession(ctx, parameters); err != nil {
		return err
	}
	defer w.session.Close()
	w.updateStatus(func(s *Status) { s.ProcessID, s.Applied = w.session.BackendPID(), w.progress.position })
	defer w.service.removeStatus(w.subscription.OID)
	for err = errSnapshotOutdated; errors.Is(err, errSnapshotOutdated); {
		err = w.copyTables(ctx)
	}
	if err == nil {
		err = w.stream(ctx, 0)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (w *worker) waitForChange(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(catalogPollInterval):
		}
		if _, err := w.readCatalog(ctx); errors.Is(err, errSubscriptionChanged) {
			return err
		}
	}
}

func (w *worker) readCatalog(ctx context.Context) (catalog *schema.Catalog, err error) {
	err = kv.RunTransaction(ctx, w.service.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		catalog, err = w.service.Catalogs.GetCatalog(ctx, txn)
		return err
	})
	if err != nil {
		return nil, err
	}
	return catalog, w.checkSubscription(catalog)
}

func (w *worker) checkSubscription(catalog *schema.Catalog) error {
	if !reflect.DeepEqual(getSubscription(catalog, w.subscription.OID), w.subscription) {
		return errSubscriptionChanged
	}
	return nil
}

func (w *worker) runStatement(statement string) error {
	_, err := w.session.Run(statement)
	return err
}

// begin does nothing inside a transaction.
func (w *worker) begin(ctx context.Context) (err error) {
	if w.isInTransaction {
		return nil
	} else if w.catalog, err = w.readCatalog(ctx); err != nil {
		return err
	}
	w.isInTransaction = true
	return w.runStatement("BEGIN")
}

// commit stores next together with the rows of the open transaction.
func (w *worker) commit(ctx context.Context, next progress) error {
	oid, recordsOrphans := w.subscription.OID, w.service.storesExtendedProgress()
	orphanTables, err := w.session.FinishWrites()
	if err != nil {
		return err
	} else if slices.ContainsFunc(orphanTables, func(oid schema.OID) bool { return schema.MarkOrphans(w.catalog.GetTable(oid)) != nil }) {
		return cmp.Or(w.runStatement("ROLLBACK"), w.recordOrphans(ctx, orphanTables), errOrphansRecorded)
	}
	err = w.session.RunInTransaction(oid, func(txn kv.Txn, catalog *schema.Catalog) error {
		stored, err := readProgress(ctx, txn, oid, kv.LockWait)
		if err == nil && !reflect.DeepEqual(stored, w.progress) {
			return errProgressChanged
		} else if err := cmp.Or(err, w.checkSubscription(catalog), w.execution.CheckLease(ctx, txn)); err != nil {
			return err
		} else if !recordsOrphans && w.service.storesExtendedProgress() {
			return errVersionActivated
		} else if stored.staging.prefixes != next.staging.prefixes {
			if err := stored.staging.discard(txn, w.subscription); err != nil {
				return err
			}
		}
		return txn.Put(getProgressKey(oid), next.encode(), kvrow.AllColumns)
	})
	if err == nil {
		err = w.runStatement("COMMIT")
	}
	if err == nil {
		w.progress, w.isInTransaction = next, false
	}
	return err
}

// stream applies the changes of the copied tables, up to limit unless that is zero.
func (w *worker) stream(ctx context.Context, limit pglogrepl.LSN) error {
	source, err := w.service.connect(ctx, w.subscription)
	if err != nil {
		return err
	}
	defer source.close()
	r := &receiver{
		source: source, updateStatus: w.updateStatus, limit: limit, relations: map[uint32]*pglogrepl.RelationMessage{},
		queueFilled: make(chan struct{}, 1), queueEmptied: make(chan struct{}, 1),
	}
	var reader sync.WaitGroup
	receiving, stopReceiving := context.WithCancelCause(ctx)
	defer reader.Wait()
	defer stopReceiving(nil)
	start := w.progress.position
	reader.Go(func() { stopReceiving(w.runRecovering(func() error { return r.run(receiving, start) })) })
	for {
		select {
		case <-receiving.Done():
			return context.Cause(receiving)
		case <-r.queueFilled:
		}
		next := r.takeBatch()
		if err := w.applyBatch(ctx, next); err != nil || limit != 0 && next.end == limit {
			return err
		}
	}
}

func (w *worker) applyBatch(ctx context.Context, next batch) error {
	isWhole := !w.isInTransaction && next.end != 0
	err := w.writeBatch(ctx, next)
	if err == nil || isTransient(err) || len(next.changes) == 0 && isWhole {
		return err
	}
	w.isInTransaction = false
	if err := w.runStatement("ROLLBACK"); err != nil {
		return err
	}
	failure, isAttributed := errors.AsType[*changeError](err)
	if !isAttributed && isWhole && next.changes[0].commit != w.latestCommit {
		// The error of the commit names no change, so each half of the transactions commits by itself.
		middle := next.changes[len(next.changes)/2].commit
		count := slices.IndexFunc(next.changes, func(c change) bool { return c.commit >= middle && c.commit != next.changes[0].commit })
		if err := w.applyBatch(ctx, batch{changes: next.changes[:count], end: next.changes[count].commit}); err != nil {
			return err
		}
		next.changes = next.changes[count:]
		return w.applyBatch(ctx, next)
	} else if !isAttributed {
		failure = &changeError{addContext(err, "cannot apply the transaction at %v", w.latestCommit), w.latestCommit}
	}
	// The position is stored even if no change precedes the failure, so that a later SKIP cannot revive a skipped transaction.
	count := slices.IndexFunc(next.changes, func(c change) bool { return c.commit == failure.commit })
	return cmp.Or(w.applyBatch(ctx, batch{changes: next.changes[:max(count, 0)], end: failure.commit, needsCommit: true}), error(failure))
}

// writeBatch applies next, and commits unless a part of its transaction follows.
func (w *worker) writeBatch(ctx context.Context, next batch) error {
	if len(next.changes) > 0 {
		w.latestCommit = next.changes[len(next.changes)-1].commit
	}
	if len(next.changes) > 0 || next.needsCommit {
		if err := w.begin(ctx); err != nil {
			return err
		} else if err := w.applyChanges(next.changes); err != nil {
			return err
		}
	}
	if next.end == 0 {
		return nil
	}
	// Another position without changes is not stored: the slot has nothing for this subscription before it.
	if w.isInTransaction {
		advanced := w.progress
		advanced.position = next.end
		if err := w.commit(ctx, advanced); err != nil {
			return err
		}
	}
	w.updateStatus(func(s *Status) {
		if next.end >= s.Applied {
			s.Applied, s.AppliedTime = next.end, next.endTime
		}
	})
	return nil
}

// recordOrphans commits the results of schema.MarkOrphans for tables.
func (w *worker) recordOrphans(ctx context.Context, tables []schema.OID) error {
	return w.execution.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := w.service.Catalogs.LockCatalog(ctx, txn)
		if err != nil {
			return err
		}
		editor := catalog.Edit()
		for _, oid := range tables {
			if marked := schema.MarkOrphans(catalog.GetTable(oid)); marked != nil {
				editor.Put(marked)
			}
		}
		return editor.Save(txn)
	})
}

// getDepth returns the number of ancestors from which the rows of table take their region. Writing those first saves moves.
func getDepth(catalog *schema.Catalog, table *schema.Table) (depth int) {
	for visited := []schema.OID{table.OID}; ; depth++ {
		index := slices.IndexFunc(table.ForeignKeys, func(key schema.ForeignKey) bool {
			return key.SharesRegion() && !slices.Contains(visited, key.Parent)
		})
		if index < 0 {
			return depth
		}
		table = catalog.GetTable(table.ForeignKeys[index].Parent)
		visited = append(visited, table.OID)
	}
}

// listActiveTriggers returns the triggers of table and its partitions that fire for a subscription.
func listActiveTriggers(catalog *schema.Catalog, table *schema.Table) (active []*schema.Trigger) {
	for _, t := range append(catalog.ListDescendants(table), table) {
		for _, trigger := range t.Triggers {
			if trigger.IsActive(true) {
				active = append(active, trigger)
			}
		}
	}
	return active
}

// isTransient reports whether the cause of err is not the change that got it.
func isTransient(err error) bool {
	_, hasCode := errors.AsType[*pgerror.Error](err)
	origin := pgerror.GetOrigin(err)
	return !hasCode || origin == pgerror.FromConflict || origin == pgerror.FromInterruption || origin == pgerror.FromResources
}

// addContext puts a prefix before the message of err, and adds its detail, since regionsql.jobs shows only the message.
func addContext(err error, format string, arguments ...any) error {
	failure, _ := errors.AsType[*pgerror.Error](err)
	if isTransient(err) {
		return err
	}
	extended := *failure
	extended.Message, extended.Position = fmt.Sprintf(format, arguments...)+": "+failure.Message, 0
	if failure.Detail != "" {
		extended.Message, extended.Detail = extended.Message+": "+failure.Detail, ""
	}
	if failure.IsRaised {
		return jobs.MarkFinal(&extended)
	}
	return &extended
}
