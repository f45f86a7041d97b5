package forward

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// maxResponseBytes bounds the rows of a response. A statement with more streams them from its gateway.
const maxResponseBytes = 512 << 10

// worker runs one forwarded statement at a time. It keeps one context and one timer, and is dropped once either has fired.
type worker struct {
	node     *Node
	executor *executor.Executor
	locks    gatewayLocks
	// store runs the transactions of combined updates, which have no plan.
	store kv.Session
	// decline cancels the executor's context with ErrDeclined. Any goroutine may call it.
	decline       func()
	timer         *time.Timer
	hasTimerFired bool
	// settings are those of the previous request, which the next one usually repeats.
	settings        *settings.Values
	encodedSettings []byte

	// receipt names the request, or all those of its batch.
	receipt    kv.Receipt
	request    request
	response   response
	statement  *executor.Statement
	plan       *executor.Plan
	parameters []types.Value
	// transit is the part of the request's way here that counts against its timeout.
	transit time.Duration
}

func newWorker(node *Node) *worker {
	w := &worker{node: node, executor: executor.New(node.executors, executor.NewAbsentConnection(ErrDeclined, nil))}
	ctx, cancel := context.WithCancelCause(context.Background())
	w.executor.Context.Ctx, w.decline = ctx, func() { cancel(ErrDeclined) }
	w.locks.manager, w.executor.Txn.Locks = node.locks, &w.locks
	w.store = node.executors.Store.NewSession()
	return w
}

func (w *worker) isReusable() bool { return !w.hasTimerFired && w.executor.Context.Ctx.Err() == nil }

// serveRequest returns the encoded response to an encoded request, unless that must be sent again.
func (w *worker) serveRequest(origin kv.ForwardOrigin, encoded []byte) (result kv.ForwardResult) {
	t := w.executor.Txn
	w.receipt = kv.Receipt{Group: origin.Group, Requests: append(w.receipt.Requests[:0], origin.ID)}
	if err := w.runRequest(encoded); err != nil {
		t.RollBack()
		w.recordError(err)
		result.IsReceiptRefused = errors.Is(err, kv.ErrReceiptRefused)
	}
	if result.Response = w.receipt.Result; result.Response == nil {
		result.Response = w.encodeResponse()
	}
	result.UnavailableWait = w.getUnavailableWait()
	t.EndRequest()
	t.Sequences.Discard()
	clear(w.parameters)
	w.request, w.response, w.statement, w.plan = request{}, response{}, nil, nil
	w.receipt.Result = nil
	return result
}

func (w *worker) encodeResponse() []byte {
	t := w.executor.Txn
	w.response.unavailableTime, w.response.sequenceValues = t.Waits.Unavailable.Total, t.Sequences.ListCurrentValues()
	if w.plan != nil && w.plan.Writes {
		// The gateway counts this as a wait, to which the next run of a declined write adds its own round trips.
		w.response.unavailableTime = min(w.response.unavailableTime, w.request.unavailableTime+w.transit+w.getUnavailableWait())
	}
	return codec.Append(make([]byte, 0, len(w.response.rows)+16), &w.response)
}

// getUnavailableWait returns what this run has added to the statement's unavailable time, other than round trips.
func (w *worker) getUnavailableWait() time.Duration {
	used := &w.executor.Txn.Waits.Unavailable
	return max(used.Total-used.RoundTrips-w.request.unavailableTime, 0)
}

func (w *worker) recordError(err error) {
	response := &w.response
	w.receipt.Result = nil
	if missing, ok := errors.AsType[*sqltxn.MissingValueError](err); ok {
		response.missingValue, err = *missing, ErrDeclined
	}
	if errors.Is(err, ErrDeclined) {
		response.isDeclined = true
		if wait := w.executor.Txn.Waits.Interrupted; wait != w.request.interruptedWait {
			response.interruptedWait = wait
		}
	} else if failure, ok := errors.AsType[*pgerror.Error](err); ok {
		response.failure = *failure
	} else {
		response.failure = *pgerror.New(pgerrcode.InternalError, "%v", err)
	}
}

func (w *worker) recoverPanic(err *error) {
	if value := recover(); value != nil {
		var fingerprint string
		if w.statement != nil {
			fingerprint = w.statement.Fingerprint
		}
		*err = w.executor.ConvertPanic(value, fingerprint)
		w.decline()
	}
}

func (w *worker) runRequest(encoded []byte) (err error) {
	defer w.recoverPanic(&err)
	request := &w.request
	if err := codec.Decode(encoded, request); err != nil {
		return ErrDeclined
	} else if string(request.text) == cancellationText {
		w.node.declineQueries(request.pid)
		return nil
	}
	if !w.adoptSession() || time.Until(w.locks.deadline) <= 0 {
		return ErrDeclined
	}
	if len(request.escrow) > 0 {
		w.response.rowCount, err = w.runCombined()
		if !errors.Is(err, ErrDeclined) {
			return err
		}
	}
	if w.statement, err = w.executor.FindStatement(kvkey.ViewKey(request.text)); err != nil {
		return ErrDeclined
	}
	return w.runStatement()
}

// adoptSession gives the executor the state of the client's session, and reports whether that is valid.
func (w *worker) adoptSession() bool {
	x, request := w.executor, &w.request
	if w.settings == nil || !bytes.Equal(request.settings, w.encodedSettings) {
		shipped, err := settings.Decode(request.settings)
		if err != nil {
			return false
		}
		w.settings, w.encodedSettings = shipped, bytes.Clone(request.settings)
	}
	x.Settings.Adopt(w.settings)
	x.SetDatabase(request.database)
	x.Txn.ProcessID, x.OriginRegion = request.pid, w.node.executors.Store.GetRegionName(request.gatewayRegion)
	x.Txn.Waits.Unavailable = request.getUnavailableTime(x.Settings.UnavailableTimeout)
	w.transit = x.Txn.Waits.Unavailable.RoundTrips
	w.locks.deadline = request.getDeadline()
	return true
}

