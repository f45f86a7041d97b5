package builtin

import (
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineCurrentTime()
	defineDateArithmetic()
	defineTimestampFunctions(types.Timestamp)
	defineTimestampFunctions(types.TimestampTZ)
	defineTimeConstructors()
	for from, to := range map[types.Type]types.Type{
		types.Timestamp: types.TimestampTZ, types.TimestampTZ: types.Timestamp,
	} {
		defineBinary("timezone(text, "+from.Name()+") "+to.Name(), func(_ *Context, zone, v Value) (Value, error) {
			if !v.IsFiniteTimestamp() {
				return v, nil
			}
			location, err := types.LookupZone(zone.Text())
			if err != nil {
				return types.Null, err
			}
			return convertDateTime(&types.Env{Location: location}, from, to, v)
		})
		defineBinary("timezone(interval, "+from.Name()+") "+to.Name(), func(_ *Context, zone, v Value) (Value, error) {
			offset := zone.Interval()
			if v.IsFiniteTimestamp() && (offset.Months != 0 || offset.Days != 0) {
				return types.Null, newParameterError("interval time zone must not include months or days")
			}
			return convertDateTime(&types.Env{
				Location: time.FixedZone("", int(offset.Microseconds/types.MicrosecondsPerSecond)),
			}, from, to, v)
		})
	}
}

func defineCurrentTime() {
	for names, t := range map[string]types.Type{
		"now transaction_timestamp current_timestamp": types.TimestampTZ, "localtimestamp": types.Timestamp,
		"current_date": types.Date, "localtime": types.Time,
	} {
		Define(names+"() "+t.Name()+" stable", func(c *Context, _ []Value) (Value, error) {
			return types.FromCivilTime(t, c.GetNow())
		})
	}
	Define("statement_timestamp() timestamptz stable", func(c *Context, _ []Value) (Value, error) {
		return types.NewTimestamp(c.StatementTime), nil
	})
	Define("clock_timestamp() timestamptz volatile only_varies", func(*Context, []Value) (Value, error) {
		return types.NewTimestamp(time.Now()), nil
	})
}

// defineAddition defines left + right in both argument orders.
func defineAddition(left, right, result string, add BinaryFunc) {
	defineOperator(fmt.Sprintf("+(%s, %s) %s", left, right, result), add)
	defineOperator(fmt.Sprintf("+(%s, %s) %s", right, left, result), swapArguments(add))
}

// defineIntervalShift defines left + interval, interval + left and left - interval.
func defineIntervalShift(left, result string, add BinaryFunc) {
	defineAddition(left, "interval", result, add)
	defineOperator("-("+left+", interval) "+result, func(c *Context, v, interval Value) (Value, error) {
		negated, err := negateInterval(interval.Interval())
		if err != nil {
			return types.Null, err
		}
		return add(c, v, negated)
	})
}

func defineDateArithmetic() {
	addDays := func(date Value, days int64) (Value, error) {
		if !date.IsFiniteDate() {
			return date, nil
		}
		return types.CheckDate(date.Int() + days)
	}
	defineAddition("date", "int4", "date", adaptCheckedBinary(addDays))
	defineOperator("-(date, int4) date", func(_ *Context, date, days Value) (Value, error) {
		return addDays(date, -days.Int())
	})
	defineOperator("-(date, date) int4", func(_ *Context, a, b Value) (Value, error) {
		if !a.IsFiniteDate() || !b.IsFiniteDate() {
			return types.Null, pgerror.New(pgerrcode.DatetimeFieldOverflow, "cannot subtract infinite dates")
		}
		return types.NewInt(a.Int() - b.Int()), nil
	})
	addToTimestamp := newTimestampAddition(types.Timestamp)
	addToDate := func(c *Context, date, interval Value) (Value, error) {
		timestamp, err := convertDateTime(nil, types.Date, types.Timestamp, date)
		if err != nil {
			return types.Null, err
		}
		return addToTimestamp(c, timestamp, interval)
	}
	defineIntervalShift("date", "timestamp", addToDate)
	defineAddition("date", "time", "timestamp", func(c *Context, date, clock Value) (Value, error) {
		return addToDate(c, date, types.NewInterval(types.Duration{Microseconds: clock.Int()}))
	})
	defineIntervalShift("time", "time", adaptBinary(addToTime))
	defineOverlaps(types.Time, adaptBinary(addToTime))
	defineOperator("-(time, time) interval",
		adaptBinary(func(a, b int64) types.Duration { return types.Duration{Microseconds: a - b} }))
	Define("isfinite(date) bool", adaptUnary(Value.IsFiniteDate))
}

