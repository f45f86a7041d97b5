package ddl

import (
	"cmp"
	"errors"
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
	return s.Statement.GetDiscardStmt() != nil ||
		isCascade(s.Statement.GetDropStmt().GetBehavior()) || isCascade(s.Statement.GetDropOwnedStmt().GetBehavior()) ||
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
			if current == nil {
				d.dropLiteralUsers(original)
			}
			if s.base.HasRoutines() {
				d.dropDependentRoutines(original)
			}
		}
	}
}

func callsRoutine(tree *pg_query.Node, oid schema.OID) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.FuncCall](tree), func(call *pg_query.FuncCall) bool {
		return schema.ParseRoutineQualifier(formatArgument(call.Funcname[0])) == oid
	})
}

// listCallers returns the relations and domains that call the routine oid.
func (s *statement) listCallers(oid schema.OID) []schema.Descriptor {
	return s.editor.FilterDescriptors(func(descriptor schema.Descriptor) (isCaller bool) {
		visitStoredTrees(descriptor, schema.FormatRoutineQualifier(oid), func(tree *pg_query.Node) bool {
			isCaller = isCaller || callsRoutine(tree, oid)
			return false
		})
		return isCaller
	})
}

// dropCallers removes the parts of relations and domains that call the routine oid.
func (d *dropper) dropCallers(oid schema.OID) {
	for _, user := range d.listCallers(oid) {
		d.dropDependentParts(user, dependency{isInTree: func(tree *pg_query.Node) bool { return callsRoutine(tree, oid) }})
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
		} else if !mayNameObject(routine, object) {
			continue
		} else if err = d.revalidateRoutine(routine); err == nil {
			continue
		} else if isDropped || d.cascades {
			d.requireCascade(d.describeRoutine(routine))
		} else {
			d.rejectInvalidation(d.subject, routine, err)
		}
		d.editor.Remove(routine.OID)
	}
}

func (s *statement) rejectInvalidation(subject string, routine *schema.Routine, cause error) {
	pgerror.Raise(&pgerror.Error{
		Code: pgerrcode.DependentObjectsStillExist, Detail: "Its definition would fail: " + cause.Error(),
		Message: "cannot alter " + subject + " because " + s.describeRoutine(routine) + " depends on it",
	})
}

func mayNameObject(routine *schema.Routine, object *schema.Object) bool {
	return slices.ContainsFunc(routine.ListStoredTexts(), func(text *string) bool {
		return strings.Contains(*text, strings.ReplaceAll(object.Name, `"`, `""`)) || strings.Contains(*text, fmt.Sprint(object.OID))
	})
}

// revalidateAfterTypeChanges follows propagateTypeChanges. A routine can use fields and labels without naming their type.
func (s *statement) revalidateAfterTypeChanges() {
	changed := s.editor.ListChanged()
	index := slices.IndexFunc(changed, func(oid schema.OID) bool { return s.hasChangedFields(oid) || s.hasRenamedLabel(oid) })
	if index < 0 {
		return
	}
	for _, routine := range s.editor.ListRoutines(s.resolver.Database) {
		if err := s.revalidateRoutine(routine); err != nil {
			s.rejectInvalidation(describeObject(s.base.GetDescriptor(changed[index])), routine, err)
		}
	}
}

func (s *statement) hasRenamedLabel(oid schema.OID) bool {
	original, wasType := s.base.GetDescriptor(oid).(*schema.UserType)
	current, isType := s.editor.GetDescriptor(oid).(*schema.UserType)
	return wasType && isType && len(original.Labels) == len(current.Labels) && !slices.Equal(original.Labels, current.Labels)
}

var errChangedBinding = errors.New("a column that it uses would be another one, or have another type")

// revalidateRoutine returns an error if the statement invalidates the stored texts of routine, or changes their meaning.
// It first tries to keep that meaning by spelling out the names in the body.
func (s *statement) revalidateRoutine(routine *schema.Routine) error {
	original := s.base.GetRoutine(routine.OID)
	if original == nil || len(routine.ListStoredTexts()) == 0 || s.editor.GetNamespace(routine.Namespace) == nil {
		return nil
	}
	defer s.checkCancellation()
	comparesBindings := slices.ContainsFunc(s.editor.ListChanged(), s.hasChangedFields)
	// A body that returns rows of a relation has to follow its columns.
	result := s.editor.GetTypeDescriptor(routine.Result)
	keepsStars := result != nil && s.hasChangedFields(result.GetObject().OID)
	checkBody := func(body string) (before []boundTree, err error) {
		after, err := s.bindRoutine(s.editor.Catalog, routine, body)
		if err == nil && !comparesBindings {
			return nil, nil
		}
		before, baseErr := s.bindRoutine(s.base, original, body)
		if baseErr != nil && body == routine.Body {
			return nil, nil // A routine that is already invalid blocks no change.
		} else if err = cmp.Or(baseErr, err); err == nil && !slices.EqualFunc(before, after, func(a, b boundTree) bool {
			return a.hasSameMeaning(b, !keepsStars)
		}) {
			err = errChangedBinding
		}
		return before, err
	}
	before, err := checkBody(routine.Body)
	if err == nil || routine.BodyForm == schema.StringBody {
		return err
	}
	var texts []string
	for _, tree := range before {
		texts = append(texts, tree.formatExplicitly(len(routine.ListInputs()), !keepsStars))
	}
	body := strings.Join(texts, statementSeparator)
	if _, err = checkBody(body); err == nil {
		updateDescriptor(s, routine, func(r *schema.Routine) { r.Body = body })
	}
	return err
}

// bindRoutine compiles the stored texts of routine, with body instead of its own, in catalog. It returns the body's statements.
func (s *statement) bindRoutine(catalog *schema.Catalog, routine *schema.Routine, body string) (trees []boundTree, err error) {
	environment := *s.Environment
	environment.Catalog, environment.User, environment.Source, environment.HasBoundCalls = catalog, schema.RootRoleOID, "", true
	environment.Database = catalog.GetDatabase(catalog.GetNamespace(routine.Namespace).Database).Name
	routine = schema.Clone(routine)
	routine.Body = body
	err = pgerror.Catch(func() {
		for _, parameter := range routine.Parameters {
			if parameter.Default != "" {
				pgerror.Must(plan.NewScope(&environment).CompileExpression(parseExpression(parameter.Default)))
			}
		}
		if routine.BodyForm != schema.StringBody {
			pgerror.Raise(environment.Routines.ValidateRoutine(&environment, routine, func(statement *pg_query.Node, compile func(*plan.Environment)) {
				trees = append(trees, bindTree(statement, &environment, compile))
			}))
		}
	})
	return trees, err
}
