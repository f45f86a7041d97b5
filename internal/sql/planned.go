package sql

import (
	"errors"

	"regionsql/internal/kv"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/forward"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// beginStatement starts a utility statement that uses data, and reads the schema.
func (s *Session) beginStatement(start sqltxn.StatementStart) error {
	if start.MayWrite && s.execution.Depth == 0 && s.mustStartPortalsBeforeWrite(true) {
		if err := s.startBoundPortals(true); err != nil {
			return err
		}
	}
	return s.txn.BeginStatement(start)
}

// beginStatementFor is beginStatement for a utility statement that goes on to run query, which has effects.
func (s *Session) beginStatementFor(query *statement, effects executor.Effects) error {
	start := sqltxn.StatementStart{MayWrite: effects.Has(executor.MayWrite)}
	start.Txn.ReadOnly = s.txn.Request.IsSingleStatement && !start.MayWrite
	start.Staleness = s.executor.GetStaleness(&query.Statement, effects)
	return s.beginStatement(start)
}

// openPlan begins a statement in the transaction and sets p.plan, which may then run with the
// returned parameter values.
func (s *Session) openPlan(p *prepared, parameters []types.Value) ([]types.Value, error) {
	if p.isDescribed && p.literalEnv.TransactionTime.IsZero() {
		p.literalEnv.TransactionTime = s.execution.TransactionTime
	}
	query := p.getQuery()
	changesRows := p.plan != nil && !p.isLockingQuery()
	if query.PredictEffects().Has(executor.MayWrite) && s.mustStartPortalsBeforeWrite(changesRows) {
		if err := s.startBoundPortals(changesRows); err != nil {
			return nil, err
		}
	}
	plan, values, err := s.executor.Open(query, func() (*executor.Plan, []types.Value, error) {
		values, err := s.updatePlan(p, parameters)
		return p.plan, values, err
	})
	if err != nil {
		return nil, err
	}
	if p.plan = plan; plan.Effects.Has(executor.MayWrite) && s.mustStartPortalsBeforeWrite(!p.isLockingQuery()) {
		return s.openPlan(p, parameters) // The prediction was wrong.
	}
	return values, p.checkResultType()
}

// runPlanned runs p, a query or DML statement, as the response to st.
func (s *Session) runPlanned(st *step, p *prepared, parameters []types.Value) (outcome completion, err error) {
	values, err := s.openPlan(p, parameters)
	if err != nil {
		return outcome, err
	}
	if st.copyOut != nil {
		if err := st.copyOut.start(s.client, p.plan.Columns); err != nil {
			return outcome, err
		}
	} else if st.describesRows && p.plan.ReturnsRows {
		s.client.WriteRowDescription(p.plan.Columns, nil)
	}
	s.output.start(st, p.plan.Columns)
	if p.plan.Effects.Has(executor.OnlyUsesAdvisoryLocks) && st.maxRows == 0 {
		err = s.locks.runInBatch(func() (err error) {
			outcome, err = s.runPlanLocally(st, p, values)
			return err
		})
	} else {
		outcome, err = s.runPlanLocally(st, p, values)
	}
	if err == nil {
		return outcome, nil
	} else if answered, ok := errors.AsType[*forward.AnsweredError](err); ok {
		return s.deliverAnswer(st, p.plan, answered.Answer)
	} else if target, ok := errors.AsType[*kv.ForwardError](err); ok {
		return s.forwardWrite(st, p.plan, values, target)
	}
	return outcome, err
}

func (s *Session) runPlanLocally(st *step, p *prepared, values []types.Value) (outcome completion, err error) {
	isAlone, isStale := s.txn.Request.IsSingleStatement, s.txn.IsStatementStale()
	frame := executor.Frame{LiteralEnv: p.getQuery().LiteralEnv, EncodesRows: true, CommitsNext: isAlone && st.copyOut == nil}
	if isAlone && !isStale && !p.plan.Writes && s.executor.CanForward(p.plan, frame.LiteralEnv) {
		frame.RemoteReads = s.sender.WatchQuery(p.plan, values, &s.output)
	}
	if st.maxRows > 0 {
		outcome, err = s.runPlanInPortal(st, p, values, frame.RemoteReads)
	} else {
		outcome.result, err = s.executor.Run(frame, p.plan, values, &s.output)
		outcome.command, outcome.rowCount = p.plan.Command, getTagCount(p.plan.Command, outcome.result.RowCount)
	}
	if isStale {
		outcome.staleTimestamp = s.execution.Txn.ReadTimestamp()
	}
	s.txn.RenewUnusedSnapshot()
	return outcome, err
}

// forwardWrite runs plan in the home region of target, or else restarts it here.
func (s *Session) forwardWrite(
	st *step, plan *executor.Plan, values []types.Value, target *kv.ForwardError,
) (outcome completion, err error) {
	request := &s.txn.Request
	s.txn.DiscardTxn()
	answer, err := forward.Answer{}, forward.ErrDeclined
	if s.output.CanRetractRows() && !request.IsIrreversible {
		answer, err = s.sender.SendWrite(plan, values, target)
	}
	if errors.Is(err, forward.ErrDeclined) {
		request.IsLocal = true
		return outcome, kv.ErrRestartStatement
	} else if err != nil {
		return outcome, err
	}
	request.IsIrreversible = true
	err = executor.WriteAfterCommit(func() (err error) {
		outcome, err = s.deliverAnswer(st, plan, answer)
		return err
	})
	return outcome, err
}

// deliverAnswer replaces the rows of the local attempt with those of another region.
func (s *Session) deliverAnswer(st *step, plan *executor.Plan, answer forward.Answer) (completion, error) {
	s.client.Retract(s.output.startOffset)
	r := result{command: plan.Command, columns: plan.Columns, buffered: answer.Rows, rowCount: answer.RowCount}
	return s.deliverResult(&r, st)
}
