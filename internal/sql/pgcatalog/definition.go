package pgcatalog

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Expressions are stored as SQL text, so a pg_node_tree holds text too. These patterns adjust it to
// the shape that PostgreSQL prints, which ORMs parse.
const (
	stringPattern     = `'(?:[^']|'')*'`
	identifierPattern = `"(?:[^"]|"")*"`
)

var (
	// regclassLiteral also matches other quoted tokens, so that it never starts inside one.
	regclassLiteral = regexp.MustCompile(identifierPattern + `|` + stringPattern + `(?:::(?:pg_catalog\.)?regclass\[?)?`)
	stringLiteral   = regexp.MustCompile(`^E?` + stringPattern + `$`)
	// primaryOutline matches the outline of a constant, name or call, with an optional cast.
	primaryOutline = regexp.MustCompile(`^[\w.]*(\(\)|\[\])?(::[a-z\d_. ()\[\]]*)*$`)
)

// getOutline removes from expression its quoted tokens and whatever brackets enclose.
func getOutline(expression string) string {
	var quote rune
	depth := 0
	return strings.Map(func(character rune) rune {
		switch {
		case quote != 0:
			quote = chooseValue(character == quote, 0, quote)
			return -1
		case character == '\'' || character == '"':
			quote = character
			return -1
		case character == '(' || character == '[':
			depth++
			return chooseValue(depth == 1, character, -1)
		case character == ')' || character == ']':
			depth--
		}
		return chooseValue(depth == 0, character, -1)
	}, expression)
}

// labelLiteral adds the cast that PostgreSQL prints after a string literal of type t.
func (s snapshot) labelLiteral(expression string, t types.Type) string {
	if stringLiteral.MatchString(expression) {
		return expression + "::" + s.formatType(t.OID, types.NewInt(types.NoModifier))
	}
	return expression
}

func (s snapshot) resolveRegclassLiteral(token string) (schema.OID, bool) {
	if !strings.HasSuffix(token, "regclass") {
		return 0, false
	}
	oid, err := types.ParseText(&types.Env{Names: s}, types.RegClass, unquoteCastLiteral(token))
	return schema.OID(oid.Int()), err == nil
}

func unquoteCastLiteral(token string) string {
	return strings.ReplaceAll(token[1:strings.LastIndexByte(token, '\'')], "''", "'")
}

// respellRelationArray names the relations in token, a regclass[] literal without its closing bracket.
func (s snapshot) respellRelationArray(token string) string {
	env, arrayType := &types.Env{Names: s}, pgerror.Must(types.ArrayOf(types.RegClass))
	value, err := types.ParseText(env, arrayType, unquoteCastLiteral(token))
	if err != nil {
		return token
	}
	return respellTokens(types.QuoteLiteral(types.FormatText(env, arrayType, value))) + "::regclass["
}

// formatExpression spells relation names for the current search path. Unless isPretty, it encloses
// an operator expression in parentheses.
func (s snapshot) formatExpression(expression string, isPretty bool) string {
	expression = s.respellConstant(respellTokens(expression))
	if strings.Contains(expression, "regclass") {
		expression = regclassLiteral.ReplaceAllStringFunc(expression, func(token string) string {
			if oid, ok := s.resolveRegclassLiteral(token); ok && s.getRelationName(oid) != "" {
				return types.QuoteLiteral(s.getRelationName(oid)) + "::regclass"
			} else if strings.HasSuffix(token, "[") {
				return s.respellRelationArray(token)
			}
			return token
		})
	}
	if strings.Contains(expression, "regconfig") {
		expression = schema.ReplaceConfigurationLiterals(expression, s.getConfigurationName)
	}
	expression = schema.ReplaceObjectLiterals(expression, s.GetObjectName)
	if strings.Contains(expression, "gateway_region") && s.getLocalityForm() != nativeForm {
		expression = s.inlineGatewayRegion(expression)
	}
	if strings.Contains(expression, "uuid") && !s.keepsRandomUUIDNames && s.getLocalityForm() != nativeForm {
		expression = respellRandomUUIDCalls(expression)
	}
	if len(s.getDatabase().Extensions) > 0 && s.isDumping() {
		expression = s.qualifyExtensionCalls(expression)
	}
	expression = schema.ReplaceRoutineNames(expression, s.formatCalledName)
	if isPretty || expression == "" || primaryOutline.MatchString(getOutline(expression)) {
		return expression
	}
	return "(" + expression + ")"
}

func formatColumnList(table *schema.Table, ids []kvrow.ColumnID) string {
	return "(" + strings.Join(mapSlice(ids,
		func(id kvrow.ColumnID) string { return types.QuoteIdentifier(table.GetColumn(id).Name) }), ", ") + ")"
}

func formatInclude(table *schema.Table, index *schema.Index) string {
	return chooseValue(len(index.Include) > 0, " INCLUDE "+formatColumnList(table, index.Include), "")
}

func formatNullsNotDistinct(index *schema.Index) string {
	return chooseValue(index.NullsNotDistinct, " NULLS NOT DISTINCT", "")
}

var callOutline = regexp.MustCompile(`^[\w.]+\(\)$`)

