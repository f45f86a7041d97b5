package builtin

import (
	"regexp"
	"strings"
	"unicode/utf8"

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

const (
	maxTemplateBytes = 4096
	templateSpaces   = " \t\n\v\f\r"
)

func checkTemplateLength(template string) error {
	if len(template) > maxTemplateBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"format template exceeds the maximum of %d bytes", maxTemplateBytes)
	}
	return nil
}

// cutTemplateLiteral removes one character, or a string in double quotes, from a template that is not empty.
func cutTemplateLiteral(template string) (literal, rest string) {
	if rest, isEscaped := strings.CutPrefix(template, `\"`); isEscaped {
		return `"`, rest
	}
	if template[0] != '"' {
		_, size := utf8.DecodeRuneInString(template)
		return template[:size], template[size:]
	}
	var text []byte
	for rest = template[1:]; rest != "" && rest[0] != '"'; rest = rest[1:] {
		if rest[0] == '\\' && len(rest) > 1 {
			rest = rest[1:]
		}
		text = append(text, rest[0])
	}
	return string(text), strings.TrimPrefix(rest, `"`)
}

// templateItem is a literal or a pattern of a date and time template.
type templateItem struct {
	// keyword is the pattern in upper case, or "" for a literal. text is as written.
	keyword, text string
	// isSeparator marks a literal that is a space or punctuation outside quotes.
	isSeparator bool
	// isFillMode is the prefix FM, which suppresses padding. isTranslated is TM, which does so for names.
	isFillMode, isTranslated bool
	// ordinalSuffix is TH, th or "".
	ordinalSuffix string
}

// templateKeywords has each keyword before those that it starts with.
const templateKeywords = `HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|[AP]M|[AP]\.M\.|BC|AD|B\.C\.|A\.D\.|` +
	`Y,YYY|Y{1,4}|MONTH|MON|MM|RM|DAY|DY|D{1,3}|IDDD|ID|IW|IY{0,3}|WW?|CC|J|Q|TZH|TZM|TZ|OF|FX`

var templatePattern = regexp.MustCompile(`^(FM|fm|TM|tm)?(?:(Month|Mon|Day|Dy|` +
	templateKeywords + `|` + strings.ToLower(templateKeywords) + `)(TH|th|SP)?)?`)

func (c *Context) parseTemplate(template string) (items []templateItem, err error) {
	if cached, ok := c.templates[template]; ok {
		return cached, nil
	}
	if err := checkTemplateLength(template); err != nil {
		return nil, err
	}
	template = strings.Clone(template)
	for rest := template; rest != ""; {
		match := templatePattern.FindStringSubmatch(rest)
		rest = rest[len(match[0]):]
		prefix, keyword, suffix := strings.ToUpper(match[1]), match[2], strings.TrimPrefix(match[3], "SP")
		if keyword != "" {
			items = append(items, templateItem{keyword: strings.ToUpper(keyword), text: keyword,
				isFillMode: prefix == "FM", isTranslated: prefix == "TM", ordinalSuffix: suffix})
		} else if rest != "" {
			literal := templateItem{isSeparator: startsWithSeparator(rest) && rest[0] != '"'}
			literal.text, rest = cutTemplateLiteral(rest)
			if literal.text != "" {
				items = append(items, literal)
			}
		}
	}
	storeInCache(&c.templates, template, items)
	return items, nil
}

func startsWithSeparator(text string) bool {
	return text != "" && (types.IsPunctuation(text[0]) || strings.Contains(templateSpaces, text[:1]))
}

// templateNames lists the values of the patterns that are words.
var templateNames = map[string][]string{
	"MONTH": strings.Fields("January February March April May June July August September October November December"),
	"MON":   strings.Fields("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec"),
	"RM":    strings.Fields("I II III IV V VI VII VIII IX X XI XII"),
	"DAY":   strings.Fields("Sunday Monday Tuesday Wednesday Thursday Friday Saturday"),
	"DY":    strings.Fields("Sun Mon Tue Wed Thu Fri Sat"),
	"AM":    {"AM", "PM"}, "PM": {"AM", "PM"}, "A.M.": {"A.M.", "P.M."}, "P.M.": {"A.M.", "P.M."},
	"AD": {"AD", "BC"}, "BC": {"AD", "BC"}, "A.D.": {"A.D.", "B.C."}, "B.C.": {"A.D.", "B.C."},
}

// templateWidths holds the digit counts of the patterns that are numbers.
var templateWidths = map[string]int{
	"HH24": 2, "HH12": 2, "HH": 2, "MI": 2, "SS": 2, "SSSS": 4, "SSSSS": 5, "MS": 3, "US": 6,
	"FF1": 1, "FF2": 2, "FF3": 3, "FF4": 4, "FF5": 5, "FF6": 6, "TZM": 2,
	"Y,YYY": 1, "YYYY": 4, "YYY": 3, "YY": 2, "Y": 1, "IYYY": 4, "IYY": 3, "IY": 2, "I": 1, "CC": 2, "Q": 1,
	"MM": 2, "WW": 2, "IW": 2, "W": 1, "DDD": 3, "IDDD": 3, "DD": 2, "D": 1, "ID": 1, "J": 1,
}
