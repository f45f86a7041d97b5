package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// getExpressionRow returns the relation over whose row the stored expressions of owner, a relation or domain, compile.
func getExpressionRow(owner schema.Descriptor) *schema.Table {
	u, isDomain := owner.(*schema.UserType)
	if !isDomain {
		return owner.(*schema.Table)
	}
	return &schema.Table{Namespace: u.Namespace, Columns: []schema.Column{
		{ID: 1, Name: schema.DomainValueName, Type: u.Domain.BaseType, Collation: u.Domain.Collation},
	}}
}

func (s *statement) createDomain(create *pg_query.CreateDomainStmt) {
	u, value := s.startUserType(create.Domainname), schema.Column{Type: s.resolveColumnType(create.TypeName)}
	if !value.Type.IsStorable() {
		fail(pgerrcode.DatatypeMismatch, `"%s" is not a valid base type for a domain`, value.Type)
	}
	s.setCollation(&value, create.CollClause)
	u.Domain = &schema.Domain{BaseType: value.Type, Collation: value.Collation, Default: s.editor.GetEffectiveDefault(&value)}
	if value.Type.Info().Array == 0 {
		u.ArrayOID = 0
	}
	counts := map[pg_query.ConstrType]int{}
	for _, node := range create.Constraints {
		constraint := node.GetConstraint()
		if counts[constraint.Contype]++; constraint.Contype == pg_query.ConstrType_CONSTR_DEFAULT {
			s.setDomainDefault(u, constraint.RawExpr)
		} else if constraint.Contype != pg_query.ConstrType_CONSTR_NULL {
			s.addDomainConstraint(u, constraint)
		}
	}
	if counts[pg_query.ConstrType_CONSTR_DEFAULT] > 1 {
		fail(pgerrcode.SyntaxError, "multiple default expressions")
	} else if counts[pg_query.ConstrType_CONSTR_NULL] > 0 && u.Domain.NotNull {
		fail(pgerrcode.SyntaxError, "conflicting NULL/NOT NULL constraints")
	}
	s.editor.Put(u)
}

func (s *statement) setDomainDefault(u *schema.UserType, node *pg_query.Node) {
	b := &tableBuilder{statement: s, table: getExpressionRow(u)}
	value := schema.Column{Name: u.Name, Type: u.Domain.BaseType}
	b.setDefault(&value, node)
	u.Domain.Default = value.Default
}

func findDomainCheck(u *schema.UserType, name string) int {
	return slices.IndexFunc(u.Domain.Checks, func(check schema.Check) bool { return check.Name == name })
}

func resolveDomainCheck(u *schema.UserType, name string) *schema.Check {
	index := findDomainCheck(u, name)
	if index < 0 {
		fail(pgerrcode.UndefinedObject, `constraint "%s" of domain "%s" does not exist`, name, u.Name)
	}
	return &u.Domain.Checks[index]
}

// nameDomainCheck gives check, which is one of those of u, its name and its position among them.
func nameDomainCheck(u *schema.UserType, check *schema.Check, name string) {
	if findDomainCheck(u, name) >= 0 {
		fail(pgerrcode.DuplicateObject, `constraint "%s" for domain "%s" already exists`, name, u.Name)
	}
	check.Name = name
	slices.SortFunc(u.Domain.Checks, func(a, b schema.Check) int { return cmp.Compare(a.Name, b.Name) })
}

var tableConstraintNames = map[pg_query.ConstrType]string{
	pg_query.ConstrType_CONSTR_UNIQUE: "unique", pg_query.ConstrType_CONSTR_PRIMARY: "primary key",
	pg_query.ConstrType_CONSTR_FOREIGN: "foreign key", pg_query.ConstrType_CONSTR_EXCLUSION: "exclusion",
}

// addDomainConstraint returns the stored condition of a CHECK constraint, or "" for NOT NULL.
func (s *statement) addDomainConstraint(u *schema.UserType, constraint *pg_query.Constraint) string {
	if name, isForTables := tableConstraintNames[constraint.Contype]; isForTables {
		fail(pgerrcode.SyntaxError, "%s constraints not possible for domains", name)
	} else if constraint.Contype == pg_query.ConstrType_CONSTR_NOTNULL {
		u.Domain.NotNull = true
		return ""
	}
	rejectIf(constraint.Contype != pg_query.ConstrType_CONSTR_CHECK, "a deferrable, identity or generation clause of a domain")
	b := &tableBuilder{statement: s, table: getExpressionRow(u)}
	text := b.storeExpression(constraint.RawExpr, "check constraint")
	b.compileCondition(text, "CHECK")
	u.Domain.Checks = append(u.Domain.Checks, schema.Check{
		Constraint: schema.Constraint{OID: s.allocateOID(), NotValid: constraint.SkipValidation}, Expression: text,
	})
	nameDomainCheck(u, &u.Domain.Checks[len(u.Domain.Checks)-1], cmp.Or(constraint.Conname,
		generateName(u.Name, nil, "check", func(name string) bool { return findDomainCheck(u, name) >= 0 })))
	return text
}

