package types

import (
	"strings"
	"time"
)

// literalFields is a set of the parts of a date or time literal. Each may occur once.
type literalFields uint16

const (
	hasYear literalFields = 1 << iota
	hasMonth
	hasDay
	hasDayOfYear
	hasClock
	hasZone
	// hasZoneName marks a zone that is neither an offset nor an abbreviation.
	hasZoneName
	// hasNonstandardAbbreviation marks daylight saving time or a varying offset. PostgreSQL rejects those
	// before a date such as 2024-05-06.
	hasNonstandardAbbreviation
	hasMeridiem
	hasEra
	hasWeekday
	hasConstant
	hasJulianDay
	hasDate = hasYear | hasMonth | hasDay
)

func (f literalFields) containsAll(other literalFields) bool { return f&other == other }
func (f literalFields) containsAny(other literalFields) bool { return f&other != 0 }

// dateTimeParser collects the fields of a date, time or timestamp literal. What a number means depends on
// its length and on the fields before it.
type dateTimeParser struct {
	env        *Env
	isTimeOnly bool
	fields     literalFields
	// label is the keyword T or J until the token that it applies to.
	label keywordKind

	year, month, day           int
	hasShortYear, hasMonthName bool
	clock                      clockFields
	isAfternoon, isBC          bool
	location                   *time.Location
	// isConstant is set if the value is epoch or an infinity. infinitySign is 0 for epoch.
	isConstant   bool
	infinitySign int
}

func parseDateTime(env *Env, t Type, text string) (Value, error) {
	p := dateTimeParser{env: env, isTimeOnly: t.OID == TimeOID, location: env.GetLocation()}
	if err := p.parseLiteral(text); err != nil {
		return Null, describeLiteralError(err, t, text)
	}
	return p.buildValue(t)
}

func (p *dateTimeParser) parseLiteral(text string) error {
	tokens, err := appendTimeTokens(make([]timeToken, 0, 8), text)
	if err != nil {
		return err
	}
	for index := range tokens {
		if err := p.parseToken(tokens, index); err != nil {
			return err
		}
	}
	if err := p.resolveFields(); err != nil {
		return err
	}
	if !p.isComplete() {
		return errMalformedLiteral
	}
	return nil
}

func (p *dateTimeParser) addFields(fields literalFields) error {
	if p.fields.containsAny(fields) {
		return errMalformedLiteral
	}
	p.fields |= fields
	return nil
}

func (p *dateTimeParser) setDate(date time.Time) error {
	p.year, p.month, p.day = date.Year(), int(date.Month()), date.Day()
	return p.addFields(hasDate)
}

func (p *dateTimeParser) parseToken(tokens []timeToken, index int) error {
	token, label := tokens[index], p.label
	switch token.kind {
	case wordToken:
		return p.parseWord(token.text, tokens[index+1:])
	case signedToken:
		return p.parseOffset(token.text)
	}
	if p.isTimeOnly && token.kind != numberToken {
		label = noKeyword // The label waits for the next number.
	} else {
		p.label = noKeyword
	}
	switch {
	case label == julianLabelKeyword && token.kind == clockToken:
		return errMalformedLiteral
	case label == julianLabelKeyword:
		return p.parseJulianDay(token)
	case token.kind == clockToken:
		return p.parseClock(token.text)
	case label == noKeyword && p.isSeparatedDate(tokens, index):
		return p.parseSeparatedDate(token.text)
	case token.kind == numberToken && (label == clockLabelKeyword || p.isTimeOnly):
		if _, _, fits := CutInteger(token.text, 32); !fits && label == clockLabelKeyword {
			return errFieldOverflow
		}
		return p.parseCompactClock(token.text)
	case token.kind == numberToken:
		return p.parseNumber(token.text)
	case label == clockLabelKeyword || isDigit(token.text[0]):
		return p.parseCompactWithOffset(token.text)
	}
	return p.parseZoneName(token.text)
}

// isSeparatedDate reports whether the number or compound token at index is a date such as 2024-05-06 or 2024.127.
func (p *dateTimeParser) isSeparatedDate(tokens []timeToken, index int) bool {
	token := tokens[index]
	switch {
	case token.kind == numberToken && !strings.Contains(token.text, "."):
		return false
	case p.isTimeOnly && (index > 0 || len(tokens) == 1):
		return false
	case p.isTimeOnly:
		return tokens[len(tokens)-1].kind == compoundToken ||
			token.kind == compoundToken && tokens[1].kind == clockToken
	case token.kind == numberToken:
		return !p.fields.containsAny(hasDate)
	}
	return !p.fields.containsAll(hasMonth | hasDay)
}

