package builtin

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/types"
)

func init() {
	for suffix, usesTimeZone := range map[string]bool{"": false, "_tz": true} {
		for _, optional := range []string{"", ", jsonb", ", jsonb, bool"} {
			signature := suffix + "(jsonb, jsonpath" + optional + ") "
			if usesTimeZone {
				signature += "stable "
			}
			DefineSet("jsonb_path_query"+signature+"jsonb", adaptPathQuery(usesTimeZone, (*pathQuery).listResults))
			Define("jsonb_path_query_array"+signature+"jsonb", adaptPathQuery(usesTimeZone, (*pathQuery).buildResultArray))
			Define("jsonb_path_query_first"+signature+"jsonb", adaptPathQuery(usesTimeZone, (*pathQuery).getFirstResult))
			Define("jsonb_path_exists"+signature+"bool", adaptPathQuery(usesTimeZone, (*pathQuery).testExistence))
			Define("jsonb_path_match"+signature+"bool", adaptPathQuery(usesTimeZone, (*pathQuery).testMatch))
		}
	}
	for name, test := range map[string]func(*pathQuery) (Value, error){"@?": (*pathQuery).testExistence, "@@": (*pathQuery).testMatch} {
		evaluate := adaptPathQuery(false, test)
		defineOperator(name+"(jsonb, jsonpath) bool", func(c *Context, document, path Value) (Value, error) {
			return evaluate(c, []Value{document, path, types.Null, types.True})
		})
	}
}

// pathQuery is one evaluation of a jsonpath.
type pathQuery struct {
	*jsonpath.Path
	context *Context
	// variables is NULL for an operator, in which every variable is null.
	document, variables Value
	// isSilent suppresses each itemError.
	isSilent, usesTimeZone bool

	// current is the value of @, and lastIndex that of last.
	current   pathItem
	lastIndex int
	// ignoresStructure is set in lax mode and after .**, where an accessor that does not apply yields nothing.
	ignoresStructure bool
	// workBytes measures the work since the last check for cancellation.
	workBytes int
	// objectCount numbers the objects to which keyvalue() is applied.
	objectCount int
}

// itemError is an error that a predicate turns into unknown, and that a silent query suppresses.
type itemError struct{ error }

func (e itemError) Unwrap() error { return e.error }

func newItemError(code, format string, arguments ...any) error {
	return itemError{pgerror.New(code, format, arguments...)}
}

// dropItemError returns nil for an itemError, and any other err.
func dropItemError(err error) error {
	if _, isItemError := err.(itemError); isItemError {
		return nil
	}
	return err
}

// maxCachedPathBytes bounds the text of a path in Context.jsonPaths.
const maxCachedPathBytes = 4 << 10

// adaptPathQuery implements a function whose arguments are a document, a path, and optionally variables and silent.
func adaptPathQuery[R any](usesTimeZone bool, compute func(*pathQuery) (R, error)) func(*Context, []Value) (R, error) {
	return func(c *Context, arguments []Value) (result R, err error) {
		q := &pathQuery{
			Path: c.jsonPaths[arguments[1].Text()], context: c, document: arguments[0], usesTimeZone: usesTimeZone,
			variables: getOptional(arguments, 2, types.NewCanonicalJSONB("{}")), isSilent: getOptional(arguments, 3, types.False).Bool(),
		}
		if !q.variables.IsNull() && q.variables.ShallowJSON().Type != types.JSONObject {
			return result, newParameterError(`"vars" argument is not an object`)
		}
		if q.Path == nil {
			text := strings.Clone(arguments[1].Text())
			if q.Path, err = types.ParseJSONPath(text); err != nil {
				return result, err
			} else if len(text) <= maxCachedPathBytes {
				storeInCache(&c.jsonPaths, text, q.Path)
			}
		}
		q.ignoresStructure = !q.IsStrict
		return compute(q)
	}
}

func (q *pathQuery) filterError(err error) error {
	if suppressible, isItemError := err.(itemError); isItemError && !q.isSilent {
		return suppressible.error
	}
	return dropItemError(err)
}

// listResults returns, in a silent query, the items before the first error.
func (q *pathQuery) listResults() ([]Value, error) {
	items, err := q.collectItems(q.Root, false)
	results := make([]Value, len(items))
	for i, item := range items {
		results[i] = types.NewCanonicalJSONB(item.Source)
	}
	return results, q.filterError(err)
}

func (q *pathQuery) buildResultArray() (Value, error) {
	results, err := q.listResults()
	if err != nil {
		return types.Null, err
	}
	joined, err := joinValues(q.context, []types.Type{types.JSONB}, results, ", ", types.Null)
	if err != nil {
		return types.Null, err
	}
	return newJSON(types.JSONB, []byte("["+joined.Text()+"]"))
}

func (q *pathQuery) getFirstResult() (Value, error) {
	results, err := q.listResults()
	return getOptional(results, 0, types.Null), err
}

func (q *pathQuery) testExistence() (Value, error) {
	exists, err := q.hasItem(q.Root)
	return nullUnless(err == nil, types.NewBool(exists)), q.filterError(err)
}

func (q *pathQuery) testMatch() (Value, error) {
	results, err := q.listResults()
	if err != nil {
		return types.Null, err
	}
	if len(results) != 1 || !slices.Contains(truthNames[:], results[0].Text()) {
		return types.Null, q.filterError(newItemError(pgerrcode.SingletonSQLJSONItemRequired, "single boolean result is expected"))
	}
	return nullUnless(results[0].Text() != "null", types.NewBool(results[0].Text() == "true")), nil
}
