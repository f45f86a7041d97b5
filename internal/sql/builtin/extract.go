package builtin

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.Date, types.Time, types.Timestamp, types.TimestampTZ, types.Interval} {
		defineBinary("extract(text, "+t.Name()+") numeric"+getZoneVolatility(t),
			func(c *Context, unit, v Value) (Value, error) {
				return extractField(c, t, unit.Text(), v)
			})
		defineBinary("date_part(text, "+t.Name()+") float8"+getZoneVolatility(t),
			func(c *Context, unit, v Value) (Value, error) {
				return extractFloatField(c, t, unit.Text(), v)
			})
	}
}

// extractFloatField implements date_part, which takes a date as the timestamp of its midnight.
func extractFloatField(c *Context, t types.Type, unit string, v Value) (_ Value, err error) {
	if t.Is(types.Date) {
		t = types.Timestamp
		v, err = convertDateTime(nil, types.Date, t, v)
		if err != nil {
			return types.Null, err
		}
	}
	field, err := extractField(c, t, unit, v)
	if err != nil || field.IsNull() {
		return field, err
	}
	microseconds, fits := field.ScaledInt(6)
	if fits && strings.EqualFold(unit, "epoch") && !t.Is(types.Interval) {
		// PostgreSQL rounds to a float before it divides.
		return types.NewFloat(float64(microseconds) / types.MicrosecondsPerSecond), nil
	}
	return convertToFloat(types.Float8, field)
}

// getZoneVolatility returns the signature attribute of a function that reads the fields of t.
func getZoneVolatility(t types.Type) string {
	if t.Is(types.TimestampTZ) {
		return " stable"
	}
	return ""
}

const unixEpochJulianDay = 2440588

// calendarFields are the fields that depend on the date only.
var calendarFields = map[string]func(time.Time) int{
	"day":        time.Time.Day,
	"doy":        time.Time.YearDay,
	"isodow":     getISOWeekday,
	"dow":        func(civil time.Time) int { return int(civil.Weekday()) },
	"month":      func(civil time.Time) int { return int(civil.Month()) },
	"quarter":    func(civil time.Time) int { return int(civil.Month()+2) / 3 },
	"year":       func(civil time.Time) int { return getEraOrdinal(civil.Year(), 1) },
	"decade":     func(civil time.Time) int { return int(math.Floor(float64(civil.Year()) / 10)) },
	"century":    func(civil time.Time) int { return getEraOrdinal(civil.Year(), 100) },
	"millennium": func(civil time.Time) int { return getEraOrdinal(civil.Year(), 1000) },
	"week": func(civil time.Time) int {
		_, week := civil.ISOWeek()
		return week
	},
	"isoyear": func(civil time.Time) int {
		year, _ := civil.ISOWeek()
		return getEraOrdinal(year, 1)
	},
	"julian": func(civil time.Time) int {
		return int((types.StripZone(civil).Unix() + unixEpochJulianDay*types.SecondsPerDay) / types.SecondsPerDay)
	},
}

// zoneFields derive from the offset east of UTC, in seconds.
var zoneFields = map[string]func(int) int{
	"timezone":        func(offset int) int { return offset },
	"timezone_hour":   func(offset int) int { return offset / 3600 },
	"timezone_minute": func(offset int) int { return offset / 60 % 60 },
}

// monotonicFields are infinite for an infinite timestamp; the other fields are NULL.
var monotonicFields = []string{"year", "decade", "century", "millennium", "julian", "isoyear", "epoch"}

func getISOWeekday(civil time.Time) int { return int(civil.Weekday()+6)%7 + 1 }

// getEraOrdinal numbers periods of yearCount years from 1 AD upward and from 1 BC downward.
func getEraOrdinal(year, yearCount int) int {
	if year > 0 {
		return (year + yearCount - 1) / yearCount
	}
	return (year - yearCount) / yearCount
}

func newUnitError(unit string, t types.Type) error {
	if _, length := types.LookupTimeUnit(unit); length == (types.Duration{}) && zoneFields[unit] == nil {
		return newParameterError(`unit "%s" not recognized for type %s`, unit, t)
	}
	return newUnsupportedUnitError(unit, t)
}

