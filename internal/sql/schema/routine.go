package schema

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// Routine is a function or a procedure. It names types by their OIDs in pg_type.
type Routine struct {
	Object
	Namespace   OID
	IsProcedure bool `json:",omitempty"`
	Parameters  []RoutineParameter
	Result      OID
	ReturnsSet  bool `json:",omitempty"`
	// Language is SQLLanguage or ProceduralLanguage.
	Language, Body string
	BodyForm       BodyForm `json:",omitempty"`
	// Dependencies are the relations that Body names, unless that is a StringBody.
	Dependencies []OID `json:",omitempty"`
	// Volatility is "immutable", "stable" or "volatile", and Parallel is "safe", "restricted" or "unsafe".
	Volatility, Parallel                     string
	IsStrict, IsSecurityDefiner, IsLeakproof bool `json:",omitempty"`
	Cost, Rows                               float64
	// Settings are in force during each call.
	Settings []Parameter `json:",omitempty"`
	// Program caches the parsed Body for package routine.
	Program atomic.Value `json:"-"`
	// calls belongs to getBodyCalls.
	calls atomic.Value
}

// The defaults of COST and ROWS, which the planner ignores.
const DefaultRoutineCost, DefaultRoutineRows = 100, 1000

// The languages of routines.
const (
	SQLLanguage        = "sql"
	ProceduralLanguage = "plpgsql"
)

// BodyForm is the syntax in which a body was given. Except for a StringBody, its names are resolved as in a view.
type BodyForm string

// The forms. The Body of RETURN expression is SELECT expression.
const (
	StringBody BodyForm = ""
	AtomicBody BodyForm = "atomic"
	ReturnBody BodyForm = "return"
)

// ParameterMode is an element of pg_proc.proargmodes.
type ParameterMode string

// The modes. TableMode is that of a column of RETURNS TABLE.
const (
	InMode       ParameterMode = "i"
	OutMode      ParameterMode = "o"
	InOutMode    ParameterMode = "b"
	VariadicMode ParameterMode = "v"
	TableMode    ParameterMode = "t"
)

// RoutineParameter is one parameter of a Routine.
type RoutineParameter struct {
	Name    string `json:",omitempty"`
	Mode    ParameterMode
	Type    OID
	Default string `json:",omitempty"`
}

// IsInput reports whether a call passes a value for p.
func (p RoutineParameter) IsInput() bool { return p.Mode != OutMode && p.Mode != TableMode }

// IsOutput reports whether p is a part of the result.
func (p RoutineParameter) IsOutput() bool { return p.Mode != InMode && p.Mode != VariadicMode }

func (r *Routine) filterParameters(matches func(RoutineParameter) bool) []RoutineParameter {
	return slices.DeleteFunc(slices.Clone(r.Parameters), func(p RoutineParameter) bool { return !matches(p) })
}

// ListInputs returns the parameters whose types identify r among the routines of its name.
func (r *Routine) ListInputs() []RoutineParameter {
	return r.filterParameters(RoutineParameter.IsInput)
}

// ListOutputs returns the parameters that form the result.
func (r *Routine) ListOutputs() []RoutineParameter {
	return r.filterParameters(RoutineParameter.IsOutput)
}

// ListParameterTypes returns the type of each of parameters.
func ListParameterTypes(parameters []RoutineParameter) []OID {
	oids := make([]OID, len(parameters))
	for i, parameter := range parameters {
		oids[i] = parameter.Type
	}
	return oids
}

// ListStoredTexts returns the expressions and statements of r that are in stored form.
func (r *Routine) ListStoredTexts() (texts []*string) {
	for i := range r.Parameters {
		if text := &r.Parameters[i].Default; *text != "" {
			texts = append(texts, text)
		}
	}
	if r.BodyForm != StringBody {
		texts = append(texts, &r.Body)
	}
	return texts
}

func (c *Catalog) addOverload(routine *Routine) {
	name := qualifiedName{routine.Namespace, routine.Name}
	c.overloads[name] = append(slices.Clip(c.overloads[name]), routine)
	c.routinesByName[routine.Name] = append(slices.Clip(c.routinesByName[routine.Name]), routine)
}

