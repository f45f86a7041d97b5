package differential

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Nesting limits. Joins and subqueries multiply the work, so they stay shallow.
const (
	maxExpressionDepth = 3
	maxQueryDepth      = 2
)

// Statement is one generated statement.
type Statement struct {
	Text       string
	Parameters [][]byte
	// IsOrdered is set if the order of the result rows is defined.
	IsOrdered bool
}

var integerLiteralPattern = regexp.MustCompile(`\(-?\d\)`)

// Parameterize returns s with parameters in place of its small integer literals.
func (s Statement) Parameterize() Statement {
	numbers := map[string]int{}
	s.Text = integerLiteralPattern.ReplaceAllStringFunc(s.Text, func(literal string) string {
		if numbers[literal] == 0 {
			s.Parameters = append(s.Parameters, []byte(strings.Trim(literal, "()")))
			numbers[literal] = len(s.Parameters)
		}
		return fmt.Sprintf("($%d::int)", numbers[literal])
	})
	return s
}

// GenerateQuery returns a SELECT.
func (g *Generator) GenerateQuery() Statement {
	g.aliasCount = 0
	switch choice := g.random.IntN(20); {
	case choice < 6:
		return Statement{Text: g.generateIndexQuery(), IsOrdered: true}
	case choice == 6:
		return Statement{Text: g.generateRowWindowQuery()}
	case choice == 7:
		return Statement{Text: g.generateRecursiveQuery()}
	}
	var with string
	if stored := g.tables; g.isChosen(15) {
		with = fmt.Sprintf("WITH w AS %s(SELECT * FROM %s%s) ", g.emitSometimes(30, "MATERIALIZED "), pick(g, stored...), g.generateWhere(tableColumns, scope{}))
		g.tables = append(slices.Clone(stored), "w", "w")
		defer func() { g.tables = stored }()
	}
	outputTypes := g.pickTypes()
	text := with + g.generateSetOperation(scope{queryDepth: maxQueryDepth}, outputTypes)
	if g.isChosen(40) {
		return Statement{Text: text + g.generateTotalOrder(len(outputTypes)), IsOrdered: true}
	}
	return Statement{Text: text}
}

func (g *Generator) pickTypes() []valueType {
	outputTypes := make([]valueType, 1+g.random.IntN(3))
	for i := range outputTypes {
		outputTypes[i] = g.pickType()
	}
	return outputTypes
}

func (g *Generator) generateTotalOrder(columnCount int) string {
	var keys []string
	for _, index := range g.random.Perm(columnCount) {
		keys = append(keys, fmt.Sprint(index+1)+g.generateDirection())
	}
	return " ORDER BY " + strings.Join(keys, ", ") + g.generateLimit()
}

func (g *Generator) generateLimit() string {
	return g.emitSometimes(60, fmt.Sprintf(" LIMIT %d", g.random.IntN(9))) + g.emitSometimes(20, fmt.Sprintf(" OFFSET %d", g.random.IntN(4)))
}

// generateRowOrder returns a total order of a table's rows that an index may provide.
func (g *Generator) generateRowOrder() string {
	leading := g.emitSometimes(50, g.generateList(2, "", func() string { return pick(g, "a", "b", "c", "u", "s", "lower(s)", "d") + g.generateDirection() + ", " }))
	key := pick(g, "id@, region@, c@", "region@, id@, c@", "c@, id@, region@", "region@, c@, id@")
	return " ORDER BY " + leading + strings.ReplaceAll(key, "@", g.emitSometimes(40, " DESC"))
}

func (g *Generator) generateIndexQuery() string {
	source := pick(g, g.tables...) + g.generateWhere(tableColumns[:2+g.random.IntN(len(tableColumns)-1)], scope{})
	if g.isChosen(15) {
		keyset := pick(g, "(c, id) # (@i, @i)", "(a, id) # (@i, @i)", "(a, b) # (@i, @i)", "(b, c, id) # (@i, @i, @i)")
		source = pick(g, g.tables...) + " WHERE " + g.expandTemplate(strings.Replace(keyset, "#", g.pickComparison(), 1), "", scope{})
	}
	switch name := pick(g, "id", "a", "b", "u", "s", "d", "n", "region"); g.random.IntN(5) {
	case 0:
		return fmt.Sprintf("SELECT %s(%s)%s FROM %s", pick(g, "min", "max"), name, g.emitSometimes(40, ", max(id)"), source)
	case 1:
		return fmt.Sprintf("SELECT %s FROM %s%s", name, source, g.generateTotalOrder(1))
	}
	return fmt.Sprintf("SELECT %s FROM %s%s%s%s", pick(g, "*", "id", "region, id, a"), source, g.generateRowOrder(), g.generateLimit(),
		g.emitSometimes(10, " FOR UPDATE"+pick(g, "", " NOWAIT", " SKIP LOCKED")))
}

