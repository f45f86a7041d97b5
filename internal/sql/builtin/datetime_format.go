package builtin

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// formatFields is the argument of to_char. The fields of an interval may be negative or exceed their range.
type formatFields struct {
	isInterval bool
	// civil is unset for an interval.
	civil                       time.Time
	zoneName                    string
	year, month, day, dayOfYear int
	microseconds                int64
}

func newFormatFields(c *Context, t types.Type, v Value) formatFields {
	if t.Is(types.Interval) {
		d := v.Interval()
		months, days := int(d.Months), int(d.Days)
		return formatFields{isInterval: true, year: months / 12, month: months % 12, day: days,
			dayOfYear: months*types.DaysPerMonth + days, microseconds: d.Microseconds}
	}
	civil, _ := types.ToCivilTime(&c.Env, t, v)
	fields := formatFields{civil: civil, year: civil.Year(), month: int(civil.Month()), day: civil.Day(),
		dayOfYear: civil.YearDay(), microseconds: getTimeOfDay(civil)}
	if t.Is(types.TimestampTZ) {
		fields.zoneName, _ = civil.Zone()
	}
	return fields
}

func formatDateTime(c *Context, t types.Type, v Value, template string) (Value, error) {
	items, err := c.parseTemplate(template)
	if err != nil || template == "" || !t.Is(types.Interval) && !v.IsFiniteTimestamp() {
		return types.Null, err
	}
	fields := newFormatFields(c, t, v)
	var result strings.Builder
	for _, item := range items {
		if fields.isInterval {
			if err := checkIntervalPattern(item); err != nil {
				return types.Null, err
			}
		}
		result.WriteString(fields.formatItem(item))
	}
	return types.NewString(result.String()), nil
}

var (
	calendarPatterns = strings.Fields("MONTH MON DAY DY D ID AD BC A.D. B.C. TZ TZH TZM OF")
	// PostgreSQL computes these as if the interval were a date.
	dayNumberPatterns = strings.Fields("IYYY IYY IY I IW IDDD J")
)

func checkIntervalPattern(item templateItem) error {
	if slices.Contains(calendarPatterns, item.keyword) {
		return pgerror.New(pgerrcode.InvalidDatetimeFormat, "invalid format specification for an interval value")
	}
	if slices.Contains(dayNumberPatterns, item.keyword) {
		return pgerror.Unsupported("format pattern %s for an interval", item.text)
	}
	return nil
}

func (f *formatFields) formatItem(item templateItem) string {
	switch item.keyword {
	case "":
		return item.text
	case "FX":
		return ""
	case "TZ", "TZH", "TZM", "OF":
		return f.formatZone(item)
	case "Y,YYY":
		year := f.getDisplayYear(f.year)
		return fmt.Sprintf("%d,%03d%s", year/1000, year%1000, item.formatOrdinalSuffix(year))
	}
	if templateNames[item.keyword] != nil {
		return f.formatName(item)
	}
	if item.keyword == "Q" && f.month == 0 {
		return ""
	}
	return f.formatNumber(item)
}

func (f *formatFields) formatZone(item templateItem) string {
	_, offset := f.civil.Zone()
	sign, minutes := '+', offset/60
	if offset < 0 {
		sign, minutes = '-', -minutes
	}
	switch {
	case item.text == "TZ":
		return f.zoneName
	case item.text == "tz":
		return strings.ToLower(f.zoneName)
	case item.keyword == "TZM":
		return fmt.Sprintf("%02d", minutes%60)
	case item.keyword == "TZH":
		return fmt.Sprintf("%c%02d", sign, minutes/60)
	}
	text := fmt.Sprintf("%c%0*d:%02d", sign, item.getPaddedWidth(2), minutes/60, minutes%60)
	return strings.TrimSuffix(text, ":00")
}

func (item templateItem) getPaddedWidth(width int) int {
	if item.isFillMode {
		return 0
	}
	return width
}

