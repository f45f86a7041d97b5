package types

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // Time zones must not depend on the host's files.
	"unicode"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

var (
	// namedZones caches the zones of the IANA database by lower-case name.
	namedZones      sync.Map
	zoneNamePattern = regexp.MustCompile(`^[A-Za-z][\w+-]*(/[\w+-]+)*$`)
	// posixZonePattern matches the abbreviation, sign, hours, minutes, seconds and daylight-saving rule.
	posixZonePattern = regexp.MustCompile(`^([^\d,+<-]*|<[^>]*>)([+-]?)(\d+)(?::(\d+))?(?::(\d+))?([^\d,+-].*)?$`)
)

// irregularZoneNames are the IANA names whose case findNamedZone cannot derive.
var irregularZoneNames = []string{
	"Africa/Dar_es_Salaam", "America/Argentina/ComodRivadavia", "America/Knox_IN", "America/Port-au-Prince",
	"America/Port_of_Spain", "Antarctica/DumontDUrville", "Antarctica/McMurdo", "Brazil/DeNoronha",
	"Chile/EasterIsland", "Europe/Isle_of_Man", "GB-Eire", "Mexico/BajaNorte", "Mexico/BajaSur",
}

const (
	// MaxOffsetHours bounds the offset in a timestamp, and maxZoneHours that of a POSIX zone.
	MaxOffsetHours    = 15
	maxZoneHours      = 167
	maxZoneNameLength = 255
)

// LoadLocation resolves a value of the TimeZone setting: an IANA name, a number of hours east of
// UTC, or a POSIX specification without daylight saving such as "UTC-3", whose sign points west.
// The name of the result resolves to the same zone.
func LoadLocation(name string) (*time.Location, error) {
	if hours, err := strconv.ParseFloat(name, 64); err == nil && math.Abs(hours) <= maxZoneHours+59.0/60 {
		offset := int(math.Round(hours*MicrosecondsPerHour) / MicrosecondsPerSecond)
		east, westSign := AppendZoneOffset(nil, offset, false), "-"
		if offset < 0 {
			westSign = "+"
		}
		return findZone(fmt.Sprintf("<%s>%s%s", east, westSign, east[1:]))
	}
	location, err := findZone(name)
	if location == nil && err == nil {
		err = pgerror.New(pgerrcode.InvalidParameterValue, `invalid value for parameter "TimeZone": "%s"`, name)
	}
	return location, err
}

// LookupCivilZone is LookupZone, except that MSK stands for Moscow's zone with its daylight saving.
func LookupCivilZone(name string) (*time.Location, error) {
	if strings.EqualFold(name, moscowStandardTime.String()) {
		name = "Europe/Moscow"
	}
	return LookupZone(name)
}