func (g *Generator) generateRowWindowQuery() string {
	call := pick(g, "row_number()", "lag(a)", "lead(s, 2, 'none')", "ntile(4)", "first_value(n)", "last_value(b)", "nth_value(a, 2)",
		"array_agg(a)", g.generateAggregate(g.pickType(), tableColumns), g.generateAggregate(integerType, tableColumns))
	return fmt.Sprintf("SELECT region, c, id, %s OVER (%s%s%s) FROM %s", call, g.emitSometimes(40, "PARTITION BY "+pick(g, tableColumns...).name),
		g.generateRowOrder(), g.emitSometimes(70, " ROWS"+g.generateFrameBounds()), pick(g, g.tables...))
}

func (g *Generator) generateRecursiveQuery() string {
	return fmt.Sprintf("WITH RECURSIVE r (node, depth) AS (SELECT id::bigint, 0 FROM %s%s UNION%s SELECT t.%s, depth + 1 FROM r JOIN %s t ON t.%s = node WHERE depth < 3) SELECT * FROM r",
		pick(g, g.tables...), g.generateWhere(tableColumns, scope{}), g.emitSometimes(50, " ALL"), pick(g, "a", "b", "u"), pick(g, g.tables...), pick(g, "id", "a", "u"))
}

// generateSubquery returns a query that may refer to the columns of s. Its columns are c1, c2 and so on.
func (g *Generator) generateSubquery(s scope, outputTypes ...valueType) string {
	if s.queryDepth--; g.isChosen(35) {
		s.columns = nil
	}
	return g.generateSetOperation(s, outputTypes) + g.emitSometimes(20, g.generateTotalOrder(len(outputTypes)))
}

func (g *Generator) generateSetOperation(s scope, outputTypes []valueType) string {
	text := g.generateSelect(s, outputTypes)
	for g.isChosen(12) {
		text += pick(g, " UNION ", " UNION ", " INTERSECT ", " EXCEPT ") + g.emitSometimes(50, "ALL ") + g.generateSelect(s, outputTypes)
	}
	return text
}

func (g *Generator) generateSelect(outer scope, outputTypes []valueType) string {
	from, columns := g.generateFrom(outer, 1+g.random.IntN(max(0, outer.queryDepth)+1))
	clauses := " FROM " + from + g.generateWhere(columns, outer)
	if g.isChosen(25) {
		var grouping string
		grouping, columns = g.generateGrouping(columns, outputTypes)
		// Within a subquery, an aggregate of this query would be an outer-level aggregate.
		clauses, outer.queryDepth = clauses+grouping, 0
	}
	targetScope, targets := outer.with(columns...).with(columns...), make([]string, len(outputTypes))
	targetScope.depth = maxExpressionDepth
	for i, typ := range outputTypes {
		if targets[i] = g.generateExpression(typ, targetScope); g.isChosen(7) {
			targets[i] = g.generateWindowCall(typ, columns)
		}
		targets[i] += fmt.Sprintf(" AS c%d", i+1)
	}
	return "SELECT " + g.emitSometimes(12, "DISTINCT ") + strings.Join(targets, ", ") + clauses
}

// generateGrouping returns GROUP BY and HAVING, and the keys and aggregates as columns.
func (g *Generator) generateGrouping(input []column, outputTypes []valueType) (clauses string, columns []column) {
	if g.isChosen(65) {
		format := pick(g, "%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)")
		keys := g.generateList(2, ", ", func() string {
			key := pick(g, input...)
			if key.typ == integerType && g.isChosen(30) {
				key.name = "(" + key.name + " % 3)"
			}
			if format != "%s" {
				// PostgreSQL 15 takes a key with an equality in WHERE for constant, even where a set makes it NULL.
				key.name = "coalesce(" + key.name + ")"
			}
			columns = append(columns, key)
			return key.name
		})
		clauses = " GROUP BY " + fmt.Sprintf(format, keys)
	}
	for _, typ := range outputTypes {
		columns = append(columns, column{g.generateGroupAggregate(typ, input), typ})
	}
	return clauses + g.emitSometimes(20, " HAVING "+g.generatePredicate(columns, scope{})), columns
}

