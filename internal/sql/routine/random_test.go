//go:build external

package routine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/sql/transcript"
)

var programSeed = flag.Uint64("program-seed", 1, "seed of the generated programs and triggers")

// grammar expands each <name> in a template by one of the alternatives for that name. Past maxDepth it takes the first.
type grammar struct {
	random *rand.Rand
	rules  map[string][]string
}

const maxDepth = 5

var symbolPattern = regexp.MustCompile(`<[a-z_]+>`)

func newGrammar(rules map[string][]string) grammar {
	return grammar{rand.New(rand.NewPCG(*programSeed, 1)), rules}
}

func (g grammar) expand(template string) string { return g.expandAt(template, 0) }

func (g grammar) expandAt(template string, depth int) string {
	return symbolPattern.ReplaceAllStringFunc(template, func(symbol string) string {
		alternatives := g.rules[strings.Trim(symbol, "<>")]
		if depth >= maxDepth && strings.Contains(strings.Join(alternatives, ""), "<") {
			alternatives = alternatives[:1]
		}
		return g.expandAt(alternatives[g.random.IntN(len(alternatives))], depth+1)
	})
}

// Every loop is bounded by the variable fuel or by its range.
var programRules = map[string][]string{
	"digit":    {"0", "1", "2", "3", "5"},
	"variable": {"a", "b", "argument", "r.n", "list[2]"},
	"value": {"<variable>", "<variable>", "<digit>", "<digit>", "<value> + <value>", "(<value>) % 7", "coalesce(<value>, 4)", "10 / <variable>",
		"(SELECT sum(n)::int FROM t)", "cardinality(list)", "length(s)", "CASE WHEN <condition> THEN <value> END", "twice(<value>)"},
	"condition": {"found", "<value> > <value>", "<variable> IS NULL", "<value> % 2 = 0", "EXISTS (SELECT FROM t WHERE id = <variable>)", "true"},
	"body":      {"<statement>", "<statement> <statement>", "<statement> <statement> <statement>"},
	"statement": {
		"RAISE NOTICE '% % % % % %', a, b, s, list, r, found;", "<variable> := <value>;", "<variable> := <value>;", "s := s || <value>::text;",
		"list := list || <value>;", "list[<digit>] := <value>;", "copy := list; list[1] := <value>; RAISE NOTICE '%', copy;",
		"list := array_append(list, <value>); copy := copy || list[1:2];", "a := s;",
		"INSERT INTO t VALUES (<value>, <value>);", "UPDATE t SET n = <value> WHERE id = <variable> RETURNING n INTO b;",
		"DELETE FROM t WHERE id > <variable>; GET DIAGNOSTICS a = ROW_COUNT;", "SELECT id, n INTO r FROM t WHERE n > <digit> ORDER BY id;",
		"SELECT n INTO STRICT a FROM t WHERE id >= <variable>;", "PERFORM FROM t WHERE n = <variable>;",
		"EXECUTE 'SELECT $1 + count(*) FROM t' INTO b USING <value>;", "RETURN NEXT <value>;", "RETURN QUERY SELECT n FROM t ORDER BY id;",
		"IF <condition> THEN <body> ELSIF <condition> THEN <body> ELSE <body> END IF;", "IF <condition> THEN RAISE 'failed %', a; END IF;",
		"IF <condition> THEN RETURN; END IF;", "CASE <variable> WHEN 0, 1 THEN <body> WHEN 2, 3, 5 THEN <body> END CASE;", "ASSERT <condition>;",
		"FOR i IN <range> LOOP a := i; <body> <jump> <body> END LOOP;", "FOR r IN SELECT id, n FROM t ORDER BY id LOOP <body> <jump> END LOOP;",
		"FOREACH b IN ARRAY list[:3] LOOP <body> <jump> END LOOP;", "WHILE fuel > 0 AND <condition> LOOP fuel := fuel - 1; <jump> <body> END LOOP;",
		"DECLARE a int := b; BEGIN <body> END;", "BEGIN <body> EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLSTATE; <body> END;",
		"BEGIN <body> <body> EXCEPTION WHEN unique_violation OR division_by_zero THEN <body> WHEN raise_exception THEN RAISE; END;",
		"DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id; BEGIN OPEN c; FETCH c INTO a; FETCH c INTO b; CLOSE c; END;",
	},
	"range": {"1..3", "REVERSE 5..<digit> BY 2", "<digit>..2"},
	"jump":  {"", "EXIT WHEN <condition>;", "CONTINUE WHEN <condition>;", "EXIT main WHEN <condition>;"},
}

