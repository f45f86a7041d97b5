package differential

import (
	"fmt"
	"strings"
)

// typedColumn is a column of the table of boundary values. Semicolons separate its values.
type typedColumn struct{ name, typeName, values string }

// typeFamily is the columns that compare with one another. expression is a format that can be indexed.
type typeFamily struct {
	expression string
	columns    []typedColumn
}

const (
	stringValues    = `;a;a ;a  ;A;ab;a%;a\;b;é;a` + "\x01;\U0010FFFF"
	timestampValues = "-infinity;infinity;2024-03-10;2024-03-10 02:30;2024-03-10 03:00;2024-11-03 01:30;" +
		"2024-03-09 23:59:59.999999;0001-01-01 BC;2000-01-01"
)

// The values include the extremes of each type, and equal values that print differently.
var typeFamilies = []typeFamily{
	{"(%s / 2)", []typedColumn{
		{"small", "int2", "-32768;-1;0;1;2;32767"},
		{"medium", "int4", "-2147483648;-1;0;1;2;32768;16777217;2147483647"},
		{"large", "int8", "-9223372036854775808;0;1;2;2147483648;9007199254740993;9223372036854775807"},
		{"scaled", "numeric(4,1)", "-999.9;0;0.1;1;1.5;999.9;NaN"},
		{"exact", "numeric", "-Infinity;-0.05;0;0.00;0.1;1;1.00;1.45;1.5;9223372036854775808;1e-30;Infinity;NaN"},
		{"single", "float4", "-Infinity;-0;0;0.1;1;1.5;16777216;Infinity;NaN"},
		{"double", "float8", "-Infinity;-0;0;1e-30;0.1;1;1.5;9007199254740992;Infinity;NaN"},
	}},
	{"lower(%s)", []typedColumn{
		{"unbounded", "text", stringValues}, {"bounded", "varchar(3)", stringValues},
		{"padded", "char(3)", stringValues}, {"identifier", "name", stringValues},
	}},
	{"isfinite(%s)", []typedColumn{
		{"calendar", "date", "-infinity;infinity;2024-03-09;2024-03-10;2024-11-03;0001-01-01 BC;2000-01-01"},
		{"civil", "timestamp", timestampValues},
		{"instant", "timestamptz", timestampValues + ";2024-11-03 01:30-04"},
	}},
	{"(%s + interval '1 hour')", []typedColumn{
		{"duration", "interval", "-1 day;0;1 day;24 hours;1 mon;30 days;1 mon -30 days;12:00"},
		{"clock", "time", "00:00;12:00;23:59:59.999999;24:00"},
	}},
	{"(NOT %s)", []typedColumn{{"flag", "bool", "t;f"}}},
	{"length(%s)", []typedColumn{{"bytes", "bytea", `\x;\x00;\x0000;\x0001;\x00ff;\x01;\xff;\xffff`}}},
	{"(%s[1])", []typedColumn{{"list", "numeric[]", "{};{NULL};{1};{1.0};[0:0]={1};{1,NULL};{1,2};{{1},{2}}"}}},
	{"(%s ->> 'a')", []typedColumn{{"document", "jsonb", `null;1;1.0;"a";true;[1];{};{"a":1};{"a":1.0};{"b":0}`}}},
}

const (
	boundaryTable    = "boundaries"
	boundaryRowCount = 40
)

// boundaryGenerator produces statements on a table with a few of the typed columns, so that they often meet.
type boundaryGenerator struct {
	*Generator
	families []typeFamily
	// indexPredicates recur in queries, which may then use the partial indexes.
	indexPredicates []string
	rowCount        int
}

// GenerateBoundaryWorkload returns statements that compare indexed columns with boundary values of other types.
func (g *Generator) GenerateBoundaryWorkload(statementCount int) Workload {
	b := &boundaryGenerator{Generator: g}
	definitions := "id int PRIMARY KEY"
	// The first families have the most types.
	for _, index := range []int{g.random.IntN(2), 2 + g.random.IntN(1+g.random.IntN(len(typeFamilies)-2))} {
		family := typeFamily{expression: typeFamilies[index].expression}
		columns := typeFamilies[index].columns
		for _, columnIndex := range g.random.Perm(len(columns))[:min(3, len(columns))] {
			family.columns = append(family.columns, columns[columnIndex])
			definitions += ", " + columns[columnIndex].name + " " + columns[columnIndex].typeName
		}
		b.families = append(b.families, family)
	}
	table := Table{Name: boundaryTable, Create: fmt.Sprintf("CREATE TABLE %s (%s)", boundaryTable, definitions)}
	for range 1 + g.random.IntN(6) {
		table.Indexes = append(table.Indexes, b.generateIndex())
	}
	statements := []Statement{{Text: "SET TIME ZONE 'America/New_York'"}, b.generateInsert(boundaryRowCount)}
	for range statementCount {
		statements = append(statements, b.generateStatement())
	}
	return Workload{[]Table{table}, statements}
}

func (b *boundaryGenerator) pickFamily() typeFamily { return pick(b.Generator, b.families...) }

func (b *boundaryGenerator) pickColumn(family typeFamily) typedColumn {
	return pick(b.Generator, family.columns...)
}

func (b *boundaryGenerator) generateValue(c typedColumn) string {
	if b.isChosen(8) {
		return "NULL::" + c.typeName
	}
	return "'" + pick(b.Generator, strings.Split(c.values, ";")...) + "'::" + c.typeName
}

