package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

const maxRoutineParameters = 100

var parameterModes = map[pg_query.FunctionParameterMode]schema.ParameterMode{
	pg_query.FunctionParameterMode_FUNC_PARAM_OUT:      schema.OutMode,
	pg_query.FunctionParameterMode_FUNC_PARAM_INOUT:    schema.InOutMode,
	pg_query.FunctionParameterMode_FUNC_PARAM_VARIADIC: schema.VariadicMode,
	pg_query.FunctionParameterMode_FUNC_PARAM_TABLE:    schema.TableMode,
}

func failDefinition(format string, arguments ...any) {
	fail(pgerrcode.InvalidFunctionDefinition, format, arguments...)
}

func (s *statement) createRoutine(create *pg_query.CreateFunctionStmt) {
	name := newRangeVar(listStrings(create.Funcname))
	rejectIf(name.Catalogname != "" && name.Catalogname != s.Environment.Database, "a cross-database reference")
	routine := &schema.Routine{
		Object: schema.Object{Name: name.Relname, Owner: s.user}, Namespace: s.resolveCreationNamespace(name.Schemaname).OID,
		IsProcedure: create.IsProcedure, ReturnsSet: create.ReturnType.GetSetof(),
		Volatility: "volatile", Parallel: "unsafe", Cost: schema.DefaultRoutineCost,
	}
	if routine.ReturnsSet {
		routine.Rows = schema.DefaultRoutineRows
	}
	options := s.applyRoutineOptions(routine, create.Options)
	for _, node := range create.Parameters {
		s.addRoutineParameter(routine, node.GetFunctionParameter())
	}
	s.setRoutineResult(routine, create.ReturnType)
	s.setRoutineBody(routine, options, create.SqlBody)
	s.checkRoutineTypes(routine)

	replaced := s.editor.FindRoutine(routine.Namespace, routine.Name, schema.ListParameterTypes(routine.ListInputs()))
	if replaced == nil && routine.Namespace == schema.TemporaryNamespaceOID {
		routine.OID, routine.Grants = s.generateOID(), schema.NewDefaultRoutineGrants()
	} else if replaced == nil {
		routine.OID = s.allocateOID()
		s.applyDefaultRoutineGrants(routine)
	} else if !create.Replace {
		fail(pgerrcode.DuplicateFunction, `function "%s" already exists with same argument types`, routine.Name)
	} else {
		checkReplacement(requireOwner(s, replaced), routine)
		routine.Object = replaced.Object
	}
	if routine.BodyForm != schema.StringBody {
		s.bindRoutineBody(routine)
	}
	if s.editor.Put(routine); !s.SkipsBodyChecks {
		environment := *s.Environment
		for _, setting := range routine.Settings {
			if setting.Name == "search_path" {
				environment.SearchPath = pgerror.Must(new(settings.Values).With(setting.Name, setting.Value)).SearchPath
			}
		}
		pgerror.Raise(environment.Routines.ValidateRoutine(&environment, routine, nil))
	}
}

// applyRoutineOptions sets the attributes that CREATE and ALTER share. It returns the options other than SET.
func (s *statement) applyRoutineOptions(routine *schema.Routine, nodes []*pg_query.Node) map[string]*pg_query.Node {
	var others []*pg_query.Node
	for _, node := range nodes {
		if set := node.GetDefElem().Arg.GetVariableSetStmt(); set != nil {
			s.applyRoutineSetting(routine, set)
		} else {
			others = append(others, node)
		}
	}
	options := indexOptions(others)
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if routine.IsProcedure && name != "as" && name != "language" && name != "security" {
			failDefinition("invalid attribute in procedure definition")
		}
		switch text := formatArgument(options[name]); name {
		case "as", "language":
		case "volatility":
			routine.Volatility = text
		case "strict":
			routine.IsStrict = text == "true"
		case "security":
			routine.IsSecurityDefiner = text == "true"
		case "leakproof":
			if routine.IsLeakproof = text == "true"; routine.IsLeakproof && !s.getUser().Superuser {
				fail(pgerrcode.InsufficientPrivilege, "only superuser can define a leakproof function")
			}
		case "cost":
			routine.Cost = parseEstimate("COST", text)
		case "rows":
			if routine.Rows = parseEstimate("ROWS", text); !routine.ReturnsSet {
				fail(pgerrcode.InvalidParameterValue, "ROWS is not applicable when function does not return a set")
			}
		case "parallel":
			if routine.Parallel = text; text != "safe" && text != "restricted" && text != "unsafe" {
				fail(pgerrcode.SyntaxError, `parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE`)
			}
		default:
			rejectIf(true, "the function option %s", strings.ToUpper(name))
		}
	}
	return options
}