func (f *formatFields) formatName(item templateItem) string {
	index, width := 0, 0
	switch item.keyword {
	case "MONTH", "MON":
		index = f.month - 1
	case "DAY", "DY":
		index = int(f.civil.Weekday())
	case "RM":
		months := 12*f.year + f.month
		if f.isInterval && months == 0 {
			return ""
		}
		index, width = (f.month+11)%12, len("VIII")
		if f.isInterval && months < 0 {
			index = (f.month + 12) % 12
		}
	case "AM", "PM", "A.M.", "P.M.":
		index = int(max(0, f.microseconds%types.MicrosecondsPerDay/(12*types.MicrosecondsPerHour)))
	default:
		if f.year <= 0 {
			index = 1
		}
	}
	if (item.keyword == "MONTH" || item.keyword == "DAY") && !item.isTranslated {
		width = len("September")
	}
	return fmt.Sprintf("%-*s", item.getPaddedWidth(width), matchCase(templateNames[item.keyword][index], item.text))
}

// matchCase converts a capitalized word to the case of model.
func matchCase(word, model string) string {
	switch model {
	case strings.ToUpper(model):
		return strings.ToUpper(word)
	case strings.ToLower(model):
		return strings.ToLower(word)
	}
	return word
}

func (item templateItem) isFraction() bool {
	return item.keyword == "MS" || item.keyword == "US" || strings.HasPrefix(item.keyword, "FF")
}

func (f *formatFields) formatNumber(item templateItem) string {
	digitCount := templateWidths[item.keyword]
	number, width := f.getNumber(item.keyword), digitCount
	if number < 0 || strings.HasPrefix(item.keyword, "HH") && f.getNumber("HH24") < 0 { // -12 hours print as 012.
		width++
	}
	switch item.keyword {
	case "YYY", "YY", "Y", "IYY", "IY", "I":
		number %= int(math.Pow10(digitCount))
	case "DD", "DDD", "WW":
		width = digitCount // The sign takes the position of a digit.
	}
	if item.isFraction() {
		number, width = int(f.microseconds%types.MicrosecondsPerSecond)/int(math.Pow10(6-digitCount)), digitCount
	} else if item.isFillMode || digitCount == 1 || strings.HasPrefix(item.keyword, "SSSS") {
		width = 0
	}
	return fmt.Sprintf("%0*d%s", width, number, item.formatOrdinalSuffix(number))
}

func (item templateItem) formatOrdinalSuffix(number int) string {
	number = max(number, -number)
	if item.ordinalSuffix == "" || number%10 > 3 || number%100/10 == 1 {
		return item.ordinalSuffix
	}
	return matchCase([...]string{"Th", "St", "Nd", "Rd"}[number%10], item.ordinalSuffix)
}

// getDisplayYear returns the number of an astronomical year within its era.
func (f *formatFields) getDisplayYear(year int) int {
	if f.isInterval {
		return year
	}
	return max(year, 1-year)
}

// getNumber returns 0 for a fraction of a second.
func (f *formatFields) getNumber(keyword string) int {
	seconds := int(f.microseconds / types.MicrosecondsPerSecond)
	switch keyword {
	case "HH24":
		return seconds / 3600
	case "HH12", "HH":
		if hour := seconds / 3600 % 12; hour != 0 {
			return hour
		}
		return 12
	case "MI":
		return seconds / 60 % 60
	case "SS":
		return seconds % 60
	case "SSSS", "SSSSS":
		return seconds
	case "YYYY", "YYY", "YY", "Y":
		return f.getDisplayYear(f.year)
	case "IYYY", "IYY", "IY", "I":
		year, _ := f.civil.ISOWeek()
		return f.getDisplayYear(year)
	case "CC":
		if f.isInterval {
			return f.year / 100
		}
		return getEraOrdinal(f.year, 100)
	case "Q":
		return (f.month-1)/3 + 1
	case "MM":
		return f.month
	case "WW":
		return (f.dayOfYear-1)/7 + 1
	case "W":
		return (f.day-1)/7 + 1
	case "DDD":
		return f.dayOfYear
	case "DD":
		return f.day
	case "D":
		return int(f.civil.Weekday()) + 1
	case "ID":
		return getISOWeekday(f.civil)
	case "IW":
		return calendarFields["week"](f.civil)
	case "IDDD":
		return 7*(f.getNumber("IW")-1) + getISOWeekday(f.civil)
	case "J":
		return calendarFields["julian"](f.civil)
	}
	return 0
}
