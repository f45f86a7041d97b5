package types

import (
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

// zoneAbbreviations holds offsets east of UTC, in minutes.
var zoneAbbreviations = map[string]int{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "gmt": 0, "wet": 0, "bst": 60, "cet": 60, "cest": 120, "met": 60,
	"eet": 120, "eest": 180, "msk": 180, "ist": 120, "sast": 120, "wat": 60, "eat": 180, "pkt": 300, "hkt": 480,
	"sgt": 480, "awst": 480, "jst": 540, "kst": 540, "acst": 570, "acdt": 630, "aest": 600, "aedt": 660,
	"nzst": 720, "nzdt": 780, "brt": -180, "nst": -210, "ndt": -150, "ast": -240, "adt": -180, "est": -300,
	"edt": -240, "cst": -360, "cdt": -300, "mst": -420, "mdt": -360, "pst": -480, "pdt": -420, "akst": -540,
	"akdt": -480, "hst": -600,
}

var (
	// namedZones caches the zones of the IANA database by lower-case name.
	namedZones       sync.Map
	zoneNamePattern  = regexp.MustCompile(`^[A-Za-z][\w+-]*(/[\w+-]+)*$`)
	posixZonePattern = regexp.MustCompile(`^([A-Za-z]*|<[^>]*>)([+-]?\d{1,2}(?::\d\d){0,2})$`)
)

// LoadLocation resolves a value of the TimeZone setting: an IANA name, a number of hours east of
// UTC, or a POSIX specification without daylight saving such as "UTC-3", whose sign points west.
func LoadLocation(name string) (*time.Location, error) {
	if hours, err := strconv.ParseFloat(name, 64); err == nil && hours > -168 && hours < 168 {
		offset := int(hours * 3600)
		return time.FixedZone(string(AppendZoneOffset(nil, offset, false)), offset), nil
	}
	if location := findZone(name); location != nil {
		return location, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidParameterValue, `invalid value for parameter "TimeZone": "%s"`, name)
}

// LookupZone resolves the zone of AT TIME ZONE or of a timestamp, which may also be an abbreviation.
func LookupZone(name string) (*time.Location, error) {
	if minutes, ok := zoneAbbreviations[strings.ToLower(name)]; ok {
		return time.FixedZone("", minutes*60), nil
	}
	if location := findZone(name); location != nil {
		return location, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

func findZone(name string) *time.Location {
	name = strings.Clone(name) // The cache must not retain a client's buffer.
	lowerName := strings.ToLower(name)
	if cached, ok := namedZones.Load(lowerName); ok {
		return cached.(*time.Location)
	}
	if zoneNamePattern.MatchString(name) && lowerName != "local" {
		area, city, _ := strings.Cut(name, "/")
		for _, spelling := range []string{name, CapitalizeWords(name), strings.ToUpper(name), CapitalizeWords(area) + "/" + strings.ToUpper(city)} {
			if location, err := time.LoadLocation(spelling); err == nil {
				namedZones.Store(lowerName, location)
				return location
			}
		}
	}
	if match := posixZonePattern.FindStringSubmatch(name); match != nil {
		if offset, ok := parseZoneOffset(match[2]); ok {
			return time.FixedZone(name, -offset)
		}
	}
	return nil
}

// CapitalizeWords converts the first character of each alphanumeric run to upper case and the others
// to lower case.
func CapitalizeWords(text string) string {
	isInWord := false
	return strings.Map(func(character rune) rune {
		wasInWord := isInWord
		if isInWord = unicode.IsLetter(character) || unicode.IsDigit(character); wasInWord {
			return unicode.ToLower(character)
		}
		return unicode.ToUpper(character)
	}, text)
}

// parseZoneOffset parses [+-]H[H][[:]MM[:SS]] into seconds.
func parseZoneOffset(text string) (int, bool) {
	isNegative, rest := cutSign(text)
	if len(rest) > 2 && !strings.Contains(rest, ":") {
		rest = rest[:len(rest)-2] + ":" + rest[len(rest)-2:]
	}
	offset, unit, limit := 0, 3600, uint64(15)
	for part := range strings.SplitSeq(rest, ":") {
		number, err := strconv.ParseUint(part, 10, 8)
		if err != nil || number > limit || unit == 0 {
			return 0, false
		}
		offset, unit, limit = offset+int(number)*unit, unit/60, 59
	}
	if isNegative {
		offset = -offset
	}
	return offset, true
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
	return civil.Add(-time.Duration(offset) * time.Second).In(location)
}

// LookupZoneOrOffset is LookupZone, except that a signed number is an offset east of UTC.
func LookupZoneOrOffset(name string) (*time.Location, error) {
	if offset, ok := parseZoneOffset(name); ok && !isDigit(name[0]) {
		return time.FixedZone("", offset), nil
	}
	return LookupZone(name)
}
