package types

import (
	"math"
	"strconv"
	"time"
)

// Units of time values. A month counts as DaysPerMonth days where intervals must be compared.
const (
	MicrosecondsPerSecond = 1_000_000
	MicrosecondsPerMinute = 60 * MicrosecondsPerSecond
	MicrosecondsPerHour   = 60 * MicrosecondsPerMinute
	MicrosecondsPerDay    = 24 * MicrosecondsPerHour
	SecondsPerDay         = 86400
	DaysPerMonth          = 30
	// EpochUnixSeconds is the Unix time of 2000-01-01, the origin of dates and timestamps.
	EpochUnixSeconds = 946684800
)

// The finite range is 4714-11-24 BC to 5874897 AD for dates and to 294276 AD for timestamps.
const (
	minDate      = -2451545
	endDate      = 2145031949
	minTimestamp = minDate * MicrosecondsPerDay
	endTimestamp = 9223371331200000000
)

// IsFiniteTimestamp reports whether a timestamp is neither infinity nor -infinity.
func (v Value) IsFiniteTimestamp() bool { return v.first != math.MinInt64 && v.first != math.MaxInt64 }

// IsFiniteDate reports whether a date is neither infinity nor -infinity.
func (v Value) IsFiniteDate() bool { return v.first != math.MinInt32 && v.first != math.MaxInt32 }

// NewInfiniteTime returns the date or timestamp infinity that has the sign of sign.
func NewInfiniteTime(t Type, sign int) Value {
	infinity := int64(math.MaxInt64)
	if t.OID == DateOID {
		infinity = math.MaxInt32
	}
	if sign < 0 {
		infinity = ^infinity
	}
	return NewInt(infinity)
}

// NewTimestamp returns the timestamptz of instant, which is in range, truncated to microseconds.
func NewTimestamp(instant time.Time) Value {
	return NewInt((instant.Unix()-EpochUnixSeconds)*MicrosecondsPerSecond + int64(instant.Nanosecond()/1000))
}

// Time returns a finite timestamp or timestamptz in UTC.
func (v Value) Time() time.Time {
	return time.Unix(v.first/MicrosecondsPerSecond+EpochUnixSeconds, v.first%MicrosecondsPerSecond*1000).UTC()
}

// CheckTimestamp returns a finite timestamp, or 22008 if it is out of range or fits is false.
func CheckTimestamp(microseconds int64, fits bool) (Value, error) {
	if !fits || microseconds < minTimestamp || microseconds >= endTimestamp {
		return Null, NewRangeError(Timestamp)
	}
	return NewInt(microseconds), nil
}

// CheckDate returns a finite date, or 22008 if it is out of range.
func CheckDate(days int64) (Value, error) {
	if days < minDate || days >= endDate {
		return Null, NewRangeError(Date)
	}
	return NewInt(days), nil
}

// DivideFloor returns the quotient rounded down and the non-negative remainder. divisor is positive.
func DivideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// ToCivilTime returns the calendar and clock fields of a date, time, timestamp or timestamptz, in
// env.GetLocationFor(t). isFinite is false for an infinity.
func ToCivilTime(env *Env, t Type, v Value) (civil time.Time, isFinite bool) {
	if t.OID == DateOID {
		return time.Unix(v.first*SecondsPerDay+EpochUnixSeconds, 0).UTC(), v.IsFiniteDate()
	}
	return v.Time().In(env.GetLocationFor(t)), v.IsFiniteTimestamp()
}

// FromCivilTime returns the instant of civil as a timestamptz, or its fields as a date, time or
// timestamp.
func FromCivilTime(t Type, civil time.Time) (Value, error) {
	seconds := civil.Unix() - EpochUnixSeconds
	if t.OID != TimestampTZOID {
		_, offset := civil.Zone()
		seconds += int64(offset)
	}
	days, secondOfDay := DivideFloor(seconds, SecondsPerDay)
	timeOfDay := secondOfDay*MicrosecondsPerSecond + int64(civil.Nanosecond()/1000)
	switch t.OID {
	case DateOID:
		return CheckDate(days)
	case TimeOID:
		return NewInt(timeOfDay), nil
	}
	return CheckTimestamp(days*MicrosecondsPerDay+timeOfDay, days >= minDate && days < endTimestamp/MicrosecondsPerDay)
}

// AppendISOTimestamp appends a date or timestamp in the ISO 8601 form that JSON uses.
func AppendISOTimestamp(buffer []byte, env *Env, t Type, v Value) []byte {
	return appendDateTimeText(buffer, env, t, v, true)
}

func appendDateTimeText(buffer []byte, env *Env, t Type, v Value, isJSON bool) []byte {
	civil, isFinite := ToCivilTime(env, t, v)
	if !isFinite {
		return append(buffer, "-infinity"[max(v.Sign(), 0):]...)
	}
	year, month, day := civil.Date()
	buffer = AppendZeroPadded(buffer, uint64(max(year, 1-year)), 4)
	buffer = appendTwoDigits(appendTwoDigits(buffer, '-', uint64(month)), '-', uint64(day))
	if t.OID != DateOID {
		_, offset := civil.Zone()
		_, timeOfDay := DivideFloor(v.first+int64(offset)*MicrosecondsPerSecond, MicrosecondsPerDay)
		separator := byte(' ')
		if isJSON {
			separator = 'T'
		}
		buffer = appendClock(append(buffer, separator), uint64(timeOfDay))
		if t.OID == TimestampTZOID {
			buffer = AppendZoneOffset(buffer, offset, isJSON)
		}
	}
	if year <= 0 {
		buffer = append(buffer, " BC"...)
	}
	return buffer
}

// AppendZeroPadded appends number with at least width digits.
func AppendZeroPadded(buffer []byte, number uint64, width int) []byte {
	for ; width > 1 && number < uint64(powersOfTen[width-1]); width-- {
		buffer = append(buffer, '0')
	}
	return strconv.AppendUint(buffer, number, 10)
}

func appendTwoDigits(buffer []byte, separator byte, number uint64) []byte {
	return append(buffer, separator, byte('0'+number/10), byte('0'+number%10))
}

// appendClock appends microseconds as HH:MM:SS with the significant fractional digits.
func appendClock(buffer []byte, microseconds uint64) []byte {
	buffer = AppendZeroPadded(buffer, microseconds/MicrosecondsPerHour, 2)
	buffer = appendTwoDigits(buffer, ':', microseconds/MicrosecondsPerMinute%60)
	buffer = appendTwoDigits(buffer, ':', microseconds/MicrosecondsPerSecond%60)
	fraction, width := microseconds%MicrosecondsPerSecond, maxTimePrecision
	if fraction == 0 {
		return buffer
	}
	for ; fraction%10 == 0; width-- {
		fraction /= 10
	}
	return AppendZeroPadded(append(buffer, '.'), fraction, width)
}

// AppendZoneOffset appends an offset east of UTC as +HH[:MM[:SS]].
func AppendZoneOffset(buffer []byte, offsetSeconds int, forceMinutes bool) []byte {
	sign, seconds := byte('+'), getMagnitude(int64(offsetSeconds))
	if offsetSeconds < 0 {
		sign = '-'
	}
	buffer = AppendZeroPadded(append(buffer, sign), seconds/3600, 2)
	if forceMinutes || seconds%3600 != 0 {
		buffer = appendTwoDigits(buffer, ':', seconds/60%60)
	}
	if seconds%60 != 0 {
		buffer = appendTwoDigits(buffer, ':', seconds%60)
	}
	return buffer
}
