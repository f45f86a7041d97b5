package schema

import (
	"net/url"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// A dump must restore into PostgreSQL too, so it carries what only regionsql understands in hints:
// SQL comments within the text that pg_dump copies verbatim from the catalog.

// localityHintPrefix starts with a column option that has PostgreSQL's default value.
const (
	localityHintPrefix = "n_distinct=0 /*+ table_parameters("
	localityHintSuffix = ") */"
)

// FormatAbsentDefaultHint returns a default that PostgreSQL restores as the constant region, and that regionsql ignores.
func FormatAbsentDefaultHint(region string) string {
	return types.QuoteLiteral(region) + " /*+ no_default */"
}

// FormatLocalityHint returns a column option that carries the storage parameters of the column's table.
func FormatLocalityHint(parameters []Parameter) string {
	var assignments []string
	for _, parameter := range parameters {
		// The escaping keeps the name of a column or table from ending the comment.
		assignments = append(assignments, parameter.Name+"="+url.QueryEscape(parameter.Value))
	}
	return localityHintPrefix + strings.Join(assignments, ", ") + localityHintSuffix
}

// ParseLocalityHint returns the parameters of the locality hint that text starts with, if any.
func ParseLocalityHint(text string) (parameters []Parameter, err error) {
	text, hasHint := strings.CutPrefix(text, localityHintPrefix)
	if !hasHint {
		return nil, nil
	}
	text, _, _ = strings.Cut(text, ")")
	for assignment := range strings.SplitSeq(text, ",") {
		name, escaped, hasValue := strings.Cut(strings.TrimSpace(assignment), "=")
		value, err := url.QueryUnescape(escaped)
		if err != nil || !hasValue {
			return nil, pgerror.New(pgerrcode.SyntaxError,
				`malformed table_parameters hint "%s": expected name=value, with a URL-encoded value`, assignment)
		}
		parameters = append(parameters, Parameter{Name: name, Value: value})
	}
	return parameters, nil
}
