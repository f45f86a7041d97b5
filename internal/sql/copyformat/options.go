// Package copyformat reads and writes the text, CSV and binary formats of COPY.
//
// It follows PostgreSQL, whose CSV differs from encoding/csv: a quoted empty field is not NULL, and
// the quote and escape characters are options. Beyond PostgreSQL, it skips a UTF-8 byte-order mark
// (see Reader.OnAmbiguousMark), mixes CRLF with LF, and, where a row has several columns, also with CR, and skips empty lines.
package copyformat

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/text/encoding/charmap"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Format is the FORMAT option.
type Format string

// The formats.
const (
	Text   Format = "text"
	CSV    Format = "csv"
	Binary Format = "binary"
)

// The values of the option BYTE_ORDER_MARK.
const (
	skipMark = "skip"
	keepMark = "keep"
)

// characterMaps holds the values of the ENCODING option. UTF-8 needs no conversion.
var characterMaps = map[string]*charmap.Charmap{
	"utf8": nil, "win1252": charmap.Windows1252, "windows1252": charmap.Windows1252, "latin1": charmap.ISO8859_1,
	"iso88591": charmap.ISO8859_1,
}

// Options are the options of one COPY statement.
type Options struct {
	Format Format

	columns                  []string
	delimiter, quote, escape byte
	null                     string
	hasHeader, matchesHeader bool
	// byteOrderMark is the option BYTE_ORDER_MARK: skipMark, keepMark, or "" for the default of Reader.OnAmbiguousMark.
	byteOrderMark string
	characterMap  *charmap.Charmap
	// These are parallel to columns.
	forceQuote, forceNotNull, forceNull []bool
	// isOutputStarted is set once a field has been appended.
	isOutputStarted bool
}

func newOptionError(format string, arguments ...any) error {
	return pgerror.New(pgerrcode.InvalidParameterValue, format, arguments...)
}

// getArgument returns the scalar argument of option as text. A missing one means true.
func getArgument(option *pg_query.DefElem) string {
	switch argument := option.Arg.GetNode().(type) {
	case nil:
		return "true"
	case *pg_query.Node_Boolean:
		return strconv.FormatBool(argument.Boolean.Boolval)
	case *pg_query.Node_Integer:
		return strconv.Itoa(int(argument.Integer.Ival))
	}
	return option.Arg.GetString_().GetSval()
}

// ParseOptions validates the options of statement, which copies the named columns.
func ParseOptions(statement *pg_query.CopyStmt, columns []string) (*Options, error) {
	o := &Options{Format: Text, columns: columns, delimiter: '\t', null: `\N`,
		forceQuote: make([]bool, len(columns)), forceNotNull: make([]bool, len(columns)),
		forceNull: make([]bool, len(columns))}
	isGiven := map[string]bool{}
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if isGiven[option.Defname] {
			return nil, pgerror.New(pgerrcode.SyntaxError, "conflicting or redundant options: %s", option.Defname)
		}
		isGiven[option.Defname] = true
		if option.Defname == "format" {
			o.Format = Format(getArgument(option))
		}
	}
	if o.Format == CSV {
		o.delimiter, o.quote, o.null = ',', '"', ""
	} else if o.Format != Text && o.Format != Binary {
		return nil, newOptionError(`COPY format "%s" not recognized`, o.Format)
	}
	for _, node := range statement.Options {
		if err := o.checkApplicable(node.GetDefElem().Defname, statement.IsFrom); err != nil {
			return nil, err
		}
		if err := o.applyOption(node.GetDefElem()); err != nil {
			return nil, err
		}
	}
	if o.characterMap != nil && (!statement.IsFrom || o.Format == Binary) {
		return nil, pgerror.Unsupported("an ENCODING other than UTF8 for COPY TO or the binary format")
	}
	if !isGiven["escape"] {
		o.escape = o.quote
	}
	if err := o.checkCharacters(); err != nil || statement.IsFrom {
		return o, err
	}
	return o, o.checkNullIsReadable()
}

func (o *Options) checkApplicable(name string, isFrom bool) error {
	isForce := strings.HasPrefix(name, "force_")
	switch {
	case o.Format == Binary && (name == "delimiter" || name == "null" || name == "header" || name == "byte_order_mark"):
		return pgerror.New(pgerrcode.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(name))
	case o.Format != CSV && (isForce || name == "quote" || name == "escape"):
		return pgerror.New(pgerrcode.FeatureNotSupported, "COPY %s requires CSV mode", strings.ToUpper(name))
	case isForce && isFrom == (name == "force_quote"), name == "byte_order_mark" && !isFrom:
		return pgerror.New(pgerrcode.FeatureNotSupported, "COPY %s cannot be used in this direction",
			strings.ToUpper(name))
	}
	return nil
}

