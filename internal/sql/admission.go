package sql

import (
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
)

// minOverloadSessions is the number of sessions below which the node is not probed: so few clients
// cannot form a long queue.
const minOverloadSessions = 128

func (e *Engine) runAdmission() {
	e.admission.Run(e.ctx, admission.GatewayConfig{
		HasManySessions: e.hasManySessions, MeasureQueueDelay: e.measureQueueDelay, MeasureBusyTime: e.config.MeasureBusyTime,
		ProbeNode: e.probeNode,
	})
}

func (e *Engine) hasManySessions() bool {
	return max(e.countSessions(), int(e.node.ActiveCount.Load())) >= minOverloadSessions
}

// measureQueueDelay returns the time that a statement waits for a CPU of this node.
func (e *Engine) measureQueueDelay() time.Duration {
	if e.config.Transport == nil {
		return admission.MeasureQueueDelay(nil)
	}
	return admission.MeasureQueueDelay(e.config.Transport.GetScheduler())
}

func (e *Engine) probeNode(node clusterid.NodeID, report func(time.Duration)) {
	if e.config.Transport != nil {
		e.config.Transport.ProbeBacklog(node, report)
	}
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
