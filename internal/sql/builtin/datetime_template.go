package builtin

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, t := range []types.Type{types.Timestamp, types.TimestampTZ, types.Interval} {
		defineBinary("to_char("+t.Name()+", text) text stable", func(c *Context, v, template Value) (Value, error) {
			return formatDateTime(c, t, v, template.Text())
		})
	}
	for name, t := range map[string]types.Type{"to_date": types.Date, "to_timestamp": types.TimestampTZ} {
		defineBinary(name+"(text, text) "+t.Name()+" stable", func(c *Context, text, template Value) (Value, error) {
			return scanDateTime(c, t, text.Text(), template.Text())
		})
	}
}

const maxTemplateBytes = 4096

func checkTemplateLength(template string) error {
	if len(template) > maxTemplateBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "format template exceeds the maximum of %d bytes", maxTemplateBytes)
	}
	return nil
}

// templateItem is a literal or a pattern of a to_char template.
type templateItem struct {
	// keyword is the pattern in upper case, or "" for a literal. text is as written.
	keyword, text string
	// isFillMode is the prefix FM, which suppresses padding. ordinalSuffix is TH, th or "".
	isFillMode    bool
	ordinalSuffix string
}

var templateToken = regexp.MustCompile(`(?is)"([^"]*)"?|(FM)?(?:TM)?(HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|YYYY|IYYY|YY?Y?|BC|AD|` +
	`MONTH|MON|MM|DAY|DY|DDD|DD|ID|IW|D|WW|W|CC|J|Q|TZH|TZM|TZ|OF|FX|[AP]\.M\.|B\.C\.|A\.D\.|RM|IY*)(TH)?|.`)

func (c *Context) parseTemplate(template string) (items []templateItem, err error) {
	if cached, ok := c.templates[template]; ok {
		return cached, nil
	}
	if err := checkTemplateLength(template); err != nil {
		return nil, err
	}
	template = strings.Clone(template)
	for _, match := range templateToken.FindAllStringSubmatch(template, -1) {
		text := cmp.Or(match[3], strings.Trim(match[0], `"`))
		items = append(items, templateItem{strings.ToUpper(match[3]), text, match[2] != "", match[4]})
	}
	storeInCache(&c.templates, template, items)
	return items, nil
}

// numberPattern prints the field of extract as (field + offset) / divisor, wrapped at modulus.
type numberPattern struct {
	field                    string
	width                    int
	offset, divisor, modulus int64
}

var numberPatterns = map[string]numberPattern{
	"HH24": {"hour", 2, 0, 1, 0}, "HH12": {"hour", 2, 0, 1, 12}, "HH": {"hour", 2, 0, 1, 12}, "MI": {"minute", 2, 0, 1, 0},
	"SS": {"microsecond", 2, 0, 1e6, 0}, "MS": {"microsecond", 3, 0, 1e3, 1e3}, "US": {"microsecond", 6, 0, 1, 1e6},
	"FF1": {"microsecond", 1, 0, 1e5, 1e1}, "FF2": {"microsecond", 2, 0, 1e4, 1e2}, "FF3": {"microsecond", 3, 0, 1e3, 1e3},
	"FF4": {"microsecond", 4, 0, 1e2, 1e4}, "FF5": {"microsecond", 5, 0, 1e1, 1e5}, "FF6": {"microsecond", 6, 0, 1, 1e6},
	"YYYY": {"year", 4, 0, 1, 0}, "YYY": {"year", 3, 0, 1, 1000}, "YY": {"year", 2, 0, 1, 100}, "Y": {"year", 1, 0, 1, 10},
	"IYYY": {"isoyear", 4, 0, 1, 0}, "IY": {"isoyear", 2, 0, 1, 100}, "MM": {"month", 2, 0, 1, 0}, "DDD": {"doy", 3, 0, 1, 0},
	"DD": {"day", 2, 0, 1, 0}, "D": {"dow", 1, 1, 1, 0}, "ID": {"isodow", 1, 0, 1, 0}, "IW": {"week", 2, 0, 1, 0},
	"WW": {"doy", 2, 6, 7, 0}, "W": {"day", 1, 6, 7, 0}, "CC": {"century", 2, 0, 1, 0}, "J": {"julian", 1, 0, 1, 0},
	"Q": {"quarter", 1, 0, 1, 0},
}

