package parse

import (
	"regexp"

	"github.com/jackc/pgerrcode"
	"github.com/pganalyze/pg_query_go/v6/parser"
)

// errorPatterns has the messages of PostgreSQL's gram.y and scan.l whose SQLSTATE is not 42601. pg_query omits the
// code. Each pattern is anchored at the start, since a message may end with the client's text.
var errorPatterns = map[string]*regexp.Regexp{
	pgerrcode.FeatureNotSupported: regexp.MustCompile(`^[^"]*(not (yet )?implemented|no longer (supported|required)|not supported|` +
		`constraints cannot be marked|cannot include schema elements|only supported for ON DELETE|cannot have output arguments|` +
		`one VARIADIC aggregated argument|current database cannot be changed)`),
	pgerrcode.InvalidParameterValue: regexp.MustCompile(`^(precision for type float|column number must be|unrecognized partitioning)`),
	pgerrcode.InvalidEscapeSequence: regexp.MustCompile(`^invalid Unicode escape$`),
	pgerrcode.WindowingError:        regexp.MustCompile(`^frame (start|end)`),
	pgerrcode.ReservedName:          regexp.MustCompile(`^(role name "\w+" is reserved|\w+ cannot be used as a role name)`),
	pgerrcode.DuplicateObject:       regexp.MustCompile(`^\w+ for hash partition provided more than once`),
}

// getErrorCode returns the SQLSTATE of an error of the grammar.
func getErrorCode(err *parser.Error) string {
	if err.Funcname == "str_udeescape" { // It reports the escapes of U&'...' with the messages of scan.l, but another code.
		return pgerrcode.SyntaxError
	}
	for code, pattern := range errorPatterns {
		if pattern.MatchString(err.Message) {
			return code
		}
	}
	return pgerrcode.SyntaxError
}
