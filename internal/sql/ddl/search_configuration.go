package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// dispatchConfigurationStatement is dispatchStatement for the statements on text search configurations.
func dispatchConfigurationStatement(s *statement, node *pg_query.Node) (tag string, edit func()) {
	const kind, keyword = pg_query.ObjectType_OBJECT_TSCONFIGURATION, " TEXT SEARCH CONFIGURATION"
	rename, move, reassign, comment := node.GetRenameStmt(), node.GetAlterObjectSchemaStmt(), node.GetAlterOwnerStmt(), node.GetCommentStmt()
	resolve := func(name *pg_query.Node) *schema.SearchConfiguration {
		return s.resolveOwnedConfiguration(name.GetList().Items)
	}
	switch {
	case node.GetDefineStmt().GetKind() == kind:
		return "CREATE" + keyword, func() { s.createConfiguration(node.GetDefineStmt()) }
	case node.GetAlterTsconfigurationStmt() != nil:
		return "ALTER" + keyword, func() { s.alterMappings(node.GetAlterTsconfigurationStmt()) }
	case node.GetDropStmt().GetRemoveType() == kind:
		return "DROP" + keyword, func() { s.dropConfigurations(node.GetDropStmt()) }
	case rename.GetRenameType() == kind:
		return "ALTER" + keyword, func() {
			renamed := resolve(rename.Object)
			s.moveConfiguration(renamed, s.editor.GetNamespace(renamed.Namespace).Name, rename.Newname)
		}
	case move.GetObjectType() == kind:
		return "ALTER" + keyword, func() { s.moveConfiguration(resolve(move.Object), move.Newschema, resolve(move.Object).Name) }
	case reassign.GetObjectType() == kind:
		return "ALTER" + keyword, func() { s.changeOwner(resolve(reassign.Object), s.resolveRole(reassign.Newowner)) }
	case comment.GetObjtype() == kind:
		return "COMMENT", func() {
			updateDescriptor(s, resolve(comment.Object), func(c *schema.SearchConfiguration) { c.Comment = comment.Comment })
		}
	}
	return "", nil
}

func formatQualifiedName(names []*pg_query.Node) string {
	parts := listStrings(names)
	for i, part := range parts {
		parts[i] = types.QuoteIdentifier(part)
	}
	return strings.Join(parts, ".")
}

// getOptionName returns the name that is the value of an option, which the grammar may have read as a type.
func getOptionName(value *pg_query.Node) string {
	if name := value.GetTypeName(); name != nil {
		return formatQualifiedName(name.Names)
	}
	return types.QuoteIdentifier(formatArgument(value))
}

func (s *statement) resolveUserConfiguration(names []*pg_query.Node) *schema.SearchConfiguration {
	found := s.editor.GetSearchConfiguration(pgerror.Must(s.resolver.LookupSearchConfiguration(formatQualifiedName(names))))
	rejectIf(found == nil, "changing a built-in text search configuration")
	return found
}

func (s *statement) resolveOwnedConfiguration(names []*pg_query.Node) *schema.SearchConfiguration {
	return requireOwner(s, s.resolveUserConfiguration(names))
}

func (s *statement) requireUnusedConfigurationName(namespace *schema.Namespace, name, code string) {
	if s.editor.FindSearchConfiguration(namespace.OID, name) != nil {
		fail(code, `text search configuration "%s" already exists in schema "%s"`, name, namespace.Name)
	}
}

func (s *statement) createConfiguration(define *pg_query.DefineStmt) {
	name := newRangeVar(listStrings(define.Defnames))
	namespace, options := s.resolveCreationNamespace(name.Schemaname), indexOptions(define.Definition)
	created := &schema.SearchConfiguration{Object: schema.Object{Name: name.Relname, Owner: s.user}, Namespace: namespace.OID}
	switch parser, source := options["parser"], options["copy"]; {
	case len(options) != 1 || parser == nil && source == nil:
		fail(pgerrcode.SyntaxError, "a text search configuration needs either PARSER or COPY")
	case source != nil:
		oid := pgerror.Must(s.resolver.LookupSearchConfiguration(getOptionName(source)))
		created.Mappings = *s.editor.GetSearchMappings(oid)
	case strings.TrimPrefix(getOptionName(parser), "pg_catalog.") != `"default"`:
		fail(pgerrcode.UndefinedObject, "text search parser %s does not exist", getOptionName(parser))
	}
	s.requireUnusedConfigurationName(namespace, created.Name, pgerrcode.UniqueViolation)
	created.OID = s.allocateOID()
	s.editor.Put(schema.Clone(created))
}

