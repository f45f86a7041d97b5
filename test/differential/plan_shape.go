package differential

import (
	"fmt"
	"strings"
)

// GeneratePlanningWorkload is GenerateQueryWorkload with many queries for which the planner has special plans.
func (g *Generator) GeneratePlanningWorkload(statementCount int) Workload {
	workload := g.GenerateQueryWorkload(statementCount)
	for i := len(workload.Tables); i < len(workload.Statements); i += 2 {
		generate := pick(g, g.generateOrderedGroups, g.generateOrderedUnion, g.generateOrderedJoin,
			g.generateOrderedJoin, g.generateOrderedWindow, g.generateDateRange, g.generateNumberedPage)
		statement := Statement{Text: generate(), IsOrdered: true}
		workload.Statements[i] = pick(g, statement, statement.Parameterize())
	}
	return workload
}

func (g *Generator) pickIntegerColumn() string { return pick(g, "id", "id", "c", "a", "b", "u") }

func (g *Generator) generateFilteredTable() string {
	optionalFilters := " WHERE " + g.generateList(2, " AND ", func() string {
		return fmt.Sprintf("(nullif(%s, 3) < %s OR %s)", g.generateLiteral(integerType), g.generateLiteral(integerType),
			g.generatePredicate(tableColumns, scope{}))
	})
	return pick(g, g.tables...) + pick(g, "", "", g.generateWhere(tableColumns, scope{}), optionalFilters)
}

// generateLeadingOrder orders by all of three columns, mostly from the first to the last.
func (g *Generator) generateLeadingOrder() string {
	if g.isChosen(20) {
		return g.generateTotalOrder(3)
	}
	return fmt.Sprintf(" ORDER BY 1%s, 2%s, 3%s", g.generateDirection(), g.generateDirection(), g.generateLimit())
}

// generateNesting sometimes puts query, which has three columns, into a subquery.
func (g *Generator) generateNesting(query string) string {
	if g.isChosen(60) {
		return query
	}
	return fmt.Sprintf("SELECT %s* FROM (%s%s) nested (x, y, z)", g.emitSometimes(20, "DISTINCT "), query,
		g.emitSometimes(30, g.generateLeadingOrder()))
}

func (g *Generator) generateOrderedGroups() string {
	first := pick(g, "id", "c", "a", "b", "u", "s", "n", "region", "lower(s)", "a + b")
	second := pick(g, first, first, "id", "c", "b", "region")
	groups := fmt.Sprintf("SELECT %s, %s, %s FROM %s GROUP BY %s%s", first, second,
		g.generateGroupAggregate(g.pickType(), tableColumns), g.generateFilteredTable(), pick(g, "1, 2", "2, 1"),
		g.emitSometimes(20, " HAVING count(*) > 1"))
	return g.generateNesting(groups) + g.generateLeadingOrder()
}

func (g *Generator) generateOrderedUnion() string {
	key := g.pickIntegerColumn()
	generateBranch := func() string {
		branch := fmt.Sprintf("SELECT %s, %s, %s FROM %s", pick(g, key, key, key, "a", "(2)"),
			pick(g, "id", "id", "u", "(1)"), pick(g, "s", "s", "'b'"), g.generateFilteredTable())
		return "(" + branch + g.emitSometimes(10, g.generateLeadingOrder()) + ")"
	}
	operator := pick(g, " UNION ALL ", " UNION ALL ", " UNION ")
	union := generateBranch() + operator + g.generateList(2, operator, generateBranch)
	return g.generateNesting(union) + g.generateLeadingOrder()
}

func (g *Generator) generateOrderedJoin() string {
	left, right := qualifyColumns("l", tableColumns), qualifyColumns("r", tableColumns)
	generateArm := func() string {
		return g.generatePredicate(left, scope{}) + g.emitSometimes(90, " AND "+g.generatePredicate(right, scope{}))
	}
	generateJoin := func(alias string) string {
		return fmt.Sprintf(" %s %s %s ON %[3]s.%s = l.%s", pick(g, "JOIN", "JOIN", "LEFT JOIN"), pick(g, g.tables...),
			alias, g.pickIntegerColumn(), g.pickIntegerColumn())
	}
	from := pick(g, g.tables...) + " l" + generateJoin("r") + g.emitSometimes(50, generateJoin("m")) +
		g.emitSometimes(50, " WHERE "+generateArm()+" OR "+generateArm())
	if g.isChosen(15) {
		return fmt.Sprintf("SELECT min(l.%s), max(r.%s) FROM %s", g.pickIntegerColumn(), g.pickIntegerColumn(), from)
	}
	format := pick(g, "SELECT l.%s, %s, r.s FROM %s", "SELECT l.%s, %s, sum(r.a) FROM %s GROUP BY 1, 2")
	return fmt.Sprintf(format, g.pickIntegerColumn(), pick(g, "l.c", "l.id", "r.id"), from) + g.generateLeadingOrder()
}

func (g *Generator) generateOrderedWindow() string {
	first, second := g.pickIntegerColumn(), g.pickIntegerColumn()
	window := pick(g, "", "PARTITION BY #", "ORDER BY #", "PARTITION BY # ORDER BY "+second+g.generateDirection())
	call := pick(g, "count(*)", "rank()", "dense_rank()", "sum(a)")
	return fmt.Sprintf("SELECT %s, %s, %s OVER (%s) FROM %s", first, second, call,
		strings.Replace(window, "#", first, 1), g.generateFilteredTable()) + g.generateLeadingOrder()
}

// generateNumberedPage multiplies a table's rows, so that a page may end before they do.
func (g *Generator) generateNumberedPage() string {
	return fmt.Sprintf(`SELECT * FROM (SELECT row_number() OVER w AS k, id, %s OVER w FROM generate_series(1, 4) copy, %s
		WINDOW w AS (%s%s, copy)) page WHERE k %s 12 * %s`, pick(g, "rank()", "lead(a)", "sum(a)"), g.generateFilteredTable(),
		g.emitSometimes(25, "PARTITION BY c"), g.generateRowOrder(), g.pickComparison(), g.generateLiteral(integerType),
	) + g.generateLeadingOrder()
}

func (g *Generator) generateDateRange() string {
	condition := g.generateList(2, " AND ", func() string {
		timestamp := fmt.Sprintf("%s + interval '%d hours'", g.generateLiteral(dateType), 12*g.random.IntN(4))
		return fmt.Sprintf("d %s (%s)::%s", g.pickComparison(),
			pick(g, timestamp, timestamp, timestamp, "'infinity'", "'-infinity'"), pick(g, "timestamp", "timestamptz"))
	})
	return fmt.Sprintf("SELECT d, id, a FROM %s WHERE %s", pick(g, g.tables...), condition) + g.generateLeadingOrder()
}