func addToTime(clock int64, d types.Duration) int64 {
	_, sum := types.DivideFloor(clock+d.Microseconds%types.MicrosecondsPerDay, types.MicrosecondsPerDay)
	return sum
}

func defineTimestampFunctions(t types.Type) {
	volatility := getZoneVolatility(t)
	expand := func(signature string) string { return expandSignature(signature, t.Name())[0] }
	defineIntervalShift(t.Name(), t.Name()+volatility, newTimestampAddition(t))
	defineOperator(expand("-(T, T) interval"), func(_ *Context, a, b Value) (Value, error) {
		difference, fits := types.SubtractInt64(a.Int(), b.Int())
		return types.CheckInterval(0, difference/types.MicrosecondsPerDay, difference%types.MicrosecondsPerDay,
			fits && a.IsFiniteTimestamp() && b.IsFiniteTimestamp())
	})
	Define(expand("isfinite(T) bool"), adaptUnary(Value.IsFiniteTimestamp))
	defineBinary(expand("age(T, T) interval")+volatility, func(c *Context, a, b Value) (Value, error) {
		return computeAge(&c.Env, t, a, b)
	})
	Define(expand("age(T) interval stable"), func(c *Context, arguments []Value) (Value, error) {
		today, err := types.ParseText(&c.Env, t, "today")
		if err != nil {
			return types.Null, err
		}
		return computeAge(&c.Env, t, today, arguments[0])
	})
	defineBinary(expand("date_trunc(text, T) T")+volatility, func(c *Context, unit, v Value) (Value, error) {
		return truncateTimestamp(&c.Env, t, unit.Text(), v)
	})
	Define(expand("date_bin(interval, T, T) T"), binTimestamp)
	defineOverlaps(t, newTimestampAddition(t))
}