func (s *statement) moveConfiguration(moved *schema.SearchConfiguration, namespaceName, name string) {
	if namespace := s.resolveCreationNamespace(namespaceName); namespace.OID != moved.Namespace || name != moved.Name {
		s.requireUnusedConfigurationName(namespace, name, pgerrcode.DuplicateObject)
		updateDescriptor(s, moved, func(c *schema.SearchConfiguration) { c.Namespace, c.Name = namespace.OID, name })
	}
}

func (s *statement) alterMappings(alter *pg_query.AlterTSConfigurationStmt) {
	original := s.resolveOwnedConfiguration(alter.Cfgname)
	var dictionaries []string
	for _, name := range alter.Dicts {
		value := pgerror.Must(types.ParseText(nil, types.RegDictionary, formatQualifiedName(name.GetList().Items)))
		dictionaries = append(dictionaries, types.GetTextSearchObject(types.RegDictionary, value).Name)
	}
	aliases := listStrings(alter.Tokentype)
	if len(aliases) == 0 {
		for _, tokenType := range textsearch.TokenTypes[1:] {
			aliases = append(aliases, tokenType.Alias)
		}
	}
	updateDescriptor(s, original, func(c *schema.SearchConfiguration) {
		for _, alias := range slices.Compact(slices.Sorted(slices.Values(aliases))) {
			kind, exists := textsearch.FindTokenKind(alias)
			if !exists {
				fail(pgerrcode.InvalidParameterValue, `token type "%s" does not exist`, alias)
			}
			c.Mappings[kind] = s.alterMapping(alter, alias, c.Mappings[kind], dictionaries)
		}
	})
}

// alterMapping returns the new dictionaries of the token type alias. named are those of the statement.
func (s *statement) alterMapping(alter *pg_query.AlterTSConfigurationStmt, alias string, current, named []string) []string {
	switch {
	case alter.Replace:
		for i := range current {
			if current[i] == named[0] {
				current[i] = named[1]
			}
		}
		return current
	case alter.Kind == pg_query.AlterTSConfigType_ALTER_TSCONFIG_ADD_MAPPING && len(current) > 0:
		fail(pgerrcode.UniqueViolation, `mapping for token type "%s" already exists`, alias)
	case alter.Kind == pg_query.AlterTSConfigType_ALTER_TSCONFIG_DROP_MAPPING && len(current) == 0:
		s.skipOn(alter.MissingOk, undefinedCodes, func() { fail(pgerrcode.UndefinedObject, `mapping for token type "%s" does not exist`, alias) })
	}
	return named
}

func (s *statement) dropConfigurations(drop *pg_query.DropStmt) {
	for _, name := range drop.Objects {
		s.skipOn(drop.MissingOk, undefinedCodes, func() {
			dropped := s.resolveUserConfiguration(name.GetList().Items)
			s.requireDropPrivilege(dropped, dropped.Namespace)
			(&dropper{statement: s, cascades: isCascade(drop.Behavior)}).dropConfiguration(dropped)
		})
	}
}

func (d *dropper) dropConfiguration(dropped *schema.SearchConfiguration) {
	d = &dropper{d.statement, describeObject(dropped), d.cascades}
	isInText := func(text string) bool { return slices.Contains(schema.ListUsedConfigurations(text), dropped.OID) }
	for _, user := range d.editor.FilterDescriptors(func(user schema.Descriptor) bool { return slices.ContainsFunc(schema.ListTexts(user), isInText) }) {
		if routine, isRoutine := user.(*schema.Routine); isRoutine {
			d.requireCascade(d.describeRoutine(routine))
			d.editor.Remove(routine.OID)
		} else {
			d.dropDependentParts(user, dependency{isInTree: func(tree *pg_query.Node) bool { return isInText(formatExpression(tree)) }})
		}
	}
	d.editor.Remove(dropped.OID)
}

// bindConfigurationLiteral replaces the name of a user-defined configuration by its OID, and reports whether it has one.
func (s *statement) bindConfigurationLiteral(literal *pg_query.String) bool {
	oid := pgerror.Must(s.resolver.LookupSearchConfiguration(literal.Sval))
	if oid >= schema.FirstUserOID {
		literal.Sval = fmt.Sprint(oid)
	}
	return oid >= schema.FirstUserOID
}
