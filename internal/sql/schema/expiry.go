package schema

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// The storage parameters of row expiry.
const (
	TTLColumnParameter = "ttl_column"
	TTLParameter       = "ttl"
	// TTLOverrideParameter carries PartitionBound.OverridesExpiry in a dump. A table keeps it until it is a partition.
	TTLOverrideParameter = "ttl_override"
)

// Expiry says that a row is deleted once the time in one of its columns is older than TTL.
type Expiry struct {
	Ordinal int
	Type    types.Type
	TTL     types.Duration
}

// IsExpiryParameter reports whether parameter is one of the two.
func IsExpiryParameter(parameter Parameter) bool {
	return parameter.Name == TTLColumnParameter || parameter.Name == TTLParameter
}

// ExpiryParameters has the values of the two. The zero value means that no row expires.
type ExpiryParameters struct{ Column, TTL string }

// GetOwnExpiryParameters ignores the parent of t.
func (t *Table) GetOwnExpiryParameters() (own ExpiryParameters) {
	for _, parameter := range t.Parameters {
		switch parameter.Name {
		case TTLColumnParameter:
			own.Column = parameter.Value
		case TTLParameter:
			own.TTL = parameter.Value
		}
	}
	return own
}

// SetExpiryParameters replaces those of t.
func (t *Table) SetExpiryParameters(own ExpiryParameters) {
	if t.Parameters = slices.DeleteFunc(t.Parameters, IsExpiryParameter); own != (ExpiryParameters{}) {
		t.Parameters = append(t.Parameters, Parameter{Name: TTLColumnParameter, Value: own.Column}, Parameter{Name: TTLParameter, Value: own.TTL})
	}
}

// GetExpiryParameters returns those that apply to t, which may be nil.
func (c *Catalog) GetExpiryParameters(t *Table) (parameters ExpiryParameters) {
	if t == nil {
		return parameters
	} else if parameters = t.GetOwnExpiryParameters(); parameters == (ExpiryParameters{}) && t.PartitionBound != nil && t.PartitionBound.InheritsExpiry {
		return c.GetExpiryParameters(c.getParentTable(t))
	}
	return parameters
}

// FindExemption returns parameters that keep the rows of t, if that has no ttl although its parent has one. Otherwise
// they are zero. A dump needs them, because ATTACH PARTITION applies the parent's ttl.
func (c *Catalog) FindExemption(t *Table) ExpiryParameters {
	inherited := c.GetExpiryParameters(c.getParentTable(t))
	if inherited == (ExpiryParameters{}) || c.GetExpiryParameters(t) != (ExpiryParameters{}) {
		return ExpiryParameters{}
	}
	return ExpiryParameters{Column: inherited.Column, TTL: "100000 years"}
}

// HasHiddenOverride reports whether t is a partition that does not follow the ttl of its parent, although the two are equal.
func (c *Catalog) HasHiddenOverride(t *Table) bool {
	return t.PartitionBound != nil && t.PartitionBound.OverridesExpiry && c.GetExpiryParameters(t) == c.GetExpiryParameters(c.getParentTable(t))
}

// ResolveExpiry returns an error if parameters are invalid for t.
func (t *Table) ResolveExpiry(parameters ExpiryParameters) (*Expiry, error) {
	name, text := parameters.Column, parameters.TTL
	if name == "" || text == "" {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, "the parameters ttl_column and ttl must be set and reset together")
	}
	ordinal := t.FindColumn(name)
	if ordinal < 0 {
		return nil, pgerror.New(pgerrcode.UndefinedColumn, `ttl_column names "%s", which table "%s" would not have`, name, t.Name)
	}
	columnType := t.Columns[ordinal].Type
	if !slices.ContainsFunc([]types.Type{types.TimestampTZ, types.Timestamp, types.Date}, columnType.Is) {
		return nil, pgerror.New(pgerrcode.DatatypeMismatch, `ttl_column "%s" has type %s, expected timestamptz, timestamp or date`, name, columnType)
	}
	value, err := types.ParseText(nil, types.Interval, text)
	if err != nil {
		return nil, err
	}
	// A number without a unit would be seconds, which its author may not have meant.
	_, numberErr := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if ttl := value.Interval(); numberErr != nil && min(int64(ttl.Months), int64(ttl.Days), ttl.Microseconds) >= 0 && ttl != (types.Duration{}) {
		return &Expiry{ordinal, columnType, ttl}, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidParameterValue, `invalid ttl "%s"; expected a positive interval with a unit, such as '30 days'`, text)
}

// NewFilter returns the function that reports whether a value of the column precedes now - TTL. It computes in UTC.
func (e *Expiry) NewFilter(now time.Time) func(types.Value) bool {
	now = now.UTC()
	cutoff := now.AddDate(0, -int(e.TTL.Months), 0)
	if cutoff.Day() != now.Day() { // That month is shorter.
		cutoff = cutoff.AddDate(0, 0, -cutoff.Day())
	}
	cutoff = cutoff.AddDate(0, 0, -int(e.TTL.Days)-int(e.TTL.Microseconds/types.MicrosecondsPerDay))
	cutoff = cutoff.Add(-time.Duration(e.TTL.Microseconds%types.MicrosecondsPerDay) * time.Microsecond)
	return func(value types.Value) bool {
		if value.IsNull() {
			return false
		} else if instant, isFinite := types.ToCivilTime(nil, e.Type, value); isFinite {
			return instant.Before(cutoff)
		}
		return value.Int() < 0
	}
}
