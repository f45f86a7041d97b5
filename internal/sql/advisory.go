package sql

import (
	"context"
	"errors"
	"regexp"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/types"
)

func convertAdvisoryLock(advisory builtin.AdvisoryLock) sessionlock.Lock {
	id := sessionlock.ID{Space: sessionlock.IntegerSpace, Key: advisory.Key}
	if advisory.IsPair {
		id.Space = sessionlock.PairSpace
	}
	if advisory.IsShared {
		return sessionlock.Lock{ID: id, Mode: sessionlock.Share}
	}
	return sessionlock.Lock{ID: id, Mode: sessionlock.Exclusive}
}

func (s *Session) getLockOptions(noWait bool) sessionlock.Options {
	options := sessionlock.Options{StatementOptions: s.getStatementOptions(0), NoWait: noWait}
	if s.deadlockCount > 0 {
		options.FirstStart = s.firstVictimStart
	}
	return options
}

const (
	// maxBatchedLocks bounds lockBatch.requests.
	maxBatchedLocks = 1000
	// After maxSpeculativeLockAttempts, a query commits each tried lock by itself.
	maxSpeculativeLockAttempts = 3
)

// lockBatch lets a query that only takes or releases advisory locks do so in one commit of the global log.
// The client learns nothing before the end of such a query, so the commit can wait until then.
type lockBatch struct {
	isOpen   bool
	requests []sessionlock.Request
	// isSpeculative is set if requests are those of pg_try_advisory_lock, for locks that were free. If one
	// has been taken by the time of the commit, the query runs again.
	isSpeculative bool
}

var (
	lockFunctionPattern  = regexp.MustCompile(`^pg_(try_)?advisory_(xact_lock|lock|unlock)(_shared)?$`)
	lockAggregatePattern = regexp.MustCompile(`^(count|bool_and|bool_or|every|array_agg)$`)
)

// canBatchLocks reports whether statement is a query of which every column takes or releases locks.
func canBatchLocks(statement *pg_query.Node) bool {
	targets := statement.GetSelectStmt().GetTargetList()
	for _, target := range targets {
		call := target.GetResTarget().GetVal().GetFuncCall()
		if matchesFunction(lockAggregatePattern, call) && len(call.Args) == 1 {
			call = call.Args[0].GetFuncCall()
		}
		if !matchesFunction(lockFunctionPattern, call) {
			return false
		}
	}
	return len(targets) > 0
}

func matchesFunction(pattern *regexp.Regexp, call *pg_query.FuncCall) bool {
	name := call.GetFuncname()
	return len(name) > 0 && pattern.MatchString(name[len(name)-1].GetString_().GetSval())
}

// runPlanInLockBatch is runPlanLocally for a query for which canBatchLocks holds.
func (s *Session) runPlanInLockBatch(st *step, p *prepared, values []types.Value) (completion, error) {
	s.lockBatch.isOpen = true
	defer func() { s.lockBatch = lockBatch{} }()
	outcome, rowError := s.runPlanLocally(st, p, values)
	if errors.Is(rowError, kv.ErrRestartStatement) || pgerror.IsRetryable(rowError) {
		s.lockBatch.requests = nil
	}
	// As in PostgreSQL, the rows before an error have had their effect.
	if err := s.flushLockBatch(); err != nil {
		return outcome, err
	}
	return outcome, rowError
}

// flushLockBatch applies the pending releases, and then the requests, which are all later.
func (s *Session) flushLockBatch() error {
	s.locks.RevokeUnusedGrants()
	requests := s.lockBatch.requests
	s.lockBatch.requests = nil
	err := s.acquireAdvisoryLocks(requests, s.getLockOptions(s.lockBatch.isSpeculative))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return kv.ErrRestartStatement
	}
	return err
}

func (s *Session) acquireAdvisoryLocks(requests []sessionlock.Request, options sessionlock.Options) error {
	err := s.locks.Acquire(s.execution.Ctx, requests, options)
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return err
	}
	// After another error the session may hold some of the locks.
	for _, request := range requests {
		s.transaction.isSnapshotOutdated = true
		if !request.IsTransactional {
			s.currentStep.isIrreversible = true
		}
	}
	return err
}

// AcquireAdvisoryLock implements builtin.Session.
func (s *Session) AcquireAdvisoryLock(_ context.Context, lock builtin.AdvisoryLock, wait bool) (bool, error) {
	if s.proxy != nil {
		return false, errNotForwardable
	}
	s.disableForwarding()
	request := sessionlock.Request{Lock: convertAdvisoryLock(lock), IsTransactional: lock.IsTransactional}
	batch := &s.lockBatch
	if len(batch.requests) == maxBatchedLocks || batch.isSpeculative == wait {
		if err := s.flushLockBatch(); err != nil {
			return false, err
		}
	}
	maySpeculate := s.work.retryCount < maxSpeculativeLockAttempts && !s.currentStep.isIrreversible
	if batch.isOpen && (wait || maySpeculate) {
		return s.addToLockBatch(request, !wait)
	}
	err := s.acquireAdvisoryLocks([]sessionlock.Request{request}, s.getLockOptions(!wait))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return false, nil
	}
	return err == nil, err
}

func (s *Session) addToLockBatch(request sessionlock.Request, isSpeculative bool) (isAdded bool, err error) {
	if isSpeculative {
		isFree, err := s.locks.IsFree(s.execution.Ctx, request.Lock, s.getStatementOptions(0))
		if err != nil || !isFree {
			return false, err
		}
	}
	s.lockBatch.requests, s.lockBatch.isSpeculative = append(s.lockBatch.requests, request), isSpeculative
	return true, nil
}

// ReleaseAdvisoryLock implements builtin.Session.
func (s *Session) ReleaseAdvisoryLock(_ context.Context, lock builtin.AdvisoryLock) (bool, error) {
	if s.proxy != nil {
		return false, errNotForwardable
	}
	if len(s.lockBatch.requests) > 0 {
		if err := s.flushLockBatch(); err != nil {
			return false, err
		}
	}
	wasHeld := s.locks.ReleaseSessionLock(convertAdvisoryLock(lock))
	if !s.lockBatch.isOpen {
		s.locks.RevokeUnusedGrants()
	}
	if wasHeld {
		s.currentStep.isIrreversible = true
	} else {
		s.writeNotice("WARNING",
			pgerror.New(pgerrcode.Warning, "this session does not hold advisory lock %d", lock.Key))
	}
	return wasHeld, nil
}

// ReleaseAdvisoryLocks implements builtin.Session.
func (s *Session) ReleaseAdvisoryLocks(context.Context) error {
	if s.proxy != nil {
		return errNotForwardable
	}
	err := s.flushLockBatch()
	if s.locks.ReleaseSessionLocks() {
		s.currentStep.isIrreversible = true
	}
	return err
}