func TestRandomProgramsMatchPostgres(t *testing.T) {
	g := newGrammar(programRules)
	statements := []string{
		"CREATE TABLE t (id int PRIMARY KEY, n int $LOCALITY", "INSERT INTO t VALUES (1, 3), (2, 0), (5, 2)",
		"CREATE TYPE pair AS (id int, n int)", "CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'",
	}
	for range 200 {
		body := g.expand("BEGIN <body> <body> EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLSTATE; END; <body> <body>")
		statements = append(statements, "BEGIN", `CREATE FUNCTION f(argument int) RETURNS SETOF int LANGUAGE plpgsql AS $$ <<main>>
			DECLARE a int := 1; b int := 2; s text := '1'; list int[] := '{2,1}'; copy int[]; r pair; fuel int := 4;
			BEGIN `+body+` END main; $$`, "SELECT * FROM f(2)", "SELECT id, n FROM t ORDER BY id", "ROLLBACK")
	}
	transcript.CompareWithPostgres(t, statements)
}

// The rows have the same order physically, by key and by region, and a parent has one child per key. Nested statements
// change one row. No trigger skips a row of a table that an action changes.
var triggerRules = map[string][]string{
	"id":     {"0", "1", "2", "5"},
	"digit":  {"0", "1", "2", "3", "7"},
	"table":  {"t0", "t1", "t2"},
	"name":   {`"A"`, "b", "c", "d"},
	"action": {"CASCADE", "CASCADE", "CASCADE", "SET NULL"},
	"timing": {"BEFORE", "AFTER"},
	"events": {"INSERT", "UPDATE", "DELETE", "UPDATE OF n", "UPDATE OF p OR DELETE", "INSERT OR UPDATE OR DELETE", "INSERT OR UPDATE"},
	"when":   {"", "", "WHEN (pg_trigger_depth() = 0)", "WHEN (pg_trigger_depth() < 2)"},
	"effect": {"log", "log", "log", "add", "shift", "'insert', <table>", "'update', <table>", "'delete', <table>", "recover, <table>"},
	"trigger": {
		"TRIGGER <name> <timing> <events> ON <table> FOR EACH ROW <when> EXECUTE FUNCTION run(<effect>)",
		"TRIGGER <name> <timing> <events> ON <table> FOR EACH ROW <when> EXECUTE FUNCTION run(<effect>)",
		"TRIGGER <name> <timing> <events> ON <table> <when> EXECUTE FUNCTION run(<effect>)",
		"TRIGGER <name> <timing> UPDATE ON <table> FOR EACH ROW WHEN (OLD.n < NEW.n) EXECUTE FUNCTION run(<effect>)",
		"TRIGGER <name> BEFORE <events> ON t0 FOR EACH ROW EXECUTE FUNCTION run(skip)",
		"TRIGGER <name> AFTER <transition> <level> EXECUTE FUNCTION run(transition)",
		"CONSTRAINT TRIGGER <name> AFTER <events> ON <table> <deferral> FOR EACH ROW EXECUTE FUNCTION run(<effect>)",
	},
	"transition": {
		"INSERT ON <table> REFERENCING NEW TABLE rows", "DELETE ON <table> REFERENCING OLD TABLE rows",
		"UPDATE ON <table> REFERENCING NEW TABLE rows", "UPDATE ON <table> REFERENCING OLD TABLE rows",
	},
	"level":    {"", "", "FOR EACH ROW"},
	"deferral": {"", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED", "DEFERRABLE INITIALLY DEFERRED"},
	"where":    {"id = <id>", "id >= <id>"},
	"mutation": {
		"DELETE FROM <table> WHERE <where>", "UPDATE <table> SET n = n + <digit> WHERE <where>", "UPDATE t0 SET p = p + 10 WHERE <where>",
		"UPDATE <table> SET p = p + 10 WHERE id = <id>", "INSERT INTO <table> (id, n) VALUES (8, <digit>), (11, <digit>)",
		"INSERT INTO <table> AS t (id, n) VALUES (<id>, <digit>), (8, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n WHERE t.n <> <digit>",
		"INSERT INTO <table> (id, n) VALUES (<id>, 1), (8, 1) ON CONFLICT DO NOTHING",
	},
	"statement": {"<mutation> RETURNING id, p, n", "<mutation>", "WITH m AS (<mutation> RETURNING n) INSERT INTO log (note) SELECT n FROM m"},
}

const triggerFunction = `CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$
	DECLARE key int := coalesce(NEW.id, OLD.id, 1); summary text;
	BEGIN
		IF TG_ARGV[0] = 'transition' THEN SELECT string_agg(id || ':' || n, ' ' ORDER BY id, n) INTO summary FROM rows; END IF;
		INSERT INTO log (note) SELECT concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP, pg_trigger_depth(), (OLD.id, OLD.p, OLD.n),
			(NEW.id, NEW.p, NEW.n), summary, count(*), sum(n)) FROM (TABLE t0 UNION ALL TABLE t1 UNION ALL TABLE t2) t;
		CASE WHEN TG_ARGV[0] = 'add' AND NEW.id IS NOT NULL THEN NEW.n := NEW.n + 100;
		WHEN TG_ARGV[0] = 'shift' AND TG_TABLE_NAME = 't0' AND NEW.id IS NOT NULL THEN NEW.p := NEW.p + 20;
		WHEN TG_ARGV[0] = 'skip' AND key % 2 = 1 THEN RETURN NULL;
		WHEN pg_trigger_depth() > 2 THEN NULL;
		WHEN TG_ARGV[0] = 'insert' THEN EXECUTE format('INSERT INTO %I (id, n) VALUES ($1, 0) ON CONFLICT DO NOTHING', TG_ARGV[1]) USING 20 + 3 * key;
		WHEN TG_ARGV[0] = 'update' THEN EXECUTE format('UPDATE %I SET n = n + 1000 WHERE id = $1', TG_ARGV[1]) USING key;
		WHEN TG_ARGV[0] = 'delete' THEN EXECUTE format('DELETE FROM %I WHERE id = $1', TG_ARGV[1]) USING key;
		WHEN TG_ARGV[0] = 'recover' THEN
			BEGIN EXECUTE format('DELETE FROM %I WHERE id = 0', TG_ARGV[1]); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END;
		ELSE NULL;
		END CASE;
		RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
	END $$`

func TestRandomTriggersMatchPostgres(t *testing.T) {
	g := newGrammar(triggerRules)
	hasMacro := func(statement string) bool { return strings.Contains(statement, "$") }
	statements := []string{"CREATE TABLE log (id serial PRIMARY KEY, note text)", triggerFunction}
	for range 40 {
		for number, parent := range []string{"", "t0", fmt.Sprint("t", g.random.IntN(2))} {
			statements = append(statements, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, p int UNIQUE, n int $LOCALITY", number),
				fmt.Sprintf("INSERT INTO t%d SELECT i + i / 3 * 2, i, greatest(i - 1, 0) FROM generate_series(0, 3) i", number))
			if parent != "" {
				statements = append(statements, g.expand(fmt.Sprintf(
					"ALTER TABLE t%d ADD FOREIGN KEY (p) REFERENCES %s (p) ON DELETE <action> ON UPDATE <action>", number, parent)))
			}
		}
		for range 7 {
			statements = append(statements, g.expand("CREATE <trigger>"))
		}
		definitions := "/* " + strings.Join(slices.DeleteFunc(slices.Clone(statements[len(statements)-12:]), hasMacro), ";\n") + " */\n" // A failure prints them.
		for range 8 {
			statements = append(statements, "BEGIN", definitions+g.expand("<statement>"), "SET CONSTRAINTS ALL IMMEDIATE", "SELECT note FROM log ORDER BY id",
				"SELECT 0, id, p, n FROM t0 UNION ALL SELECT 1, id, p, n FROM t1 UNION ALL SELECT 2, id, p, n FROM t2 ORDER BY 1, 2", "ROLLBACK")
		}
		statements = append(statements, "DROP TABLE t0, t1, t2")
	}
	transcript.CompareWithPostgres(t, statements)
}
