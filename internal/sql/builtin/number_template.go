package builtin

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	Define("pg_size_pretty(int8) text", adaptUnary(formatByteCount))
	declareIn(retiredFunctions, "pg_size_pretty(int8) text", Function{Eval: adaptUnary(formatByteCount)})
	Define("pg_size_pretty(numeric) text", adaptCheckedUnary(func(v Value) (string, error) {
		size, isExact := v.ScaledInt(0)
		if !isExact || v.Scale() > 0 {
			return "", pgerror.Unsupported("pg_size_pretty of a size that is not a bigint")
		}
		return formatByteCount(size), nil
	}))
	for _, t := range []types.Type{types.Int4, types.Int8, types.Numeric, types.Float4, types.Float8} {
		format := func(v Value, template string) (string, error) { return formatNumber(t, v, template) }
		defineBinary("to_char("+t.Name()+", text) text stable", adaptCheckedBinary(format))
	}
}

// signStyle is where a number template shows the sign.
type signStyle uint8

const (
	// implicitSign is a minus or a space before the first digit.
	implicitSign signStyle = iota
	// leadingSign and trailingSign are the pattern S: a minus or a plus next to the digits.
	leadingSign
	trailingSign
	// positionalSign is the pattern MI.
	positionalSign
)

type numberTemplate struct {
	items                     []templateItem
	wholeWidth, fractionWidth int
	point                     string
	isFillMode                bool
	sign                      signStyle
	// signIndex is the number of digits before S.
	signIndex int
	// The digits from zeroStart to before zeroEnd show even if they are insignificant. zeroStart is -1 if no
	// digit before the point is a 0.
	zeroStart, zeroEnd int
}

const numberKeywords = `[09.,]|FM|MI|EEEE|PL|PR|RN|SG|SP|TH|[BCDGLSV]`

var numberKeywordPattern = regexp.MustCompile(`^(` + numberKeywords + `|` + strings.ToLower(numberKeywords) + `)`)

func parseNumberTemplate(text string) (*numberTemplate, error) {
	t := &numberTemplate{zeroStart: -1}
	for text != "" {
		item := templateItem{keyword: strings.ToUpper(numberKeywordPattern.FindString(text))}
		if item.keyword == "" {
			item.text, text = cutTemplateLiteral(text)
		} else if err := t.addKeyword(item.keyword); err != nil {
			return nil, err
		}
		text = text[len(item.keyword):]
		t.items = append(t.items, item)
	}
	if t.sign == leadingSign && t.signIndex == t.wholeWidth {
		t.sign = trailingSign
	}
	return t, nil
}

func (t *numberTemplate) addKeyword(keyword string) error {
	switch keyword {
	case ",", "G":
	case "9", "0":
		t.addDigit(keyword == "0")
	case "FM":
		t.isFillMode = true
	case ".", "D":
		if t.point != "" {
			return pgerror.New(pgerrcode.SyntaxError, "multiple decimal points")
		}
		t.point = "."
	case "S", "MI":
		return t.addSign(keyword)
	default:
		return pgerror.Unsupported("format pattern %s for a number", keyword)
	}
	return nil
}

func (t *numberTemplate) addDigit(isZero bool) {
	if t.point != "" {
		t.fractionWidth++
	} else {
		if isZero && t.zeroStart < 0 {
			t.zeroStart = t.wholeWidth
		}
		t.wholeWidth++
	}
	if isZero {
		t.zeroEnd = t.wholeWidth + t.fractionWidth
	}
}

func (t *numberTemplate) addSign(keyword string) error {
	switch {
	case keyword == "MI" && (t.sign == implicitSign || t.sign == positionalSign):
		t.sign = positionalSign
	case t.sign != implicitSign:
		return pgerror.New(pgerrcode.SyntaxError, `cannot use "S" together with another sign`)
	case t.point != "":
		t.sign = trailingSign
	default:
		t.sign, t.signIndex = leadingSign, t.wholeWidth
	}
	return nil
}

// formatDecimal rounds v to the fraction of the template, which it shortens to the precision of a float.
func (t *numberTemplate) formatDecimal(valueType types.Type, v Value) string {
	if v.Kind() != types.FloatKind {
		rounded := types.RoundNumeric(convertToNumeric(valueType, v), t.fractionWidth, types.RoundHalfAway)
		return types.FormatText(nil, types.Numeric, rounded)
	}
	format := func(number float64, fractionWidth int) string {
		if math.IsInf(number, 0) {
			return types.FormatText(nil, types.Float8, types.NewFloat(number))
		}
		return strconv.FormatFloat(number, 'f', fractionWidth, 64)
	}
	wholeWidth := len(format(math.Abs(v.Float()), 0))
	t.fractionWidth = max(0, min(t.fractionWidth, valueType.FloatDigits()-wholeWidth))
	return format(v.Float(), t.fractionWidth)
}