func parseEstimate(option, text string) float64 {
	value, err := strconv.ParseFloat(text, 32)
	if err != nil || value <= 0 {
		fail(pgerrcode.InvalidParameterValue, "%s must be positive", option)
	}
	return value
}

func (s *statement) applyRoutineSetting(routine *schema.Routine, set *pg_query.VariableSetStmt) {
	setting := schema.Parameter{Name: strings.ToLower(set.Name)}
	routine.Settings = slices.DeleteFunc(routine.Settings, func(other schema.Parameter) bool {
		return other.Name == setting.Name || set.Kind == pg_query.VariableSetKind_VAR_RESET_ALL
	})
	switch set.Kind {
	case pg_query.VariableSetKind_VAR_SET_VALUE:
		setting.Value = pgerror.Must(plan.FormatSettingArguments(s.resolver, setting.Name, set.Args))
	case pg_query.VariableSetKind_VAR_SET_CURRENT:
		setting.Value = choose(s, func() string { return pgerror.Must(s.Context.Session.GetSetting(setting.Name)) })
	default:
		rejectIf(set.Kind == pg_query.VariableSetKind_VAR_SET_MULTI, "SET %s on a function", set.Name)
		return
	}
	pgerror.Raise(s.CheckSetting(setting.Name, setting.Value))
	routine.Settings = append(routine.Settings, setting)
}

// resolveRoutineType returns the type of a parameter or result, which keeps no modifier.
func (s *statement) resolveRoutineType(name *pg_query.TypeName) types.Type {
	if name.PctType {
		return s.getType(pgerror.Must(plan.ResolveColumnType(s.resolver, listStrings(name.Names))).GetCatalogOID())
	}
	name = &pg_query.TypeName{Names: name.Names, Typmods: name.Typmods, ArrayBounds: name.ArrayBounds}
	pgerror.Raise(plan.CheckTypeNamespaces(s.resolver, &pg_query.Node{Node: &pg_query.Node_TypeName{TypeName: name}}))
	return s.getType(pgerror.Must(plan.ResolveType(s.resolver, name)).GetCatalogOID())
}

func (s *statement) getType(oid schema.OID) types.Type {
	t, _ := s.editor.GetType(oid)
	return t
}

func (s *statement) addRoutineParameter(routine *schema.Routine, node *pg_query.FunctionParameter) {
	t := s.resolveRoutineType(node.ArgType)
	added := schema.RoutineParameter{Name: node.Name, Mode: cmp.Or(parameterModes[node.Mode], schema.InMode), Type: t.GetCatalogOID()}
	switch {
	case node.ArgType.Setof:
		failDefinition("functions cannot accept set arguments")
	case added.Mode == schema.VariadicMode && plan.GetVariadicElement(t).OID == 0:
		failDefinition("VARIADIC parameter must be an array")
	case node.Defexpr != nil && !added.IsInput():
		failDefinition("only input parameters can have default values")
	case added.IsInput() && len(routine.ListInputs()) == maxRoutineParameters, len(routine.Parameters) == schema.MaxColumnID:
		fail(pgerrcode.TooManyArguments, "functions cannot have more than %d arguments", maxRoutineParameters)
	}
	for _, earlier := range routine.Parameters {
		isPassed := added.IsInput() || routine.IsProcedure
		switch {
		case earlier.Mode == schema.VariadicMode && isPassed:
			failDefinition("VARIADIC parameter must be the last input parameter")
		case earlier.Name == added.Name && added.Name != "" && (earlier.IsInput() && added.IsInput() || earlier.IsOutput() && added.IsOutput()):
			failDefinition(`parameter name "%s" used more than once`, added.Name)
		case earlier.Default != "" && node.Defexpr == nil && isPassed:
			failDefinition("input parameters after one with a default value must also have defaults")
		}
	}
	if node.Defexpr != nil {
		added.Default = s.storeParameterDefault(node.Defexpr, t)
	}
	routine.Parameters = append(routine.Parameters, added)
}

