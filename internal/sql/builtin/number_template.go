package builtin

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	Define("pg_size_pretty(int8) text", adaptUnary(formatByteCount))
	for _, t := range []types.Type{types.Int4, types.Int8, types.Numeric, types.Float8} {
		defineBinary("to_char("+t.Name()+", text) text stable", adaptCheckedBinary(func(v Value, template string) (string, error) {
			return formatNumber(convertToNumeric(t, v), template)
		}))
	}
}

// numberTemplate is the supported subset: fill mode, leading punctuation, a leading sign, the integer
// and fraction patterns, a trailing sign and trailing punctuation.
var numberTemplate = regexp.MustCompile(`^(FM)?([^[:alnum:],."]*)(S?)([09,G]*)(?:([.D])([09]*))?(S|MI)?([^[:alnum:],."]*)$`)

func formatNumber(v Value, template string) (string, error) {
	if err := checkTemplateLength(template); err != nil || template == "" {
		return "", err
	}
	match := numberTemplate.FindStringSubmatch(strings.ToUpper(template))
	if match == nil || !strings.ContainsAny(template, "09") || !v.IsFinite() {
		return "", pgerror.Unsupported(`to_char of %s with the template "%s"`, types.FormatText(nil, types.Numeric, v), template)
	}
	isFillMode, prefix, leadingSign, wholePattern := match[1] != "", match[2], match[3], match[4]
	point, fractionPattern, trailingSign, suffix := "."[:len(match[5])], match[6], match[7], match[8]

	v = types.RoundNumeric(v, len(fractionPattern), types.RoundHalfAway)
	whole, fraction, _ := strings.Cut(types.FormatText(nil, types.Numeric, getAbsoluteNumeric(v)), ".")
	if required := strings.LastIndexByte(fractionPattern, '0') + 1; isFillMode {
		fraction = fraction[:required] + strings.TrimRight(fraction[required:], "0")
	}
	if whole == "0" && fraction != "" {
		whole = ""
	}
	whole, fits := fillWholePattern(wholePattern, whole)
	if !fits {
		whole, _ = fillWholePattern(wholePattern, strings.Repeat("#", len(wholePattern)))
		fraction = strings.Repeat("#", len(fractionPattern))
	}
	padding, sign := strings.Repeat(" ", len(wholePattern)-len(whole)), " "
	if isFillMode {
		padding, sign = "", ""
	}
	if v.Sign() < 0 {
		sign = "-"
	} else if leadingSign == "S" || trailingSign == "S" {
		sign = "+"
	}
	if trailingSign != "" {
		return prefix + padding + whole + point + fraction + sign + suffix, nil
	}
	return prefix + padding + sign + whole + point + fraction + suffix, nil
}

// fillWholePattern places digits right-aligned in pattern, without the unused leading positions.
func fillWholePattern(pattern, digits string) (filled string, fits bool) {
	result := []byte(strings.NewReplacer("9", "0", "G", ",").Replace(pattern))
	start := len(result)
	for ; start > 0 && digits != ""; start-- {
		if result[start-1] == '0' {
			result[start-1], digits = digits[len(digits)-1], digits[:len(digits)-1]
		}
	}
	if firstZero := strings.IndexByte(pattern, '0'); firstZero >= 0 {
		start = min(start, firstZero)
	}
	return string(result[start:]), digits == ""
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