func (c *Catalog) removeOverload(routine *Routine) {
	removeRoutine(c.overloads, qualifiedName{routine.Namespace, routine.Name}, routine)
	removeRoutine(c.routinesByName, routine.Name, routine)
}

func removeRoutine[K comparable](routines map[K][]*Routine, key K, routine *Routine) {
	routines[key] = slices.DeleteFunc(slices.Clone(routines[key]), func(r *Routine) bool { return r == routine })
	if len(routines[key]) == 0 {
		delete(routines, key)
	}
}

// GetRoutine returns the function or procedure oid.
func (c *Catalog) GetRoutine(oid OID) *Routine { return castDescriptor[*Routine](c.descriptors[oid]) }

// FindRoutine returns the routine name of namespace that has inputTypes.
func (c *Catalog) FindRoutine(namespace OID, name string, inputTypes []OID) *Routine {
	for _, routine := range c.overloads[qualifiedName{namespace, name}] {
		if slices.Equal(ListParameterTypes(routine.ListInputs()), inputTypes) {
			return routine
		}
	}
	return nil
}

// HasRoutines reports whether any database has a routine.
func (c *Catalog) HasRoutines() bool { return len(c.overloads) > 0 }

// FilterRoutines returns the routines of all databases that match, ordered by OID.
func (c *Catalog) FilterRoutines(matches func(*Routine) bool) []*Routine {
	if !c.HasRoutines() {
		return nil
	}
	return listDescriptors(c, matches)
}

// ListRoutines returns the routines of database, ordered by OID.
func (c *Catalog) ListRoutines(database OID) []*Routine {
	return c.FilterRoutines(func(r *Routine) bool { return c.GetNamespace(r.Namespace).Database == database })
}

// FormatTypes returns the names of the types oids, joined by separator.
func (c *Catalog) FormatTypes(oids []OID, separator string) string {
	names := make([]string, len(oids))
	for i, oid := range oids {
		t, _ := c.GetType(oid)
		names[i] = t.String()
	}
	return strings.Join(names, separator)
}

// IsRoutineVisible reports whether the name and the input types of routine find it in the search path.
func (r *Resolver) IsRoutineVisible(routine *Routine) bool {
	for _, namespace := range r.ListSearchedNamespaces() {
		if found := r.Catalog.FindRoutine(namespace.OID, routine.Name, ListParameterTypes(routine.ListInputs())); found != nil {
			return found.OID == routine.OID
		}
	}
	return false
}

// FormatRoutineName qualifies the name of routine unless it is visible.
func (r *Resolver) FormatRoutineName(routine *Routine) string {
	if namespace := r.Catalog.GetNamespace(routine.Namespace); namespace != nil && !r.IsRoutineVisible(routine) {
		return types.QuoteIdentifier(namespace.Name) + "." + types.QuoteIdentifier(routine.Name)
	}
	return types.QuoteIdentifier(routine.Name)
}

// FormatSignature returns the name of routine with its input types.
func (r *Resolver) FormatSignature(routine *Routine) string {
	return r.FormatRoutineName(routine) + "(" + r.Catalog.FormatTypes(ListParameterTypes(routine.ListInputs()), ",") + ")"
}

// listRivalRoutines returns the routines whose calls may resolve to the descriptor oid after e, and did not before.
func (e *Editor) listRivalRoutines(oid OID) (oids []OID) {
	original, edited := e.base.GetRoutine(oid), e.GetRoutine(oid)
	if edited == nil || original != nil && original.Name == edited.Name && original.Namespace == edited.Namespace {
		return nil
	}
	database := e.GetNamespace(edited.Namespace).Database
	for _, rival := range e.base.FilterRoutines(func(r *Routine) bool { return r.Name == edited.Name }) {
		if e.base.GetNamespace(rival.Namespace).Database == database {
			oids = append(oids, rival.OID)
		}
	}
	return oids
}

// The namespace of the routines that only their session sees.
const (
	TemporaryNamespaceName     = "pg_temp"
	TemporaryNamespaceOID  OID = math.MaxUint32
)

// TemporaryRoutines holds those routines. It is immutable, and no catalog has them.
type TemporaryRoutines struct{ Routines []*Routine }