func (s *statement) storeParameterDefault(node *pg_query.Node, t types.Type) string {
	b := &tableBuilder{statement: s, table: &schema.Table{}}
	if literal := node.GetAConst().GetSval(); literal != nil && t.IsStorable() {
		return b.storeDefaultLiteral(literal.Sval, t)
	} else if node.GetAConst().GetIsnull() && t.IsStorable() {
		node = parseExpression("NULL::" + t.Base().GetQualifiedName())
	}
	text := b.storeExpression(node, "DEFAULT expression")
	value := pgerror.Must(s.newScope().CompileExpression(parseExpression(text)))
	if _, isAssignable := builtin.FindCast(value.Type(), t.Base(), builtin.Assignment); !isAssignable && t.IsStorable() {
		fail(pgerrcode.DatatypeMismatch, "argument of DEFAULT must be type %s, not type %s", t, value.Type())
	}
	return text
}

func (s *statement) setRoutineResult(routine *schema.Routine, name *pg_query.TypeName) {
	switch outputs := routine.ListOutputs(); {
	case len(outputs) == 1 && !routine.IsProcedure:
		routine.Result = outputs[0].Type
	case len(outputs) > 0:
		routine.Result = types.RecordOID
	case routine.IsProcedure:
		routine.Result = types.VoidOID
	case name == nil:
		failDefinition("function result type must be specified")
	}
	if name == nil {
		return
	}
	declared := s.resolveRoutineType(name).GetCatalogOID()
	if routine.Result = cmp.Or(routine.Result, declared); routine.Result != declared {
		failDefinition("function result type must be %s because of OUT parameters", s.getType(routine.Result))
	}
}

func (s *statement) setRoutineBody(routine *schema.Routine, options map[string]*pg_query.Node, standardBody *pg_query.Node) {
	texts := listStrings(options["as"].GetList().GetItems())
	routine.Language = cmp.Or(options["language"].GetString_().GetSval(), schema.SQLLanguage)
	rejectIf(routine.Language == "c" || routine.Language == "internal", "a function in the language %s", routine.Language)
	switch {
	case options["language"] == nil && standardBody == nil:
		failDefinition("no language specified")
	case routine.Language != schema.SQLLanguage && routine.Language != schema.ProceduralLanguage:
		fail(pgerrcode.UndefinedObject, `language "%s" does not exist`, routine.Language)
	case len(texts) == 0 && standardBody == nil:
		failDefinition("no function body specified")
	case len(texts) > 0 && standardBody != nil:
		failDefinition("duplicate function body specified")
	case len(texts) > 1:
		failDefinition(`only one AS item needed for language "%s"`, routine.Language)
	case len(texts) == 1:
		routine.Body = parse.RestoreGatewayRegionCalls(texts[0], false)
	case routine.Language != schema.SQLLanguage:
		failDefinition("inline SQL function body only valid for language SQL")
	case standardBody.GetReturnStmt() != nil:
		routine.BodyForm, routine.Body = schema.ReturnBody, "SELECT "+formatExpression(standardBody.GetReturnStmt().Returnval)
	default:
		routine.BodyForm = schema.AtomicBody
		for _, node := range standardBody.GetList().Items[0].GetList().GetItems() {
			if value := node.GetReturnStmt().GetReturnval(); value != nil {
				routine.Body += "SELECT " + formatExpression(value) + ";"
				continue
			}
			rejectIf(node.GetSelectStmt() == nil && node.GetInsertStmt() == nil && node.GetUpdateStmt() == nil &&
				node.GetDeleteStmt() == nil && node.GetMergeStmt() == nil, "a utility statement in an unquoted SQL function body")
			routine.Body += pgerror.Must(parse.Deparse(node)) + ";"
		}
	}
}

// statementSeparator joins the statements of a stored body.
const statementSeparator = ";\n "

// bindRoutineBody gives the body of BEGIN ATOMIC or RETURN the stored form of a view's query.
func (s *statement) bindRoutineBody(routine *schema.Routine) {
	var texts []string
	bind := func(statement *pg_query.Node, compile func(*plan.Environment)) {
		s.freezeLiterals(statement, compile)
		targets := slices.Concat(
			listTargets(statement, (*pg_query.InsertStmt).GetRelation), listTargets(statement, (*pg_query.UpdateStmt).GetRelation),
			listTargets(statement, (*pg_query.DeleteStmt).GetRelation), listTargets(statement, (*pg_query.MergeStmt).GetRelation))
		for _, name := range targets {
			target := s.resolveRelation(name, anyKind)
			name.Catalogname, name.Schemaname = "", s.editor.GetNamespace(target.Namespace).Name
			routine.Dependencies = append(routine.Dependencies, target.OID)
		}
		var view schema.Table
		s.setViewQuery(&view, statement)
		texts, routine.Dependencies = append(texts, view.Query), append(routine.Dependencies, view.Dependencies...)
	}
	pgerror.Raise(s.Environment.Routines.ValidateRoutine(s.Environment, routine, bind))
	routine.Body = strings.Join(texts, statementSeparator)
	routine.Dependencies = slices.Compact(slices.Sorted(slices.Values(routine.Dependencies)))
}

