package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// nonDefaultEnv differs from the zero Env in everything on which the input of a date or time depends.
var nonDefaultEnv = types.Env{
	Location: time.FixedZone("", int(time.Hour.Seconds())), TransactionTime: time.Unix(1, 0), IsDayFirst: true,
}

// newFreezingEnvironment returns an environment in which compiling a syntax tree rewrites its date
// and time literals, so that they mean in every session what they mean in this one now.
// It also calls onRelationLiteral for each literal of type regclass or regclass[], and of another reg type that names a user's object.
func (s *statement) newFreezingEnvironment(onRelationLiteral func(*pg_query.String, types.Type)) *plan.Environment {
	environment := *s.Environment
	environment.OnRoutineUse = bindRoutineCall
	environment.OnLiteralUse = func(literal *pg_query.String, t types.Type) {
		if holdsRelations(t) || t.Is(types.RegConfig) && s.bindConfigurationLiteral(literal) {
			onRelationLiteral(literal, t)
		} else if s.bindObjectLiteral(literal, t.Base()) {
			onRelationLiteral(literal, t.Base())
		}
		if !t.Contains(func(part types.Type) bool { return part.Category() == types.DateTimeCategory }) {
			return
		}
		value := pgerror.Must(types.ParseText(&s.Context.Env, t, literal.Sval))
		if dependsOnSession(literal.Sval, t, value) {
			literal.Sval = types.FormatText(&s.Context.Env, t, value)
		}
	}
	return &environment
}

// dependsOnSession reports whether some session does not read text, of type t, as value.
func dependsOnSession(text string, t types.Type, value types.Value) bool {
	return slices.ContainsFunc([]*types.Env{nil, &nonDefaultEnv}, func(other *types.Env) bool {
		otherValue, err := types.ParseText(other, t, text)
		return err != nil || !types.Equal(value, otherValue)
	})
}

// freezeLiterals calls compile, which compiles tree, in a freezing environment. It then gives each literal that has
// become a regclass without a cast the cast by which bindRelationLiterals recognizes it.
func (s *statement) freezeLiterals(tree *pg_query.Node, compile func(*plan.Environment)) {
	s.splitSharedLiterals(tree, compile)
	needsCast := map[*pg_query.String]types.Type{}
	compile(s.newFreezingEnvironment(func(literal *pg_query.String, t types.Type) { needsCast[literal] = t }))
	if len(needsCast) == 0 {
		return
	}
	for literal, t := range needsCast {
		if t.IsArray() && holdsRelations(t) {
			literal.Sval = s.bindRelationArray(literal.Sval)
		}
	}
	nodes := parse.ListNodes[*pg_query.Node](tree)
	for _, node := range nodes {
		if cast := node.GetTypeCast(); cast != nil && isBoundTypeName(getLastString(cast.TypeName.Names)) {
			delete(needsCast, cast.Arg.GetAConst().GetSval())
		}
	}
	for _, node := range nodes {
		literal := node.GetAConst().GetSval()
		if t, ok := needsCast[literal]; ok {
			node.Node = parseExpression(formatTypedLiteral(literal.Sval, t)).Node
		}
	}
}

func holdsRelations(t types.Type) bool {
	return t.Is(types.RegClass) || t.IsArray() && t.Element().Is(types.RegClass)
}

// bindRelationArray returns the regclass[] literal text with OIDs for its relation names. As in PostgreSQL, those
// relations are no dependencies.
func (s *statement) bindRelationArray(text string) string {
	return schema.MapArrayLiteral(text, func(name string) string {
		if oid := s.findBindableRelation(name); oid != 0 {
			return fmt.Sprint(oid)
		}
		return name
	})
}

// findBindableRelation returns the OID of the relation or index that text names. It returns 0 for an OID or a
// system catalog, which stay as they were written.
func (s *statement) findBindableRelation(text string) schema.OID {
	name := parseRelationName(text)
	relation, index, err := s.resolver.ResolveRelation(name.Catalogname, name.Schemaname, name.Relname)
	if err != nil {
		return 0
	} else if index != nil {
		return index.OID
	}
	return relation.OID
}

// storeDefaultLiteral returns the stored form of the literal text as the default of a column of type t.
func (b *tableBuilder) storeDefaultLiteral(text string, t types.Type) string {
	if !t.Is(types.Interval) { // The fields of an interval type decide what its literal means.
		t = t.Base()
	}
	env := b.Context.Env
	env.FloatDigitsDropped = 0
	stored := formatTypedLiteral(types.FormatText(&env, t, pgerror.Must(types.ParseText(&env, t, text))), t.Base())
	if holdsRelations(t) || t.Is(types.RegConfig) || holdsObjects(t) {
		return b.storeExpression(parseExpression(stored), "DEFAULT expression")
	}
	return stored
}

var sequenceFunctions = []string{"nextval", "currval", "setval"}

// bindRelationLiterals replaces the relation names in the regclass literals of tree by OIDs, which
// no search path and no renaming affects, and returns those that are no indexes.
func (s *statement) bindRelationLiterals(tree *pg_query.Node) (oids []schema.OID) {
	bind := func(node *pg_query.Node, oid schema.OID) {
		node.Node = parseExpression(schema.FormatSequenceReference(oid)).Node
		if s.editor.GetTable(oid) != nil {
			oids = append(oids, oid)
		}
	}
	for _, call := range parse.ListNodes[*pg_query.FuncCall](tree) {
		if len(call.Args) == 0 || !slices.Contains(sequenceFunctions, getLastString(call.Funcname)) {
			continue
		}
		if literal := cmp.Or(call.Args[0].GetAConst().GetSval(), getRegclassLiteral(call.Args[0])); literal != nil {
			bind(call.Args[0], s.resolveRelation(parseRelationName(literal.Sval), schema.SequenceKind).OID)
		}
	}
	for _, node := range parse.ListNodes[*pg_query.Node](tree) {
		literal := getRegclassLiteral(node)
		if literal == nil {
			continue
		}
		if oid := s.findBindableRelation(literal.Sval); oid != 0 {
			bind(node, oid)
		}
	}
	return oids
}

// getRegclassLiteral returns the string of node if that is 'string'::regclass, or else nil.
func getRegclassLiteral(node *pg_query.Node) *pg_query.String {
	cast := node.GetTypeCast()
	if cast == nil || getLastString(cast.TypeName.Names) != "regclass" || len(cast.TypeName.ArrayBounds) > 0 {
		return nil
	}
	return cast.Arg.GetAConst().GetSval()
}
