package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func init() {
	defineRoutineInquiry("pg_get_function_arguments(oid) text", formatArguments, func(s snapshot, r *schema.Routine) any {
		return s.formatParameters(r, true)
	})
	defineRoutineInquiry("pg_get_function_identity_arguments(oid) text", formatArguments, func(s snapshot, r *schema.Routine) any {
		return s.formatParameters(r, false)
	})
	defineRoutineInquiry("pg_get_function_result(oid) text", func(f *builtin.Function) string { return f.Result.String() },
		func(s snapshot, r *schema.Routine) any { return nullIfEmpty(s.formatResult(r)) })
	defineRoutineInquiry("pg_get_function_sqlbody(oid) text", func(*builtin.Function) types.Value { return types.Null },
		func(s snapshot, r *schema.Routine) any { return nullIfEmpty(s.formatStandardBody(r)) })
	defineRoutineInquiry("pg_function_is_visible(oid) bool", func(*builtin.Function) bool { return true },
		func(s snapshot, r *schema.Routine) any { return s.IsRoutineVisible(r) })
	defineRoutineInquiry("pg_get_functiondef(oid) text", func(f *builtin.Function) string {
		return fmt.Sprintf("CREATE OR REPLACE FUNCTION pg_catalog.%s(%s)\n RETURNS %s\n LANGUAGE internal\nAS $function$%[1]s$function$\n",
			f.Name, formatArguments(f), f.Result)
	}, func(s snapshot, r *schema.Routine) any { return s.formatRoutine(r) })
}

// defineRoutineInquiry defines a function of the OID of a built-in function or a routine.
func defineRoutineInquiry[T any](signature string, describeBuiltin func(*builtin.Function) T, describe func(snapshot, *schema.Routine) any) {
	defineInquiry(signature, func(s snapshot, arguments []types.Value) any {
		if routine := s.Catalog.GetRoutine(getOID(arguments[0])); routine != nil {
			return toValue(describe(s, routine))
		} else if function := getProcedure(getFixedOID(s.Catalog, getOID(arguments[0]))); function != nil {
			return toValue(describeBuiltin(function))
		}
		return types.Null
	})
}

var modeKeywords = map[schema.ParameterMode]string{schema.OutMode: "OUT ", schema.InOutMode: "INOUT ", schema.VariadicMode: "VARIADIC "}

func (s snapshot) formatParameter(p schema.RoutineParameter) string {
	return chooseValue(p.Name == "", "", types.QuoteIdentifier(p.Name)+" ") + s.getTypeName(s.getType(p.Type))
}

