package jobs

import (
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// resourceTimeout bounds the retries after a lack of memory or disk space, which the job itself may cause.
	resourceTimeout = time.Minute
)

var (
	// errLeaseLost means that the job's epoch has changed, or that the job has ended.
	errLeaseLost = pgerror.New(pgerrcode.OperatorIntervention, "the job was paused, cancelled or moved to another node")
	errStopping  = pgerror.New(pgerrcode.AdminShutdown, "a node that ran the job is shutting down")
	errCancelled = pgerror.New(pgerrcode.QueryCanceled, "canceling job due to user request")
)

// retrySchedule spaces the attempts of one operation. The zero value precedes the first failure.
type retrySchedule struct {
	delay time.Duration
	// conflictCount counts the errors with SQLSTATE 40001.
	conflictCount int
	// shortageStart is the time of the first of consecutive errors of class 53.
	shortageStart time.Time
	// outageStart and outageEnd are the times of the first and the latest 58R01 of one outage.
	outageStart, outageEnd time.Time
}

// recordFailure sets s.delay, and reports whether err is transient for a job of kind.
func (s *retrySchedule) recordFailure(kind *Kind, err error) (isTransient bool) {
	s.delay = min(max(2*s.delay, minRetryDelay), maxRetryDelay)
	code, origin := pgerror.GetCode(err), pgerror.GetOrigin(err)
	if origin == pgerror.FromConflict && code == pgerrcode.SerializationFailure {
		s.conflictCount++
	}
	if errors.As(err, new(finalError)) {
		return false
	} else if origin == pgerror.FromResources {
		if s.shortageStart.IsZero() {
			s.shortageStart = time.Now()
		}
		return time.Since(s.shortageStart) < resourceTimeout
	}
	s.shortageStart = time.Time{}
	if origin == pgerror.FromInterruption && code == pgerror.RegionUnavailable {
		if time.Since(s.outageEnd) > outageTimeout {
			s.outageStart = time.Now()
		}
		s.outageEnd = time.Now()
		return !kind.FailsAfterOutage || time.Since(s.outageStart) < outageTimeout
	}
	return origin == pgerror.FromConflict || origin == pgerror.FromInterruption
}

// MarkFinal returns err as an error that is not retried, whatever its SQLSTATE.
func MarkFinal(err error) error { return finalError{err} }

type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// recoverPanic, when deferred, keeps a bug that a user's expression reaches from stopping every node that resumes the job.
func (r *Registry) recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = invariant.ConvertPanic(r.config.Logger, "job", value)
	}
}

// StartInGroup runs task on a goroutine of group, to which a panic is an error.
func (l lease) StartInGroup(group *errgroup.Group, task func() error) {
	group.Go(func() error { return invariant.RunRecovering(l.registry.config.Logger, "job", task) })
}

func encodeError(err error) *jobspb.Error {
	if err == nil {
		return nil
	}
	e, hasCode := errors.AsType[*pgerror.Error](err)
	if !hasCode {
		e = pgerror.New(pgerrcode.InternalError, "%v", err)
	}
	// Protobuf refuses other strings, and a message can quote the bytes of a value.
	sanitize := func(text string) string { return strings.ToValidUTF8(text, "?") }
	return &jobspb.Error{
		Code: e.Code, Message: sanitize(e.Message), Detail: sanitize(e.Detail), Hint: sanitize(e.Hint), Where: sanitize(e.Where),
		Schema: sanitize(e.Schema), Table: sanitize(e.Table), Column: sanitize(e.Column), Constraint: sanitize(e.Constraint), IsRaised: e.IsRaised,
	}
}

func decodeError(e *jobspb.Error) error {
	if e == nil {
		return nil
	}
	return &pgerror.Error{
		Code: e.Code, Message: e.Message, Detail: e.Detail, Hint: e.Hint, Where: e.Where,
		Schema: e.Schema, Table: e.Table, Column: e.Column, Constraint: e.Constraint, IsRaised: e.IsRaised,
	}
}

// isLeaseLost also recognizes errLeaseLost in the response of a worker. Only a routine can raise its SQLSTATE too.
func isLeaseLost(err error) bool {
	return pgerror.GetCode(err) == errLeaseLost.Code && !pgerror.IsRaised(err)
}
