// Package differential generates random schemas, queries and mutations whose results SQL defines
// exactly, so that two servers can be compared on them.
//
// The statements avoid what depends on the plan: a limit always follows a total order, no result
// chooses among equal values that print differently, and no query can fail on some rows only.
package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Generator produces the same statements for the same seed.
type Generator struct {
	random  *rand.Rand
	regions []string
	// tables are the names that FROM may use. All have tableColumns.
	tables     []string
	aliasCount int
}

// NewGenerator returns a generator for a cluster with regions.
func NewGenerator(seed uint64, regions []string) *Generator {
	return &Generator{random: rand.New(rand.NewPCG(seed, 0)), regions: regions, tables: []string{"t1", "t2", "t3"}}
}

func pick[T any](g *Generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *Generator) isChosen(percent int) bool { return g.random.IntN(100) < percent }

// emitSometimes returns text in percent of the calls, and otherwise "".
func (g *Generator) emitSometimes(percent int, text string) string {
	if g.isChosen(percent) {
		return text
	}
	return ""
}

// generateList joins between 1 and maxCount results of generate.
func (g *Generator) generateList(maxCount int, separator string, generate func() string) string {
	items := make([]string, 1+g.random.IntN(maxCount))
	for i := range items {
		items[i] = generate()
	}
	return strings.Join(items, separator)
}

func (g *Generator) newAlias() string {
	g.aliasCount++
	return fmt.Sprintf("x%d", g.aliasCount)
}

// valueType is the SQL name of a type.
type valueType string

const (
	integerType valueType = "bigint"
	numericType valueType = "numeric(30,2)"
	textType    valueType = "text"
	booleanType valueType = "boolean"
	dateType    valueType = "date"
)

func (g *Generator) pickType() valueType {
	return pick(g, integerType, integerType, integerType, numericType, textType, textType, booleanType, dateType)
}

type column struct {
	name string
	typ  valueType
}

// maxID bounds the id column, and so the size of a table.
const maxID = 24

var tableColumns = []column{
	{"region", textType}, {"id", integerType}, {"c", integerType}, {"a", integerType}, {"b", integerType}, {"u", integerType},
	{"n", numericType}, {"s", textType}, {"v", textType}, {"f", booleanType}, {"d", dateType},
}

const columnDefinitions = `region text NOT NULL, id int NOT NULL, c smallint NOT NULL CHECK (c >= 0), a int, b bigint DEFAULT 3,
	u int, n numeric(10,2), s text, v varchar(8), f boolean, d date`

// Table is the statements that create one table.
type Table struct {
	Name string
	// Create is a CREATE TABLE statement, and Locality the WITH clause that regionsql adds to it.
	Create, Locality string
	// Indexes do not change any result.
	Indexes []string
	// Splits split ranges of the table in regionsql.
	Splits []string
}

// GenerateTables returns one table of each locality, and sometimes more that are regional by row.
func (g *Generator) GenerateTables() (tables []Table) {
	const byRow = "locality = 'regional_by_row', region_column = 'region'"
	localities := []string{"locality = 'global'", fmt.Sprintf("locality = 'regional', home_region = '%s'", pick(g, g.regions...)), byRow}
	for i, localityIndex := range g.random.Perm(len(localities)) {
		name, key := g.tables[i], pick(g, "id", "id", "region, id", "c, id", "id, region", "region, c, id")
		locality := pick(g, localities[localityIndex], localities[localityIndex], localities[localityIndex], byRow)
		constraint := pick(g, "PRIMARY KEY", "PRIMARY KEY", "PRIMARY KEY", "UNIQUE")
		table := Table{Name: name, Locality: " WITH (" + locality + ")",
			Create: fmt.Sprintf("CREATE TABLE %s (%s, CONSTRAINT %[1]s_key %[3]s (%s)%s)", name, columnDefinitions, constraint, key,
				pick(g, "", ", UNIQUE (u)", ", UNIQUE (region, u)", ", UNIQUE (a, u)"))}
		for range g.random.IntN(5) {
			table.Indexes = append(table.Indexes, g.generateIndex(name))
			if constraint == "PRIMARY KEY" && locality != localities[0] {
				table.Splits = append(table.Splits, g.generateSplits(name, key, locality == byRow)...)
			}
		}
		tables = append(tables, table)
	}
	return tables
}