// updateDomain applies modify to a copy of the domain names, which the user must own.
func (s *statement) updateDomain(names []*pg_query.Node, modify func(*schema.UserType)) {
	updateDescriptor(s, s.resolveOwnedType(names, pg_query.ObjectType_OBJECT_DOMAIN).(*schema.UserType), modify)
}

// The values of AlterDomainStmt.Subtype.
const (
	setDefaultCommand         = "T"
	dropNotNullCommand        = "N"
	setNotNullCommand         = "O"
	addConstraintCommand      = "C"
	dropConstraintCommand     = "X"
	validateConstraintCommand = "V"
)

func (s *statement) alterDomain(alter *pg_query.AlterDomainStmt) {
	s.updateDomain(alter.TypeName, func(u *schema.UserType) {
		switch alter.Subtype {
		case setDefaultCommand:
			s.setDomainDefault(u, alter.Def)
		case dropNotNullCommand:
			u.Domain.NotNull = false
		case setNotNullCommand:
			if !u.Domain.NotNull {
				s.planDomainValidation(u, "")
			}
			u.Domain.NotNull = true
		case addConstraintCommand:
			if condition := s.addDomainConstraint(u, alter.Def.GetConstraint()); !alter.Def.GetConstraint().SkipValidation {
				s.planDomainValidation(u, condition)
			}
		case dropConstraintCommand:
			s.skipOn(alter.MissingOk, undefinedCodes, func() {
				dropped := resolveDomainCheck(u, alter.Name).OID
				u.Domain.Checks = slices.DeleteFunc(u.Domain.Checks, func(check schema.Check) bool { return check.OID == dropped })
			})
		case validateConstraintCommand:
			check := resolveDomainCheck(u, alter.Name)
			check.NotValid = false
			s.planDomainValidation(u, check.Expression)
		}
	})
}

// planDomainValidation makes the statement check each stored value of u against condition, or NOT NULL if that is empty.
func (s *statement) planDomainValidation(u *schema.UserType, condition string) {
	// A further table or column would not be validated, so the statement must not be repeated on another catalog.
	var validated []string
	var validations []func()
	var tables []schema.OID
	for _, user := range s.editor.ListBaseTables() {
		if user.Change != nil && slices.ContainsFunc(listStoredTypes(user), func(t *types.Type) bool { return t.DependsOn(u.OID) }) {
			pgerror.Raise(errChangeInProgress)
		}
		for ordinal, column := range user.Columns {
			t := column.Type
			for t.IsDomain() && !t.IsDefinedBy(u.OID) {
				t = t.Definition.BaseType
			}
			if t.IsDomain() {
				validated = append(validated, fmt.Sprint(user.PrimaryIndex().StorageID, column.ID))
				validations = append(validations, func() { s.validateDomainColumn(u, condition, user, ordinal) })
				tables = append(tables, user.OID)
			} else if t.DependsOn(u.OID) {
				fail(pgerrcode.FeatureNotSupported, `cannot alter type "%s" because column "%s.%s" uses it`,
					u.Name, user.Name, column.Name)
			}
		}
	}
	s.requireRepeatable(strings.Join(validated, ","))
	s.runQuery = func() {
		defer s.forbidWrites(tables)()
		for _, validate := range validations {
			validate()
		}
	}
}

func (s *statement) validateDomainColumn(u *schema.UserType, condition string, user *schema.Table, ordinal int) {
	scope := s.newScope()
	slot := scope.AddRow(getExpressionRow(u), u.Name)
	test := pgerror.Must(scope.CompileStoredCondition(cmp.Or(condition, "value IS DISTINCT FROM NULL")))
	layout, state := table.NewLayout(user, s.Environment.Regions), scope.NewState(s.Context)
	decoder, row := layout.Primary().NewFullDecoder(), make([]types.Value, layout.Width)
	pgerror.Raise(s.readAllRows(user)(kv.ReadOptions{Columns: kvrow.AllColumns}, func(pair kv.Pair) error {
		if err := decoder.Decode(pair.Key, pair.Row, row); err != nil {
			return err
		}
		state.Slots[slot] = row[ordinal]
		if result, err := test.Eval(state); err != nil || result.IsNull() || result.Bool() {
			return err
		}
		if condition == "" {
			return pgerror.New(pgerrcode.NotNullViolation, `column "%s" of table "%s" contains null values`,
				user.Columns[ordinal].Name, user.Name)
		}
		return pgerror.New(pgerrcode.CheckViolation, `column "%s" of table "%s" contains values that violate the new constraint`,
			user.Columns[ordinal].Name, user.Name)
	}))
}
