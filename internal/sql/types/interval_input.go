package types

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

var unitLengths = map[string]Duration{
	"microsecond": {Microseconds: 1}, "millisecond": {Microseconds: 1000}, "second": {
		Microseconds: MicrosecondsPerSecond,
	},
	"minute": {Microseconds: MicrosecondsPerMinute}, "hour": {Microseconds: MicrosecondsPerHour},
	"day": {Days: 1}, "week": {Days: 7}, "month": {Months: 1}, "quarter": {Months: 3}, "year": {Months: 12},
	"decade": {Months: 120}, "century": {Months: 1200}, "millennium": {Months: 12000},
}

// significantUnitLength is the number of leading letters by which PostgreSQL recognizes a unit.
const significantUnitLength = 10

var unitAliases = map[string]string{
	"microsecon": "microsecond", "us": "microsecond", "usec": "microsecond", "usecs": "microsecond",
	"usecond": "microsecond", "useconds": "microsecond",
	"millisecon": "millisecond", "ms": "millisecond", "msec": "millisecond", "msecs": "millisecond",
	"msecond": "millisecond", "mseconds": "millisecond",
	"s": "second", "sec": "second", "secs": "second", "seconds": "second",
	"m": "minute", "min": "minute", "mins": "minute", "minutes": "minute",
	"h": "hour", "hr": "hour", "hrs": "hour", "hours": "hour", "d": "day", "days": "day", "w": "week", "weeks": "week",
	"mon": "month", "mons": "month", "months": "month", "qtr": "quarter",
	"y": "year", "yr": "year", "yrs": "year", "years": "year", "dec": "decade", "decs": "decade", "decades": "decade",
	"c": "century", "cent": "century", "centuries": "century",
	"mil": "millennium", "mils": "millennium", "millennia": "millennium",
	"timezone_h": "timezone_hour", "timezone_m": "timezone_minute",
}

// LookupTimeUnit returns the singular name and the length of a unit such as "Mins". For any other
// word it returns the word in lower case and a zero length.
func LookupTimeUnit(word string) (name string, length Duration) {
	name = strings.ToLower(word)
	if unit, ok := unitAliases[name[:min(len(name), significantUnitLength)]]; ok {
		name = unit
	}
	return name, unitLengths[name]
}

// intervalSum adds up the parts of an interval literal.
type intervalSum struct {
	years, months, days, microseconds int64
	hasOverflow                       bool
}

func (s *intervalSum) addProduct(part *int64, count, unit int64) {
	product, productFits := MultiplyInt64(count, unit)
	total, totalFits := AddInt64(*part, product)
	if part != &s.microseconds {
		totalFits = int64(int32(product)) == product && int64(int32(total)) == total
	}
	*part = total
	s.hasOverflow = s.hasOverflow || !productFits || !totalFits
}

// addQuantity adds a number of units. The fraction spills into the next smaller part.
func (s *intervalSum) addQuantity(whole int64, fraction float64, unit string) {
	length := unitLengths[unit]
	if length.Months > 1 {
		s.addProduct(&s.years, whole, int64(length.Months/12))
		s.addProduct(&s.months, int64(math.RoundToEven(fraction*float64(length.Months/12)*12)), 1)
		return
	}
	s.addProduct(&s.months, whole, int64(length.Months))
	s.addProduct(&s.days, whole, int64(length.Days))
	s.addProduct(&s.microseconds, whole, length.Microseconds)
	days, dayFraction := math.Modf(fraction * float64(length.Months*DaysPerMonth+length.Days))
	s.addProduct(&s.days, int64(days), 1)
	microseconds, remainder := math.Modf(dayFraction*MicrosecondsPerDay + fraction*float64(length.Microseconds))
	s.addProduct(&s.microseconds, int64(microseconds+math.RoundToEven(remainder)), 1)
}

