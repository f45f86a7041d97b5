package sql

import (
	"time"

	"regionsql/internal/admission"
)

// minOverloadSessions is the number of sessions below which the node is not probed: so few clients
// cannot form a long queue.
const minOverloadSessions = 128

// measureQueueDelay returns the time that a statement waits for a CPU, here and at the nearby node that
// has the most requests of this one.
func (e *Engine) measureQueueDelay() time.Duration {
	if max(e.countSessions(), int(e.node.ActiveCount.Load())) < minOverloadSessions {
		return 0
	}
	if e.config.Transport == nil {
		return admission.MeasureQueueDelay(nil)
	}
	localDelay := admission.MeasureQueueDelay(e.config.Transport.GetScheduler())
	return localDelay + e.config.Transport.MeasurePeerQueueDelay(e.ctx)
}

// admitTransaction decides on a transaction once, at its first query or DML statement. BEGIN is never
// refused: a script would go on without a transaction.
func (s *Session) admitTransaction(st *step) error {
	if s.txn.IsAdmitted || st.prepared == nil || st.prepared.statement == nil {
		return nil
	}
	admitted := st.prepared
	if execute := admitted.statement.Node.GetExecuteStmt(); execute != nil {
		admitted, _ = s.findExecutable(execute) // runExecute reports the error.
	}
	if admitted == nil || admitted.statement.utility != nil {
		return nil
	}
	return s.executor.Admit(admitted.getQuery().PredictEffects())
}