func (w *worker) startTimer(timeout time.Duration) {
	if w.timer == nil {
		w.timer = time.AfterFunc(timeout, w.decline)
	} else {
		w.timer.Reset(timeout)
	}
}

func (w *worker) stopTimer() { w.hasTimerFired = !w.timer.Stop() || w.hasTimerFired }

func (w *worker) runStatement() (err error) {
	x, t, now := w.executor, w.executor.Txn, time.Now()
	w.node.executors.ActiveCount.Add(1)
	defer w.node.executors.ActiveCount.Add(-1)
	w.startTimer(w.locks.deadline.Sub(now))
	defer w.stopTimer()
	x.Context.StatementTime, x.Context.TransactionTime, t.Waits.Interrupted = now, now, w.request.interruptedWait
	t.Start()
	if part := w.request.part; part != nil {
		x.Context.StatementTime, x.Context.TransactionTime = time.UnixMicro(part.statementMicros), time.UnixMicro(part.transactionMicros)
		if err := t.ImportSnapshot(part.snapshot); err != nil {
			return err
		}
	}
	if err := x.Admit(executor.Query{Statement: w.statement}.PredictEffects()); err != nil {
		return err
	}
	t.BeginRequest(sqltxn.Request{IsSingleStatement: true, IsLocal: true, Receipt: &w.receipt, History: w.statement.History})
	t.Sequences.UseShippedDraws(w.request.draws)
	for retry := sqltxn.ReplayTransaction; retry != sqltxn.NoRetry && err == nil; {
		if retry == sqltxn.ReplayTransaction {
			t.BeginAttempts()
		}
		if err = w.attemptStatement(); err != nil {
			w.response.rows, w.receipt.Result = w.response.rows[:0], nil
		}
		retry, err = t.PrepareRetry(err, sqltxn.ReplayTransaction)
	}
	return t.EndAttempts(err)
}

func (w *worker) attemptStatement() (err error) {
	defer pgerror.RecoverRaised(&err)
	x, frame := w.executor, executor.Frame{EncodesRows: true, CommitsNext: true}
	if w.plan, _, err = x.Open(executor.Query{Statement: w.statement}, w.bindPlan); err != nil {
		return err
	}
	if w.request.part != nil {
		return w.runPart()
	} else if !w.plan.Writes {
		// A query has no effect that its gateway could not disown, so it may take longer. The gateway can cancel it.
		w.node.setQueryRunning(w, true)
		defer w.node.setQueryRunning(w, false)
		w.stopTimer()
		w.startTimer(maxQueryDuration)
		frame.RemoteReads = w
	}
	result, err := x.Run(frame, w.plan, w.parameters, w)
	if err != nil {
		return err
	}
	if w.response.rowCount = result.RowCount; result.GetCommittedRow == nil && !w.mayExportUnreplicatedRows() {
		w.receipt.Result = w.encodeResponse()
	}
	if err := x.CommitTxn(); err != nil {
		return err
	}
	x.Txn.FinishCommit()
	return result.WriteCommittedRow(w)
}

// mayExportUnreplicatedRows reports whether the response may have values of a table with read_replicas = 0, while the
// receipt may enter the log of a group with copies in other regions.
func (w *worker) mayExportUnreplicatedRows() bool {
	if len(w.response.rows) == 0 || len(w.response.rows) > kv.MaxReceiptResultBytes || !w.plan.Writes {
		return false
	} else if len(w.plan.Routines) > 0 { // The tables that they use are unknown.
		return len(w.executor.Txn.Schema.Catalog.FilterTables((*schema.Table).IsUnreplicated)) > 0
	}
	unreplicatedCount := 0
	for _, access := range w.plan.Accesses {
		if access.Table.IsUnreplicated() {
			unreplicatedCount++
		}
	}
	return unreplicatedCount > 0 && unreplicatedCount < len(w.plan.Accesses)
}

// bindPlan implements executor.Binder.
func (w *worker) bindPlan() (*executor.Plan, []types.Value, error) {
	if w.request.schemaVersion != w.executor.Txn.Schema.Catalog.Version {
		return nil, nil, ErrDeclined
	}
	plan, err := w.executor.FindPlan(executor.Query{Statement: w.statement}, w.request.declaredTypes)
	if err != nil {
		return nil, nil, err
	}
	w.parameters = w.parameters[:0]
	data := w.request.values
	for _, parameterType := range plan.ParameterTypes {
		value, rest, err := types.DecodeValue(data, parameterType.Base())
		if err != nil {
			return nil, nil, ErrDeclined
		}
		w.parameters, data = append(w.parameters, value), rest
	}
	return plan, w.parameters, nil
}

// WriteRow implements executor.Sink.
func (w *worker) WriteRow(row []types.Value) error {
	w.response.rows = append(w.response.rows, 0)
	for i, value := range row {
		w.response.rows = types.AppendValue(w.response.rows, w.plan.Columns[i].Type.Base(), value)
	}
	// EXPLAIN ANALYZE commits before its output. If it were declined then, its gateway would run it again.
	if isCommitted := !w.executor.Txn.HasSnapshot(); !isCommitted && len(w.response.rows) >= maxResponseBytes {
		return ErrDeclined
	}
	return nil
}

// ObserveRemoteRead implements exec.RemoteReadObserver. A query is not forwarded a second time.
func (w *worker) ObserveRemoteRead(key []byte) error {
	if isWorthForwarding(w.executor.Context.Txn.Stats(), key) {
		return ErrDeclined
	}
	return nil
}
