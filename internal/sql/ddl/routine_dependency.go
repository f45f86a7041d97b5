package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// A routine depends on the types of its signature, and on what its stored texts name. Views, defaults, checks, indexes and
// triggers depend on the routines that they call. Each statement ends by removing what has lost such an object.

// bindRoutineCall gives call the stored name of routine.
func bindRoutineCall(call *pg_query.FuncCall, routine *schema.Routine) {
	rejectIf(routine.Namespace == schema.TemporaryNamespaceOID, "a temporary function in a stored definition")
	call.Funcname = []*pg_query.Node{
		pg_query.MakeStrNode(schema.FormatRoutineQualifier(routine.OID)), call.Funcname[len(call.Funcname)-1],
	}
}

func (s *statement) hasCascade() bool {
	commandCascades := func(command *pg_query.Node) bool { return isCascade(command.GetAlterTableCmd().GetBehavior()) }
	return isCascade(s.Statement.GetDropStmt().GetBehavior()) || isCascade(s.Statement.GetDropOwnedStmt().GetBehavior()) ||
		slices.ContainsFunc(s.Statement.GetAlterTableStmt().GetCmds(), commandCascades)
}

func (s *statement) newBaseResolver() *schema.Resolver {
	resolver := *s.resolver
	resolver.Catalog = s.base
	return &resolver
}

func (s *statement) describeRoutine(routine *schema.Routine) string {
	return "function " + s.newBaseResolver().FormatSignature(routine)
}

// dropRoutineDependents follows the edits of a statement.
func (s *statement) dropRoutineDependents() {
	if !s.base.HasRoutines() {
		return
	}
	visited := map[schema.OID]schema.Descriptor{}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, oid := range s.editor.ListChanged() {
			original, current := s.base.GetDescriptor(oid), s.editor.GetDescriptor(oid)
			if previous, isVisited := visited[oid]; original == nil || isVisited && previous == current {
				continue
			}
			visited[oid], hasProgress = current, true
			d := &dropper{s, describeObject(original), s.hasCascade()}
			if routine := s.base.GetRoutine(oid); routine != nil && current == nil {
				d.subject = s.describeRoutine(routine)
				d.dropDependentTriggers(func(t *schema.Trigger) bool { return t.Function == oid })
				d.dropCallers(oid)
			}
			d.dropDependentRoutines(original)
		}
	}
}

// dropCallers removes the parts of relations and domains that call the routine oid.
func (d *dropper) dropCallers(oid schema.OID) {
	callsRoutine := func(tree *pg_query.Node) bool {
		return slices.ContainsFunc(parse.ListNodes[*pg_query.FuncCall](tree), func(call *pg_query.FuncCall) bool {
			return schema.ParseRoutineQualifier(formatArgument(call.Funcname[0])) == oid
		})
	}
	for _, user := range d.editor.FilterDescriptors(func(descriptor schema.Descriptor) (isCaller bool) {
		visitStoredTrees(descriptor, schema.FormatRoutineQualifier(oid), func(tree *pg_query.Node) bool {
			isCaller = isCaller || callsRoutine(tree)
			return false
		})
		return isCaller
	}) {
		d.dropDependentParts(user, dependency{isInTree: callsRoutine})
	}
}

// dropDependentRoutines handles the routines that need original, which the statement has changed or dropped.
func (d *dropper) dropDependentRoutines(original schema.Descriptor) {
	object := original.GetObject()
	isDropped := d.editor.GetDescriptor(object.OID) == nil
	isDefinedType := func(oid schema.OID) bool { return d.base.GetTypeDescriptor(oid) == original }
	for _, routine := range d.editor.FilterRoutines(nil) {
		var err error
		if isDropped && slices.ContainsFunc(append(schema.ListParameterTypes(routine.Parameters), routine.Result), isDefinedType) ||
			isDropped && slices.Contains(routine.Dependencies, object.OID) {
			d.requireCascade(d.describeRoutine(routine))
		} else if err = d.revalidateRoutine(routine, object); err == nil {
			continue
		} else if isDropped || d.cascades {
			d.requireCascade(d.describeRoutine(routine))
		} else {
			pgerror.Raise(&pgerror.Error{
				Code: pgerrcode.DependentObjectsStillExist, Detail: "Its definition would fail: " + err.Error(),
				Message: "cannot alter " + d.subject + " because " + d.describeRoutine(routine) + " depends on it",
			})
		}
		d.editor.Remove(routine.OID)
	}
}

// revalidateRoutine compiles the stored texts of routine, if they may name object.
func (s *statement) revalidateRoutine(routine *schema.Routine, object *schema.Object) error {
	if !slices.ContainsFunc(routine.ListStoredTexts(), func(text *string) bool {
		return strings.Contains(*text, strings.ReplaceAll(object.Name, `"`, `""`)) || strings.Contains(*text, fmt.Sprint(object.OID))
	}) {
		return nil
	}
	defer s.checkCancellation()
	environment := *s.Environment
	environment.User, environment.Source, environment.HasBoundCalls = schema.RootRoleOID, "", true
	environment.Database = s.editor.GetDatabase(s.editor.GetNamespace(routine.Namespace).Database).Name
	return pgerror.Catch(func() {
		for _, parameter := range routine.Parameters {
			if parameter.Default != "" {
				pgerror.Must(plan.NewScope(&environment).CompileExpression(parseExpression(parameter.Default)))
			}
		}
		if routine.BodyForm != schema.StringBody {
			pgerror.Raise(environment.Routines.ValidateRoutine(&environment, routine, nil))
		}
	})
}