// LookupZone resolves the zone of AT TIME ZONE or of a timestamp, which may also be an abbreviation.
func LookupZone(name string) (*time.Location, error) {
	if location := findAbbreviation(strings.ToLower(name)); location != nil {
		return location, nil
	}
	if location, err := findZone(name); location != nil || err != nil {
		return location, err
	}
	return nil, pgerror.New(pgerrcode.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

// findZone returns nil if name is neither an IANA name nor a POSIX specification.
func findZone(name string) (*time.Location, error) {
	if len(name) > maxZoneNameLength {
		return nil, nil
	}
	if location := findNamedZone(name); location != nil {
		return location, nil
	}
	name = strings.Clone(strings.ToUpper(name)) // The zone must not retain a client's buffer.
	match := posixZonePattern.FindStringSubmatch(name)
	if match == nil {
		return nil, nil
	}
	clock := clockFields{hour: parseDigits(match[3]), minute: parseDigits(match[4]), second: parseDigits(match[5])}
	// A colon can start the daylight-saving abbreviation only after the seconds.
	lacksNumber := match[5] == "" && strings.HasPrefix(match[6], ":")
	if clock.hour > maxZoneHours || !clock.isValid() || lacksNumber {
		return nil, nil
	}
	if match[6] != "" {
		return nil, pgerror.Unsupported(`the daylight-saving rule of the POSIX time zone "%s"`, name)
	}
	offset := int(clock.hour*3600 + clock.minute*60 + clock.second)
	if match[2] != "-" {
		offset = -offset
	}
	return buildLocation(name, strings.Trim(match[1], "<>"), []int{offset}), nil
}

// findNamedZone returns the IANA zone with name in any case, or nil.
func findNamedZone(name string) *time.Location {
	name = strings.Clone(name) // The cache must not retain a client's buffer.
	lowerName := strings.ToLower(name)
	if cached, ok := namedZones.Load(lowerName); ok {
		return cached.(*time.Location)
	}
	if !zoneNamePattern.MatchString(name) || lowerName == "local" {
		return nil
	}
	area, city, _ := strings.Cut(name, "/")
	spellings := []string{name, CapitalizeWords(name), strings.ToUpper(name),
		CapitalizeWords(area) + "/" + strings.ToUpper(city), strings.ToUpper(area) + "/" + CapitalizeWords(city)}
	for _, spelling := range append(spellings, irregularZoneNames...) {
		if !strings.EqualFold(spelling, name) {
			continue
		}
		if location, err := time.LoadLocation(spelling); err == nil {
			namedZones.Store(lowerName, location)
			return location
		}
	}
	return nil
}

func hasFixedOffset(location *time.Location) bool {
	start, end := time.Unix(0, 0).In(location).ZoneBounds()
	return start.IsZero() && end.IsZero()
}

// CapitalizeWords converts the first character of each alphanumeric run to upper case and the others
// to lower case.
func CapitalizeWords(text string) string {
	isInWord := false
	return strings.Map(func(character rune) rune {
		wasInWord := isInWord
		isInWord = unicode.IsLetter(character) || unicode.IsDigit(character)
		if wasInWord {
			return unicode.ToLower(character)
		}
		return unicode.ToUpper(character)
	}, text)
}

// parseZoneOffset parses {+|-}H[H][[:]MM[:SS]] into seconds.
func parseZoneOffset(text string) (int, error) {
	isNegative, rest := cutSign(text)
	if rest == text {
		return 0, errMalformedLiteral
	}
	// A number that does not fit saturates, and is then out of range.
	var parts [3]int64
	parts[0], rest, _ = CutInteger(rest, 32)
	if rest == "" && len(text) > len("+HH") {
		parts[0], parts[1] = parts[0]/100, parts[0]%100
	}
	for i := 1; i < len(parts) && peekByte(rest) == ':'; i++ {
		parts[i], rest, _ = CutInteger(rest[1:], 32)
	}
	offset := int(parts[0]*3600 + parts[1]*60 + parts[2])
	switch {
	case uint64(parts[0]) > MaxOffsetHours || uint64(parts[1]) >= 60 || uint64(parts[2]) >= 60:
		return 0, errZoneOverflow
	case rest != "":
		return 0, errMalformedLiteral
	case isNegative:
		return -offset, nil
	}
	return offset, nil
}

// StripZone returns the time in UTC that has the calendar and clock fields of civil.
func StripZone(civil time.Time) time.Time {
	_, offset := civil.Zone()
	return civil.UTC().Add(time.Duration(offset) * time.Second)
}

// InterpretInZone returns the instant at which location's clocks show the fields of civil, which is
// in UTC. As in PostgreSQL, a skipped time takes the offset before the transition, and a repeated
// time the offset after it.
func InterpretInZone(civil time.Time, location *time.Location) time.Time {
	if location == time.UTC {
		return civil
	}
	_, offset := civil.Add(24 * time.Hour).In(location).Zone()
	if _, actual := civil.Add(-time.Duration(offset) * time.Second).In(location).Zone(); actual != offset {
		_, offset = civil.Add(-24 * time.Hour).In(location).Zone()
	}
	if location == moscowStandardTime { // An abbreviation has the offset of that instant, even in a skipped hour.
		_, offset = civil.Add(-time.Duration(offset) * time.Second).In(location).Zone()
	}
	return civil.Add(-time.Duration(offset) * time.Second).In(location)
}

// LookupZoneOrOffset is LookupZone, except that a signed number is an offset east of UTC.
func LookupZoneOrOffset(name string) (*time.Location, error) {
	offset, err := parseZoneOffset(name)
	if err == nil {
		return time.FixedZone("", offset), nil
	}
	if err == errZoneOverflow || isDigit(peekByte(name)) {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, `invalid numeric time zone "%s"`, name)
	}
	return LookupZone(name)
}
