package parse

import (
	"strings"
	"testing"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
)

// expressionForms has each form of expression once. "$" marks an operand.
var expressionForms = []string{
	"x", "t.x", "1", "-1", "-1.5", "'t'", "NULL", "true", "char 'xy'", "interval '1' day", "current_date",
	"$ OR $", "$ AND $", "NOT $", "$ = $", "$ < $", "$ + $", "$ - $", "$ * $", "$ ^ $", "$ || $", "$ ->> $",
	"- $", "+ $", "~ $", "$ OPERATOR(pg_catalog.+) $",
	"$ IS NULL", "$ IS NOT NULL", "$ IS TRUE", "$ IS NOT FALSE", "$ IS UNKNOWN",
	"$ IS DISTINCT FROM $", "$ IS NOT DISTINCT FROM $",
	"$ BETWEEN $ AND $", "$ NOT BETWEEN SYMMETRIC $ AND $", "$ IN ($, $)", "$ NOT IN ($)",
	"$ LIKE $", "$ NOT ILIKE $ ESCAPE $", "$ SIMILAR TO $", "$ NOT SIMILAR TO $ ESCAPE $",
	"$ = ANY ($)", "$ <> ALL ($)", "$ NOT LIKE ALL ($)",
	"$ IN (SELECT $)", "$ NOT IN (SELECT $)", "$ > ALL (SELECT $)", "(SELECT $)", "EXISTS (SELECT $)", "ARRAY(SELECT $)",
	"$::int", "$::boolean", "$::boolean[]", "$::pg_catalog.bpchar", "$::interval day", "$::timestamp", `$ COLLATE "C"`,
	"$ AT TIME ZONE $", "$ AT LOCAL", "$[$]", "$[$:$]", "$.field", "ARRAY[$, $]", "ROW($)", "($, $)",
	"($, $) OVERLAPS ($, $)", "CASE $ WHEN $ THEN $ ELSE $ END", "NULLIF($, $)", "COALESCE($, $)", "GREATEST($, $)",
	"f($, name => $)", "POSITION($ IN $)", "SUBSTRING($ FROM $ FOR $)", "SUBSTRING($ SIMILAR $ ESCAPE $)",
	"TRIM(LEADING $ FROM $)", "EXTRACT(day FROM $)", "OVERLAY($ PLACING $ FROM $)", "pg_catalog.overlay($, $, $, $)",
	"sum($ ORDER BY $) FILTER (WHERE $) OVER (PARTITION BY $ ROWS BETWEEN $ PRECEDING AND $ FOLLOWING)",
}

func TestEveryPairOfExpressionFormsCanBeStored(t *testing.T) {
	for _, outer := range expressionForms {
		for _, inner := range expressionForms {
			for position := range strings.Count(outer, "$") {
				source := strings.Replace(outer, "$", "a", position)
				source = strings.Replace(source, "$", "("+inner+")", 1)
				source = strings.ReplaceAll(source, "$", "b")
				expression, err := ParseExpression(source)
				if err == nil {
					_, err = DeparseExpression(expression)
				}
				if err != nil {
					t.Errorf("%s: %#v", source, err)
				}
			}
		}
	}
}

func TestDeparseKeepsParenthesesAndQuotes(t *testing.T) {
	for _, source := range []string{
		"SELECT (a OR b) IS NOT DISTINCT FROM c",
		"SELECT (a OR b) IS NULL AND NOT a = b",
		"SELECT at AT TIME ZONE ('Etc/GMT' || shift)",
		"SELECT (a || b)[1], a[1]::text",
		`SELECT f("A" := 1) OVER "W" FROM a JOIN b USING (c) AS "J" WINDOW "W" AS (ORDER BY a)`,
		"SELECT a FROM t EXCEPT (SELECT b FROM t EXCEPT SELECT c FROM t)",
		"(SELECT a FROM t UNION SELECT b FROM t) INTERSECT (SELECT c FROM t LIMIT 1)",
		"SELECT * FROM a LEFT JOIN (b CROSS JOIN c) ON true",
		"SELECT * FROM a CROSS JOIN (b FULL JOIN c ON true)",
	} {
		if actual, err := Deparse(pgerror.Must(ParseOne(source)).Node); actual != source {
			t.Errorf("got %q, %v, expected %q", actual, err, source)
		}
	}
}

func TestDeparseRefusesTextWithAnotherTree(t *testing.T) {
	row := pgerror.Must(ParseExpression("ROW(a)"))
	row.GetRowExpr().RowFormat = pg_query.CoercionForm_COERCE_IMPLICIT_CAST
	if text, err := DeparseExpression(row); pgerror.GetCode(err) != "0A000" {
		t.Errorf("got %q, %v, expected 0A000", text, err)
	}
}