func (b *boundaryGenerator) generateKey() string {
	family := b.pickFamily()
	return fmt.Sprintf(pick(b.Generator, "%s", "%s", "%s", family.expression), b.pickColumn(family).name)
}

func (b *boundaryGenerator) generateKeys() string {
	return b.generateList(2, ", ", func() string { return b.generateKey() + b.generateDirection() })
}

func (b *boundaryGenerator) generateIndex() string {
	// With id in its key, a unique index rejects no row.
	format := pick(b.Generator, "CREATE INDEX ON %s (%s)", "CREATE UNIQUE INDEX ON %s (%s, id)")
	text := fmt.Sprintf(format, boundaryTable, b.generateKeys())
	if b.isChosen(35) {
		// The comparisons of the first family depend on no setting, as a predicate must not.
		predicate := b.generateComparison(b.families[0])
		b.indexPredicates = append(b.indexPredicates, predicate)
		text += " WHERE " + predicate
	}
	return text
}

func (b *boundaryGenerator) generateComparison(family typeFamily) string {
	subject, other := b.pickColumn(family), b.pickColumn(family)
	generateOperand := func() string { return b.generateValue(other) }
	switch choice := b.random.IntN(12); {
	case choice == 0:
		return subject.name + " IS" + b.emitSometimes(50, " NOT") + " NULL"
	case choice == 1:
		return subject.name + b.emitSometimes(20, " NOT") + " IN (" + b.generateList(4, ", ", generateOperand) + ")"
	case choice == 2:
		return fmt.Sprintf("%s = ANY (ARRAY[%s])", subject.name, b.generateList(4, ", ", generateOperand))
	case choice == 3:
		return fmt.Sprintf("%s BETWEEN %s AND %s", subject.name, generateOperand(), b.generateValue(subject))
	case choice == 4:
		format := family.expression + " %s " + family.expression
		return fmt.Sprintf(format, subject.name, b.pickComparison(), "("+generateOperand()+")")
	case choice == 5 && subject.values == stringValues:
		pattern := pick(b.Generator, "a%", "a", "a ", "a_", "a  ", `a\%`, `a\\%`, "é%", "\U0010FFFF%", "")
		return subject.name + " LIKE '" + pattern + "'"
	case choice == 6:
		return "(" + b.generateComparison(family) + " OR " + b.generateComparison(family) + ")"
	}
	return subject.name + " " + b.pickComparison() + " " + generateOperand()
}

func (b *boundaryGenerator) generateCondition() string {
	return b.generateList(2, " AND ", func() string {
		switch {
		case b.indexPredicates != nil && b.isChosen(20):
			return pick(b.Generator, b.indexPredicates...)
		case b.isChosen(10):
			first, second := b.pickColumn(b.pickFamily()), b.pickColumn(b.pickFamily())
			return fmt.Sprintf("(%s, %s) %s (%s, %s)",
				first.name, second.name, b.pickComparison(), b.generateValue(first), b.generateValue(second))
		}
		return b.generateComparison(b.pickFamily())
	})
}

func (b *boundaryGenerator) generateInsert(rowCount int) Statement {
	rows := make([]string, rowCount)
	for i := range rows {
		b.rowCount++
		rows[i] = fmt.Sprint(b.rowCount)
		for _, family := range b.families {
			for _, c := range family.columns {
				rows[i] += ", " + b.generateValue(c)
			}
		}
	}
	return Statement{Text: fmt.Sprintf("INSERT INTO %s VALUES (%s)", boundaryTable, strings.Join(rows, "), ("))}
}

func (b *boundaryGenerator) generateStatement() Statement {
	family, condition := b.pickFamily(), b.generateCondition()
	first, second := b.pickColumn(family), b.pickColumn(family)
	source := boundaryTable + " WHERE " + condition
	var text string
	switch b.random.IntN(12) {
	case 0:
		return b.generateInsert(1)
	case 1:
		text = fmt.Sprintf("DELETE FROM %s AND id %% 8 = %d RETURNING *", source, b.random.IntN(8))
	case 2:
		text = fmt.Sprintf("UPDATE %s SET %s = %s WHERE %s AND id %% 4 = %d RETURNING *",
			boundaryTable, first.name, b.generateValue(first), condition, b.random.IntN(4))
	case 3:
		text = fmt.Sprintf("SELECT x.id, y.id FROM (SELECT * FROM %s) x %s JOIN %s y ON x.%s %s y.%s",
			source, b.emitSometimes(40, "LEFT"), boundaryTable, first.name, b.pickComparison(), second.name)
	case 4:
		test := pick(b.Generator, "IN", "IN", "NOT IN", "> ALL", "<= ANY")
		text = fmt.Sprintf("SELECT id FROM %s WHERE %s %s (SELECT %s FROM %s)",
			boundaryTable, first.name, test, second.name, source)
	case 5:
		text = fmt.Sprintf("SELECT min(id), count(DISTINCT %s) FROM %s GROUP BY %s",
			first.name, source, b.generateKey())
	case 6, 7, 8:
		text = fmt.Sprintf("SELECT id, %s FROM %s ORDER BY %s, id%s%s",
			first.name, pick(b.Generator, source, source, boundaryTable), b.generateKeys(),
			b.generateDirection(), b.generateLimit())
		return Statement{Text: text, IsOrdered: true}
	default:
		text = fmt.Sprintf("SELECT id, %s FROM %s", first.name, source)
	}
	return Statement{Text: text}
}
