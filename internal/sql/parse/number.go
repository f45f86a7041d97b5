package parse

import (
	"math/big"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
)

const (
	radixLetters = "xXoObB"
	// maxNondecimalLength bounds the time of a conversion to decimal, which cannot be cancelled.
	maxNondecimalLength = 1 << 16
)

// respellNumbers rewrites constants such as 10_000_000_000 and 0xFFFFFFFFFF in the decimal digits that the input
// functions and PostgreSQL 15 accept. The grammar does that only for those that fit in 32 bits.
func respellNumbers(tree *pg_query.ParseResult, source string) error {
	if !hasExtendedNumber(source) {
		return nil
	}
	for _, number := range ListNodes[*pg_query.Float](tree) {
		number.Fval = strings.ReplaceAll(number.Fval, "_", "")
		if !strings.ContainsAny(number.Fval, radixLetters) {
			continue
		} else if len(number.Fval) > maxNondecimalLength {
			return pgerror.New(pgerrcode.NumericValueOutOfRange, "a nondecimal constant has more than %d characters", maxNondecimalLength)
		}
		if integer, ok := new(big.Int).SetString(number.Fval, 0); ok {
			number.Fval = integer.String()
		}
	}
	return nil
}

func hasExtendedNumber(source string) bool {
	scanner := lexer{source: source}
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		if current.kind == tokenNumber && strings.ContainsAny(current.text, "_"+radixLetters) {
			return true
		}
	}
	return false
}
