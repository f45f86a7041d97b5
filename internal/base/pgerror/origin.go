package pgerror

import (
	"errors"

	"github.com/jackc/pgerrcode"
)

// Origin is what has caused an error, and so what can end it.
type Origin uint8

const (
	// FromStatement is the statement's text, its rows or a routine, whichever SQLSTATE that has chosen.
	FromStatement Origin = iota
	// FromConflict is another transaction, which has rolled this one back or left its outcome unknown.
	FromConflict
	// FromLock is a lock that was not available in time.
	FromLock
	// FromResources is a lack of memory, disk space or capacity.
	FromResources
	// FromInterruption is a cancellation, a timeout, a shutdown, or a node or region that is unavailable.
	FromInterruption
	// FromSystem is a failed file operation or a bug. It includes every error without a SQLSTATE.
	FromSystem
)

// GetOrigin classifies err, which is not nil.
func GetOrigin(err error) Origin {
	switch code := GetCode(err); {
	case IsRaised(err):
		return FromStatement
	case pgerrcode.IsTransactionRollback(code):
		return FromConflict
	case code == pgerrcode.LockNotAvailable:
		return FromLock
	case pgerrcode.IsInsufficientResources(code):
		return FromResources
	case code == RegionUnavailable, pgerrcode.IsOperatorIntervention(code), pgerrcode.IsConnectionException(code):
		return FromInterruption
	case pgerrcode.IsSystemError(code), pgerrcode.IsInternalError(code):
		return FromSystem
	}
	return FromStatement
}

// IsRaised reports whether a routine has chosen the SQLSTATE of err.
func IsRaised(err error) bool {
	e, hasCode := errors.AsType[*Error](err)
	return hasCode && e.IsRaised
}