func parseInterval(text string, modifier int32) (Value, error) {
	var p intervalParser
	err := p.parseWords(text, modifier)
	if err == errMalformedLiteral && !p.hasOverflow && strings.HasPrefix(text, "P") {
		p.intervalSum = intervalSum{}
		err = p.parseISODuration(text[1:])
	}
	if p.hasOverflow {
		err = errFieldOverflow
	}
	if err != nil {
		return Null, describeLiteralError(err, Interval, text)
	}
	return CheckInterval(12*p.years+p.months, p.days, p.microseconds, true)
}

// intervalParser reads the tokens of a literal from right to left, so that a unit precedes its number.
type intervalParser struct {
	intervalSum
	// unit is that of the next number.
	unit      string
	seenUnits []string
}

// parseWords parses the PostgreSQL and SQL standard forms, such as "1 day 2:30 ago" and "1-2".
func (p *intervalParser) parseWords(text string, modifier int32) error {
	tokens, err := appendTimeTokens(nil, text)
	if err != nil {
		return err
	}
	p.unit = getSmallestUnit(modifier)
	for _, token := range slices.Backward(tokens) {
		switch {
		case token.kind == wordToken:
			err = p.parseUnit(token.text)
		case token.kind != compoundToken && strings.Contains(token.text, ":"):
			err = p.parseClock(token, modifier)
		default:
			err = p.parseQuantity(token.text)
		}
		if err != nil {
			return err
		}
	}
	if p.seenUnits == nil {
		return errMalformedLiteral
	}
	if slices.Contains(tokens, timeToken{wordToken, "ago"}) {
		for _, part := range [...]*int64{&p.years, &p.months, &p.days, &p.microseconds} {
			count := *part
			*part = 0
			p.addProduct(part, count, -1)
		}
	}
	return nil
}

func (p *intervalParser) parseUnit(word string) error {
	unit, length := LookupTimeUnit(word)
	if length == (Duration{}) && word != "ago" {
		return errMalformedLiteral
	}
	p.unit = unit
	return nil
}

func (p *intervalParser) markSeen(units ...string) error {
	for _, unit := range units {
		if slices.Contains(p.seenUnits, unit) {
			return errMalformedLiteral
		}
	}
	p.seenUnits = append(p.seenUnits, units...)
	return nil
}

func (p *intervalParser) parseClock(token timeToken, modifier int32) error {
	isNegative, text := cutSign(token.text)
	clock, err := parseClock(text, modifier>>16 == minuteField|secondField)
	microseconds, fits := clock.sumMicroseconds()
	switch {
	case token.kind == signedToken && (err != nil || !fits):
		return p.parseQuantity(token.text) // This fails too, with the error that PostgreSQL reports.
	case err != nil:
		return err
	case !fits:
		return errFieldOverflow
	case isNegative:
		microseconds = -microseconds
	}
	// As in PostgreSQL, this replaces the fraction of a day that follows the clock.
	p.microseconds, p.unit = microseconds, "day"
	return p.markSeen("hour", "minute", "second", "millisecond", "microsecond")
}

// parseQuantity parses a decimal number, or years-months.
func (p *intervalParser) parseQuantity(text string) error {
	whole, rest, fits := CutInteger(text, 64)
	if !fits {
		return errFieldOverflow
	}
	sign := int64(1)
	if text[0] == '-' {
		sign = -1
	}
	if monthText, hasMonths := strings.CutPrefix(rest, "-"); hasMonths {
		return p.parseYearsAndMonths(whole, sign, monthText)
	}
	fraction, err := parseFraction(rest)
	unit := p.unit
	if err != nil || unit == "ago" || unit == "quarter" {
		return errMalformedLiteral
	}
	p.addQuantity(whole, float64(sign)*fraction, unit)
	if unit == "hour" {
		p.unit = "day"
	}
	if unit == "second" && fraction != 0 {
		return p.markSeen("second", "millisecond", "microsecond")
	}
	return p.markSeen(unit)
}

