package sqltxn

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/table"
)

// maxDeadlockDoublings limits the delay of a repeated victim to 128 ms, a fraction of a cross-region commit.
const maxDeadlockDoublings = 7

// deadlockHistory describes the deadlocks that were reported to the client since its last commit.
type deadlockHistory struct {
	count int
	// firstStart is the start of the transaction that the first of them ended.
	firstStart time.Time
}

// maybeDelayDeadlockVictim backs off before it lets the client see a deadlock. A leader detects one at once, so
// immediate retries could otherwise spin for as long as the winner waits for others. The first deadlock is delayed
// too, because a client may commit another transaction, or change its connection, between retries.
func (t *Transaction) maybeDelayDeadlockVictim(err error) {
	if pgerror.GetCode(err) != pgerrcode.DeadlockDetected {
		return
	}
	if t.deadlocks.count == 0 {
		t.deadlocks.firstStart = t.execution.TransactionTime
	}
	t.deadlocks.count++
	if len(t.savepoints) == 0 {
		t.DiscardTxn()
	}
	// A cancellation only ends the delay: the client still gets err.
	_ = ctxtime.Sleep(t.execution.Ctx, time.Millisecond<<min(t.deadlocks.count-1, maxDeadlockDoublings))
}

// describeConflict adds the table and the key to an error that a contended row caused, if the role may read them.
func (s *Schema) describeConflict(err error) error {
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	if !isConflict || s.Catalog == nil {
		return err
	}
	index := table.NewIndexDirectory(s.Catalog, s.txn.execution.Regions).FindIndex(conflict.Span.Start)
	if index == nil || !s.Catalog.CanReadRows(s.txn.settings.GetUser(), index.Layout.Table) {
		return conflict.Err
	}
	relation, described := index.Layout.Table, *conflict.Err
	described.Schema, described.Table = s.Catalog.GetNamespace(relation.Namespace).Name, relation.Name
	object := fmt.Sprintf(`table "%s"`, relation.Name)
	if !index.IsPrimary() {
		object = fmt.Sprintf(`index "%s" of %s`, index.Name, object)
	}
	key := index.FormatKeyValues(&s.txn.execution.Env, conflict.Span.Start[kvkey.IndexPrefixLength:])
	switch {
	case conflict.Span.IsPoint():
		described.Detail = fmt.Sprintf("The conflict is on key (%s) in %s.", key, object)
	case key == "":
		described.Detail = fmt.Sprintf("The conflict is on a scan of %s.", object)
	default:
		described.Detail = fmt.Sprintf("The conflict is on a scan from key (%s) in %s.", key, object)
	}
	return &described
}
