package sql

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
)

// maxDeadlockDoublings limits the delay of a repeated victim to 128 ms, a fraction of a cross-region commit.
const maxDeadlockDoublings = 7

// maybeDelayDeadlockVictim backs off before it lets the client see a deadlock. A leader detects one at once, so
// immediate retries could otherwise spin for as long as the winner waits for others. The first deadlock is delayed
// too, because a client may commit another transaction, or change its connection, between retries.
func (s *Session) maybeDelayDeadlockVictim(err error) {
	if pgerror.GetCode(err) != pgerrcode.DeadlockDetected {
		return
	}
	if s.deadlockCount == 0 {
		s.firstVictimStart = s.execution.TransactionTime
	}
	s.deadlockCount++
	if len(s.transaction.savepoints) == 0 {
		s.discardTxn()
	}
	// A cancellation only ends the delay: the client still gets err.
	_ = ctxtime.Sleep(s.execution.Ctx, time.Millisecond<<min(s.deadlockCount-1, maxDeadlockDoublings))
}

// describeConflict adds the table and the key to an error that a contended row caused, if the role may read them.
func (s *Session) describeConflict(err error) error {
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	if !isConflict || s.catalog == nil {
		return err
	}
	index := table.NewIndexDirectory(s.catalog, s.execution.Regions).FindIndex(conflict.Span.Start)
	if index == nil || !s.catalog.CanReadRows(s.settings.GetUser(), index.Layout.Table) {
		return conflict.Err
	}
	relation, described := index.Layout.Table, *conflict.Err
	described.Schema, described.Table = s.catalog.GetNamespace(relation.Namespace).Name, relation.Name
	object := fmt.Sprintf(`table "%s"`, relation.Name)
	if !index.IsPrimary() {
		object = fmt.Sprintf(`index "%s" of %s`, index.Name, object)
	}
	key := index.FormatKeyValues(&s.execution.Env, conflict.Span.Start[kv.IndexPrefixLength:])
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
