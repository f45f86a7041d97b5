package differential

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

const createCounters = `CREATE TABLE counters (id int PRIMARY KEY, s smallint, i int, l bigint, n numeric(6, 2),
	m numeric(18, 4), note text, CHECK (s - 2 * n <= 40000), CHECK (i + s > -2147483000))`

func (g *Generator) generateCounterColumn() string { return pick(g, "s", "i", "l", "n", "m", "d") }

func (g *Generator) generateCounterConstant() string {
	if g.isChosen(65) {
		return pick(g, "0", "1", "2", "3", "(-1)")
	}
	return pick(g, "0.5", "0.005", "1.25", "9999", "32767", "32767::smallint", "2147483647", "9223372036854775807",
		"576460752303423488", "1152921504606846975", "NULL::int", "'NaN'::numeric", "1e3", "1.55::numeric(3, 1)",
		"99999999999999.9999")
}

func (g *Generator) generateCounterRow(id int) string {
	if g.isChosen(40) {
		return fmt.Sprintf("(%d, 5, 2, 3, 1.5, 2, '', DEFAULT)", id)
	}
	return fmt.Sprintf("(%d, %s, %s, %s, %s, %s, '', %s)", id,
		pick(g, "0", "1", "5", "32766", "-32768", "NULL"),
		pick(g, "0", "2", "7", "2147450000", "-2147400000", "NULL"),
		pick(g, "0", "3", "9223372036854775806", "576460752303423488", "-9223372036854775808", "NULL"),
		pick(g, "0", "1.5", "9999.98", "-100", "'NaN'", "NULL"),
		pick(g, "0", "2.0005", "99999999999999.9998", "NULL"),
		pick(g, "DEFAULT", "1", "2147483646", "NULL"))
}

func (g *Generator) generateLinearExpression(depth int) string {
	switch choice := g.random.IntN(8); {
	case depth == 0 || choice < 4:
		return pick(g, g.generateCounterColumn(), g.generateCounterColumn(), g.generateCounterConstant())
	case choice == 4:
		return g.generateLinearExpression(depth-1) +
			pick(g, "::bigint", "::numeric", "::int", "::numeric(8, 0)", "::numeric(7, 2)")
	case choice == 5:
		return "(" + pick(g, "- ", g.generateCounterConstant()+" * ") + g.generateLinearExpression(depth-1) + ")"
	}
	return "(" + g.generateLinearExpression(depth-1) + pick(g, " + ", " - ") + g.generateLinearExpression(depth-1) + ")"
}

// generateCounterUpdate returns an UPDATE that is in, or just outside, the form that escrow accepts.
func (g *Generator) generateCounterUpdate() (statement Statement, guardCount int) {
	column, other := g.generateCounterColumn(), g.generateCounterColumn()
	sum := pick(g, "@c + @x", "@c - @x", "@x + @c", "@c + @x - @y", "@x - (@y - @c)")
	replacer := strings.NewReplacer("@c", column, "@x", g.generateCounterConstant(), "@y", g.generateCounterConstant())
	text := "UPDATE counters SET " + replacer.Replace("@c = "+sum)
	if other != column && g.isChosen(35) {
		text += ", " + other + " = " + pick(g, other+" - ", other+" + ", "") + g.generateCounterConstant()
	}
	text += g.emitSometimes(15, ", note = "+pick(g, "'a'", "'b'", "NULL"))
	text += pick(g, " WHERE id = 1", " WHERE id = 1", " WHERE id IN (1, 2, 3)",
		" FROM (VALUES (1), (2), (1)) AS line (key) WHERE id = key")
	guardCount = g.random.IntN(3)
	for range guardCount {
		operator := pick(g, " >= ", " >= ", " > ", " <= ", " < ", " = ")
		text += " AND " + g.generateLinearExpression(2) + operator + g.generateLinearExpression(1)
	}
	text += g.emitSometimes(20, " RETURNING "+pick(g, "id", "note", other))
	return Statement{Text: text}, guardCount
}

