package types

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// The parsers of date, time and interval literals return these, and describeLiteralError adds the literal.
var (
	errMalformedLiteral = errors.New("malformed literal")
	errFieldOverflow    = errors.New("field out of range")
	errZoneOverflow     = errors.New("time zone offset out of range")
)

func describeLiteralError(err error, t Type, literal string) error {
	switch {
	case err == errMalformedLiteral:
		return newSyntaxError(t, literal)
	case err == errZoneOverflow:
		return NewZoneOverflowError(literal)
	case err == errFieldOverflow && t.OID == IntervalOID:
		return pgerror.New(pgerrcode.IntervalFieldOverflow, `interval field value out of range: "%s"`, literal)
	case err == errFieldOverflow:
		return NewFieldOverflowError(literal)
	}
	return err
}

// NewFieldOverflowError reports that a field of the date or time literal is out of range.
func NewFieldOverflowError(literal string) error {
	return pgerror.New(pgerrcode.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, literal)
}

// NewZoneOverflowError reports that the time zone offset of literal is out of range.
func NewZoneOverflowError(literal string) error {
	return pgerror.New(pgerrcode.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, literal)
}

type timeTokenKind uint8

const (
	numberToken   timeTokenKind = iota // 20240506, 1.5
	clockToken                         // 07:08:09.1
	compoundToken                      // 2024-05-06, 6/may/24, europe/paris
	signedToken                        // -03:30, +1.5
	wordToken                          // may, -infinity
)

// timeToken is a part of a date, time or interval literal, in lower case.
type timeToken struct {
	kind timeTokenKind
	text string
}

// PostgreSQL has the same limit.
const maxTimeTokens = 25

func isLetter(c byte) bool        { return (c|0x20)-'a' < 26 }
func isAlphanumeric(c byte) bool  { return isLetter(c) || isDigit(c) }
func isDateSeparator(c byte) bool { return c == '-' || c == '/' || c == '.' }
func isClockByte(c byte) bool     { return isDigit(c) || c == ':' || c == '.' }

// IsPunctuation reports whether c is a visible ASCII character other than a letter or digit.
func IsPunctuation(c byte) bool { return c > ' ' && c <= '~' && !isAlphanumeric(c) }

// peekByte returns the first byte of text, or 0 if it is empty.
func peekByte(text string) byte {
	if text == "" {
		return 0
	}
	return text[0]
}

// cutWhile splits text before the first byte from start on that accept rejects.
func cutWhile(text string, start int, accept func(byte) bool) (prefix, rest string) {
	for start < len(text) && accept(text[start]) {
		start++
	}
	return text[:start], text[start:]
}

// appendTimeTokens splits text. Punctuation that starts no token is ignored.
func appendTimeTokens(tokens []timeToken, text string) ([]timeToken, error) {
	for text != "" {
		var token timeToken
		switch first := text[0]; {
		case isDigit(first):
			token, text = cutNumericToken(text)
		case first == '.':
			token.kind = numberToken
			token.text, text = cutWhile(text, 1, isDigit)
		case isLetter(first):
			token, text = cutWordToken(text)
		case first == '+' || first == '-':
			token, text = cutSignedToken(text)
		case isSpace(first) || IsPunctuation(first):
			text = text[1:]
			continue
		}
		if token.text == "" || len(tokens) == maxTimeTokens {
			return nil, errMalformedLiteral
		}
		token.text = strings.ToLower(token.text)
		tokens = append(tokens, token)
	}
	return tokens, nil
}

func cutNumericToken(text string) (token timeToken, rest string) {
	digits, rest := cutDigits(text)
	separator, kind := peekByte(rest), compoundToken
	switch {
	case separator == ':':
		kind = clockToken
		_, rest = cutWhile(rest, 0, isClockByte)
	case !isDateSeparator(separator):
		return timeToken{numberToken, digits}, rest
	case !isDigit(peekByte(rest[1:])):
		_, rest = cutWhile(rest, 0, func(c byte) bool { return isAlphanumeric(c) || c == separator })
	default:
		_, rest = cutDigits(rest[1:])
		if peekByte(rest) == separator {
			_, rest = cutWhile(rest, 0, func(c byte) bool { return isDigit(c) || c == separator })
		} else if separator == '.' {
			kind = numberToken
		}
	}
	return timeToken{kind, text[:len(text)-len(rest)]}, rest
}

