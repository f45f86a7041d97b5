package sqlhistory

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"regionsql/internal/tools/workload/client"
)

const (
	// schemaName holds the tables. Each run replaces it.
	schemaName = "regionsql_sql_history"
	// The shard precedes the history in the key, so one range boundary divides the rows of every history.
	keyColumns    = "region, shard, history, item"
	keyTypes      = "region text, shard int, history int, item int"
	regionalByRow = "locality = 'regional_by_row', region_column = 'region'"
	// commonColumns agrees with newRow and checkRow.
	commonColumns = keyTypes + `, available int, reserved int NOT NULL DEFAULT 0, capacity int NOT NULL DEFAULT 3,
		points smallint NOT NULL DEFAULT 0, note int DEFAULT 0, token int, updated_at timestamptz,
		PRIMARY KEY (` + keyColumns + `), CHECK (reserved <= capacity)`
)

// drawSchema returns the statements that create the tables. Its choices do not affect the model.
func drawSchema(random *rand.Rand, target *client.Target) string {
	drawLocality := func() string {
		return target.FormatLocality(fmt.Sprintf("%s, read_replicas = %d", regionalByRow, pick(random, 0, 1, 1, 1)))
	}
	global := target.FormatLocality("locality = 'global', read_lease = " + pick(random, "on", "off"))
	statements := []string{
		fmt.Sprintf("DROP SCHEMA IF EXISTS %s CASCADE; CREATE SCHEMA %[1]s", schemaName),
		fmt.Sprintf("CREATE TABLE stock (%s, CHECK (available >= 0))%s", commonColumns, drawLocality()),
		fmt.Sprintf("CREATE TABLE counters (%s)%s", commonColumns, drawLocality()),
		fmt.Sprintf("CREATE TABLE catalog (%s)%s", commonColumns, global),
		fmt.Sprintf(`CREATE TABLE lines (%s, line int, PRIMARY KEY (%s, line),
			FOREIGN KEY (%[2]s) REFERENCES stock ON DELETE CASCADE ON UPDATE CASCADE)%s`,
			keyTypes, keyColumns, drawLocality()),
	}
	for t := range tableCount {
		statements = append(statements, fmt.Sprintf("CREATE INDEX ON %s (history, capacity)", t))
		if random.IntN(4) == 0 {
			statements = append(statements, formatPartialIndex(t))
		}
	}
	statements = append(statements, formatDerivedRegionSchema(target), formatTicketSchema(target), formatTriggerSchema(target),
		formatFunctionSchema(target))
	return strings.Join(append(statements, "CREATE UNIQUE INDEX ON stock (history, token)"), "; ")
}

func formatPartialIndex(t table) string {
	return fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s_in_stock ON %[1]s (history) WHERE %s", t, inStock.sql)
}

// drawSchemaChange returns statements that run online, one after the other, and change no answer.
func (t table) drawSchemaChange(random *rand.Rand) []string {
	alter := func(actions ...string) (statements []string) {
		for _, action := range actions {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s %s", t, action))
		}
		return statements
	}
	dropPartialIndex := fmt.Sprintf("DROP INDEX IF EXISTS %s_in_stock", t)
	extraType := pick(random, "uuid DEFAULT gen_random_uuid()", "int DEFAULT 7",
		"int GENERATED ALWAYS AS (reserved * 2) STORED")
	common := pick(random,
		[]string{dropPartialIndex, formatPartialIndex(t)},
		[]string{dropPartialIndex},
		alter("ALTER available TYPE "+pick(random, "int", "bigint", "numeric(12, 0)")),
		alter("DROP COLUMN IF EXISTS extra", "ADD COLUMN IF NOT EXISTS extra "+extraType),
		alter("DROP CONSTRAINT IF EXISTS bounded", "ADD CONSTRAINT bounded CHECK (available < 1000)"))
	changeKey := alter(pick(random, "ALTER item TYPE text", "ALTER item TYPE numeric(9, 0) USING item::numeric"),
		"ALTER item TYPE int USING item::int")
	switch t {
	case stockTable:
		// The foreign key fixes the types of the key.
		return pick(random, common, common, alter(fmt.Sprintf("SET (read_replicas = %d)", random.IntN(3))))
	case countersTable:
		locality := pick(random, "'global'", "'regional'")
		changeLocality := alter("SET (locality = "+locality+")", "SET ("+regionalByRow+")")
		return pick(random, common, changeKey, changeKey, changeLocality)
	}
	return pick(random, common, common, changeKey)
}

// drawRangeMove returns statements that move one shard of a table to another group.
func drawRangeMove(random *rand.Rand, region string) []string {
	prefix := fmt.Sprintf("'%s', '%s'", pick(random, "stock", "stock", "counters", "counters", "lines"), region)
	return []string{
		fmt.Sprintf("SELECT regionsql.split_range(%s, 1)", prefix),
		fmt.Sprintf("SELECT regionsql.move_range(%s, %d)", prefix, random.IntN(2)),
	}
}
