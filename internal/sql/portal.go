package sql

import (
	"bytes"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// Binding is a Bind message. Bind retains none of its slices.
type Binding struct {
	Portal, Statement []byte
	// Parameters holds nil for NULL.
	Parameters                      [][]byte `prefetch:"follow"`
	ParameterFormats, ResultFormats Formats
}

// portal is a statement with its parameter values. A cursor is a portal that starts suspended.
type portal struct {
	// prepared is nil in the unnamed portal while that does not exist.
	prepared   *prepared
	parameters []types.Value `prefetch:"follow"`
	formats    Formats
	// hasRun is set from the first Execute on. Any rows that remain are then in result.
	hasRun bool
	result result
	// descriptionStart and descriptionEnd are the offsets of the portal's RowDescription, if it has one.
	descriptionStart, descriptionEnd int64
	// savepointCount is the number of savepoints that were defined before the portal.
	savepointCount int
	// isHoldable marks WITH HOLD, and isHeld that the transaction which declared it has committed.
	isHoldable, isHeld bool
	// hasTransactionTime is set if a parameter was 'now'. In another region, now() would differ from it.
	hasTransactionTime bool
}

// Bind handles a Bind message.
func (s *Session) Bind(binding *Binding) error {
	p, err := s.findPrepared(viewString(binding.Statement))
	if err != nil {
		return err
	}
	prefetch.Object(p.statement)
	prefetch.Object(p.plan)
	prefetch.Slice(p.parameterTypes)
	if err := s.checkBinding(p, binding); err != nil {
		return err
	}
	target := &s.portals.unnamed
	if len(binding.Portal) > 0 {
		target = new(portal)
	}
	target.close()
	for i, data := range binding.Parameters {
		t := p.parameterTypes[i]
		if !t.HasDomain() && !t.HasIntervalFields() { // Plans take a value of a domain to satisfy its modifier.
			t = t.WithoutModifier()
		}
		value, err := s.decodeParameter(p, t.StripDomain(), data, binding.ParameterFormats.IsBinary(i))
		if err != nil {
			return err
		}
		target.parameters = append(target.parameters, value)
		target.hasTransactionTime = target.hasTransactionTime || isTransactionTime(t, viewString(data))
	}
	if !slices.Equal(p.formats, binding.ResultFormats) {
		p.formats = slices.Clone(binding.ResultFormats)
	}
	target.prepared, target.formats, target.savepointCount = p, p.formats, s.txn.CountSavepoints()
	if len(binding.Portal) > 0 {
		return s.portals.add(string(binding.Portal), target)
	}
	return nil
}

func (s *Session) checkBinding(p *prepared, binding *Binding) error {
	if count := len(binding.ParameterFormats); count > 1 && count != len(binding.Parameters) {
		return pgerror.New(pgerrcode.ProtocolViolation, "bind message has %d parameter formats but %d parameters",
			count, len(binding.Parameters))
	}
	if len(binding.Parameters) != len(p.parameterTypes) {
		return pgerror.New(pgerrcode.ProtocolViolation,
			`bind message supplies %d parameters, but prepared statement "%s" requires %d`,
			len(binding.Parameters), binding.Statement, len(p.parameterTypes))
	}
	if count := len(binding.ResultFormats); count > 1 && p.returnsRows && count != len(p.columns) {
		return pgerror.New(pgerrcode.ProtocolViolation, "bind message has %d result formats but query has %d columns",
			count, len(p.columns))
	}
	return s.checkUsable(p)
}

func (s *Session) decodeParameter(p *prepared, t types.Type, data []byte, isBinary bool) (_ types.Value, err error) {
	if t.Definition != nil { // The labels or fields may have changed since p was prepared.
		err = s.refreshCatalogFor(p)
		if err == nil {
			t, err = s.getCatalog().RefreshType(t)
		}
		if err != nil {
			return types.Null, err
		}
	}
	if !isBinary && s.txn.GetPhase() == sqltxn.Idle && !s.hasStartTime {
		s.execution.TransactionTime, s.hasStartTime = time.Now(), true // The input 'now' is now().
	}
	if !isBinary && t.IsObjectIdentifier() {
		if err := s.refreshCatalog(0); err != nil {
			return types.Null, err
		}
	}
	return decodeValue(&s.execution.Env, t, data, isBinary)
}

// decodeValue parses data, which the caller may overwrite afterwards.
func decodeValue(env *types.Env, t types.Type, data []byte, isBinary bool) (types.Value, error) {
	if data == nil {
		return types.Null, nil
	}
	switch t.Info().Kind {
	case types.IntKind, types.FloatKind, types.NumericKind, types.UUIDKind:
	default:
		data = bytes.Clone(data)
	}
	if isBinary {
		return types.ParseBinary(env, t, data)
	} else if t.Category() == types.DateTimeCategory {
		return types.ParseText(env, t, string(data)) // The name of a time zone may be retained.
	}
	return types.ParseText(env, t, viewString(data))
}

// findPortal returns the portal that a message of the extended protocol names.
func (s *Session) findPortal(name string) (*portal, error) {
	p, err := s.portals.find(name)
	if err != nil && s.hasRoutineCursor(name) {
		return nil, pgerror.Unsupported("a Describe or Execute message instead of FETCH for a cursor that a routine has opened")
	}
	return p, err
}

func (s *Session) hasRoutineCursor(name string) bool {
	if name == "" {
		return false
	}
	stored, _ := s.txn.Cursors.Find(name)
	return stored != nil
}

// DescribePortal returns the result columns of the portal name, with their formats.
func (s *Session) DescribePortal(name string) (Description, error) {
	p, err := s.findPortal(name)
	if err != nil {
		return Description{}, err
	}
	p.prepared.descriptionCount++
	p.descriptionStart = getWrittenOffset(s.client)
	description, err := s.describeResult(p.prepared)
	description.Formats = p.formats
	return description, err
}

// Execute runs the portal name, and suspends it after maxRows rows if that is positive. isLast
// promises that the next message is Sync.
func (s *Session) Execute(name string, maxRows int64, isLast bool) error {
	p, err := s.findPortal(name)
	if err != nil {
		return err
	}
	p.prepared.prefetchForExecution()
	// As in PostgreSQL, such a statement commits at once if it is the first of a pipeline.
	isLast = isLast || s.txn.GetPhase() == sqltxn.Idle && p.prepared.statement.needsOwnTransaction()
	execution := step{prepared: p.prepared, parameters: p.parameters, formats: p.formats, portal: p,
		maxRows: maxRows, isResumed: p.hasRun, isLast: isLast}
	p.hasRun = true
	return shiftPosition(s.runStep(&execution), execution.prepared.prefix)
}

// ClosePortal drops the portal name, if it exists.
func (s *Session) ClosePortal(name string) {
	if s.portals.closeNamed(name); s.hasRoutineCursor(name) {
		_ = s.txn.Cursors.Close(name) // The commit repeats the error.
		s.replay.reset(true)          // A replay would leave it open.
	}
}

func (p *portal) close() {
	p.result.close()
	clear(p.parameters)
	*p = portal{parameters: p.parameters[:0]}
}

// holdCursors computes the rows of the WITH HOLD cursors before the commit, which fails if any of them does.
func (s *Session) holdCursors() error {
	for _, p := range s.portals.named {
		isComputed := p.result.cursor == nil && p.result.deferredOutputs == nil && p.result.origin == nil
		if !p.isHoldable || isComputed && !sqltxn.IsRowError(p.result.err) {
			continue
		}
		suspend := s.resumeResult(&p.result)
		p.result.setFetchCount(0)
		err := s.bufferAllRows(&p.result)
		suspend()
		if err != nil {
			return sqltxn.ConvertRestart(err)
		}
	}
	return nil
}

// needsSnapshot reports whether p is a query of tables that has been bound but not started. One that locks rows
// counts only if includesLocking is set, because its start takes the locks.
func (p *portal) needsSnapshot(includesLocking bool) bool {
	if p.hasRun || p.prepared == nil || p.prepared.plan == nil {
		return false
	}
	plan := p.prepared.plan
	return (!plan.Writes || includesLocking && p.prepared.isLockingQuery()) && plan.Command != "CALL" && plan.ReadsTables()
}

// StartBoundPortals gives each query that has been bound but not executed its snapshot, which in
// PostgreSQL is that of the Bind. Execute usually follows at once, so this is put off until the
// difference could be observed: before a write, and before the client learns that the Bind has completed.
func (s *Session) StartBoundPortals() error {
	if !s.portals.hasUnstartedQuery(false) || s.txn.GetPhase() == sqltxn.Failed {
		return nil
	}
	if err := s.markActive(s.activity.query); err != nil {
		return err
	}
	defer s.stopTimer()
	if s.txn.GetPhase() == sqltxn.Idle {
		s.startTransaction()
	}
	return s.startBoundPortals(false)
}

// mustStartPortalsBeforeWrite is false for a single statement, whose commit drops them. changesRows is false if
// the statement may only lock rows.
func (s *Session) mustStartPortalsBeforeWrite(changesRows bool) bool {
	return !s.txn.Request.IsSingleStatement && s.portals.hasUnstartedQuery(changesRows)
}

func (s *Session) startBoundPortals(includesLocking bool) (err error) {
	s.replay.reset(true) // A replay would not compute their rows again.
	for _, p := range s.portals.list() {
		if !p.needsSnapshot(includesLocking) {
			continue
		}
		p.hasRun = true
		s.txn.BeginAttempts()
		for retry := sqltxn.RestartStatement; retry != sqltxn.NoRetry; {
			retry, err = s.txn.PrepareRetry(s.startPortal(p), sqltxn.RestartStatement)
		}
		if err != nil {
			p.result.close()
			p.result = result{err: err}
			return err
		}
	}
	s.txn.BeginAttempts() // A restart of the running statement keeps the calls that the portals have made.
	return nil
}

func (s *Session) startPortal(p *portal) error {
	p.result.close()
	values, err := s.openPlan(p.prepared, p.parameters)
	if err != nil {
		return err
	}
	if p.result, err = s.startPortalResult(p.prepared, values, 0); err != nil {
		return err
	}
	s.keepReadView(&p.result)
	if p.result.options.MaxStaleness > 0 {
		s.reportReadTimestamp(s.execution.Txn.ReadTimestamp())
	}
	return nil
}
