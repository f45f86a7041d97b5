package plan

import (
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// FormatSettingArguments joins the constants of a SET statement into the text of a value.
func FormatSettingArguments(resolver *schema.Resolver, name string, arguments []*pg_query.Node) (string, error) {
	parts := make([]string, len(arguments))
	for i, argument := range arguments {
		switch constant := argument.GetAConst(); {
		case argument.GetTypeCast() != nil:
			return formatZoneInterval(resolver, argument.GetTypeCast())
		case constant.GetIval() != nil:
			parts[i] = strconv.Itoa(int(constant.GetIval().Ival))
		case constant.GetFval() != nil:
			parts[i] = constant.GetFval().Fval
		case name == "search_path":
			parts[i] = types.QuoteIdentifier(constant.GetSval().GetSval())
		default:
			parts[i] = constant.GetSval().GetSval()
		}
	}
	return strings.Join(parts, ", "), nil
}

// formatZoneInterval returns the hours east of UTC of SET TIME ZONE INTERVAL.
func formatZoneInterval(resolver *schema.Resolver, cast *pg_query.TypeCast) (string, error) {
	text := cast.Arg.GetAConst().GetSval().GetSval()
	if t, err := ResolveType(resolver, cast.TypeName); err == nil {
		offset, err := types.ParseText(nil, t, text)
		if err == nil && offset.Interval().Months == 0 && offset.Interval().Days == 0 {
			return strconv.FormatFloat(offset.Interval().ToGoDuration().Hours(), 'f', -1, 64), nil
		}
	}
	return "", pgerror.New(pgerrcode.InvalidParameterValue, `invalid value for parameter "TimeZone": "INTERVAL %s"`,
		types.QuoteLiteral(text))
}