// newFieldError is newUnitError for extract, which also knows fields that are no units.
func newFieldError(unit string, t types.Type) error {
	if calendarFields[unit] != nil {
		return newUnsupportedUnitError(unit, t)
	}
	return newUnitError(unit, t)
}

func newUnsupportedUnitError(unit string, t types.Type) error {
	return pgerror.New(pgerrcode.FeatureNotSupported, `unit "%s" not supported for type %s`, unit, t)
}

func newWholeNumeric[T int | int32 | int64](number T) Value {
	return types.NewNumeric(int64(number), 0)
}

func newSeconds(seconds, microseconds int64) (Value, error) {
	return types.AddNumerics(newWholeNumeric(seconds), types.NewNumeric(microseconds, 6))
}

func extractField(c *Context, t types.Type, unitName string, v Value) (Value, error) {
	unit, length := types.LookupTimeUnit(unitName)
	if t.Is(types.Interval) {
		return extractIntervalField(unit, length, v.Interval())
	}
	civil, isFinite := types.ToCivilTime(&c.Env, t, v)
	var field Value
	var err error
	switch {
	case t.Is(types.Time) && length.Microseconds != 0:
		field = extractClockField(unit, v.Int())
	case !t.Is(types.Date) && length.Microseconds != 0:
		field = extractClockField(unit, getTimeOfDay(civil))
	case unit == "epoch" && t.Is(types.Date):
		field = newWholeNumeric(civil.Unix())
	case unit == "epoch" && t.Is(types.Time):
		field, err = newSeconds(0, v.Int())
	case unit == "epoch":
		field, err = newSeconds(civil.Unix(), int64(civil.Nanosecond()/1000))
	case zoneFields[unit] != nil && (t.Is(types.TimestampTZ) || t.Is(types.Timestamp) && !isFinite):
		_, offset := civil.Zone()
		field = newWholeNumeric(zoneFields[unit](offset))
	case calendarFields[unit] == nil || t.Is(types.Time):
		return types.Null, newFieldError(unit, t)
	case unit == "julian" && !t.Is(types.Date):
		fraction, _ := types.DivideNumerics(newWholeNumeric(getTimeOfDay(civil)),
			newWholeNumeric(types.MicrosecondsPerDay))
		field, err = types.AddNumerics(newWholeNumeric(calendarFields[unit](civil)), fraction)
	default:
		field = newWholeNumeric(calendarFields[unit](civil))
	}
	if !isFinite {
		return nullUnless(slices.Contains(monotonicFields, unit), types.FloatToNumeric(math.Inf(v.Sign()), 1)), nil
	}
	return field, err
}

var secondFieldScales = map[string]int{"second": 6, "millisecond": 3, "microsecond": 0}

func extractClockField(unit string, microseconds int64) Value {
	switch unit {
	case "hour":
		return newWholeNumeric(microseconds / types.MicrosecondsPerHour)
	case "minute":
		return newWholeNumeric(microseconds / types.MicrosecondsPerMinute % 60)
	}
	return types.NewNumeric(microseconds%types.MicrosecondsPerMinute, secondFieldScales[unit])
}

func extractIntervalField(unit string, length, d types.Duration) (Value, error) {
	const secondsPerYear = 365.25 * types.SecondsPerDay
	switch {
	case length.Microseconds != 0:
		return extractClockField(unit, d.Microseconds), nil
	case unit == "day":
		return newWholeNumeric(d.Days), nil
	case unit == "month":
		return newWholeNumeric(d.Months % 12), nil
	case unit == "quarter":
		return newWholeNumeric(d.Months%12/3 + 1), nil
	case length.Months != 0:
		return newWholeNumeric(d.Months / length.Months), nil
	case unit == "epoch":
		days := int64(d.Months%12)*types.DaysPerMonth + int64(d.Days)
		return newSeconds(int64(d.Months/12)*secondsPerYear+days*types.SecondsPerDay, d.Microseconds)
	}
	return types.Null, newFieldError(unit, types.Interval)
}
