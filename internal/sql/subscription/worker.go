package subscription

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// catalogPollInterval bounds how long a worker outlasts a change of its subscription.
const catalogPollInterval = 100 * time.Millisecond

var (
	errSubscriptionChanged = errors.New("the subscription has changed")
	errSnapshotOutdated    = errors.New("the publisher has changed the table's definition or storage since the snapshot")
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
}

func (w *worker) updateStatus(update func(*Status)) Status {
	return w.service.updateStatus(w.subscription.OID, update)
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
	watcher.Go(func() { cancel(w.waitForChange(ctx)) })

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
	oid := w.subscription.OID
	err := w.session.RunInTransaction(oid, func(txn kv.Txn, catalog *schema.Catalog) error {
		stored, err := readProgress(ctx, txn, oid, kv.LockWait)
		if err == nil && !reflect.DeepEqual(stored, w.progress) {
			return errProgressChanged
		} else if err := cmp.Or(err, w.checkSubscription(catalog), w.execution.CheckLease(ctx, txn)); err != nil {
			return err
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
	reader.Go(func() { stopReceiving(r.run(receiving, start)) })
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
	if len(next.changes) > 0 {
		isWhole := !w.isInTransaction && next.end != 0
		if err := w.begin(ctx); err != nil {
			return err
		}
		err := w.applyChanges(next.changes)
		if failure, hasChange := errors.AsType[*changeError](err); hasChange && isWhole {
			return cmp.Or(w.commitPrefix(ctx, next.changes, failure.commit), err)
		} else if err != nil {
			return err
		}
	}
	if next.end == 0 {
		return nil
	}
	// A position without changes is not stored: the slot has nothing for this subscription before it.
	if w.isInTransaction {
		if err := w.commit(ctx, progress{next.end, w.progress.copyIDs}); err != nil {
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

// commitPrefix replaces the open transaction with the changes that precede the transaction failedCommit.
func (w *worker) commitPrefix(ctx context.Context, changes []change, failedCommit pglogrepl.LSN) error {
	w.isInTransaction = false
	count := slices.IndexFunc(changes, func(c change) bool { return c.commit == failedCommit })
	if err := w.runStatement("ROLLBACK"); err != nil || count == 0 {
		return err
	}
	return w.applyBatch(ctx, batch{changes: changes[:count], end: failedCommit})
}

// copyTables copies the tables that need it from one snapshot, to which it first advances the others. After
// errSnapshotOutdated, another call copies the remaining ones.
func (w *worker) copyTables(ctx context.Context) error {
	var pending []*schema.Table
	hasCopiedTables := false
	for _, entry := range w.subscription.Tables {
		if table := w.catalog.GetTable(entry.Table); table != nil && w.progress.needsCopy(entry) && !entry.IsRemoved {
			pending = append(pending, table)
		} else {
			hasCopiedTables = true
		}
	}
	if len(pending) == 0 {
		return nil
	}
	slices.SortStableFunc(pending, func(a, b *schema.Table) int { return getDepth(w.catalog, a) - getDepth(w.catalog, b) })
	source, err := w.service.connect(ctx, w.subscription)
	if err != nil {
		return err
	}
	defer source.close()
	if _, err := source.query(ctx, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, source.PgConn, fmt.Sprintf("regionsql_copy_%d", schema.NewRandomID()), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "USE_SNAPSHOT"})
	if err != nil {
		return convertPublisherError(ctx, err)
	}
	snapshot, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	if err == nil && hasCopiedTables {
		err = w.stream(ctx, snapshot)
	}
	if err != nil {
		return err
	}
	current, err := w.service.connect(ctx, w.subscription)
	if err != nil {
		return err
	}
	defer current.close()
	for i := 0; i < len(pending) && err == nil; i++ {
		if err = source.lockUnchangedTable(ctx, getTableName(w.catalog, pending[i]), current); err == nil {
			err = w.copyTable(ctx, source, pending[i], snapshot)
		}
	}
	return err
}

// copyBufferBytes saves a switch of goroutines for each row.
const copyBufferBytes = 256 << 10

func (w *worker) copyTable(ctx context.Context, source *publisher, table *schema.Table, snapshot pglogrepl.LSN) error {
	w.updateStatus(func(s *Status) { s.CopiedTable = table.OID })
	defer w.updateStatus(func(s *Status) { s.CopiedTable = 0 })
	name := getTableName(w.catalog, table)
	columns, copyOut, err := source.describeCopy(ctx, name)
	if err := cmp.Or(err, w.begin(ctx)); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	sender.Go(func() {
		buffered := bufio.NewWriterSize(writer, copyBufferBytes)
		_, err := source.CopyTo(sending, buffered, copyOut)
		if err == nil {
			err = buffered.Flush()
		}
		writer.CloseWithError(convertPublisherError(sending, err))
	})
	if err = w.session.Copy(fmt.Sprintf("COPY %s (%s) FROM STDIN", name, joinQuoted(columns, types.QuoteIdentifier)), reader); err != nil {
		stopSending()
	}
	reader.Close()
	if sender.Wait(); err != nil {
		return addContext(err, "cannot copy the table %s", name)
	}
	return w.commit(ctx, progress{snapshot, append(slices.Clip(w.progress.copyIDs), w.subscription.FindTable(table.OID).CopyID)})
}

// getDepth returns the number of ancestors from which the rows of table take their region. Those must be written first.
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
		extended.Message += ": " + failure.Detail
	}
	if failure.IsRaised {
		return jobs.MarkFinal(&extended)
	}
	return &extended
}
