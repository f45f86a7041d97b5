package types

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// dateTimeParser collects the fields of a date, time or timestamp literal. It accepts ISO 8601,
// month names, and the orders MDY and DMY of DateStyle.
type dateTimeParser struct {
	env           *Env
	t             Type
	literal, rest string

	// numbers are the digit strings of the date, in order of appearance.
	numbers     [3]string
	numberCount int
	namedMonth  time.Month
	// relativeDay is set by today, tomorrow and yesterday.
	relativeDay  time.Time
	hasClock     bool
	microseconds int64
	isBC         bool
	location     *time.Location
}

func parseDateTime(env *Env, t Type, text string) (Value, error) {
	if v, ok := parseSpecialTime(env, t, trimSpace(text)); ok {
		return v, nil
	}
	p := dateTimeParser{env: env, t: t, literal: text, rest: text}
	for {
		for consumeByte(&p.rest, ',') {
		}
		if p.rest == "" {
			return p.buildValue()
		}
		if err := p.parseField(); err != nil {
			return Null, err
		}
	}
}

func parseSpecialTime(env *Env, t Type, text string) (Value, bool) {
	var civil time.Time
	switch {
	case strings.EqualFold(text, "now"):
		civil = env.GetNow()
	case t.OID == TimeOID:
		return NewInt(0), strings.EqualFold(text, "allballs")
	case strings.EqualFold(text, "epoch"):
		civil = time.Unix(0, 0).UTC()
	case strings.EqualFold(text, "-infinity"):
		return NewInfiniteTime(t, -1), true
	default:
		return NewInfiniteTime(t, 1), strings.EqualFold(strings.TrimPrefix(text, "+"), "infinity")
	}
	v, err := FromCivilTime(t, civil)
	return v, err == nil
}

func (p *dateTimeParser) newSyntaxError() error { return newSyntaxError(p.t, p.literal) }

// NewFieldOverflowError reports that a field of the date or time literal is out of range.
func NewFieldOverflowError(literal string) error {
	return pgerror.New(pgerrcode.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, literal)
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }

// cutWhile splits text before the first byte from start on that accept rejects.
func cutWhile(text string, start int, accept func(byte) bool) (prefix, rest string) {
	for start < len(text) && accept(text[start]) {
		start++
	}
	return text[:start], text[start:]
}

func (p *dateTimeParser) parseField() error {
	switch first := p.rest[0]; {
	case isDigit(first):
		return p.parseDigits()
	case isLetter(first):
		return p.parseWord()
	case (first == '+' || first == '-') && p.location == nil && len(p.rest) > 1 && isDigit(p.rest[1]):
		var field string
		field, p.rest = cutWhile(p.rest, 1, func(c byte) bool { return isDigit(c) || c == ':' })
		offset, ok := parseZoneOffset(field)
		if !ok {
			return pgerror.New(pgerrcode.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, p.literal)
		}
		p.location = time.FixedZone("", offset)
		return nil
	}
	return p.newSyntaxError()
}

func (p *dateTimeParser) hasDate() bool {
	return p.numberCount == 3 || p.numberCount == 2 && p.namedMonth != 0 || !p.relativeDay.IsZero()
}

// skipDateSeparator consumes the punctuation between two parts of a date.
func (p *dateTimeParser) skipDateSeparator() {
	if !p.hasDate() && p.rest != "" && strings.IndexByte("-/.", p.rest[0]) >= 0 {
		p.rest = p.rest[1:]
	}
}

func (p *dateTimeParser) parseDigits() error {
	digits, rest := cutDigits(p.rest)
	length, isCompact := len(digits), rest == "" || rest[0] != '-' && rest[0] != '/'
	switch {
	case strings.HasPrefix(rest, ":"):
		return p.parseClock()
	case (p.hasDate() || p.t.OID == TimeOID && isCompact) && (length == 4 || length == 6):
		p.rest = digits[:2] + ":" + digits[2:4] + ":0" + digits[4:] + rest
		return p.parseClock()
	case p.hasDate():
		return p.newSyntaxError()
	case length >= 6 && isCompact && p.numberCount == 0:
		p.numbers, p.numberCount = [3]string{digits[:length-4], digits[length-4 : length-2], digits[length-2:]}, 3
	default:
		p.numbers[p.numberCount] = digits
		p.numberCount++
	}
	p.rest = rest
	p.skipDateSeparator()
	return nil
}

// cutClock parses H:M[:S[.F]], or M:S.F. isValid is false if a field is out of range.
func cutClock(text string) (microseconds int64, rest string, isValid bool) {
	var fields [3]int64
	count := 0
	for hasMore := true; hasMore; count++ {
		var digits string
		digits, text = cutDigits(text)
		fields[count], _ = strconv.ParseInt(digits, 10, 64) // Saturates; a missing field is 0.
		if hasMore = count < 2 && strings.HasPrefix(text, ":"); hasMore {
			text = text[1:]
		}
	}
	if strings.HasPrefix(text, ".") {
		var fractionText string
		fractionText, text = cutWhile(text, 1, isDigit)
		fraction, _ := strconv.ParseFloat(fractionText, 64) // A point without digits is 0.
		microseconds = int64(math.RoundToEven(fraction * MicrosecondsPerSecond))
		if count == 2 {
			fields = [3]int64{0, fields[0], fields[1]}
		}
	}
	hours, hoursFit := MultiplyInt64(fields[0], MicrosecondsPerHour)
	microseconds, sumFits := AddInt64(hours, fields[1]*MicrosecondsPerMinute+fields[2]*MicrosecondsPerSecond+microseconds)
	return microseconds, text, hoursFit && sumFits && fields[1] < 60 && fields[2] <= 60
}