func listTargets[T proto.Message](tree *pg_query.Node, getTarget func(T) *pg_query.RangeVar) (names []*pg_query.RangeVar) {
	for _, mutation := range parse.ListNodes[T](tree) {
		names = append(names, getTarget(mutation))
	}
	return names
}

func isCompatibleFamily(oid schema.OID) bool {
	return oid == types.AnyCompatibleOID || oid == types.AnyCompatibleArrayOID
}

// checkRoutineTypes checks the uses of pseudo-types.
func (s *statement) checkRoutineTypes(routine *schema.Routine) {
	for i, oid := range append([]schema.OID{routine.Result}, schema.ListParameterTypes(routine.Parameters)...) {
		determinesType := func(input schema.RoutineParameter) bool {
			return builtin.IsPolymorphic(s.getType(input.Type)) && isCompatibleFamily(input.Type) == isCompatibleFamily(oid)
		}
		switch t, isResult := s.getType(oid), i == 0; {
		case t.IsStorable(), isResult && (oid == types.VoidOID || oid == types.RecordOID):
		case builtin.IsPolymorphic(t) && oid != types.AnyOID:
			if !slices.ContainsFunc(routine.ListInputs(), determinesType) {
				failDefinition("cannot determine result data type")
			} else if routine.BodyForm != schema.StringBody {
				failDefinition("SQL function with unquoted function body cannot have polymorphic arguments")
			}
		case routine.Language == schema.SQLLanguage && isResult:
			failDefinition("SQL functions cannot return type %s", t)
		case routine.Language == schema.SQLLanguage:
			failDefinition("SQL functions cannot have arguments of type %s", t)
		case isResult && oid == types.TriggerOID:
			if len(routine.Parameters) > 0 {
				failDefinition("trigger functions cannot have declared arguments")
			}
		case oid != types.RecordOID:
			fail(pgerrcode.FeatureNotSupported, "PL/pgSQL functions cannot accept type %s", t)
		}
	}
}

// checkReplacement requires that every call of old is one of routine, with the same result type.
func checkReplacement(old, routine *schema.Routine) {
	isSameColumn := func(a, b schema.RoutineParameter) bool { return a.Name == b.Name && a.Type == b.Type }
	if old.IsProcedure != routine.IsProcedure {
		fail(pgerrcode.WrongObjectType, "cannot change routine kind")
	} else if old.Result != routine.Result || old.ReturnsSet != routine.ReturnsSet ||
		old.Result == types.RecordOID && !slices.EqualFunc(old.ListOutputs(), routine.ListOutputs(), isSameColumn) {
		failDefinition("cannot change return type of existing function")
	}
	inputs := routine.ListInputs()
	for i, input := range old.ListInputs() {
		if input.Name != "" && input.Name != inputs[i].Name {
			failDefinition(`cannot change name of input parameter "%s"`, input.Name)
		} else if input.Default != "" && inputs[i].Default == "" {
			failDefinition("cannot remove parameter defaults from existing function")
		}
		rejectIf((input.Mode == schema.VariadicMode) != (inputs[i].Mode == schema.VariadicMode), "changing whether a function is VARIADIC")
	}
}

func (s *statement) applyDefaultRoutineGrants(routine *schema.Routine) {
	replacesBuiltInRule := func(rule schema.DefaultGrant) bool {
		return rule.Creator == routine.Owner && rule.Kind == schema.RoutineGrantKind && rule.Namespace == 0
	}
	if !slices.ContainsFunc(s.getDatabase().DefaultGrants, replacesBuiltInRule) {
		routine.Grants = schema.NewDefaultRoutineGrants()
	}
	s.applyDefaultGrantsTo(&routine.Object, routine.Namespace, schema.RoutineGrantKind)
}
