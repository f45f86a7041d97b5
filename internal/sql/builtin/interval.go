package builtin

import (
	"math"

	"regionsql/internal/sql/types"
)

func init() {
	defineOperator("+(interval, interval) interval", adaptCheckedBinary(addIntervals))
	defineOperator("-(interval, interval) interval", adaptCheckedBinary(subtractIntervals))
	definePrefixOperator("-(interval) interval", adaptCheckedUnary(negateInterval))
	multiply := adaptCheckedBinary(func(d types.Duration, factor float64) (Value, error) {
		return scaleInterval(d, func(part float64) float64 { return part * factor })
	})
	defineOperator("*(interval, float8) interval", multiply)
	defineOperator("*(float8, interval) interval", swapArguments(multiply))
	defineOperator("/(interval, float8) interval", adaptCheckedBinary(divideInterval))
	Define("justify_hours(interval) interval", newJustifyFunction(true, false))
	Define("justify_days(interval) interval", newJustifyFunction(false, true))
	Define("justify_interval(interval) interval", newJustifyFunction(true, true))
	Define("isfinite(interval) bool", ReturnConstant(types.True))
	defineBinary("date_trunc(text, interval) interval",
		adaptCheckedBinary(func(unitName string, d types.Duration) (types.Duration, error) {
			unit, length := types.LookupTimeUnit(unitName)
			if length == (types.Duration{}) || unit == "week" {
				return d, newUnitError(unit, types.Interval)
			}
			return d.Truncate(length), nil
		}))
	for _, arguments := range []string{"", "int4", "int4, int4", "int4, int4, int4", "int4, int4, int4, int4",
		"int4, int4, int4, int4, int4",
		"int4, int4, int4, int4, int4, int4", "int4, int4, int4, int4, int4, int4, float8"} {
		Define("make_interval("+arguments+") interval", makeInterval)
	}
}

// NamedParameters lists the parameter names of the functions that accept "name => value". Every
// omitted argument of such a function is the integer 0.
var NamedParameters = map[string][]string{
	"make_interval": {"years", "months", "weeks", "days", "hours", "mins", "secs"},
}

func makeInterval(_ *Context, arguments []Value) (Value, error) {
	get := func(index int) int64 { return getOptional(arguments, index, types.NewInt(0)).Int() }
	seconds, secondsFit := roundToInt64(
		getOptional(arguments, 6, types.NewFloat(0)).Float() * types.MicrosecondsPerSecond)
	microseconds, fits := types.AddInt64(get(4)*types.MicrosecondsPerHour+get(5)*types.MicrosecondsPerMinute, seconds)
	return types.CheckInterval(12*get(0)+get(1), 7*get(2)+get(3), microseconds, secondsFit && fits)
}

func addIntervals(a, b types.Duration) (Value, error) {
	microseconds, fits := types.AddInt64(a.Microseconds, b.Microseconds)
	return types.CheckInterval(int64(a.Months)+int64(b.Months), int64(a.Days)+int64(b.Days), microseconds, fits)
}

func subtractIntervals(a, b types.Duration) (Value, error) {
	microseconds, fits := types.SubtractInt64(a.Microseconds, b.Microseconds)
	return types.CheckInterval(int64(a.Months)-int64(b.Months), int64(a.Days)-int64(b.Days), microseconds, fits)
}

func negateInterval(d types.Duration) (Value, error) { return subtractIntervals(types.Duration{}, d) }

func divideInterval(d types.Duration, divisor float64) (Value, error) {
	if divisor == 0 {
		return types.Null, types.NewDivisionByZeroError()
	}
	return scaleInterval(d, func(part float64) float64 { return part / divisor })
}

// scaleInterval applies scale to each part. Fractional months spill into days, and fractional days
// into time, each rounded to six decimals as PostgreSQL does.
func scaleInterval(d types.Duration, scale func(float64) float64) (Value, error) {
	roundToSixDecimals := func(x float64) float64 { return math.RoundToEven(x*1e6) / 1e6 }
	months, monthFraction := math.Modf(scale(float64(d.Months)))
	days, dayFraction := math.Modf(scale(float64(d.Days)))
	spilledDays, spilledFraction := math.Modf(roundToSixDecimals(monthFraction * types.DaysPerMonth))
	seconds := roundToSixDecimals((dayFraction + spilledFraction) * types.SecondsPerDay)
	carriedDays := math.Trunc(seconds / types.SecondsPerDay)
	microseconds, fits := roundToInt64(scale(float64(d.Microseconds)) +
		(seconds-carriedDays*types.SecondsPerDay)*types.MicrosecondsPerSecond)
	return types.CheckInterval(int64(months), int64(days+spilledDays+carriedDays), microseconds,
		fits && math.Abs(months)+math.Abs(days) < 1e18)
}

// carryUnits moves whole multiples of ratio from small into large, and gives both the same sign.
func carryUnits(large, small, ratio int64) (int64, int64) {
	switch large, small = large+small/ratio, small%ratio; {
	case large > 0 && small < 0:
		return large - 1, small + ratio
	case large < 0 && small > 0:
		return large + 1, small - ratio
	}
	return large, small
}

func newJustifyFunction(justifyHours, justifyDays bool) EvalFunc {
	return adaptCheckedUnary(func(d types.Duration) (Value, error) {
		months, days, microseconds := int64(d.Months), int64(d.Days), d.Microseconds
		if justifyDays {
			months, days = 0, days+months*types.DaysPerMonth
		}
		if justifyHours {
			days, microseconds = carryUnits(days, microseconds, types.MicrosecondsPerDay)
		}
		if justifyDays {
			months, days = carryUnits(months, days, types.DaysPerMonth)
		}
		return types.CheckInterval(months, days, microseconds, true)
	})
}