func cutWordToken(text string) (token timeToken, rest string) {
	word, rest := cutWhile(text, 0, isLetter)
	next := peekByte(rest)
	// The digits of UTC+3 and EST5EDT belong to the word. Those of T0708 and J2451545 do not.
	isZone := (next == '+' || isDigit(next)) && timeKeywords[strings.ToLower(word)].kind == noKeyword
	if !isZone && !isDateSeparator(next) {
		return timeToken{wordToken, word}, rest
	}
	word, rest = cutWhile(text, 0, func(c byte) bool {
		return isAlphanumeric(c) || strings.IndexByte("+-/_.:", c) >= 0
	})
	return timeToken{compoundToken, word}, rest
}

// cutSignedToken returns an empty token if neither a number nor a word follows the sign.
func cutSignedToken(text string) (token timeToken, rest string) {
	sign, rest := text[:1], skipSpace(text[1:])
	switch next := peekByte(rest); {
	case isDigit(next):
		number, rest := cutWhile(rest, 0, func(c byte) bool { return isClockByte(c) || c == '-' })
		return timeToken{signedToken, sign + number}, rest
	case isLetter(next):
		word, rest := cutWhile(rest, 0, isLetter)
		return timeToken{wordToken, sign + word}, rest
	}
	return timeToken{}, rest
}

// CutInteger parses the signed integer that starts text. Without one, it returns 0 and all of text.
func CutInteger(text string, bitCount int) (number int64, rest string, fits bool) {
	_, rest = cutSign(text)
	digits, rest := cutDigits(rest)
	if digits == "" {
		return 0, text, true
	}
	number, err := strconv.ParseInt(text[:len(text)-len(rest)], 10, bitCount)
	return number, rest, err == nil
}

// parseFraction parses a decimal point with any number of digits, or an empty text.
func parseFraction(text string) (float64, error) {
	if text == "" || text == "." {
		return 0, nil
	}
	fraction, err := strconv.ParseFloat(text, 64)
	if err != nil || text[0] != '.' {
		return 0, errMalformedLiteral
	}
	return fraction, nil
}

func parseMicroseconds(fractionText string) (int64, error) {
	fraction, err := parseFraction(fractionText)
	return int64(math.RoundToEven(fraction * MicrosecondsPerSecond)), err
}

type clockFields struct{ hour, minute, second, microsecond int64 }

func (c clockFields) sumMicroseconds() (sum int64, fits bool) {
	hours, hoursFit := MultiplyInt64(c.hour, MicrosecondsPerHour)
	sum, fits = AddInt64(hours, c.minute*MicrosecondsPerMinute+c.second*MicrosecondsPerSecond+c.microsecond)
	return sum, hoursFit && fits
}

// isValid checks all fields but the hour. It admits a leap second.
func (c clockFields) isValid() bool { return uint64(c.minute) < 60 && uint64(c.second) <= 60 }

func (c clockFields) isTimeOfDay() bool {
	sum, fits := c.sumMicroseconds()
	return c.isValid() && fits && sum <= MicrosecondsPerDay
}

// parseClock parses H:M:S[.F], M:S.F, or two integers, which are M:S if prefersSeconds and else H:M.
func parseClock(text string, prefersSeconds bool) (clockFields, error) {
	var numbers [3]int64
	bitCounts, count := [3]int{64, 32, 32}, 0
	for count == 0 || count < len(numbers) && peekByte(text) == ':' {
		var fits bool
		numbers[count], text, fits = CutInteger(strings.TrimPrefix(text, ":"), bitCounts[count])
		if !fits {
			return clockFields{}, errFieldOverflow
		}
		count++
	}
	microsecond, err := parseMicroseconds(text)
	clock := clockFields{numbers[0], numbers[1], numbers[2], microsecond}
	if count == 2 && (prefersSeconds || text != "") {
		clock = clockFields{0, numbers[0], numbers[1], microsecond}
	}
	if err == nil && !clock.isValid() {
		err = errFieldOverflow
	}
	return clock, err
}
