package ddl_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the random tests")
	seedCount = flag.Uint64("seeds", 2, "number of seeds of each random test")
)

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// expressionType describes the expressions of one SQL type. In a form, <type> is an operand.
type expressionType struct{ columns, literals, forms []string }

var expressionTypes = map[string]expressionType{
	"bool": {[]string{"a", "b"}, []string{"true", "false", "'t'::boolean"}, []string{
		"<bool> OR <bool>", "<bool> AND <bool>", "NOT <bool>", "<bool> IS TRUE", "<bool> IS NOT FALSE",
		"<bool> IS UNKNOWN", "<any> = <any>", "<any> < <any>", "<any> IS NULL", "<any> NOTNULL",
		"<any> IS DISTINCT FROM <any>", "<any> IS NOT DISTINCT FROM <any>", "<any> BETWEEN <any> AND <any>",
		"<any> NOT BETWEEN SYMMETRIC <any> AND <any>", "<any> IN (<any>, <any>)", "<any> NOT IN (<any>)",
		"<text> LIKE <text>", "<text> NOT ILIKE <text> ESCAPE '!'", "<text> SIMILAR TO <text>", "<text> ~ <text>",
		"<int> = ANY (<int[]>)", "<bool> <> ALL (ARRAY[<bool>])", "<text> LIKE ANY (ARRAY[<text>, 'a%'])",
		"<int[]> @> <int[]>", "<jsonb> ? <text>", "<int>::bool", "(<int>, <bool>) <= (<int>, <bool>)",
		"(<timestamp>, <timestamp>) OVERLAPS (<timestamp>, <timestamp>)",
	}},
	"int": {[]string{"i", "j"}, []string{"0", "1", "2", "3", "-1", "-5"}, []string{
		"<int> + <int>", "<int> - <int>", "<int> * <int>", "<int> / 2", "<int> % 3", "- <int>", "+ <int>", "~ <int>",
		"<int> & <int>", "<int> # <int>", "<int> << 1", "(<int> ^ 2)::int", "<int> OPERATOR(pg_catalog.*) <int>",
		"<bool>::int", "CAST(<int>::numeric(9,1) AS int)", "<int[]>[<int>]", "POSITION(<text> IN <text>)",
		"length(<text>)", "EXTRACT(hour FROM <timestamp>)::int",
	}},
	"text": {[]string{"s", `"Mixed Case"`}, []string{"''", "'a'", "'ab'", "'a%'", "'B'", "'it''s'", `E'\\a'`}, []string{
		"<text> || <text>", "<int>::text", "<bool>::text", `<text> COLLATE "C"`, "<text>::char(1)::text",
		"<text>::pg_catalog.bpchar::text", "lower(<text>)", "SUBSTRING(<text> FROM <int> FOR 2)",
		"TRIM(LEADING <text> FROM <text>)", "OVERLAY(<text> PLACING <text> FROM 1)", "<jsonb> ->> <text>",
	}},
	"timestamp": {[]string{"at"}, []string{"timestamp '2024-01-01 12:00'", "'2024-07-01'::timestamp"}, []string{
		"<timestamp> + interval '1' hour", "<timestamp> - <int> * '1 day'::interval", "date_trunc('day', <timestamp>)",
		"<timestamp> AT TIME ZONE ('Etc/GMT+' || <bool>::int::text) AT TIME ZONE 'Asia/Tokyo'",
		"(<timestamp> AT TIME ZONE 'UTC') AT TIME ZONE (<bool>::int * interval '2 hours')",
		"<timestamp>::date::timestamp",
	}},
	"int[]": {[]string{"list"}, []string{"ARRAY[1, 2, 3]", "'{2,NULL}'::int[]"}, []string{
		"<int[]> || <int[]>", "<int[]> || <int>", "ARRAY[<int>, <int>]", "<int[]>[<int>:<int>]", "<int[]>[:<int>]",
	}},
	"jsonb": {[]string{"document"}, []string{`'{"a": {"ab": 1}}'::jsonb`, `jsonb '{"B": "a"}'`}, []string{
		"<jsonb> -> <text>", "<jsonb> || <jsonb>", "<jsonb>[<text>]",
	}},
}