func (g *Generator) generateWhere(columns []column, outer scope) string {
	var terms []string
	if len(outer.columns) > 0 && g.isChosen(85) {
		terms = append(terms, g.generateLink(columns, outer.columns))
	}
	s := outer.with(columns...)
	s.depth = maxExpressionDepth
	for percent := 65; g.isChosen(percent); percent = 30 {
		terms = append(terms, g.generatePredicate(columns, s))
	}
	if len(terms) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(terms, " AND ")
}

func (g *Generator) generateFrom(outer scope, itemCount int) (string, []column) {
	if itemCount == 1 {
		return g.generateFromItem(outer)
	}
	leftCount := 1 + g.random.IntN(itemCount-1)
	left, leftColumns := g.generateFrom(outer, leftCount)
	if itemCount-leftCount == 1 && g.isChosen(15) {
		right, rightColumns := g.generateDerivedTable(outer.with(leftColumns...))
		return fmt.Sprintf("(%s %s LATERAL %s ON true)", left, pick(g, "JOIN", "LEFT JOIN"), right), slices.Concat(leftColumns, rightColumns)
	}
	right, rightColumns := g.generateFrom(outer, itemCount-leftCount)
	columns := slices.Concat(leftColumns, rightColumns)
	kind, condition := pick(g, "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"), g.generateLink(leftColumns, rightColumns)
	if kind == "FULL JOIN" {
		// PostgreSQL requires an equality between the two sides.
		condition = pick(g, leftColumns...).name + "::text = " + pick(g, rightColumns...).name + "::text"
	}
	condition += g.emitSometimes(25, " AND "+g.generateLink(rightColumns, leftColumns)) + g.emitSometimes(25, " AND "+g.generatePredicate(columns, scope{columns: columns}))
	return fmt.Sprintf("(%s %s %s ON %s)", left, kind, right, condition), columns
}

func qualifyColumns(alias string, columns []column) []column {
	qualified := slices.Clone(columns)
	for i := range qualified {
		qualified[i].name = alias + "." + qualified[i].name
	}
	return qualified
}

func (g *Generator) generateFromItem(outer scope) (string, []column) {
	alias := g.newAlias()
	pair := qualifyColumns(alias, []column{{"k", integerType}, {"p", integerType}})
	switch choice := g.random.IntN(25); {
	case choice < 5 && outer.queryDepth > 0:
		return g.generateDerivedTable(outer)
	case choice == 5:
		return fmt.Sprintf("generate_series(%s, 5) WITH ORDINALITY %s (k, p)", g.generateLiteral(integerType), alias), pair
	case choice == 6:
		return fmt.Sprintf("(VALUES %s) %s (k, p)", g.generateList(4, ", ", func() string { return g.expandTemplate("(@i, @i)", "", scope{columns: outer.columns}) }), alias), pair
	case choice == 7:
		key := pick(g, "a", "b", "c")
		// PostgreSQL takes the key itself for unique in a join, even if a set-returning function repeats it.
		outputs := key + pick(g, ", id", ", id", " + 0, generate_series(1, id % 3)")
		return fmt.Sprintf("(SELECT DISTINCT ON (%s) %s FROM %s ORDER BY %s, id%s) %s (k, p)",
			key, outputs, pick(g, g.tables...), key, g.generateDirection(), alias), pair
	case choice == 8:
		return fmt.Sprintf("(SELECT a, id FROM %s ORDER BY 1%s FETCH FIRST %d ROWS WITH TIES) %s (k, p)",
			pick(g, g.tables...), g.generateDirection(), g.random.IntN(6), alias), pair
	case choice == 9:
		join := pick(g, "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
		return fmt.Sprintf("((SELECT u AS k FROM %s) l %s (SELECT id AS k, b AS p FROM %s) r USING (k)) %s",
			pick(g, g.tables...), join, pick(g, g.tables...), alias), pair
	}
	// The columns of keys occur twice, which favours them.
	return pick(g, g.tables...) + " " + alias, qualifyColumns(alias, slices.Concat(tableColumns, tableColumns[:5]))
}

func (g *Generator) generateDerivedTable(outer scope) (string, []column) {
	alias, outputTypes := g.newAlias(), g.pickTypes()
	columns := make([]column, len(outputTypes))
	for i, typ := range outputTypes {
		columns[i] = column{fmt.Sprintf("%s.c%d", alias, i+1), typ}
	}
	if g.isChosen(30) {
		columns = append(columns, column{"(" + alias + "::text)", textType})
	}
	return "(" + g.generateSubquery(outer, outputTypes...) + ") " + alias, columns
}
