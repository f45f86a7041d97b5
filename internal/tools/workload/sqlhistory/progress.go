package sqlhistory

import (
	"context"
	"fmt"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

// stallTimeout exceeds every think time. If no client of a healthy cluster receives an answer for so long,
// a deadlock went undetected, a lock was left behind, or retries abort one another.
const stallTimeout = 15 * time.Second

// watchProgress sets stalledLocks if the clients stall before ctx ends.
func (w *Workload) watchProgress(ctx context.Context) {
	for {
		answerCount := w.answerCount.Load()
		if ctxtime.Sleep(ctx, stallTimeout) != nil {
			return
		}
		if w.answerCount.Load() == answerCount {
			w.stalledLocks.Store(new(w.describeLocks(ctx)))
			return
		}
	}
}

func (w *Workload) describeLocks(ctx context.Context) string {
	text := "\n  contended locks at " + time.Now().Format(timeLayout)
	err := w.target.Retry(ctx, w.target.PrimaryRegion, func(conn *client.Conn) error {
		locks, err := conn.QueryText(`SELECT concat_ws(' ', virtualtransaction, mode, relation::regclass, home_region,
			locktype, key, 'waits since ' || waitstart) FROM pg_locks
			WHERE key IN (SELECT key FROM pg_locks WHERE NOT granted) ORDER BY relation, key, granted LIMIT 40`)
		if err != nil {
			return err
		}
		for i := range locks.RowCount {
			text += fmt.Sprintf("\n      %s", locks.Bytes(i, 0))
		}
		return nil
	})
	if err != nil {
		return fmt.Sprintf("%s: %v", text, err)
	}
	return text
}