// genericForms have the type of their <same> operands.
var genericForms = []string{
	"CASE WHEN <bool> THEN <same> ELSE <same> END", "CASE <any> WHEN <any> THEN <same> END",
	"COALESCE(<same>, <same>)", "NULLIF(<same>, <same>)", "GREATEST(<same>, <same>)",
}

var (
	expressionTypeNames = slices.Sorted(maps.Keys(expressionTypes))
	// untypedLiteral matches the expressions that PostgreSQL cannot index either.
	untypedLiteral = regexp.MustCompile(`^\(*E?'([^']|'')*'(\)| COLLATE "C")*$`)
	operandPattern = regexp.MustCompile(`<[a-z]+(\[\])?>`)
)

type expressionGenerator struct {
	random      *rand.Rand
	usesColumns bool
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// pickType prefers bool, which has most of the operators.
func (g expressionGenerator) pickType() string {
	return pickElement(g.random, slices.Concat(expressionTypeNames, []string{"bool", "bool", "bool"}))
}

func (g expressionGenerator) generateLiteral(typeName string) string {
	if g.random.IntN(8) == 0 {
		return "NULL::" + typeName
	}
	return pickElement(g.random, expressionTypes[typeName].literals)
}

func (g expressionGenerator) generateExpression(typeName string, depth int) string {
	switch {
	case depth == 0 && g.usesColumns && g.random.IntN(4) > 0:
		return pickElement(g.random, expressionTypes[typeName].columns)
	case depth == 0:
		return g.generateLiteral(typeName)
	}
	form := pickElement(g.random, slices.Concat(expressionTypes[typeName].forms, genericForms))
	form = strings.NewReplacer("<same>", "<"+typeName+">", "<any>", "<"+g.pickType()+">").Replace(form)
	return operandPattern.ReplaceAllStringFunc(form, func(placeholder string) string {
		operand := g.generateExpression(strings.Trim(placeholder, "<>"), g.random.IntN(depth))
		if g.random.IntN(10) == 0 {
			return operand // Precedence decides, which may make the expression invalid.
		}
		return "(" + operand + ")"
	})
}

// createSource creates a table of random rows, each of which occurs twice.
func (g expressionGenerator) createSource(t *testing.T, connection *pgx.Conn) {
	definitions, rows := "id int", []string{"1", "2", "3", "4", "5", "6", "7", "8"}
	for _, typeName := range expressionTypeNames {
		for _, column := range expressionTypes[typeName].columns {
			definitions += ", " + column + " " + typeName
			for i := range rows {
				rows[i] += ", " + g.generateLiteral(typeName)
			}
		}
	}
	servertest.Execute(t, connection, "CREATE TABLE source ("+definitions+")")
	servertest.Execute(t, connection, "INSERT INTO source VALUES ("+strings.Join(slices.Repeat(rows, 2), "), (")+")")
}

const (
	evaluateInline = `BEGIN;
		CREATE TABLE results AS SELECT *, $EXPRESSION AS expected, $CONSTANT AS expected_default FROM source`
	// A wrong value in a unique index makes the two copies of a row collide.
	storeExpressions = `CREATE TABLE t AS TABLE results;
		ALTER TABLE t ADD converted bool, ADD generated $TYPE GENERATED ALWAYS AS ($EXPRESSION) STORED,
			ADD defaulted $DEFAULT_TYPE DEFAULT ($CONSTANT),
			ADD CHECK (COALESCE($EXPRESSION) IS NOT DISTINCT FROM expected);
		ALTER TABLE t ALTER converted TYPE $TYPE USING $EXPRESSION;
		CREATE INDEX ON t (($EXPRESSION));
		CREATE UNIQUE INDEX ON t (id) WHERE COALESCE($EXPRESSION) IS DISTINCT FROM expected;
		CREATE UNIQUE INDEX ON t (id, NULLIF(COALESCE($EXPRESSION) IS DISTINCT FROM expected, false));
		CREATE VIEW v AS SELECT *, $EXPRESSION AS selected FROM t`
	// Swapped names make a reference that is not renamed give another value.
	renameObjects = `ALTER TABLE t RENAME a TO "Order"; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME i TO k;
		ALTER TABLE t RENAME j TO i; ALTER TABLE t RENAME "Mixed Case" TO "select"; ALTER TABLE t RENAME list TO b;
		ALTER TABLE t ADD j int; ALTER TABLE t RENAME TO renamed; ALTER TABLE renamed RENAME TO t`
	// dumpSchema assembles the definitions from the catalog as pg_dump does.
	dumpSchema = `SELECT format('DROP TABLE t CASCADE; CREATE TABLE t (%s, %s); %s; CREATE VIEW v AS %s',
		string_agg(format('%I %s %s', attname, format_type(atttypid, atttypmod), CASE attgenerated
			WHEN 's' THEN 'GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') STORED'
			ELSE 'DEFAULT ' || pg_get_expr(adbin, adrelid) END), ', ' ORDER BY attnum),
		(SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass),
		(SELECT string_agg(pg_get_indexdef(indexrelid), '; ') FROM pg_index WHERE indrelid = 't'::regclass),
		pg_get_viewdef('v'::regclass))
		FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
		WHERE attrelid = 't'::regclass AND NOT attisdropped`
	insertRows     = "INSERT INTO t SELECT *, expected FROM results"
	listMismatches = `SELECT COALESCE(min(to_json(v)::text), '') FROM v
		WHERE (selected, generated, converted, defaulted)
			IS DISTINCT FROM (expected, expected, expected, expected_default)`
)

func TestRandomExpressionsKeepTheirValueWhenStored(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const expressionCount, depth = 60, 3
		connection, random := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t), rand.New(rand.NewPCG(seed, 0))
		constants, expressions := expressionGenerator{random: random}, expressionGenerator{random, true}
		constants.createSource(t, connection)
		validCount := 0
		for range expressionCount {
			expression := expressions.generateExpression(expressions.pickType(), depth)
			if untypedLiteral.MatchString(expression) {
				expression = "(" + expression + ")::text"
			}
			constant := constants.generateExpression(constants.pickType(), depth)
			macros := []string{"$EXPRESSION", expression, "$CONSTANT", constant}
			_, err := connection.Exec(t.Context(), strings.NewReplacer(macros...).Replace(evaluateInline))
			if err == nil {
				validCount++
				err = checkStoredForms(t, connection, macros)
			} else if class := servertest.GetSQLState(err)[:2]; class == "42" || class == "22" {
				err = nil
			}
			if err != nil {
				t.Fatalf("expression %s\nconstant %s\n%v", expression, constant, err)
			}
			servertest.Execute(t, connection, "ROLLBACK")
		}
		t.Logf("%d valid expressions", validCount)
		if validCount < expressionCount/2 {
			t.Errorf("only %d of %d expressions are valid", validCount, expressionCount)
		}
	})
}

func checkStoredForms(t *testing.T, connection *pgx.Conn, macros []string) error {
	checkPhase := func(phase, statements string) error {
		if _, err := connection.Exec(t.Context(), statements+";"+insertRows); err != nil {
			return fmt.Errorf("%s: %w", phase, err)
		}
		if row := servertest.QueryValue[string](t, connection, listMismatches); row != "" {
			return fmt.Errorf("%s: a value differs in %s", phase, row)
		}
		return nil
	}
	for macro, column := range map[string]string{"$TYPE": "expected", "$DEFAULT_TYPE": "expected_default"} {
		query := "SELECT pg_typeof(" + column + ")::text FROM results LIMIT 1"
		macros = append(macros, macro, servertest.QueryValue[string](t, connection, query))
	}
	if err := checkPhase("creation", strings.NewReplacer(macros...).Replace(storeExpressions)); err != nil {
		return err
	}
	if err := checkPhase("renaming", renameObjects); err != nil {
		return err
	}
	dump := servertest.QueryValue[string](t, connection, dumpSchema)
	return checkPhase(dump, dump)
}
