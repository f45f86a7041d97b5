package pgwire_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// literalFamily is a set of types that statements mix, with literals that some of them accept. Both are separated by |.
type literalFamily struct{ typeNames, literals string }

var literalFamilies = map[string]literalFamily{
	"numbers": {
		"int2|int4|int8|numeric|numeric(4,1)|numeric(3)|real|float8|oid",
		"'1'|'0.1'|'1.25'|'70000'|'NaN'|'16777217'|1|-1|0|0.1|1.25|-0.0|16777217|-2147483648|3000000000",
	},
	"strings": {
		`text|varchar|varchar(2)|char|char(3)|bpchar|name|"char"|bytea|mood`,
		"'a'|'a '|'abc'|'ab   '|''|'it''s'|'é'|'" + strings.Repeat("x", 70) + "'",
	},
	"times": {
		"date|timestamp|timestamp(0)|timestamptz|timestamptz(2)|time|time(0)",
		"'2024-01-01'|'2024-01-01 12:00:00.555'|'2024-01-01 12:00+05'|'01/02/2024 1:00'|'infinity'|'500000-01-01'",
	},
	"intervals": {
		"interval|interval(0)|interval year|interval month|interval day|interval hour|interval minute|" +
			"interval second(1)|interval year to month|interval day to hour|interval day to minute|" +
			"interval day to second(0)|interval hour to minute|interval hour to second|interval minute to second|time",
		"'30'|'1.55'|'1:30'|'1 2'|'1 2:03'|'1-2'|'1 day 01:02:03.55'",
	},
	"documents": {
		"json|jsonb|bool|uuid|text|regclass|regtype",
		`'1'|'true'|'{"b": 1,  "a": 2}'|'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'|'pg_class'|'int4'`,
	},
	"arrays": {
		"int4[]|numeric(3,1)[]|real[]|float8[]|text[]|varchar(2)[]|char(3)[]|interval[]|interval day[]",
		"'{}'|'{30}'|'{0.1,NULL}'|'{1.25}'|ARRAY['30']|ARRAY[0.1, '1']",
	},
}

// literalStatements use the columns a and b. Each ? is a literal, and each # a type.
var literalStatements = []string{
	"INSERT INTO pairs VALUES (?, ?) RETURNING *",
	"INSERT INTO pairs VALUES (?, ?::#), (?, ?) RETURNING *",
	"INSERT INTO pairs SELECT ?, ? RETURNING *",
	"UPDATE pairs SET a = ? WHERE b <> ? RETURNING *",
	"UPDATE pairs SET (a, b) = (?, coalesce(?, b)) WHERE a = ? RETURNING *",
	"VALUES (?::#, ?::#::#)",
	"VALUES (ARRAY[?, ?]::#[])",
	"VALUES (?), (?::#)",
	"VALUES (pg_typeof(?), concat(?, ?::#), ROW(?))",
	"SELECT * FROM pairs WHERE ? BETWEEN a AND b",
	"SELECT * FROM pairs WHERE ? NOT BETWEEN ? AND b",
	"SELECT * FROM pairs WHERE ? BETWEEN SYMMETRIC a AND ?::#",
	"SELECT * FROM pairs WHERE a BETWEEN SYMMETRIC ? AND ?",
	"SELECT * FROM pairs WHERE ? IN (a, b)",
	"SELECT * FROM pairs WHERE ? NOT IN (a, ?, ?::#)",
	"SELECT * FROM pairs WHERE a IN (?, ?, b)",
	"SELECT * FROM pairs WHERE (?, 1) IN ((a, 1), (b, 1))",
	"SELECT * FROM pairs WHERE (?, ?) < (a, b)",
	"SELECT * FROM pairs WHERE ? = ANY (ARRAY[a, b])",
	"SELECT * FROM pairs WHERE ? IN (SELECT b FROM pairs)",
	"SELECT * FROM pairs WHERE ? IS DISTINCT FROM a",
	"SELECT v FROM pairs, LATERAL (VALUES (nullif(?, a), greatest(?, a, b))) v",
	"SELECT v FROM pairs, LATERAL (VALUES (CASE ? WHEN a THEN 1 WHEN b THEN 2 END)) v",
	"SELECT v FROM pairs, LATERAL (VALUES (CASE a WHEN ? THEN ? ELSE b END)) v",
}