// formatIndex returns the CREATE INDEX statement, or only the 1-based attribute if that is not 0.
func (s snapshot) formatIndex(oid schema.OID, attribute int, isPretty bool) string {
	table, index := s.Catalog.GetIndex(oid)
	if index == nil || index.Hidden {
		return ""
	}
	elements := mapSlice(listIndexAttributes(table, index), func(field types.Field) string {
		return types.QuoteIdentifier(field.Name)
	})
	for i, column := range index.Columns {
		if column.Expression != "" {
			elements[i] = chooseValue(callOutline.MatchString(getOutline(column.Expression)),
				s.formatExpression(column.Expression, true), "("+s.formatExpression(column.Expression, isPretty)+")")
		}
		if attribute == 0 && column.OperatorClass != "" {
			elements[i] += " " + s.formatOperatorClass(column.OperatorClass)
		}
		if attribute == 0 && column.Descending {
			elements[i] += chooseValue(column.NullsFirst, " DESC", " DESC NULLS LAST")
		} else if attribute == 0 && column.NullsFirst {
			elements[i] += " NULLS FIRST"
		}
	}
	if attribute < 0 || attribute > len(elements) {
		return ""
	}
	if attribute > 0 {
		return elements[attribute-1]
	}
	return fmt.Sprintf("CREATE %sINDEX %s ON %s USING %s (%s)", chooseValue(index.Unique, "UNIQUE ", ""),
		types.QuoteIdentifier(index.Name),
		chooseValue(table.PartitionKey != nil, "ONLY ", "")+chooseValue(isPretty, s.getRelationName(table.OID), qualifyName(s.getNamespaceName(table), table.Name)),
		index.GetMethodName(), strings.Join(elements[:len(index.Columns)], ", ")) +
		formatInclude(table, index) + formatNullsNotDistinct(index) + chooseValue(index.Predicate != "",
		" WHERE "+s.formatExpression(index.Predicate, isPretty), "")
}

// getIndexColumnProperty implements pg_index_column_has_property.
func (s snapshot) getIndexColumnProperty(oid schema.OID, attribute int, property string) any {
	_, index := s.Catalog.GetIndex(oid)
	if index == nil || attribute < 1 || attribute > len(index.Columns)+len(index.Include) {
		return types.Null
	}
	properties := map[string]bool{"returnable": true, "orderable": attribute <= len(index.Columns), "distance_orderable": false}
	if attribute <= len(index.Columns) {
		column := index.Columns[attribute-1]
		maps.Copy(properties, map[string]bool{
			"asc": !column.Descending, "desc": column.Descending, "nulls_first": column.NullsFirst,
			"nulls_last": !column.NullsFirst, "search_array": true, "search_nulls": true,
		})
	}
	value, isDefined := properties[strings.ToLower(property)]
	return chooseValue[any](isDefined, value && !index.IsInverted, types.Null)
}

var actionKeywords = map[schema.Action]string{
	schema.NoAction: "NO ACTION", schema.Restrict: "RESTRICT", schema.Cascade: "CASCADE", schema.SetNull: "SET NULL",
	schema.SetDefault: "SET DEFAULT",
}

func (s snapshot) formatConstraint(oid schema.OID, isPretty bool) string {
	c, ok := s.findConstraint(oid)
	if !ok {
		if c := s.findTriggerConstraint(oid); c != nil {
			return "TRIGGER" + chooseValue(c.Deferrable, " DEFERRABLE", "") + chooseValue(c.InitiallyDeferred, " INITIALLY DEFERRED", "")
		}
		return ""
	}
	text := constraintKeywords[c.kind]
	switch key := c.foreignKey; c.kind {
	case checkConstraint:
		text += " (" + s.formatExpression(c.expression, isPretty) + ")"
	case foreignKeyConstraint:
		text += " " + formatColumnList(c.table, c.Columns) + " REFERENCES " + s.getRelationName(key.Parent) +
			formatColumnList(c.parent, key.ParentColumns) +
			chooseValue(key.MatchFull, " MATCH FULL", "") +
			chooseValue(key.OnUpdate != schema.NoAction, " ON UPDATE "+actionKeywords[key.OnUpdate], "") +
			chooseValue(key.OnDelete != schema.NoAction, " ON DELETE "+actionKeywords[key.OnDelete], "") +
			chooseValue(key.Deferrable, " DEFERRABLE", "") + chooseValue(key.InitiallyDeferred,
			" INITIALLY DEFERRED", "")
	default:
		text += formatNullsNotDistinct(c.index) + " " + formatColumnList(c.table, c.Columns) +
			formatInclude(c.table, c.index)
	}
	return text + chooseValue(c.NotValid, " NOT VALID", "")
}

// formatType implements format_type. "character" alone would mean character(1).
func (s snapshot) formatType(oid types.OID, modifier types.Value) string {
	t, _ := s.Catalog.GetType(oid)
	t.Modifier = chooseValue(modifier.IsNull(), types.NoModifier, int32(modifier.Int()))
	switch {
	case oid == 0:
		return "-"
	case t.Definition != nil:
	case modifier.Int() < 0 && (t.Is(types.BPChar) || t.Element().Is(types.BPChar)):
		return strings.Replace(t.String(), "character", "bpchar", 1)
	case modifier.Int() < 0 && (t.Is(types.Bit) || t.Element().Is(types.Bit)):
		return strings.Replace(t.String(), "bit", `"bit"`, 1)
	}
	return s.getTypeName(t)
}
