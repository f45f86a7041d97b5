package ddl

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

var errReservationExpired = pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"the loaded rows were discarded, because their reservation could not be renewed for %v", garbageDelay)

// Reservation is a garbage row for storage that is being filled before any catalog refers to it. Its
// holder postpones the deadline; if the holder stops, the collector reclaims the storage.
//
// The collector changes the deadline before it clears anything. A holder that finds a deadline of
// its own therefore knows, whatever the clocks say, that the storage is intact.
type Reservation struct {
	key     []byte
	storage [][]byte
	// deadlines holds the last deadline that was read, and those written since.
	deadlines []int64
}

// ReserveStorage reserves the storage of relations once txn commits.
func ReserveStorage(txn kv.Txn, relations []*schema.Table, regions []string) (*Reservation, error) {
	r := &Reservation{key: newGarbageKey()}
	for _, relation := range relations {
		r.storage = append(r.storage, listStorage(relation, regions)...)
	}
	return r, r.writeRow(txn)
}

func (r *Reservation) writeRow(txn kv.Txn) error {
	row := newGarbageRow(r.storage)
	deadline, _ := row.GetInt(deadlineColumn)
	r.deadlines = append(r.deadlines, deadline)
	return txn.Put(r.key, row, kv.AllColumns)
}

func (r *Reservation) lockRow(ctx context.Context, txn kv.Txn) error {
	row, err := table.GetRow(ctx, txn, r.key, kv.LockWait)
	if err != nil {
		return err
	}
	deadline, _ := row.GetInt(deadlineColumn)
	index := slices.Index(r.deadlines, deadline)
	if index < 0 {
		return errReservationExpired
	}
	r.deadlines = r.deadlines[index:]
	return nil
}

// RenewDuring keeps the reservation while load runs, and cancels load if it has expired.
func (r *Reservation) RenewDuring(ctx context.Context, store kv.Store, load func(context.Context) error) error {
	var renewal sync.WaitGroup
	defer renewal.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	renewal.Go(func() {
		for session := store.NewSession(); ctxtime.Sleep(ctx, heartbeatInterval) == nil; {
			// The next iteration retries any other error.
			err := kv.RunTransaction(ctx, session, kv.TxnOptions{}, func(txn kv.Txn) error {
				if err := r.lockRow(ctx, txn); err != nil {
					return err
				}
				return r.writeRow(txn)
			})
			if err == errReservationExpired {
				cancel(err)
			}
		}
	})
	return load(ctx)
}

// Release ends the reservation in txn, which makes the catalog refer to the storage. It fails if the
// reservation has expired.
func (r *Reservation) Release(ctx context.Context, txn kv.Txn) error {
	if err := r.lockRow(ctx, txn); err != nil {
		return err
	}
	return txn.Delete(r.key)
}