// describeOutcome runs statement in a transaction that ends with finalCommand, and returns its result or SQLSTATE.
func describeOutcome(t *testing.T, connection *pgx.Conn, statement, finalCommand string) (outcome string, ok bool) {
	servertest.Execute(t, connection, "BEGIN")
	defer servertest.Execute(t, connection, finalCommand)
	results, err := connection.PgConn().Exec(t.Context(), statement).ReadAll()
	if err != nil {
		return getCode(err), false
	}
	return fmt.Sprintf("%v %q", results[0].FieldDescriptions, results[0].Rows), true
}

func TestNormalizationChangesNoResult(t *testing.T) {
	const seedCount, statementsPerSeed = 25, 60
	// A statement of this length is not normalized.
	padding := " /*" + strings.Repeat(" ", 17<<10) + "*/ "
	for name, family := range literalFamilies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connection, successCount := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t), 0
			servertest.Execute(t, connection, "SET TimeZone = 'Asia/Tokyo'; CREATE TYPE mood AS ENUM ('abc', 'a')")
			for seed := range uint64(seedCount) {
				random := rand.New(rand.NewPCG(seed, 0))
				servertest.Execute(t, connection,
					family.fillTemplate(random, "DROP TABLE IF EXISTS pairs; CREATE TABLE pairs (a #, b #)"))
				for i := range statementsPerSeed {
					statement := family.fillTemplate(random, literalStatements[random.IntN(min(i/2+1, len(literalStatements)))])
					expected, ok := describeOutcome(t, connection, strings.Replace(statement, " ", padding, 1), "ROLLBACK")
					if actual, _ := describeOutcome(t, connection, statement, "COMMIT"); actual != expected {
						t.Errorf("seed %d: %s\nexpected %s\nactual   %s", seed, statement, expected, actual)
					} else if ok {
						successCount++
					}
				}
			}
			if successCount < seedCount*statementsPerSeed/10 {
				t.Errorf("only %d statements succeeded", successCount)
			}
		})
	}
}

func (f literalFamily) fillTemplate(random *rand.Rand, template string) string {
	choices := map[rune][]string{'?': strings.Split(f.literals, "|"), '#': strings.Split(f.typeNames, "|")}
	var text strings.Builder
	for _, character := range template {
		if options := choices[character]; options != nil {
			text.WriteString(options[random.IntN(len(options))])
		} else {
			text.WriteRune(character)
		}
	}
	return text.String()
}

func TestParsedStatementKeepsItsLiterals(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	const query = `SELECT day = '2024-01-02' AND '01/02/2024'::date = day AND instant = '2024-01-01 00:00+00'
		FROM (VALUES ('01/02/2024'::date, '2024-01-01'::timestamptz)) v (day, instant)`
	for _, change := range []string{"SET TimeZone = 'UTC'", "SET TimeZone = 'Asia/Tokyo'", "SET DateStyle = 'ISO, DMY'"} {
		servertest.Execute(t, connection, change)
		var isUnchanged, isCurrent bool
		testutil.RequireNoError(t, connection.QueryRow(t.Context(), query).Scan(&isUnchanged))
		testutil.RequireNoError(t,
			connection.QueryRow(t.Context(), "SELECT now() = 'now'", pgx.QueryExecModeExec).Scan(&isCurrent))
		if !isUnchanged || !isCurrent {
			t.Errorf("after %s: literals unchanged = %t, 'now' current = %t", change, isUnchanged, isCurrent)
		}
	}
}
