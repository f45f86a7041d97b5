// Package pgerror defines errors that carry a PostgreSQL SQLSTATE to the client.
package pgerror

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
)

// The SQLSTATEs that PostgreSQL lacks; the others are in pgerrcode.
const (
	RegionUnavailable = "58R01"
	// CrossRegionAccess rejects a statement under the setting local_only.
	CrossRegionAccess = "55R01"
)

// HotRowBudgetExceeded refuses a cross-region transaction an exact lock that would stall a hot row.
const HotRowBudgetExceeded = pgerrcode.ConfigurationLimitExceeded

// Error holds the fields of an ErrorResponse.
type Error struct {
	Code       string
	Message    string
	Detail     string
	Hint       string
	Where      string
	Schema     string
	Table      string
	Column     string
	Constraint string
	DataType   string
	// Position is the 1-based character offset in the statement, or 0.
	Position int
	// IsRaised is set if a routine has chosen Code, which then says nothing about the transaction.
	IsRaised bool
}

// New returns an error with the SQLSTATE code and a formatted message.
func New(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Unsupported returns the 0A000 error for the feature that format names.
func Unsupported(format string, arguments ...any) *Error {
	return New(pgerrcode.FeatureNotSupported, "%s is not supported", fmt.Sprintf(format, arguments...))
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + e.Code + ")" }

// GetCode returns the SQLSTATE of err: "" for nil and XX000 for an error without one.
func GetCode(err error) string {
	if err == nil {
		return ""
	}
	if sqlError, ok := errors.AsType[*Error](err); ok {
		return sqlError.Code
	}
	return pgerrcode.InternalError
}

// IsRetryable reports whether err is a conflict or a deadlock, after which nothing was committed.
func IsRetryable(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.IsRaised && (e.Code == pgerrcode.SerializationFailure || e.Code == pgerrcode.DeadlockDetected)
}
