package parse

import (
	"strings"

	"regionsql/internal/sql/types"
)

// A dump spells gateway_region() as a constant with a comment, which PostgreSQL ignores. The parser reads that hint as
// the call, so no statement that stores an expression has to know of it.

const (
	gatewayRegionCall = "gateway_region()"
	// gatewayRegionSuffix follows the literal of a hint.
	gatewayRegionSuffix = " /*+ gateway_region() */::text"
)

// FormatGatewayRegionHint returns an expression that PostgreSQL reads as the constant region, and regionsql as
// gateway_region().
func FormatGatewayRegionHint(region string) string {
	return types.QuoteLiteral(region) + gatewayRegionSuffix
}

// ReplaceGatewayRegionCalls returns source, which may embed SQL, with replacement for each call of the built-in gateway_region.
func ReplaceGatewayRegionCalls(source, replacement string) string {
	var result strings.Builder
	tokens, end := ListTokens(source), 0
	for i, name := range tokens {
		if name.Name != "gateway_region" || i+2 >= len(tokens) || !tokens[i+1].Is("(") || !tokens[i+2].Is(")") {
			continue
		}
		start := name.Start
		if i > 1 && tokens[i-1].Is(".") {
			if start = tokens[i-2].Start; tokens[i-2].Name != "pg_catalog" {
				continue
			}
		}
		result.WriteString(source[end:start] + replacement)
		if end = tokens[i+2].GetEnd(); end < len(source) && isWordPart(source[end]) {
			result.WriteByte(' ')
		}
	}
	return result.String() + source[end:]
}

// RestoreGatewayRegionCalls returns source with a call for each hint. If keepsOffsets is set, spaces fill the hint's length.
func RestoreGatewayRegionCalls(source string, keepsOffsets bool) string {
	if !strings.Contains(source, gatewayRegionSuffix) {
		return source
	}
	var result strings.Builder
	end := 0
	for _, literal := range ListTokens(source) {
		rest, isHint := strings.CutPrefix(source[literal.GetEnd():], gatewayRegionSuffix)
		if !literal.IsString || !isHint || rest != "" && isWordPart(rest[0]) {
			continue
		}
		call := gatewayRegionCall
		if literal.Start > 0 && isWordPart(source[literal.Start-1]) {
			call = " " + call
		}
		result.WriteString(source[end:literal.Start] + call)
		if end = len(source) - len(rest); keepsOffsets {
			result.WriteString(strings.Repeat(" ", end-literal.Start-len(call)))
		}
	}
	return result.String() + source[end:]
}
