package client

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// regionUnavailable is the SQLSTATE with which regionsql refuses a statement.
const regionUnavailable = "58R01"

var (
	// ErrConnectionLost wraps an I/O error or timeout. The server may have executed what was sent.
	ErrConnectionLost = errors.New("connection lost")
	// ErrNoConnection means that no connection was available, so nothing was sent.
	ErrNoConnection = errors.New("no connection available")
)

// ErrorClass says what an error implies about the transaction that got it.
type ErrorClass int

const (
	// Success is the class of a nil error.
	Success ErrorClass = iota
	// Conflict means that nothing was committed and an immediate retry may succeed.
	Conflict
	// Refused means that nothing was committed because the server is unavailable or overloaded.
	Refused
	// Unknown means that a commit, if one was sent, may have taken effect.
	Unknown
	// Unexpected is any error that a correct server does not return for a valid statement.
	Unexpected
)

// ClassifyError returns the class of err.
func ClassifyError(err error) ErrorClass {
	if err == nil {
		return Success
	}
	switch code := GetSQLState(err); {
	case code == pgerrcode.SerializationFailure, code == pgerrcode.DeadlockDetected:
		return Conflict
	case pgerrcode.IsInvalidAuthorizationSpecification(code), code == pgerrcode.InvalidCatalogName:
		return Unexpected
	case errors.Is(err, ErrNoConnection):
		return Refused
	case errors.Is(err, ErrConnectionLost), code == pgerrcode.StatementCompletionUnknown:
		return Unknown
	case code == regionUnavailable, pgerrcode.IsInsufficientResources(code),
		pgerrcode.IsProgramLimitExceeded(code), pgerrcode.IsOperatorIntervention(code):
		return Refused
	}
	return Unexpected
}

// GetSQLState returns the SQLSTATE of err, or an empty string if the server did not send it.
func GetSQLState(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}