// compareCounterUpdate runs a random update after a savepoint, and reports whether it changed a row by escrow.
func (c *pathComparison) compareCounterUpdate(g *Generator) (usedEscrow bool) {
	update, guardCount := g.generateCounterUpdate()
	c.compareTexts("SAVEPOINT latest")
	actual, expected := c.runOnBoth(update)
	// SQL does not define whether a guard is evaluated after another has rejected the row.
	isGuardError := func(o outcome) bool {
		return o.code == pgerrcode.NumericValueOutOfRange || o.code == pgerrcode.FeatureNotSupported
	}
	if guardCount < 2 || !isGuardError(actual) && !isGuardError(expected) {
		c.expectEqual(actual, expected)
	}
	if actual.code != "" || expected.code != "" || g.isChosen(15) {
		c.compareTexts("ROLLBACK TO latest")
		return false
	}
	plan, referencePlan := c.runOnBoth(Statement{Text: "EXPLAIN " + update.Text})
	if strings.Contains(fmt.Sprint(referencePlan.rows), "escrow") {
		c.t.Fatalf("the reference uses escrow for %s", update.Text)
	}
	return !strings.HasPrefix(actual.summary, "UPDATE 0") && strings.Contains(fmt.Sprint(plan.rows), "escrow")
}

// compareOtherStatements runs statements that read, replace or discard the transaction's pending deltas.
func (c *pathComparison) compareOtherStatements(g *Generator) {
	texts := pick(g,
		"SAVEPOINT earlier",
		"ROLLBACK TO earlier",
		"SELECT * FROM counters ORDER BY id DESC FOR UPDATE",
		"UPDATE counters SET id = 3 WHERE id = 1",
		"INSERT INTO counters (id, l) VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET note = counters.l",
		"DELETE FROM counters WHERE id = 1 RETURNING *; INSERT INTO counters VALUES "+g.generateCounterRow(1),
		"TRUNCATE counters; INSERT INTO counters VALUES "+g.generateCounterRow(1),
		"CREATE INDEX by_value ON counters (l, d); SELECT l, d FROM counters WHERE l > 0; DROP INDEX by_value",
		"ALTER TABLE counters ALTER m TYPE numeric(18, 4) USING m / 2",
		"ALTER TABLE counters ADD CONSTRAINT small CHECK (d <= 3); ALTER TABLE counters DROP CONSTRAINT small")
	for text := range strings.SplitSeq(texts, "; ") {
		if c.compareStatement(Statement{Text: text}).code != "" {
			c.compareTexts("ROLLBACK TO earlier")
			return
		}
	}
}

// The reference is a global table, whose rows are always locked exclusively.
func TestEscrowChangesNoResult(t *testing.T) {
	runVirtualSeeds(t, 2, func(t *testing.T, g *Generator) {
		const transactionCount, maxUpdateCount = 250, 6
		// In one cluster, the two open transactions could not both change the schema.
		options := servertest.Options{Regions: regions[:1], NodesPerRegion: 1, MaxClockOffset: time.Millisecond}
		c := newPathComparison(t, servertest.Start(t, options).Connect(1), servertest.Start(t, options).Connect(1))
		runSetup(t, c.fast, createCounters)
		runSetup(t, c.reference, createCounters+" WITH (locality = 'global')")
		escrowCount := 0
		for i := range transactionCount {
			if i%50 == 0 {
				// The existing rows store no value for the new column.
				c.runSetup("ALTER TABLE counters DROP COLUMN IF EXISTS d",
					"ALTER TABLE counters ADD COLUMN d int DEFAULT 3")
			} else if g.isChosen(70) {
				c.compareTexts("DELETE FROM counters",
					"INSERT INTO counters VALUES "+g.generateCounterRow(1)+", "+g.generateCounterRow(2))
			}
			rows := c.compareStatement(Statement{Text: "TABLE counters"}).rows
			c.compareTexts(fmt.Sprintf("BEGIN /* %s */", rows), "SAVEPOINT earlier")
			for range 1 + g.random.IntN(maxUpdateCount) {
				if g.isChosen(20) {
					c.compareOtherStatements(g)
				}
				if c.compareCounterUpdate(g) {
					escrowCount++
				}
			}
			c.compareTexts("TABLE counters", "COMMIT", "TABLE counters")
		}
		if escrowCount < transactionCount/4 {
			t.Errorf("only %d updates in %d transactions changed a row with an escrow plan",
				escrowCount, transactionCount)
		}
	})
}