func (o *Options) applyOption(option *pg_query.DefElem) error {
	switch name, argument := option.Defname, getArgument(option); name {
	case "format", "freeze": // FREEZE only saves PostgreSQL a later vacuum.
	case "delimiter":
		return parseCharacter(&o.delimiter, name, argument)
	case "quote":
		return parseCharacter(&o.quote, name, argument)
	case "escape":
		return parseCharacter(&o.escape, name, argument)
	case "null":
		o.null = argument
	case "header":
		hasHeader, err := types.ParseText(nil, types.Bool, argument)
		o.matchesHeader = strings.EqualFold(argument, "match")
		if err != nil && !o.matchesHeader {
			return pgerror.New(pgerrcode.SyntaxError, `header requires a Boolean value or "match"`)
		}
		o.hasHeader = o.matchesHeader || hasHeader.Bool()
	case "byte_order_mark":
		if o.byteOrderMark = strings.ToLower(argument); o.byteOrderMark != skipMark && o.byteOrderMark != keepMark {
			return newOptionError(`COPY BYTE_ORDER_MARK "%s" is neither "skip" nor "keep"`, argument)
		}
	case "encoding":
		var isKnown bool
		o.characterMap, isKnown = characterMaps[strings.NewReplacer("-", "", "_", "").Replace(
			strings.ToLower(argument))]
		if !isKnown {
			return pgerror.Unsupported("COPY with ENCODING '%s' (convert the file to UTF-8)", argument)
		}
	case "force_quote":
		return o.parseColumns(o.forceQuote, option)
	case "force_not_null":
		return o.parseColumns(o.forceNotNull, option)
	case "force_null":
		return o.parseColumns(o.forceNull, option)
	case "default", "on_error", "log_verbosity":
		return pgerror.Unsupported("the COPY option %s", strings.ToUpper(name))
	default:
		return pgerror.New(pgerrcode.SyntaxError, `option "%s" not recognized`, name)
	}
	return nil
}

func parseCharacter(target *byte, name, argument string) error {
	if len(argument) != 1 {
		return pgerror.New(pgerrcode.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
	} else if argument == "\n" || argument == "\r" {
		return newOptionError("COPY %s cannot be newline or carriage return", name)
	}
	*target = argument[0]
	return nil
}

func (o *Options) parseColumns(isListed []bool, option *pg_query.DefElem) error {
	if option.Arg.GetAStar() == nil && option.Arg.GetList() == nil {
		return newOptionError(`argument to option "%s" must be a list of column names`, option.Defname)
	}
	for i := range isListed {
		isListed[i] = option.Arg.GetAStar() != nil
	}
	for _, item := range option.Arg.GetList().GetItems() {
		name := item.GetString_().GetSval()
		index := slices.Index(o.columns, name)
		if index < 0 {
			return pgerror.New(pgerrcode.InvalidColumnReference, `%s column "%s" not referenced by COPY`,
				strings.ToUpper(option.Defname), name)
		}
		isListed[index] = true
	}
	return nil
}

func (o *Options) checkCharacters() error {
	switch {
	case o.Format == Text && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, o.delimiter) >= 0:
		return newOptionError(`COPY delimiter cannot be "%c"`, o.delimiter)
	case o.delimiter == o.quote:
		return newOptionError("COPY delimiter and quote must be different")
	case strings.ContainsAny(o.null, string([]byte{'\r', '\n', o.delimiter, o.quote})):
		return newOptionError("COPY null representation cannot contain a newline, the delimiter or the quote")
	}
	return nil
}

// checkNullIsReadable rejects a NULL string of COPY TO that COPY FROM would take for a byte order mark, an end marker
// or the start of an escape sequence. Unlike a value, it can be neither quoted nor escaped.
func (o *Options) checkNullIsReadable() error {
	unpaired := strings.ReplaceAll(o.null, `\\`, "")
	if strings.HasPrefix(o.null, ByteOrderMark) || o.mayFormEndMarker([]byte(o.null)) ||
		o.Format == Text && (strings.Contains(unpaired, endMarker) || strings.HasSuffix(unpaired, `\`)) {
		return newOptionError("COPY FROM could not read the null representation %q", o.null)
	}
	return nil
}