// A stored expression or query names a routine as pg_routine_OID.name, so no search path, new overload or renaming
// changes its meaning. The name only determines that of a result column. No namespace starts with pg_.
const routineQualifierPrefix = "pg_routine_"

// FormatRoutineQualifier returns the qualifier with which stored text names the routine oid.
func FormatRoutineQualifier(oid OID) string { return fmt.Sprint(routineQualifierPrefix, oid) }

// ParseRoutineQualifier is the inverse of FormatRoutineQualifier. It returns 0 for any other text.
func ParseRoutineQualifier(text string) OID {
	digits, hasPrefix := strings.CutPrefix(text, routineQualifierPrefix)
	if oid, err := strconv.ParseUint(digits, 10, 32); hasPrefix && err == nil {
		return OID(oid)
	}
	return 0
}

// ReplaceRoutineNames returns the stored text with the result of format in place of each qualified name of a routine.
func ReplaceRoutineNames(text string, format func(oid OID, name string) string) string {
	if !strings.Contains(text, routineQualifierPrefix) {
		return text
	}
	var replaced strings.Builder
	tokens, end := parse.ListTokens(text), 0
	for i := 0; i+3 < len(tokens); i++ {
		if oid := ParseRoutineQualifier(tokens[i].Name); oid != 0 && tokens[i+1].Is(".") && tokens[i+3].Is("(") {
			replaced.WriteString(text[end:tokens[i].Start] + format(oid, tokens[i+2].Text))
			end = tokens[i+2].GetEnd()
		}
	}
	return replaced.String() + text[end:]
}

// OmitRoutineQualifiers returns the stored text as messages show it.
func OmitRoutineQualifiers(text string) string {
	return ReplaceRoutineNames(text, func(_ OID, name string) string { return name })
}

// ListCalledRoutines returns the routines that the stored texts name.
func ListCalledRoutines(texts ...string) (oids []OID) {
	for _, text := range texts {
		ReplaceRoutineNames(text, func(oid OID, _ string) string {
			oids = append(oids, oid)
			return ""
		})
	}
	return oids
}

// MayHaveOverloaded reports whether some search path has or had a routine beside the built-in function name.
func (r *Resolver) MayHaveOverloaded(name string) bool {
	isInDatabase := func(routine *Routine) bool { return r.Catalog.GetNamespace(routine.Namespace).Database == r.Database }
	database := r.Catalog.GetDatabase(r.Database)
	return slices.ContainsFunc(r.Catalog.routinesByName[name], isInDatabase) ||
		database != nil && slices.Contains(database.FormerOverloads, name)
}

// PrecedesSystemCatalog reports whether SearchPath has namespace before pg_catalog, which by default comes first.
func (r *Resolver) PrecedesSystemCatalog(namespace OID) bool {
	earlier := *r
	earlier.SearchPath = r.SearchPath[:max(0, slices.Index(r.SearchPath, "pg_catalog"))]
	return slices.Contains(earlier.ListSearchedNamespaces(), r.Catalog.GetNamespace(namespace))
}

// ListOverloads returns the routines name in the order of the search path, or those of a namespaceName that is not empty.
func (r *Resolver) ListOverloads(namespaceName, name string) (routines []*Routine, err error) {
	if namespaceName == TemporaryNamespaceName && r.Temporary != nil {
		return slices.DeleteFunc(slices.Clone(r.Temporary.Routines), func(other *Routine) bool { return other.Name != name }), nil
	} else if !r.Catalog.HasRoutines() {
		return nil, nil
	} else if namespaceName == "" {
		for _, namespace := range r.ListSearchedNamespaces() {
			routines = append(routines, r.Catalog.overloads[qualifiedName{namespace.OID, name}]...)
		}
		return routines, nil
	}
	namespace := r.Catalog.FindNamespace(r.Database, namespaceName)
	if namespace != nil {
		routines = r.Catalog.overloads[qualifiedName{namespace.OID, name}]
	} else if routine := r.Catalog.GetRoutine(ParseRoutineQualifier(namespaceName)); routine != nil {
		routines, namespace = []*Routine{routine}, r.Catalog.GetNamespace(routine.Namespace)
	}
	if len(routines) == 0 || namespace.Database != r.Database {
		return nil, nil
	}
	return routines, r.Catalog.CheckPrivilege(r.User, namespace, Usage)
}
