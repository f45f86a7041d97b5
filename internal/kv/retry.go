package kv

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// maxTransactionAttempts bounds the retries of RunTransaction.
const maxTransactionAttempts = 100

type unavailableTimeoutKey struct{}

// WithUnavailableTimeout returns a context under which RunTransaction uses timeout, or the default if that is zero.
func WithUnavailableTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return WithUnavailableTimeoutFrom(ctx, func() time.Duration { return timeout })
}

// WithUnavailableTimeoutFrom is WithUnavailableTimeout for a timeout that changes. Any goroutine may call getTimeout.
func WithUnavailableTimeoutFrom(ctx context.Context, getTimeout func() time.Duration) context.Context {
	return context.WithValue(ctx, unavailableTimeoutKey{}, getTimeout)
}

type outcomeContextKey struct{}

// WithOutcomeContext returns a context under which a commit that has been sent ends with 40003 once the result of
// getContext ends. The cancellation of ctx itself does not end that wait. getContext may return nil, and
// any goroutine may call it.
func WithOutcomeContext(ctx context.Context, getContext func() context.Context) context.Context {
	return context.WithValue(ctx, outcomeContextKey{}, getContext)
}

// FindOutcomeContext returns the current result of the getContext of WithOutcomeContext, or nil.
func FindOutcomeContext(ctx context.Context) context.Context {
	if getContext, isSet := ctx.Value(outcomeContextKey{}).(func() context.Context); isSet {
		return getContext()
	}
	return nil
}

// RunTransaction runs body as the one statement of a transaction and commits it. It retries
// conflicts, so body must be repeatable.
func RunTransaction(ctx context.Context, session Session, options TxnOptions, body func(Txn) error) (err error) {
	var timeout time.Duration
	if getTimeout, isSet := ctx.Value(unavailableTimeoutKey{}).(func() time.Duration); isSet {
		timeout = getTimeout()
	}
	txn := session.Begin(options)
	defer func() { txn.Rollback() }()
	for range maxTransactionAttempts {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		txn.BeginStatement(StatementOptions{UnavailableTimeout: timeout})
		err = body(txn)
		if err = cmp.Or(txn.CheckStatement(), err); errors.Is(err, ErrRestartStatement) {
			txn.AcknowledgeDiscard()
			continue
		} else if err == nil {
			err = txn.Commit(ctx)
		}
		if !pgerror.IsRetryable(err) {
			return err
		}
		txn.Rollback()
		txn = session.Begin(options)
	}
	return pgerror.New(pgerrcode.SerializationFailure, "could not serialize access in %d attempts",
		maxTransactionAttempts)
}

type visibilityObserverKey struct{}

// WithVisibilityObserver makes Txn.Commit call observe if it has to wait for another region while its writes are already visible.
func WithVisibilityObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, visibilityObserverKey{}, observe)
}

// ReportVisibility calls the function of WithVisibilityObserver, if ctx has one.
func ReportVisibility(ctx context.Context) {
	if observe, isSet := ctx.Value(visibilityObserverKey{}).(func()); isSet {
		observe()
	}
}