var indexPredicates = []string{"f", "a IS NOT NULL", "b IS NULL", "a > 1", "b <> 3", "c IN (0, 1)", "a < 3 OR f"}

func (g *Generator) generateIndex(table string) string {
	keys := g.generateList(3, ", ", func() string {
		return pick(g, "a", "a", "b", "b", "c", "id", "n", "s", "v", "f", "d", "region", "lower(s)", "(a + b)") + g.generateDirection()
	})
	// The added columns include the table's key, so the unique index rejects no further row.
	format := pick(g, "INDEX ON %s (%s)", "INDEX ON %s (%s)", "UNIQUE INDEX ON %s (%s, region, c, id)")
	return fmt.Sprintf("CREATE "+format+"%s%s", table, keys, g.emitSometimes(15, " INCLUDE (n)"),
		g.emitSometimes(15, " WHERE "+pick(g, indexPredicates...)))
}

// generateSplits splits a range, and sometimes moves the upper part to another Raft group.
func (g *Generator) generateSplits(table, key string, isByRow bool) []string {
	if isByRow {
		key = "region, " + strings.NewReplacer("region, ", "", ", region", "").Replace(key)
	}
	arguments := "'" + table + "'"
	for name := range strings.SplitSeq(key, ", ") {
		arguments += ", " + g.generateColumnLiteral(column{name, integerType})
	}
	return []string{"SELECT regionsql.split_range(" + arguments + ")", "SELECT regionsql.move_range(" + arguments + ")"}[:pick(g, 1, 2, 2)]
}

func (g *Generator) generateDirection() string {
	return g.emitSometimes(35, " DESC") + g.emitSometimes(15, pick(g, " NULLS FIRST", " NULLS LAST"))
}

func (g *Generator) generateLiteral(typ valueType) string {
	switch typ {
	case integerType:
		return fmt.Sprintf("(%d)", g.random.IntN(8)-1)
	case numericType:
		return fmt.Sprintf("(%.2f)", float64(g.random.IntN(12)-2)/2)
	case textType:
		return pick(g, "''", "'a'", "'A'", "'ab'", "'abc'", "'b'", "'é'", "'us-east'")
	case booleanType:
		return pick(g, "true", "false")
	}
	return fmt.Sprintf("date '2024-02-%d'", 24+g.random.IntN(6))
}

// generateColumnLiteral returns a value that c is likely to hold.
func (g *Generator) generateColumnLiteral(c column) string {
	switch c.name[strings.LastIndex(c.name, ".")+1:] {
	case "region":
		return "'" + pick(g, g.regions...) + "'"
	case "id":
		return fmt.Sprint(g.random.IntN(maxID))
	case "u":
		return fmt.Sprint(g.random.IntN(2 * maxID))
	case "c":
		return fmt.Sprint(g.random.IntN(3))
	}
	return g.generateLiteral(c.typ)
}

// Workload is tables and the statements to run on them in order.
type Workload struct {
	Tables     []Table
	Statements []Statement
}

// GenerateQueryWorkload returns nested queries and mutations on tables of each locality.
func (g *Generator) GenerateQueryWorkload(statementCount int) Workload {
	workload := Workload{Tables: g.GenerateTables()}
	for _, table := range workload.Tables {
		workload.Statements = append(workload.Statements, g.GenerateLoad(table.Name))
	}
	for i := range statementCount {
		statement := g.GenerateQuery()
		if i%4 == 3 {
			statement = g.GenerateMutation()
		}
		if i%5 < 2 {
			statement = statement.Parameterize()
		}
		workload.Statements = append(workload.Statements, statement)
	}
	return workload
}
