package faults

import (
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
)

// operationTimeout bounds an operator's statements, which may meet any fault.
const operationTimeout = 20 * time.Second

// moveRange splits a table among its most contended rows, and moves the upper part to another group.
func (r *runner) moveRange() (undo func()) {
	table, region := pickRandom(r, []history.Table{history.RegionalLists, history.HomeOnlyLists, history.Counters}), r.pickRegion()
	key := client.InlineArguments("$1, $2, $3", string(table), region, r.workload.GetContendedID(table, region))
	return r.startOperation(fmt.Sprintf("SELECT regionsql.split_range(%s)", key), fmt.Sprintf("SELECT regionsql.move_range(%s)", key))
}

// rebuildIndex drops and creates an index that the clients read through.
func (r *runner) rebuildIndex() (undo func()) {
	table := pickRandom(r, []history.Table{history.RegionalLists, history.HomeOnlyLists, history.GlobalLists})
	return r.startOperation(fmt.Sprintf("DROP INDEX IF EXISTS %s_bucket_idx", table), table.FormatCreateIndex())
}

// startOperation runs statements in the background. They may fail, but must not affect the answers
// that clients get.
func (r *runner) startOperation(statements ...string) (wait func()) {
	session := r.Target.NewSession(r.pickRegion(), r.random.IntN(minVoterCount))
	r.record(nil, "start %q", statements)
	result := make(chan error)
	go func() {
		defer session.Close()
		result <- session.Attempt(r.ctx, operationTimeout, func(conn *client.Conn) (err error) {
			for i := 0; i < len(statements) && err == nil; i++ {
				_, err = conn.QueryText(statements[i])
			}
			return err
		})
	}()
	return func() {
		err := <-result
		if r.record(nil, "the statements ended with error %v", err); client.GetSQLState(err) == pgerrcode.InternalError {
			r.record(err, "run %q", statements)
		}
	}
}
