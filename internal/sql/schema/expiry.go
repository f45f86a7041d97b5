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

// FindExpiry returns nil for a table without the parameters, and an error if they are invalid.
func (t *Table) FindExpiry() (*Expiry, error) {
	if !slices.ContainsFunc(t.Parameters, IsExpiryParameter) {
		return nil, nil
	}
	values := map[string]string{}
	for _, parameter := range t.Parameters {
		values[parameter.Name] = parameter.Value
	}
	name, text := values[TTLColumnParameter], values[TTLParameter]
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
