package types

import (
	"math"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

var unitLengths = map[string]Duration{
	"microsecond": {Microseconds: 1}, "millisecond": {Microseconds: 1000}, "second": {Microseconds: MicrosecondsPerSecond},
	"minute": {Microseconds: MicrosecondsPerMinute}, "hour": {Microseconds: MicrosecondsPerHour},
	"day": {Days: 1}, "week": {Days: 7}, "month": {Months: 1}, "quarter": {Months: 3}, "year": {Months: 12},
	"decade": {Months: 120}, "century": {Months: 1200}, "millennium": {Months: 12000},
}

var unitAliases = map[string]string{
	"us": "microsecond", "usec": "microsecond", "usecond": "microsecond", "ms": "millisecond", "msec": "millisecond",
	"msecond": "millisecond", "s": "second", "sec": "second", "m": "minute", "min": "minute", "h": "hour", "hr": "hour",
	"d": "day", "w": "week", "mon": "month", "qtr": "quarter", "y": "year", "yr": "year", "dec": "decade",
	"c": "century", "cent": "century", "centuries": "century", "mil": "millennium", "millennia": "millennium",
}

// LookupTimeUnit returns the singular name and the length of a unit such as "Mins". For any other
// word it returns the word in lower case and a zero length.
func LookupTimeUnit(word string) (name string, length Duration) {
	word = strings.ToLower(word)
	for _, name := range [...]string{word, strings.TrimSuffix(word, "s")} {
		if alias, ok := unitAliases[name]; ok {
			name = alias
		}
		if length, ok := unitLengths[name]; ok {
			return name, length
		}
	}
	return word, Duration{}
}

// intervalParser sums the parts of an interval literal.
type intervalParser struct {
	months, days, microseconds int64
	seenUnits                  map[string]bool
	isMalformed, hasOverflow   bool
}

func parseInterval(text string, modifier int32) (Value, error) {
	p := intervalParser{seenUnits: map[string]bool{}}
	if designators, ok := strings.CutPrefix(text, "P"); ok {
		datePart, timePart, _ := strings.Cut(designators, "T")
		p.parseDesignators(datePart, map[byte]string{'Y': "year", 'M': "month", 'W': "week", 'D': "day"})
		p.parseDesignators(timePart, map[byte]string{'H': "hour", 'M': "minute", 'S': "second"})
	} else {
		p.parseWords(text, modifier)
	}
	if p.isMalformed || len(p.seenUnits) == 0 {
		return Null, newSyntaxError(Interval, text)
	}
	if p.hasOverflow || int64(int32(p.days)) != p.days {
		return Null, pgerror.New(pgerrcode.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	}
	return CheckInterval(p.months, p.days, p.microseconds, true)
}

func isNumberByte(c byte) bool { return isDigit(c) || c == '.' }

// parseDesignators parses one half of an ISO 8601 duration.
func (p *intervalParser) parseDesignators(text string, units map[byte]string) {
	for text != "" && !p.isMalformed {
		isNegative, rest := cutSign(text)
		number, rest := cutWhile(rest, 0, isNumberByte)
		if p.isMalformed = rest == ""; !p.isMalformed {
			p.addQuantity(isNegative, number, units[rest[0]])
			text = rest[1:]
		}
	}
}

// parseWords parses the PostgreSQL and SQL standard forms, such as "1 day 2:30 ago" and "1-2".
func (p *intervalParser) parseWords(text string, modifier int32) {
	text, isAgo := strings.CutSuffix(strings.ToLower(trimSpace(text)), "ago")
	for text = strings.TrimPrefix(text, "@"); !p.isMalformed; {
		if text = strings.TrimLeft(text, whitespace+","); text == "" {
			break
		}
		text = p.parsePart(text, modifier)
	}
	if isAgo {
		p.months, p.days, p.microseconds = -p.months, -p.days, -p.microseconds
	}
}

func (p *intervalParser) parsePart(text string, modifier int32) (rest string) {
	isNegative, text := cutSign(text)
	text = skipSpace(text)
	number, rest := cutWhile(text, 0, isNumberByte)
	if number != "" && strings.HasPrefix(rest, ":") {
		return p.addClock(isNegative, text, modifier)
	}
	if strings.HasPrefix(rest, "-") {
		months, rest := cutDigits(rest[1:])
		count, _ := strconv.Atoi(months) // addQuantity rejects a malformed count.
		p.hasOverflow, p.isMalformed = p.hasOverflow || count >= 12, strings.HasPrefix(rest, "-")
		p.addQuantity(isNegative, number, "year")
		p.addQuantity(isNegative, months, "month")
		return rest
	}
	unit, rest := cutWhile(skipSpace(rest), 0, isLetter)
	if next, _, _ := strings.Cut(rest, " "); unit == "" && strings.Contains(next, ":") {
		unit = "day"
	} else if unit == "" && rest == "" {
		unit = getSmallestUnit(modifier)
	}
	p.addQuantity(isNegative, number, unit)
	return rest
}

func (p *intervalParser) markSeen(units ...string) {
	for _, unit := range units {
		p.isMalformed = p.isMalformed || p.seenUnits[unit]
		p.seenUnits[unit] = true
	}
}

func (p *intervalParser) addClock(isNegative bool, text string, modifier int32) string {
	microseconds, rest, isValid := cutClock(text)
	if clock := text[:len(text)-len(rest)]; modifier>>16 == minuteField|secondField && strings.Count(clock, ":") == 1 && !strings.Contains(clock, ".") {
		microseconds /= 60
	}
	if isNegative {
		microseconds = -microseconds
	}
	p.hasOverflow = p.hasOverflow || !isValid
	p.markSeen("hour", "minute", "second")
	p.addProduct(&p.microseconds, microseconds, 1)
	return rest
}

func (p *intervalParser) addProduct(sum *int64, count, unit int64) {
	product, productFits := MultiplyInt64(count, unit)
	total, totalFits := AddInt64(*sum, product)
	*sum, p.hasOverflow = total, p.hasOverflow || !productFits || !totalFits
}

// addQuantity adds a decimal number of units. A fraction spills into the next smaller part.
func (p *intervalParser) addQuantity(isNegative bool, number, unit string) {
	unit, length := LookupTimeUnit(unit)
	wholeText, fractionText := cutDigits(number)
	whole, wholeErr := strconv.ParseInt("0"+wholeText, 10, 64)
	fraction, fractionErr := strconv.ParseFloat("0"+fractionText, 64)
	p.isMalformed = p.isMalformed || number == "" || fractionErr != nil || length == Duration{} || unit == "quarter"
	p.markSeen(unit)
	if isNegative {
		whole, fraction = -whole, -fraction
	}
	p.hasOverflow = p.hasOverflow || wholeErr != nil || length.Microseconds == 0 && int64(int32(whole)) != whole
	p.addProduct(&p.months, whole, int64(length.Months))
	p.addProduct(&p.days, whole, int64(length.Days))
	p.addProduct(&p.microseconds, whole, length.Microseconds)
	if length.Months > 1 {
		p.months += int64(math.RoundToEven(fraction * float64(length.Months)))
		return
	}
	days, dayFraction := math.Modf(fraction * float64(length.Months*DaysPerMonth+length.Days))
	p.days += int64(days)
	p.addProduct(&p.microseconds, int64(math.RoundToEven(dayFraction*MicrosecondsPerDay+fraction*float64(length.Microseconds))), 1)
}
