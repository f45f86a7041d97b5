package integration

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"regionsql/internal/server/servertest"
)

// The replica must agree with the executor on whether a row matches, for each encoding of a column.
func TestS30PredicatesAgreeWithFilters(t *testing.T) {
	valuesByType := [][2]string{
		{"int", "-300|0|7|7::int8"},
		{"numeric(8, 2)", "-1.5|0|1.50|'NaN'"},
		{"numeric", "1e30|1.0|1.00|-2"},
		{"float8", "'-0'|0|'NaN'|0.5::float4"},
		{"varchar(9)", "''|'a'|'a '|'é'::text"},
		{"char(3)", "'a'|'a '|'b'|''"},
		{"bytea", `'\x00'|''|'\x0001'|'\xff'`},
		{"boolean", "true|false"},
		{"uuid", "'00000000-0000-0000-0000-000000000001'|'f0000000-0000-0000-0000-000000000000'"},
		{"timestamptz", "'1999-01-01'|'2026-01-01 00:00+01'|'infinity'"},
		{"interval", "'1 day'|'24 hours'|'-1 month'"},
		{"mood", "'sad'|'good'|'happy'"},
		{"quantity", "1|2|3"},
	}
	filters := []string{
		"v = $A", "v <> $A", "v < $A", "$A < v", "v <= $A", "v >= $A", "v IN ($A, $B)", "v IS NULL", "v IS NOT NULL",
		"v BETWEEN $A AND $B", "(v = $A OR v IS NULL)",
	}
	// The row 0 precedes an added column.
	layouts := []string{
		"CREATE TABLE $T (id int PRIMARY KEY, v $TYPE)",
		"CREATE TABLE $T (id int, v $TYPE, PRIMARY KEY (id, v))",
		"CREATE TABLE $T (id int, v $TYPE); CREATE INDEX ON $T (id, v DESC)",
		"CREATE TABLE $T (id int PRIMARY KEY); INSERT INTO $T VALUES (0); ALTER TABLE $T ADD v $TYPE DEFAULT $A",
	}
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		random, writer, scanner := rand.New(rand.NewPCG(1, 0)), cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, writer, createSales+
			"; CREATE TYPE mood AS ENUM ('sad', 'good', 'happy'); CREATE DOMAIN quantity AS int; SET lock_timeout = '2s'")
		for typeIndex, entry := range valuesByType {
			values := strings.Split(entry[1], "|")
			for layoutIndex, layout := range layouts {
				fillTemplate := func(template string) string {
					return strings.NewReplacer("$TYPE", entry[0], "$T", fmt.Sprintf("t%d_%d", typeIndex, layoutIndex),
						"$A", values[random.IntN(len(values))], "$B", values[random.IntN(len(values))]).Replace(template)
				}
				servertest.Execute(t, writer, fillTemplate(layout))
				for id := range 20 {
					change := fmt.Sprintf("INSERT INTO $T VALUES (%d, $A)", id)
					if id == 0 {
						change = "DELETE FROM $T"
					} else if id%5 == 0 && layoutIndex != 1 {
						change = fmt.Sprintf("INSERT INTO $T VALUES (%d, NULL)", id)
					}
					// The label keeps the query from counting as a retry, which would lock.
					query := fillTemplate(fmt.Sprintf("SELECT count(*) AS count%d FROM $T WHERE id BETWEEN %[1]d AND %[1]d AND %s",
						id, filters[random.IntN(len(filters))]))
					change = fillTemplate(change)
					servertest.Execute(t, scanner, "BEGIN")
					rowCount := servertest.QueryValue[int](t, scanner, query)
					servertest.Execute(t, writer, change)
					isChanged := servertest.QueryValue[int](t, writer, query) != rowCount
					expectSQLState(t, scanner, query+" before "+change, insertTotal+"; COMMIT", getConflictCode(isChanged))
				}
			}
		}
	})
}
