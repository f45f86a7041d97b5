package builtin

import (
	"cmp"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// expandPartialYear returns the year nearest to 2020 that ends in up to three given digits.
func expandPartialYear(year int) int {
	switch {
	case year < 100:
		return types.ExpandShortYear(year)
	case year < 520:
		return 2000 + year
	}
	return 1000 + year
}

// computeYear returns the astronomical year, in which 0 is 1 BC.
func (s *templateScanner) computeYear() int {
	year, century := s.fields[yearField], s.fields[centuryField]
	sign := 1 - 2*s.fields[eraField]
	if century != 0 && (year == 0 || s.yearWidth <= 2) {
		if century < 0 {
			sign, century = -sign, -century
		}
		switch {
		case year%100 != 0:
			year = (century-1)*100 + year%100
		case year == 0 && sign > 0:
			year = (century-1)*100 + 1
		default:
			year = century * 100
		}
	}
	year *= sign
	if year < 0 {
		year++
	}
	return year
}

// getISOWeekDate returns the day that is dayCount days after the Monday of an ISO week.
func getISOWeekDate(year, week, dayCount int) time.Time {
	fourth := time.Date(year, time.January, 4, 0, 0, 0, 0, time.UTC) // It is always in week 1.
	return fourth.AddDate(0, 0, 1-getISOWeekday(fourth)+7*(week-1)+dayCount)
}

// partialDate is a date whose month and day may be 0 for absent.
type partialDate struct {
	year, month, day int
	hasYear          bool
}

func newPartialDate(date time.Time) partialDate {
	return partialDate{date.Year(), int(date.Month()), date.Day(), true}
}

// combineDateFields lets each more specific field override the others.
func (s *templateScanner) combineDateFields() partialDate {
	fields := &s.fields
	date := partialDate{year: s.computeYear(), hasYear: fields[yearField] != 0 || fields[centuryField] != 0}
	if fields[julianDayField] != 0 {
		date = newPartialDate(types.ConvertJulianDay(fields[julianDayField]))
	}
	dayOfYear, week := fields[dayOfYearField], fields[weekOfYearField]
	if week != 0 && s.calendar == isoWeekCalendar {
		const sunday, monday = 1, 2
		weekday := cmp.Or(fields[weekdayField], monday)
		if weekday <= sunday {
			weekday = sunday + 7
		}
		date = newPartialDate(getISOWeekDate(date.year, week, weekday-monday))
	} else if week != 0 {
		dayOfYear = 7*week - 6
	}
	date.month, date.day = cmp.Or(fields[monthField], date.month), cmp.Or(fields[dayField], date.day)
	if fields[weekOfMonthField] != 0 {
		date.day = 7*fields[weekOfMonthField] - 6
	}
	if dayOfYear != 0 && (date.month <= 1 || date.day <= 1) {
		return s.applyDayOfYear(date, dayOfYear)
	}
	return date
}

func (s *templateScanner) applyDayOfYear(date partialDate, dayOfYear int) partialDate {
	if date.year == 0 && s.fields[eraField] == 0 {
		raiseFormatError("cannot calculate day of year without year information")
	}
	if s.calendar == isoWeekCalendar {
		return newPartialDate(getISOWeekDate(date.year, 1, dayOfYear-1))
	}
	derived := newPartialDate(time.Date(date.year, time.January, dayOfYear, 0, 0, 0, 0, time.UTC))
	if derived.year > date.year { // The surplus days form a month 13, which an explicit month overrides.
		yearLength := time.Date(date.year, time.December, 31, 0, 0, 0, 0, time.UTC).YearDay()
		derived = partialDate{year: date.year, month: 13, day: dayOfYear - yearLength}
	}
	s.requireRange(derived.year, date.year, date.year)
	if date.month <= 1 {
		date.month = derived.month
	}
	if date.day <= 1 {
		date.day = derived.day
	}
	return date
}

func (s *templateScanner) buildDate() time.Time {
	fields := s.combineDateFields()
	month, day := cmp.Or(fields.month, 1), cmp.Or(fields.day, 1)
	s.requireRange(month, 1, 12)
	s.requireRange(day, 1, 31)
	if fields.hasYear {
		s.requireRange(day, 1, countDaysInMonth(fields.year, time.Month(month)))
	}
	return time.Date(fields.year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
}

func (s *templateScanner) computeHour() int {
	hour := cmp.Or(s.fields[hourField], s.fields[secondOfDayField]/3600)
	if !s.hasTwelveHourClock {
		return hour
	}
	if hour < 1 || hour > 12 {
		raiseFormatError(`hour "%d" is invalid for the 12-hour clock`, hour)
	}
	return hour%12 + 12*s.fields[meridiemField]
}

func (s *templateScanner) buildTimeOfDay(hour int) time.Duration {
	fields, secondOfDay := &s.fields, s.fields[secondOfDayField]
	minute := cmp.Or(fields[minuteField], secondOfDay/60%60)
	second := cmp.Or(fields[secondField], secondOfDay%60)
	microsecond := 1000*fields[millisecondField] + fields[microsecondField]
	s.requireRange(hour, 0, 23)
	s.requireRange(minute, 0, 59)
	s.requireRange(second, 0, 59)
	s.requireRange(microsecond, 0, types.MicrosecondsPerSecond-1)
	return time.Duration(3600*hour+60*minute+second)*time.Second + time.Duration(microsecond)*time.Microsecond
}

func (s *templateScanner) buildValue(c *Context, t types.Type) Value {
	hour := s.computeHour()
	date := s.buildDate()
	timeOfDay := s.buildTimeOfDay(hour)
	location := c.GetLocation()
	if s.zoneSign != 0 {
		hour, minute := s.fields[zoneHourField], s.fields[zoneMinuteField]
		if uint(hour) > types.MaxOffsetHours || uint(minute) >= 60 {
			pgerror.Raise(types.NewZoneOverflowError(s.text))
		}
		location = time.FixedZone("", s.zoneSign*(3600*hour+60*minute))
	}
	if t.Is(types.Date) {
		return pgerror.Must(types.FromCivilTime(t, date))
	}
	instant := pgerror.Must(types.FromCivilTime(t, types.InterpretInZone(date.Add(timeOfDay), location)))
	if s.precision == 0 {
		return instant
	}
	t.Modifier = int32(s.precision)
	return pgerror.Must(types.ApplyModifier(t, instant, true))
}