func (p *dateTimeParser) parseOffset(text string) error {
	offset, err := parseZoneOffset(text)
	if err != nil {
		return err
	}
	p.location = time.FixedZone("", offset)
	return p.addFields(hasZone)
}

func (p *dateTimeParser) parseClock(text string) (err error) {
	p.clock, err = parseClock(text, false)
	if err != nil {
		return err
	}
	if !p.isTimeOnly && !p.clock.isTimeOfDay() {
		return errFieldOverflow
	}
	return p.addFields(hasClock)
}

func (p *dateTimeParser) parseJulianDay(token timeToken) error {
	day, rest, fits := CutInteger(token.text, 32)
	if !fits {
		return errFieldOverflow
	}
	p.fields |= hasJulianDay
	var fraction float64
	var err error
	if token.kind == compoundToken {
		err = p.parseOffset(rest)
	} else {
		fraction, err = parseFraction(rest)
	}
	if err != nil {
		return err
	}
	if err := p.setDate(ConvertJulianDay(int(day))); err != nil || rest == "" {
		return err
	}
	p.clock.hour, p.clock.microsecond = DivideFloor(int64(fraction*MicrosecondsPerDay), MicrosecondsPerHour)
	return p.addFields(hasClock)
}

// parseSeparatedDate reads a month name first, because that decides what the numbers mean.
func (p *dateTimeParser) parseSeparatedDate(text string) error {
	numbers, hasMonthName := make([]string, 0, 3), false
	for text != "" {
		var part string
		_, text = cutWhile(text, 0, func(c byte) bool { return !isAlphanumeric(c) })
		if isDigit(peekByte(text)) {
			part, text = cutDigits(text)
			numbers = append(numbers, part)
		} else {
			part, text = cutWhile(text, 0, isLetter)
			keyword := timeKeywords[part]
			if keyword.kind != monthKeyword || p.fields.containsAny(hasMonth) {
				return errMalformedLiteral
			}
			p.fields |= hasMonth
			p.month, hasMonthName = keyword.index+1, true
		}
		text = text[min(1, len(text)):] // Any character ends a part.
	}
	for _, number := range numbers {
		if err := p.parseDateField(number, hasMonthName); err != nil {
			return err
		}
	}
	if p.fields&^(hasDayOfYear|hasZone|hasZoneName) != hasDate {
		return errMalformedLiteral
	}
	return nil
}

// minCompactDateLength is the length of YYMMDD.
const minCompactDateLength = 6

func (p *dateTimeParser) parseNumber(text string) error {
	hasDateAndClock := p.fields.containsAny(hasDate) && p.fields.containsAny(hasClock)
	if strings.IndexByte(text, '.') > 2 || len(text) >= minCompactDateLength && !hasDateAndClock {
		return p.parseCompact(text)
	}
	return p.parseDateField(text, p.hasMonthName)
}

func (p *dateTimeParser) parseDateField(text string, hasMonthName bool) (err error) {
	parsed, fraction, fits := CutInteger(text, 32)
	switch {
	case !fits:
		return errFieldOverflow
	case fraction == text:
		return errMalformedLiteral
	case fraction != "":
		p.clock.microsecond, err = parseMicroseconds(fraction)
		if err != nil {
			return err
		}
	}
	number, known, isLong := int(parsed), p.fields&hasDate, len(text) > 2
	mayStartWithYear := known == 0 || known == hasMonth && hasMonthName
	switch {
	case known == hasDate:
		return p.parseCompactClock(text)
	case known == hasYear && len(text) == 3 && number >= 1 && number <= 366:
		p.month, p.day = 1, number
		return p.addFields(hasDayOfYear | hasMonth | hasDay)
	case known == hasMonth|hasDay, isLong && mayStartWithYear:
		p.year, p.hasShortYear = number, !isLong
		return p.addFields(hasYear)
	case known == hasYear, known == hasDay, known == 0 && (p.env == nil || !p.env.IsDayFirst):
		p.month = number
		return p.addFields(hasMonth)
	}
	p.day = number
	return p.addFields(hasDay)
}

// parseDigits saturates, so that a number that is too long is out of range.
func parseDigits(digits string) int64 {
	number, _, _ := CutInteger(digits, 32)
	return number
}

// parseCompact parses YYYYMMDD if the date is still missing, and otherwise a time of day.
func (p *dateTimeParser) parseCompact(text string) error {
	if p.isTimeOnly || p.fields.containsAll(hasDate) || len(text) < minCompactDateLength ||
		strings.Contains(text, ".") {
		return p.parseCompactClock(text)
	}
	year, monthAndDay := text[:len(text)-4], int(parseDigits(text[len(text)-4:]))
	p.year, p.month, p.day = int(parseDigits(year)), monthAndDay/100, monthAndDay%100
	p.hasShortYear = len(year) == 2
	return p.addFields(hasDate)
}

