package types

import (
	"time"

	"regionsql/internal/sql/textsearch"
)

// Env is the session state on which input and output depend. A nil or zero Env has the defaults.
type Env struct {
	// Location is the TimeZone setting; nil means UTC.
	Location *time.Location
	// TransactionTime is the value of now() and of the input 'now'.
	TransactionTime time.Time
	// FloatDigitsDropped is max(0, 1 - extra_float_digits). At 0, floats print in their shortest
	// exact form.
	FloatDigitsDropped int
	// HasISOIntervals stands for IntervalStyle = iso_8601.
	HasISOIntervals bool
	// IsDayFirst stands for the order DMY of DateStyle.
	IsDayFirst bool
	// Names resolves the reg* types. If it is nil they behave as oid.
	Names ObjectNames
}

// ObjectNames converts between the names and the OIDs of catalog objects. t is a reg* type.
type ObjectNames interface {
	// LookupObject returns the OID that name denotes, or the error for a missing object.
	LookupObject(t Type, name string) (OID, error)
	// GetSearchMappings returns those of the user-defined regconfig oid, or nil.
	GetSearchMappings(oid OID) *textsearch.Mappings
	// GetObjectName returns the name as SQL would spell it, or "" if there is no such object.
	GetObjectName(t Type, oid OID) string
}

// GetLocation returns the session's time zone.
func (e *Env) GetLocation() *time.Location {
	if e == nil || e.Location == nil {
		return time.UTC
	}
	return e.Location
}

// GetLocationFor returns the zone in which a value of type t shows its fields: the session's for
// timestamptz, and UTC for the types that have no zone.
func (e *Env) GetLocationFor(t Type) *time.Location {
	if t.OID == TimestampTZOID {
		return e.GetLocation()
	}
	return time.UTC
}

// GetNow returns the transaction's start time, or else the current time, in the session's zone.
func (e *Env) GetNow() time.Time {
	if e == nil || e.TransactionTime.IsZero() {
		return time.Now().In(e.GetLocation())
	}
	return e.TransactionTime.In(e.GetLocation())
}

func (e *Env) canResolve(t Type) bool {
	return e != nil && e.Names != nil && t.OID != OidOID && t.IsObjectIdentifier()
}