func (p *intervalParser) parseYearsAndMonths(years, sign int64, monthText string) error {
	months, rest, _ := CutInteger(monthText, 32)
	if months < 0 || months >= 12 {
		return errFieldOverflow
	}
	if rest != "" {
		return errMalformedLiteral
	}
	p.addProduct(&p.months, years, 12)
	p.addProduct(&p.months, months, sign)
	p.unit = "month"
	return p.markSeen(p.unit)
}

// isoSection describes the part of an ISO 8601 duration before or after T.
type isoSection struct {
	// designators and units are parallel. The first three are the fields of the alternative format.
	designators string
	units       []string
	// separator and compactLength describe the alternative formats, such as 04:05:06 and 040506.
	separator     string
	compactLength int
	// compactFractionUnit is the unit of a fraction after the compact format.
	compactFractionUnit string
}

var (
	isoDateSection = isoSection{"YMDW", []string{"year", "month", "day", "week"}, "-", len("YYYYMMDD"), "day"}
	isoTimeSection = isoSection{"HMS", []string{"hour", "minute", "second"}, ":", len("HHMMSS"), "microsecond"}
	// isoNumberPattern includes hexadecimal numbers, because PostgreSQL accepts whatever C's strtod does.
	isoNumberPattern = regexp.MustCompile(
		`(?i)^-?(0x([\da-f]+\.?[\da-f]*|\.[\da-f]+)(p[+-]?\d+)?|(\d+\.?\d*|\.\d+)(e[+-]?\d+)?)`)
)

func (s *intervalSum) parseISODuration(text string) error {
	if text == "" {
		return errMalformedLiteral
	}
	parts := strings.SplitN(text, "T", maxTimeTokens)
	if err := s.parseISOSection(parts[0], isoDateSection, true); err != nil {
		return err
	}
	for i := 1; i < len(parts); i++ {
		if err := s.parseISOSection(parts[i], isoTimeSection, i+1 == len(parts)); err != nil {
			return err
		}
	}
	return nil
}

func cutISONumber(text string) (whole int64, fraction float64, rest string, err error) {
	const maxExactNumber = 1e15
	numberText := isoNumberPattern.FindString(text)
	parsed, err := ParseText(nil, Float8, numberText)
	if err != nil {
		return 0, 0, "", errMalformedLiteral
	}
	number := parsed.Float()
	if math.Abs(number) > maxExactNumber {
		return 0, 0, "", errFieldOverflow
	}
	integral, fraction := math.Modf(number)
	return int64(integral), fraction, text[len(numberText):], nil
}

func (s *intervalSum) parseISOSection(text string, section isoSection, allowsAlternative bool) error {
	afterNumber := text[len(isoNumberPattern.FindString(text)):]
	lacksDesignator := afterNumber == "" || strings.HasPrefix(afterNumber, section.separator)
	if text != "" && lacksDesignator && allowsAlternative {
		return s.parseISOAlternative(text, section)
	}
	for text != "" {
		whole, fraction, rest, err := cutISONumber(text)
		if err != nil {
			return err
		}
		index := strings.IndexByte(section.designators, peekByte(rest))
		if index < 0 {
			return errMalformedLiteral
		}
		s.addQuantity(whole, fraction, section.units[index])
		text = rest[1:]
	}
	return nil
}

func (s *intervalSum) parseISOAlternative(text string, section isoSection) error {
	for index, unit := range section.units[:3] {
		whole, fraction, rest, err := cutISONumber(text)
		if err != nil {
			return err
		}
		digits, _ := cutDigits(strings.TrimPrefix(text, "-"))
		if index == 0 && rest == "" && len(digits) == section.compactLength {
			s.addQuantity(whole/10000, 0, section.units[0])
			s.addQuantity(whole/100%100, 0, section.units[1])
			s.addQuantity(whole%100, 0, section.units[2])
			s.addQuantity(0, fraction, section.compactFractionUnit)
			return nil
		}
		s.addQuantity(whole, fraction, unit)
		if rest == "" {
			return nil
		}
		if !strings.HasPrefix(rest, section.separator) {
			break
		}
		text = rest[1:]
	}
	return errMalformedLiteral
}