func (s snapshot) formatParameters(r *schema.Routine, includesDefaults bool) string {
	var texts []string
	for _, p := range r.Parameters {
		text := cmp.Or(modeKeywords[p.Mode], chooseValue(r.IsProcedure, "IN ", "")) + s.formatParameter(p)
		if p.Default != "" && includesDefaults {
			text += " DEFAULT " + s.formatExpression(p.Default, false)
		}
		if p.Mode != schema.TableMode {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, ", ")
}

func (s snapshot) formatResult(r *schema.Routine) string {
	if outputs := r.ListOutputs(); len(outputs) > 0 && outputs[0].Mode == schema.TableMode {
		return "TABLE(" + strings.Join(mapSlice(outputs, s.formatParameter), ", ") + ")"
	}
	return chooseValue(r.IsProcedure, "", chooseValue(r.ReturnsSet, "SETOF ", "")+s.getTypeName(s.getType(r.Result)))
}

func (s snapshot) formatStandardBody(r *schema.Routine) string {
	switch r.BodyForm {
	case schema.ReturnBody:
		return "RETURN " + s.formatExpression(strings.TrimPrefix(r.Body, "SELECT "), false)
	case schema.AtomicBody:
		return "BEGIN ATOMIC\n" + chooseValue(r.Body == "", "", " "+s.formatExpression(r.Body, true)+";\n") + "END"
	}
	return ""
}

func (s snapshot) formatRoutine(r *schema.Routine) string {
	noun := schema.GetNoun(r)
	lines := []string{fmt.Sprintf("CREATE OR REPLACE %s %s(%s)", strings.ToUpper(noun),
		qualifyName(s.Catalog.GetNamespace(r.Namespace).Name, r.Name), s.formatParameters(r, true))}
	addLine := func(parts ...string) {
		if line := strings.Join(parts, ""); line != "" {
			lines = append(lines, line)
		}
	}
	addLine(chooseValue(r.IsProcedure, "", " RETURNS "), s.formatResult(r))
	addLine(" LANGUAGE ", r.Language)
	addLine(chooseValue(r.Volatility == "volatile", "", " "+strings.ToUpper(r.Volatility)),
		chooseValue(r.Parallel == "unsafe", "", " PARALLEL "+strings.ToUpper(r.Parallel)),
		chooseValue(r.IsStrict, " STRICT", ""), chooseValue(r.IsSecurityDefiner, " SECURITY DEFINER", ""),
		chooseValue(r.IsLeakproof, " LEAKPROOF", ""), chooseValue(r.Cost == schema.DefaultRoutineCost, "", fmt.Sprintf(" COST %.6g", r.Cost)),
		chooseValue(r.Rows == 0 || r.Rows == schema.DefaultRoutineRows, "", fmt.Sprintf(" ROWS %.6g", r.Rows)))
	for _, setting := range r.Settings {
		values := []string{setting.Value}
		if setting.Name == "search_path" {
			values = nil
			for _, token := range parse.ListTokens(cmp.Or(setting.Value, `""`)) {
				if !token.Is(",") {
					values = append(values, token.Name)
				}
			}
		}
		addLine(" SET ", types.QuoteIdentifier(formatSettingName(setting)), " TO ", strings.Join(mapSlice(values, types.QuoteLiteral), ", "))
	}
	delimiter := "$" + noun
	for strings.Contains(r.Body, delimiter) {
		delimiter += "x"
	}
	addLine(cmp.Or(s.formatStandardBody(r), "AS "+delimiter+"$"+r.Body+delimiter+"$"))
	return strings.Join(lines, "\n") + "\n"
}

// formatCalledName returns the name by which a restored expression calls the routine oid.
func (s snapshot) formatCalledName(oid schema.OID, storedName string) string {
	r := s.Catalog.GetRoutine(oid)
	if r == nil {
		return storedName
	} else if len(builtin.ListOverloads(r.Name)) > 0 {
		return qualifyName(s.Catalog.GetNamespace(r.Namespace).Name, r.Name)
	}
	return s.FormatRoutineName(r)
}

// lookupRoutine returns the routine that text, a name with or without argument types, denotes.
func (s snapshot) lookupRoutine(text string) (types.OID, error) {
	statement, _ := parse.ParseOne("DROP ROUTINE " + text) // It is never run.
	objects := statement.Node.GetDropStmt().GetObjects()
	if len(objects) != 1 {
		return 0, pgerror.New(pgerrcode.UndefinedFunction, `function "%s" does not exist`, text)
	}
	name := objects[0].GetObjectWithArgs()
	routine, err := plan.ResolveRoutine(s.Resolver, name, "routine")
	if pgerror.GetCode(err) != pgerrcode.UndefinedFunction {
		return getDescriptorOID(routine, err)
	}
	for oid, function := range getProcedures() {
		if function.Name == name.Objname[len(name.Objname)-1].GetString_().GetSval() && !name.ArgsUnspecified &&
			slices.EqualFunc(function.Arguments, name.Objargs, func(t types.Type, node *pg_query.Node) bool {
				named, _ := plan.ResolveType(s.Resolver, node.GetTypeName())
				return named.Is(t)
			}) {
			return getClusterOID(s.Catalog, oid), nil
		}
	}
	return 0, pgerror.New(pgerrcode.UndefinedFunction, `function "%s" does not exist`, text)
}