// parseCompactClock parses HHMM[SS][.F].
func (p *dateTimeParser) parseCompactClock(text string) error {
	digits, fraction := cutDigits(text)
	microsecond, err := parseMicroseconds(fraction)
	if err != nil || len(digits) != len("HHMM") && len(digits) != len("HHMMSS") {
		return errMalformedLiteral
	}
	p.clock.hour = parseDigits(digits[:2])
	p.clock.minute = parseDigits(digits[2:4])
	p.clock.second = parseDigits(digits[4:])
	if fraction != "" {
		p.clock.microsecond = microsecond
	}
	return p.addFields(hasClock)
}

// parseCompactWithOffset parses HHMMSS-ZZ.
func (p *dateTimeParser) parseCompactWithOffset(text string) error {
	signIndex := strings.IndexByte(text, '-')
	if signIndex < 0 || p.fields.containsAny(hasClock) {
		return errMalformedLiteral
	}
	if err := p.parseOffset(text[signIndex:]); err != nil {
		return err
	}
	return p.parseCompact(text[:signIndex])
}

// resolveYear converts the year as written to an astronomical one, and reports whether it exists.
func (p *dateTimeParser) resolveYear() bool {
	switch {
	case !p.fields.containsAny(hasYear) || p.fields.containsAny(hasJulianDay):
	case p.hasShortYear && !p.isBC:
		p.year = ExpandShortYear(p.year)
	case p.year == 0:
		return false
	case p.isBC:
		p.year = 1 - p.year
	}
	return true
}

// ExpandShortYear returns the year from 1970 to 2069 that ends in two given digits.
func ExpandShortYear(year int) int {
	if year < 70 {
		return 2000 + year
	}
	return 1900 + year
}

func (p *dateTimeParser) hasValidDay() bool {
	switch {
	case p.fields.containsAny(hasDayOfYear):
		return true
	case p.fields.containsAll(hasDate):
		_, exists := MakeDate(p.year, time.Month(p.month), p.day)
		return exists
	case p.fields.containsAny(hasMonth) && (p.month < 1 || p.month > 12):
		return false
	}
	return !p.fields.containsAny(hasDay) || p.day >= 1 && p.day <= 31
}

// resolveFields applies the era and the meridiem, and checks the range of each field.
func (p *dateTimeParser) resolveFields() error {
	yearExists := p.resolveYear()
	if !yearExists || !p.hasValidDay() {
		return errFieldOverflow
	}
	if p.fields.containsAny(hasMeridiem) {
		if p.clock.hour > 12 {
			return errFieldOverflow
		}
		p.clock.hour %= 12
		if p.isAfternoon {
			p.clock.hour += 12
		}
	}
	if p.isTimeOnly && !p.clock.isTimeOfDay() {
		return errFieldOverflow
	}
	return nil
}

func (p *dateTimeParser) isComplete() bool {
	switch {
	case p.isConstant:
		return true
	case !p.isTimeOnly:
		return p.fields.containsAll(hasDate)
	}
	// A time drops its zone, but the offset must still be determinable.
	needsDate := p.fields.containsAny(hasDate) || p.fields.containsAny(hasZoneName) && !hasFixedOffset(p.location)
	return p.fields.containsAny(hasClock) && (!needsDate || p.fields.containsAll(hasDate))
}

// MakeDate returns midnight UTC of a day, and whether the calendar has that day. Year 0 is 1 BC.
func MakeDate(year int, month time.Month, day int) (time.Time, bool) {
	date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	_, actualMonth, actualDay := date.Date()
	return date, actualMonth == month && actualDay == day
}

// ConvertJulianDay returns midnight UTC of the day with a Julian day number.
func ConvertJulianDay(number int) time.Time {
	return time.Date(-4713, time.November, 24+number, 0, 0, 0, 0, time.UTC)
}

func (p *dateTimeParser) buildValue(t Type) (Value, error) {
	timeOfDay, _ := p.clock.sumMicroseconds() // The hour is below 100.
	switch {
	case p.isTimeOnly:
		return NewInt(timeOfDay), nil
	case p.infinitySign != 0:
		return NewInfiniteTime(t, p.infinitySign), nil
	case p.isConstant:
		return FromCivilTime(t, time.Unix(0, 0).UTC())
	}
	civil := time.Date(p.year, time.Month(p.month), p.day, 0, 0, 0, 0, time.UTC)
	if t.OID != DateOID {
		civil = civil.Add(time.Duration(timeOfDay) * time.Microsecond)
	}
	if t.OID == TimestampTZOID {
		civil = InterpretInZone(civil, p.location)
	}
	return FromCivilTime(t, civil)
}