func formatDateTime(c *Context, t types.Type, v Value, template string) (Value, error) {
	items, err := c.parseTemplate(template)
	if len(items) == 0 || !v.IsFiniteTimestamp() {
		return types.Null, err
	}
	var result strings.Builder
	for _, item := range items {
		text := item.text
		if pattern, ok := numberPatterns[item.keyword]; ok {
			text, err = item.formatNumber(c, pattern, t, v)
		} else if item.keyword != "" {
			text, err = item.formatName(c, t, v)
		}
		if err != nil {
			return types.Null, err
		}
		result.WriteString(text)
	}
	return types.NewString(result.String()), nil
}

func (item templateItem) formatNumber(c *Context, pattern numberPattern, t types.Type, v Value) (string, error) {
	field, err := extractField(c, t, pattern.field, v)
	number, _ := types.RoundNumeric(field, 0, types.RoundTowardZero).ScaledInt(0)
	if number = (number + pattern.offset) / pattern.divisor; pattern.modulus != 0 {
		number %= pattern.modulus
	}
	if pattern.modulus == 12 && number == 0 {
		number = 12
	}
	var buffer []byte
	if number < 0 && (t.Is(types.Interval) || pattern.field == "century") {
		buffer = append(buffer, '-')
	}
	if number = max(number, -number); item.isFillMode {
		pattern.width = 0
	}
	text := string(types.AppendZeroPadded(buffer, uint64(number), pattern.width))
	if item.ordinalSuffix == "" || number%10 > 3 || number%100/10 == 1 {
		return text + item.ordinalSuffix, err
	}
	return text + matchCase([...]string{"Th", "St", "Nd", "Rd"}[number%10], item.ordinalSuffix), err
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

func (item templateItem) formatName(c *Context, t types.Type, v Value) (name string, err error) {
	const nameWidth = len("September")
	civil, _ := types.ToCivilTime(&c.Env, t, v)
	zone, offset := civil.Zone()
	switch item.keyword {
	case "MONTH", "DAY":
		if name = civil.Format(nameLayouts[item.keyword]); !item.isFillMode {
			name += strings.Repeat(" ", nameWidth-len(name))
		}
	case "MON", "DY", "AM", "PM", "TZH":
		name = civil.Format(nameLayouts[item.keyword])
	case "BC", "AD":
		name = [...]string{"BC", "AD"}[min(max(civil.Year(), 0), 1)]
	case "SSSS", "SSSSS":
		name = strconv.FormatInt(getTimeOfDay(civil)/types.MicrosecondsPerSecond, 10)
	case "TZM":
		name = civil.Format("-0700")[3:]
	case "OF":
		name = string(types.AppendZoneOffset(nil, offset/60*60, false))
	case "TZ":
		name = nullUnless(t.Is(types.TimestampTZ), types.NewString(zone)).Text()
	case "FX":
	default:
		err = newPatternError(item)
	}
	if t.Is(types.Interval) {
		err = pgerror.New(pgerrcode.InvalidDatetimeFormat, "invalid format specification for an interval value")
	}
	return matchCase(name, item.text), err
}

var nameLayouts = map[string]string{"MONTH": "January", "MON": "Jan", "DAY": "Monday", "DY": "Mon", "AM": "PM", "PM": "PM", "TZH": "-07"}

func newPatternError(item templateItem) error {
	return pgerror.Unsupported("format pattern %s", item.text)
}

// templateScanner reads the input of to_date and to_timestamp.
type templateScanner struct {
	rest string
	// fields are keyed by the names of extract, and by "meridiem" (0 for AM, 1 for PM).
	fields map[string]int64
	zone   string
}

func scanDateTime(c *Context, t types.Type, text, template string) (Value, error) {
	s := templateScanner{rest: text, fields: map[string]int64{"year": -1, "month": 1, "day": 1, "hour": 0, "minute": 0, "microsecond": 0}}
	items, err := c.parseTemplate(template)
	for i := 0; i < len(items) && err == nil && s.rest != ""; i++ {
		_, isFixedWidth := numberPatterns[items[min(i+1, len(items)-1)].keyword]
		err = s.scanItem(items[i], isFixedWidth && i+1 < len(items))
	}
	if meridiem, ok := s.fields["meridiem"]; ok {
		if hour := s.fields["hour"]; hour < 1 || hour > 12 {
			err = cmp.Or[error](err, pgerror.New(pgerrcode.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour))
		}
		s.fields["hour"] = s.fields["hour"]%12 + 12*meridiem
	}
	if err != nil || s.fields["hour"] > 23 {
		return types.Null, cmp.Or(err, types.NewFieldOverflowError(text))
	}
	var fields []Value
	for _, name := range [...]string{"year", "month", "day", "hour", "minute"} {
		fields = append(fields, types.NewInt(s.fields[name]))
	}
	if fields = append(fields, types.NewFloat(float64(s.fields["microsecond"])/types.MicrosecondsPerSecond)); s.zone != "" {
		fields = append(fields, types.NewString(s.zone))
	}
	return makeTimestamp(c, t, fields)
}

func (s *templateScanner) scanItem(item templateItem, isFixedWidth bool) error {
	if item.keyword == "" {
		if isSeparator := strings.ToLower(item.text) == strings.ToUpper(item.text); !isSeparator || !alphanumericStart.MatchString(s.rest) {
			s.rest = s.rest[min(len(item.text), len(s.rest)):]
		}
		return nil
	}
	s.rest = strings.TrimLeft(s.rest, " ")
	var ok bool
	switch item.keyword {
	case "MONTH", "MON":
		s.fields["month"], ok = s.scanName(item, func(i int) time.Time { return time.Time{}.AddDate(0, i, 0) })
		s.fields["month"]++
	case "DAY", "DY":
		_, ok = s.scanName(item, func(i int) time.Time { return time.Time{}.AddDate(0, 0, i) })
	case "AM", "PM":
		s.fields["meridiem"], ok = s.scanName(item, func(i int) time.Time { return time.Time{}.Add(time.Duration(i) * 12 * time.Hour) })
	case "TZH", "TZM":
		part := zoneOffsetPart.FindString(s.rest)
		s.zone, s.rest, ok = s.zone+part, s.rest[len(part):], part != ""
	default:
		pattern := numberPatterns[item.keyword]
		if _, isSupported := s.fields[pattern.field]; !isSupported || pattern.offset != 0 || item.keyword == "Y" || item.keyword == "YYY" {
			return newPatternError(item)
		}
		ok = s.scanNumber(pattern, isFixedWidth && !item.isFillMode)
		s.rest = s.rest[min(len(item.ordinalSuffix), len(s.rest)):]
	}
	if !ok {
		return pgerror.New(pgerrcode.InvalidDatetimeFormat, `invalid value "%.10s" for "%s"`, strings.ToValidUTF8(s.rest, ""), item.text)
	}
	return nil
}

var (
	alphanumericStart = regexp.MustCompile(`^[[:alnum:]]`)
	zoneOffsetPart    = regexp.MustCompile(`^[+-]?\d\d?`)
	leadingDigits     = regexp.MustCompile(`^\d{1,9}`)
)

// scanName returns the first index whose time has the name that starts the input.
func (s *templateScanner) scanName(item templateItem, getTime func(index int) time.Time) (int64, bool) {
	for i := range 12 {
		if name := getTime(i).Format(nameLayouts[item.keyword]); strings.EqualFold(name, s.rest[:min(len(name), len(s.rest))]) {
			s.rest = s.rest[len(name):]
			return int64(i), true
		}
	}
	return 0, false
}

func (s *templateScanner) scanNumber(pattern numberPattern, isFixedWidth bool) bool {
	digits := leadingDigits.FindString(s.rest)
	if isFixedWidth {
		digits = digits[:min(len(digits), pattern.width)]
	}
	s.rest = s.rest[len(digits):]
	number, err := strconv.ParseInt(digits, 10, 64)
	switch {
	case pattern.field == "microsecond":
		for i := len(digits); i < pattern.width && pattern.modulus != 0; i++ {
			number *= 10
		}
		number = s.fields[pattern.field] + number*pattern.divisor
	case pattern.modulus == 12:
		s.fields["meridiem"] = max(s.fields["meridiem"], 0) // The key's presence selects the 12-hour clock.
	case pattern.modulus == 100 && len(digits) <= 2:
		number = 1970 + (number+30)%100
	}
	s.fields[pattern.field] = number
	return err == nil
}