func (p *dateTimeParser) parseClock() error {
	if p.hasClock {
		return p.newSyntaxError()
	}
	if p.microseconds, p.rest, p.hasClock = cutClock(p.rest); !p.hasClock || p.microseconds > MicrosecondsPerDay {
		return NewFieldOverflowError(p.literal)
	}
	return nil
}

// isAbbreviationOf reports whether word is at least three leading letters of name.
func isAbbreviationOf(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

var relativeDays = map[string]int{"yesterday": -1, "today": 0, "tomorrow": 1}

func (p *dateTimeParser) parseWord() error {
	start := p.rest
	word, rest := cutWhile(p.rest, 0, isLetter)
	p.rest, word = rest, strings.ToLower(word)
	switch word {
	case "t", "at", "on", "ad":
		return nil
	case "bc":
		p.isBC = true
		return nil
	case "am", "pm":
		if p.microseconds >= 13*MicrosecondsPerHour {
			return NewFieldOverflowError(p.literal)
		}
		if p.microseconds %= 12 * MicrosecondsPerHour; word == "pm" {
			p.microseconds += 12 * MicrosecondsPerHour
		}
		return nil
	}
	if days, ok := relativeDays[word]; ok && p.numberCount == 0 {
		p.relativeDay = StripZone(p.env.GetNow()).Truncate(24*time.Hour).AddDate(0, 0, days)
		return nil
	}
	for i := range 12 {
		if month := time.Month(i + 1); p.namedMonth == 0 && !p.hasDate() && isAbbreviationOf(word, month.String()) {
			p.namedMonth = month
			p.skipDateSeparator()
			return nil
		}
		if isAbbreviationOf(word, time.Weekday(i%7).String()) {
			return nil
		}
	}
	var zone string
	zone, p.rest = cutWhile(start, 0, func(c byte) bool { return !isSpace(c) && c != ',' })
	location, err := LookupZone(zone)
	if p.location != nil || err != nil && !strings.Contains(zone, "/") {
		return p.newSyntaxError()
	}
	p.location = location
	return err
}

// buildDate returns midnight UTC of the parsed date.
func (p *dateTimeParser) buildDate() (time.Time, error) {
	if !p.relativeDay.IsZero() {
		return p.relativeDay, nil
	}
	if !p.hasDate() {
		return time.Time{}, p.newSyntaxError()
	}
	yearText, others := p.numbers[p.numberCount-1], p.numbers[:p.numberCount-1]
	if len(p.numbers[0]) > 2 {
		yearText, others = p.numbers[0], p.numbers[1:p.numberCount]
	} else if p.env != nil && p.env.IsDayFirst && p.namedMonth == 0 {
		others = []string{others[1], others[0]}
	}
	parseNumber := func(digits string) int {
		number, _ := strconv.ParseInt(digits, 10, 32) // Saturates, and is then out of range.
		return int(number)
	}
	year, month, day := parseNumber(yearText), p.namedMonth, parseNumber(others[len(others)-1])
	if month == 0 {
		month = time.Month(parseNumber(others[0]))
	}
	switch {
	case len(yearText) <= 2 && !p.isBC:
		year = 1970 + (year+30)%100
	case year == 0:
		return time.Time{}, NewFieldOverflowError(p.literal)
	case p.isBC:
		year = 1 - year
	}
	date, ok := MakeDate(year, month, day)
	if !ok {
		return time.Time{}, NewFieldOverflowError(p.literal)
	}
	return date, nil
}

// MakeDate returns midnight UTC of a day, and whether the calendar has that day. Year 0 is 1 BC.
func MakeDate(year int, month time.Month, day int) (time.Time, bool) {
	date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	_, actualMonth, actualDay := date.Date()
	return date, actualMonth == month && actualDay == day
}

func (p *dateTimeParser) buildValue() (Value, error) {
	if p.t.OID == TimeOID {
		if !p.hasClock || p.numberCount > 0 && !p.hasDate() {
			return Null, p.newSyntaxError()
		}
		return NewInt(p.microseconds), nil
	}
	civil, err := p.buildDate()
	if err != nil {
		return Null, err
	}
	if p.t.OID != DateOID {
		civil = civil.Add(time.Duration(p.microseconds) * time.Microsecond)
	}
	if p.t.OID == TimestampTZOID {
		if p.location == nil {
			p.location = p.env.GetLocation()
		}
		civil = InterpretInZone(civil, p.location)
	}
	return FromCivilTime(p.t, civil)
}