// numberWriter fills the digits and the point of a template, which it numbers from 0.
type numberWriter struct {
	*numberTemplate
	result     []byte
	isNegative bool
	// digits is the absolute value, which starts at the position firstIndex.
	digits     string
	firstIndex int
	// lastSignificant is the index in digits after which fill mode omits zeros, or -1.
	lastSignificant int
	needsSign       bool
	followsDigit    bool
}

func formatNumber(t types.Type, v Value, text string) (string, error) {
	if err := checkTemplateLength(text); err != nil {
		return "", err
	}
	template, err := parseNumberTemplate(text)
	if err != nil {
		return "", err
	}
	w, index := newNumberWriter(template, template.formatDecimal(t, v)), 0
	for _, item := range template.items {
		switch item.keyword {
		case "":
			w.result = append(w.result, item.text...)
		case "9", "0", ".", "D":
			w.writePosition(index, item.keyword == "0")
			index++
		case ",", "G":
			w.writeOrPad(',', w.followsDigit)
		case "MI":
			w.writeOrPad('-', w.isNegative)
		}
	}
	result, _, _ := strings.Cut(string(w.result), endOfDigits)
	return result, nil
}

// endOfDigits fills a position for which the value has no character. As in PostgreSQL, the output ends there.
const endOfDigits = "\x00"

func newNumberWriter(t *numberTemplate, decimal string) *numberWriter {
	w := &numberWriter{numberTemplate: t, lastSignificant: -1}
	w.needsSign = t.sign == implicitSign || t.sign == leadingSign
	w.digits, w.isNegative = strings.CutPrefix(decimal, "-")
	whole, _, _ := strings.Cut(w.digits, ".")
	w.firstIndex = max(0, t.wholeWidth-len(whole))
	if len(whole) > t.wholeWidth {
		w.digits = strings.Repeat("#", t.wholeWidth) + "." + strings.Repeat("#", t.fractionWidth)
	}
	if t.isFillMode && t.point != "" && strings.Contains(w.digits, ".") {
		lastZero := min(len(w.digits)-1, t.zeroEnd-w.firstIndex)
		w.lastSignificant = max(len(strings.TrimRight(w.digits, "0"))-1, lastZero)
	}
	return w
}

func (w *numberWriter) writeOrPad(character byte, isShown bool) {
	if isShown {
		w.result = append(w.result, character)
	} else if !w.isFillMode {
		w.result = append(w.result, ' ')
	}
}

func (w *numberWriter) writeSign() {
	if w.isNegative {
		w.result = append(w.result, '-')
	} else {
		w.writeOrPad('+', w.sign != implicitSign)
	}
	w.needsSign = false
}

func (w *numberWriter) writePosition(index int, isZeroPattern bool) {
	offset := index - w.firstIndex
	isPadding := offset < 0 && (w.zeroStart < 0 || index < w.zeroStart)
	// The 0 of 0.5 is omitted, unless fill mode leaves no other digit.
	isLoneZero := offset == 0 && w.digits[0] == '0' && w.zeroStart < 0 && w.fractionWidth > 0
	endsAtPoint := w.lastSignificant >= 0 && w.digits[w.lastSignificant] == '.'
	isBlank := isPadding || isLoneZero && !endsAtPoint
	if w.needsSign && !isBlank {
		w.writeSign()
	}
	character := byte('0')
	if offset >= 0 {
		character = (w.digits + endOfDigits)[min(offset, len(w.digits))]
	}
	isTrailingZero := w.lastSignificant >= 0 && offset > w.lastSignificant && !isZeroPattern
	w.writeOrPad(character, !isBlank && !isTrailingZero)
	w.followsDigit = !isPadding && !isLoneZero && !isTrailingZero && character != '.'
	if w.sign == trailingSign && index+1 == w.wholeWidth+len(w.point)+w.fractionWidth {
		w.writeSign()
	}
}

// formatByteCount uses the largest unit in which size is at least 10.
func formatByteCount(size int64) string {
	number, unit := float64(size), "bytes"
	for _, larger := range [...]string{"kB", "MB", "GB", "TB", "PB"} {
		if math.Round(math.Abs(number)) >= 10*1024 {
			number, unit = number/1024, larger
		}
	}
	return fmt.Sprintf("%.0f %s", math.Round(number), unit)
}