func countDaysInMonth(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// newTimestampAddition adds months, then days, on the calendar of t's zone, then elapsed time.
func newTimestampAddition(t types.Type) BinaryFunc {
	return func(c *Context, v, interval Value) (_ Value, err error) {
		if !v.IsFiniteTimestamp() {
			return v, nil
		}
		d := interval.Interval()
		for _, step := range [...]types.Duration{{Months: d.Months}, {Days: d.Days}} {
			if step == (types.Duration{}) {
				continue
			}
			civil, _ := types.ToCivilTime(&c.Env, t, v)
			year, month, day := civil.Date()
			excessDays := max(0, day-countDaysInMonth(year, month+time.Month(step.Months)))
			shifted := types.StripZone(civil).AddDate(0, int(step.Months), int(step.Days)-excessDays)
			if v, err = types.FromCivilTime(t, types.InterpretInZone(shifted, civil.Location())); err != nil {
				return types.Null, err
			}
		}
		return types.CheckTimestamp(types.AddInt64(v.Int(), d.Microseconds))
	}
}

func getTimeOfDay(civil time.Time) int64 {
	clock, _ := types.FromCivilTime(types.Time, civil) // Every time of day is in range.
	return clock.Int()
}

// computeAge subtracts field by field, borrowing the length of the earlier timestamp's month.
func computeAge(env *types.Env, t types.Type, a, b Value) (Value, error) {
	sign := int64(1)
	if a.Int() < b.Int() {
		a, b, sign = b, a, -1
	}
	later, isLaterFinite := types.ToCivilTime(env, t, a)
	earlier, isEarlierFinite := types.ToCivilTime(env, t, b)
	borrowedDays, microseconds := types.DivideFloor(getTimeOfDay(later)-getTimeOfDay(earlier), types.MicrosecondsPerDay)
	borrowedMonths, days := types.DivideFloor(int64(later.Day()-earlier.Day())+borrowedDays,
		int64(countDaysInMonth(earlier.Year(), earlier.Month())))
	if borrowedMonths > 0 {
		borrowedMonths, days = 0, int64(later.Day()-earlier.Day())+borrowedDays
	}
	months := int64(12*(later.Year()-earlier.Year())) + int64(later.Month()-earlier.Month()) + borrowedMonths
	return types.CheckInterval(sign*months, sign*days, sign*microseconds, isLaterFinite && isEarlierFinite)
}

func truncateTimestamp(env *types.Env, t types.Type, unitName string, v Value) (Value, error) {
	unit, length := types.LookupTimeUnit(unitName)
	civil, isFinite := types.ToCivilTime(env, t, v)
	switch {
	case !isFinite:
		return v, nil
	case length == types.Duration{}:
		return types.Null, newUnitError(unit, t)
	case length.Microseconds != 0:
		return types.NewInt(v.Int() - getTimeOfDay(civil)%length.Microseconds), nil
	}
	year, month, day := civil.Date()
	if unit == "week" {
		day -= getISOWeekday(civil) - 1
	} else if length.Months != 0 {
		elapsed := int64(12*year) + int64(month-1)
		if unit == "century" || unit == "millennium" {
			elapsed -= 12 // They start with the year 1.
		}
		_, excess := types.DivideFloor(elapsed, int64(length.Months))
		month, day = month-time.Month(excess), 1
	}
	return types.FromCivilTime(t,
		types.InterpretInZone(time.Date(year, month, day, 0, 0, 0, 0, time.UTC), civil.Location()))
}

func binTimestamp(_ *Context, arguments []Value) (Value, error) {
	stride, v, origin := arguments[0].Interval(), arguments[1], arguments[2]
	width, widthFits := types.MultiplyInt64(int64(stride.Days), types.MicrosecondsPerDay)
	width, sumFits := types.AddInt64(width, stride.Microseconds)
	switch {
	case !v.IsFiniteTimestamp():
		return v, nil
	case !origin.IsFiniteTimestamp():
		return types.Null, pgerror.New(pgerrcode.DatetimeFieldOverflow, "origin out of range")
	case stride.Months != 0:
		return types.Null, pgerror.Unsupported("binning timestamps into intervals that contain months or years")
	case width <= 0 || !widthFits || !sumFits:
		return types.Null, pgerror.New(pgerrcode.DatetimeFieldOverflow, "stride must be greater than zero")
	}
	elapsed, fits := types.SubtractInt64(v.Int(), origin.Int())
	_, excess := types.DivideFloor(elapsed, width)
	return types.CheckTimestamp(v.Int()-excess, fits)
}

// defineOverlaps defines OVERLAPS for periods of t, each of which has an end or a length.
func defineOverlaps(t types.Type, addInterval BinaryFunc) {
	interval := types.Interval
	for _, ends := range [][2]types.Type{{t, t}, {t, interval}, {interval, t}, {interval, interval}} {
		signature := fmt.Sprintf("overlaps(%s, %s, %[1]s, %[3]s) bool nonstrict",
			t.Name(), ends[0].Name(), ends[1].Name())
		if ends != [2]types.Type{t, t} {
			signature += getZoneVolatility(t)
		}
		Define(signature, func(c *Context, arguments []Value) (_ Value, err error) {
			endpoints := [4]Value(arguments)
			for period, endType := range ends {
				start, end := endpoints[2*period], &endpoints[2*period+1]
				switch {
				case endType == t || end.IsNull():
				case start.IsNull():
					*end = types.Null
				default:
					*end, err = addInterval(c, start, *end)
				}
				if err != nil {
					return types.Null, err
				}
			}
			return checkOverlap(endpoints[:]), nil
		})
	}
}

// checkOverlap implements OVERLAPS on half-open periods. A NULL endpoint is an unknown end.
func checkOverlap(arguments []Value) Value {
	sortPair := func(a, b Value) [2]Value {
		if types.Compare(a, b) > 0 {
			return [2]Value{b, a}
		}
		return [2]Value{a, b}
	}
	first, second := sortPair(arguments[0], arguments[1]), sortPair(arguments[2], arguments[3])
	order := types.Compare(first[0], second[0])
	if order > 0 {
		first, second = second, first
	}
	if order != 0 && !first[1].IsNull() && types.Compare(second[0], first[1]) < 0 {
		return types.True
	}
	return nullUnless(countNulls(arguments) == 0, types.NewBool(order == 0))
}

func defineTimeConstructors() {
	Define("make_time(int4, int4, float8) time", func(_ *Context, arguments []Value) (Value, error) {
		return makeTime(arguments)
	})
	for signature, t := range map[string]types.Type{
		"make_date(int4, int4, int4) date":                                                types.Date,
		"make_timestamp(int4, int4, int4, int4, int4, float8) timestamp":                  types.Timestamp,
		"make_timestamptz(int4, int4, int4, int4, int4, float8) timestamptz stable":       types.TimestampTZ,
		"make_timestamptz(int4, int4, int4, int4, int4, float8, text) timestamptz stable": types.TimestampTZ,
	} {
		Define(signature, func(c *Context, arguments []Value) (Value, error) { return makeTimestamp(c, t, arguments) })
	}
	Define("to_timestamp(float8) timestamptz", adaptCheckedUnary(func(seconds float64) (Value, error) {
		if isInfinite(seconds) {
			return types.NewInfiniteTime(types.TimestampTZ, getFloatSign(seconds, 0)), nil
		}
		return types.CheckTimestamp(roundToInt64((seconds - types.EpochUnixSeconds) * types.MicrosecondsPerSecond))
	}))
	Define("date_trunc(text, timestamptz, text) timestamptz", func(_ *Context, arguments []Value) (Value, error) {
		if !arguments[1].IsFiniteTimestamp() {
			return arguments[1], nil
		}
		location, err := types.LookupCivilZone(arguments[2].Text())
		if err != nil {
			return types.Null, err
		}
		return truncateTimestamp(&types.Env{Location: location}, types.TimestampTZ, arguments[0].Text(), arguments[1])
	})
}

func makeTime(fields []Value) (Value, error) {
	hour, minute, second := fields[0].Int(), fields[1].Int(), fields[2].Float()
	microseconds, fits := roundToInt64(second * types.MicrosecondsPerSecond)
	isSecondValid := fits && uint64(microseconds) <= types.MicrosecondsPerMinute
	microseconds += hour*types.MicrosecondsPerHour + minute*types.MicrosecondsPerMinute
	if hour < 0 || uint64(minute) > 59 || !isSecondValid || microseconds > types.MicrosecondsPerDay {
		return types.Null, types.NewFieldOverflowError(fmt.Sprintf("%d:%02d:%02g", hour, minute, second))
	}
	return types.NewInt(microseconds), nil
}

// makeTimestamp takes year, month and day, optionally hour, minute and second, and optionally a zone.
func makeTimestamp(c *Context, t types.Type, fields []Value) (clock Value, err error) {
	year, month, day := int(fields[0].Int()), fields[1].Int(), int(fields[2].Int())
	astronomicalYear := year
	if year < 0 {
		astronomicalYear++
	}
	date, ok := types.MakeDate(astronomicalYear, time.Month(month), day)
	const firstYear = -4714
	if !ok || year == 0 || year < firstYear {
		return types.Null, types.NewFieldOverflowError(fmt.Sprintf("%d-%02d-%02d", year, month, day))
	}
	if len(fields) > 3 {
		clock, err = makeTime(fields[3:])
	}
	location := c.GetLocationFor(t)
	if len(fields) > 6 && err == nil {
		location, err = types.LookupZoneOrOffset(fields[6].Text())
	}
	if err != nil {
		return types.Null, err
	}
	return types.FromCivilTime(t,
		types.InterpretInZone(date.Add(time.Duration(clock.Int())*time.Microsecond), location))
}
