package builtin

import (
	"cmp"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// scanField is a field that to_date and to_timestamp read. As in PostgreSQL, 0 counts as absent.
type scanField uint8

const (
	ignoredField scanField = iota
	eraField
	centuryField
	yearField
	monthField
	weekOfYearField
	weekOfMonthField
	dayOfYearField
	dayField
	// weekdayField is 1 for Sunday.
	weekdayField
	julianDayField
	meridiemField
	hourField
	minuteField
	secondField
	secondOfDayField
	millisecondField
	microsecondField
	zoneHourField
	zoneMinuteField
	scanFieldCount
)

// calendar is a convention of numbering days. One template may use only one.
type calendar uint8

const (
	anyCalendar calendar = iota
	gregorianCalendar
	isoWeekCalendar
)

type scanPattern struct {
	field    scanField
	calendar calendar
}

var scanPatterns = indexScanPatterns(map[string]scanPattern{
	"AD BC A.D. B.C.": {field: eraField}, "CC": {field: centuryField}, "J": {field: julianDayField},
	"DAY DY": {field: weekdayField}, "AM PM A.M. P.M.": {field: meridiemField}, "HH HH12 HH24": {field: hourField},
	"MI": {field: minuteField}, "SS": {field: secondField}, "SSSS SSSSS": {field: secondOfDayField},
	"MS": {field: millisecondField}, "US FF1 FF2 FF3 FF4 FF5 FF6": {field: microsecondField},
	"TZH": {field: zoneHourField}, "TZM": {field: zoneMinuteField},

	"Y,YYY YYYY YYY YY Y": {yearField, gregorianCalendar}, "MONTH MON MM RM": {monthField, gregorianCalendar},
	"WW": {weekOfYearField, gregorianCalendar}, "W": {weekOfMonthField, gregorianCalendar},
	"DDD": {dayOfYearField, gregorianCalendar}, "DD": {dayField, gregorianCalendar},
	"D": {weekdayField, gregorianCalendar},

	"IYYY IYY IY I": {yearField, isoWeekCalendar}, "IW": {weekOfYearField, isoWeekCalendar},
	"IDDD": {dayOfYearField, isoWeekCalendar}, "ID": {weekdayField, isoWeekCalendar},
})

func indexScanPatterns(groups map[string]scanPattern) map[string]scanPattern {
	patterns := map[string]scanPattern{}
	for keywords, pattern := range groups {
		for keyword := range strings.FieldsSeq(keywords) {
			patterns[keyword] = pattern
		}
	}
	return patterns
}

// templateScanner reads the input of to_date and to_timestamp. It reports errors by pgerror.Raise.
type templateScanner struct {
	text, rest string
	// item is the current pattern. isDelimited is set if its number may have any length.
	item        templateItem
	isDelimited bool
	// surplusSpaceCount counts the spaces skipped since the last field for which the template had no literal yet.
	surplusSpaceCount int
	// isExact is set by FX, after which each literal of the template consumes one character.
	isExact bool

	fields   [scanFieldCount]int
	calendar calendar
	// yearWidth and precision are the digit counts of the year pattern and of an FF pattern.
	yearWidth, precision int
	hasTwelveHourClock   bool
	// zoneSign is 0 without an offset.
	zoneSign int
}

func scanDateTime(c *Context, t types.Type, text, template string) (result Value, err error) {
	items, err := c.parseTemplate(template)
	if err != nil {
		return types.Null, err
	}
	err = pgerror.Catch(func() {
		s := templateScanner{text: text, rest: text}
		s.scanItems(items)
		result = s.buildValue(c, t)
	})
	return result, err
}

func raiseFormatError(format string, arguments ...any) {
	pgerror.Raise(pgerror.New(pgerrcode.InvalidDatetimeFormat, format, arguments...))
}

func (s *templateScanner) raiseInvalidValue() {
	raiseFormatError(`invalid value "%.10s" for "%s"`, s.rest, s.item.text)
}

func (s *templateScanner) requireRange(number, minimum, maximum int) {
	if number < minimum || number > maximum {
		pgerror.Raise(types.NewFieldOverflowError(s.text))
	}
}

func (item templateItem) startsWithDigit() bool {
	return templateWidths[item.keyword] != 0 || item.text[0] >= '0' && item.text[0] <= '9'
}

func (s *templateScanner) scanItems(items []templateItem) {
	for i := 0; i < len(items) && s.rest != ""; i++ {
		item := items[i]
		s.isExact = s.isExact || item.keyword == "FX"
		if !s.isExact && (i == 0 || item.keyword != "") {
			s.surplusSpaceCount += s.skipSpaces()
		}
		if item.keyword == "" {
			s.skipLiteral(item)
			continue
		}
		precedesDigit := i+1 < len(items) && items[i+1].startsWithDigit()
		s.item, s.isDelimited = item, item.isFillMode || item.ordinalSuffix != "" || !precedesDigit
		s.scanPattern()
		if !s.isExact {
			s.surplusSpaceCount = s.skipSpaces()
		}
	}
}

func (s *templateScanner) skipSpaces() (count int) {
	length := len(s.rest)
	s.rest = strings.TrimLeft(s.rest, templateSpaces)
	return length - len(s.rest)
}

func (s *templateScanner) skipCharacter() {
	_, size := utf8.DecodeRuneInString(s.rest)
	s.rest = s.rest[size:]
}

// skipLiteral ignores which characters the input has, except that a separator never consumes a letter or digit.
func (s *templateScanner) skipLiteral(item templateItem) {
	for range item.text {
		isPresent := s.surplusSpaceCount <= 0
		if item.isSeparator {
			isPresent = startsWithSeparator(s.rest)
		}
		if s.isExact || isPresent {
			s.skipCharacter()
		} else {
			s.surplusSpaceCount--
		}
	}
}

func (s *templateScanner) scanPattern() {
	keyword, pattern := s.item.keyword, scanPatterns[s.item.keyword]
	if pattern.calendar != anyCalendar {
		if s.calendar != anyCalendar && s.calendar != pattern.calendar {
			raiseFormatError("invalid combination of date conventions")
		}
		s.calendar = pattern.calendar
	}
	if pattern.field == meridiemField || keyword == "HH" || keyword == "HH12" {
		s.hasTwelveHourClock = true
	}
	switch {
	case keyword == "FX":
	case keyword == "TZ" || keyword == "OF":
		pgerror.Raise(pgerror.Unsupported("format pattern %s outside to_char", s.item.text))
	case keyword == "TZH":
		s.scanZoneSign()
		hour, _ := s.scanInteger(2)
		s.setField(zoneHourField, hour)
	case keyword == "TZM":
		s.zoneSign = cmp.Or(s.zoneSign, 1)
		s.scanNumber(zoneMinuteField)
	case templateNames[keyword] != nil:
		s.scanName(pattern.field)
	default:
		s.scanNumber(pattern.field)
		for range s.item.ordinalSuffix {
			s.skipCharacter()
		}
	}
}

func (s *templateScanner) setField(field scanField, number int) {
	if field != ignoredField && s.fields[field] != 0 && s.fields[field] != number {
		raiseFormatError(`conflicting values for "%s" field in formatting string`, s.item.text)
	}
	s.fields[field] = number
}

func (s *templateScanner) scanZoneSign() {
	consumed := s.text[:len(s.text)-len(s.rest)]
	// A separator of the template may have consumed the sign in place of a space.
	isNegative := s.surplusSpaceCount > 0 && strings.HasSuffix(consumed, "-")
	if s.rest != "" && strings.Contains("+- ", s.rest[:1]) {
		isNegative = s.rest[0] == '-'
		s.skipCharacter()
	}
	s.zoneSign = 1
	if isNegative {
		s.zoneSign = -1
	}
}

// scanName reads the longest name of the pattern that starts the input.
func (s *templateScanner) scanName(field scanField) {
	index, length := 0, 0
	for i, name := range templateNames[s.item.keyword] {
		if len(name) > length && strings.EqualFold(name, s.rest[:min(len(name), len(s.rest))]) {
			index, length = i, len(name)
		}
	}
	if length == 0 {
		s.raiseInvalidValue()
	}
	s.rest = s.rest[length:]
	if field == monthField {
		index++
	}
	s.setField(field, index)
	if field == weekdayField {
		s.fields[field]++ // PostgreSQL looks for a conflict before it converts a field.
	}
}

// scanInteger reads a number of width characters, or of any length if it is delimited. length includes spaces.
func (s *templateScanner) scanInteger(width int) (number, length int) {
	spaceCount := s.skipSpaces()
	source := s.rest
	if !s.isDelimited {
		if len(source) < width {
			raiseFormatError(`source string too short for "%s" formatting field`, s.item.text)
		}
		source = source[:width]
	}
	parsed, unread, _ := types.CutInteger(source, 64) // Saturates.
	if unread == source || !s.isDelimited && unread != "" {
		s.raiseInvalidValue()
	}
	s.requireRange(int(parsed), math.MinInt32, math.MaxInt32)
	length = len(source) - len(unread)
	s.rest = s.rest[length:]
	return int(parsed), spaceCount + length
}

func (s *templateScanner) scanNumber(field scanField) {
	if s.item.keyword == "Y,YYY" {
		s.scanYearWithComma()
		return
	}
	width := templateWidths[s.item.keyword]
	number, length := s.scanInteger(width)
	s.setField(field, number)
	switch {
	case field == millisecondField:
		s.fields[field] *= int(math.Pow10(max(0, 3-length)))
	case field == microsecondField:
		s.fields[field] *= int(math.Pow10(max(0, 6-length)))
		if s.item.keyword != "US" {
			s.precision = width
		}
	case field == yearField:
		s.yearWidth = width
		if width < 4 && length < 4 {
			s.fields[field] = expandPartialYear(number)
		}
	case s.item.keyword == "ID" && number >= 7:
		s.fields[field] = 1
	case s.item.keyword == "ID":
		s.fields[field]++
	}
}

func (s *templateScanner) scanYearWithComma() {
	s.isDelimited = true
	thousands, _ := s.scanInteger(1)
	rest, hasComma := strings.CutPrefix(s.rest, ",")
	rest = strings.TrimLeft(rest, templateSpaces)
	source := rest[:min(3, len(rest))]
	units, unread, _ := types.CutInteger(source, 32)
	if !hasComma || unread == source {
		s.raiseInvalidValue()
	}
	s.rest, s.yearWidth = rest[len(source)-len(unread):], 4
	s.setField(yearField, 1000*thousands+int(units))
}
