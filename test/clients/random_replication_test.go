//go:build external

package clients

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var (
	firstReplicationSeed = flag.Uint64("first-replication-seed", 0, "the first seed of the random replication tests")
	replicationSeedCount = flag.Uint64("replication-seeds", 6, "the number of seeds of the random replication tests")
)

func TestRandomTransactionsReachPostgresSubscriber(t *testing.T) {
	compareReplication(t, "random_out", clusterURL, postgresURL)
}

func TestRandomTransactionsReachSubscription(t *testing.T) {
	compareReplication(t, "random_in", postgresURL, clusterURL)
}

// compareReplication runs the same random transactions on the publisher at publisherURL and on PostgreSQL. The subscriber
// at subscriberURL must stay equal to a PostgreSQL subscriber of the latter. name starts the names of the databases.
func compareReplication(t *testing.T, name, publisherURL, subscriberURL string) {
	const transactionCount, comparisonInterval = 30, 10
	for seed := *firstReplicationSeed; seed < *firstReplicationSeed+*replicationSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := newReplicationWorkload(t, seed, subscriberURL == postgresURL)
			w.reference = w.startPair(fmt.Sprint(name, "_reference_", seed), postgresURL, postgresURL)
			w.tested = w.startPair(fmt.Sprint(name, "_", seed), publisherURL, subscriberURL)
			for number := 1; number <= transactionCount; number++ {
				if w.runTransaction(); number%comparisonInterval == 0 {
					w.compareSubscribers(number)
				}
			}
		})
	}
}

// replicationPair is a publisher with its subscriber.
type replicationPair struct {
	name                  string
	publisher, subscriber *pgx.Conn
	// hasRegions is set if the publisher is regionsql.
	hasRegions bool
}

// replicatedTable is a table of the workload. All have the same columns.
type replicatedTable struct {
	name string
	// partitions has the tables that store the rows.
	partitions []string
	// identity is the argument of REPLICA IDENTITY, and filter the WHERE clause of the publication.
	identity, filter      string
	hasKey, hasUniqueCode bool
	locality              string
}

// replicationWorkload never reuses the id or the code of a deleted row, so PostgreSQL's subscriber meets no duplicate key,
// whichever operations are published.
type replicationWorkload struct {
	t                 *testing.T
	random            *rand.Rand
	operations        string
	tables            []*replicatedTable
	reference, tested replicationPair
	// allowsMissingRows is set if the subscriber ignores a change of a row that it lacks. regionsql stops at one.
	allowsMissingRows bool
	// largeRowCount is the size of the workload's large insertions.
	largeRowCount int
	// rowCount numbers the rows in their column origin. A key is a multiple of keyStride plus that number.
	rowCount, keyBase int
}

const keyStride = 1_000_000

var (
	workloadRegions    = []string{"us-east", "us-west", "eu-west"}
	workloadLocalities = []string{"locality = 'global'", "locality = 'regional'", "locality = 'regional_by_row', region_column = 'region'"}
)

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newReplicationWorkload(t *testing.T, seed uint64, allowsMissingRows bool) *replicationWorkload {
	random := rand.New(rand.NewPCG(seed, 0))
	operations := []string{"insert, update, delete, truncate", "insert, update", "insert, update, delete", "insert", "update, delete, truncate", "insert, delete"}
	if !allowsMissingRows {
		operations = operations[:4]
	}
	w := &replicationWorkload{t: t, random: random, allowsMissingRows: allowsMissingRows, operations: operations[seed%uint64(len(operations))], largeRowCount: 300, tables: []*replicatedTable{
		{name: "parents", hasKey: true, hasUniqueCode: true}, {name: "children", hasKey: true, hasUniqueCode: true}, {name: "events"},
		{name: "ranges", hasKey: true, partitions: []string{"ranges_negative", "ranges_positive"}},
	}}
	if seed%5 == 0 {
		w.largeRowCount = 12_000 // That is a bulk transaction, for which the decoder needs temporary files.
	}
	for _, table := range w.tables {
		if table.partitions == nil {
			table.partitions = []string{table.name}
		}
		choices := [][2]string{{"FULL", "region <> 'eu-west'"}}
		if table.hasKey {
			choices = append(choices, [2]string{"DEFAULT", "id % 3 <> 0"})
		}
		if table.hasUniqueCode {
			choices = append(choices, [2]string{"USING INDEX " + table.name + "_code_key", "code % 3 <> 0"})
		}
		choice := chooseOne(random, choices...)
		table.identity, table.filter = choice[0], chooseOne(random, "", " WHERE ("+choice[1]+")")
		table.locality = chooseOne(random, workloadLocalities...)
		t.Logf("publish = '%s': %+v", w.operations, *table)
	}
	return w
}

// defineTable returns the statements that create table. The subscriber always has a key, and columns of its own.
func defineTable(table *replicatedTable, isSubscriber, hasRegions bool) string {
	columns, suffix := "id bigint NOT NULL, code bigint NOT NULL, origin int, region text NOT NULL, counter int NOT NULL, note text, parent bigint", ""
	if isSubscriber {
		columns += ", extra int, first_version text"
	}
	if table.hasKey || isSubscriber {
		columns += ", PRIMARY KEY (id)"
	}
	if table.hasUniqueCode {
		columns += ", UNIQUE (code)"
	}
	if len(table.partitions) > 1 {
		suffix = " PARTITION BY RANGE (id)"
	}
	if hasRegions {
		suffix += " WITH (" + table.locality + ")"
	}
	statements := fmt.Sprintf("CREATE TABLE %s (%s)%s;", table.name, columns, suffix)
	for i, partition := range table.partitions {
		if partition != table.name {
			statements += fmt.Sprintf("CREATE TABLE %s PARTITION OF %s FOR VALUES %s;", partition, table.name,
				[]string{"FROM (MINVALUE) TO (0)", "FROM (0) TO (MAXVALUE)"}[i])
		}
		if !isSubscriber || table.identity != "FULL" {
			statements += fmt.Sprintf("ALTER TABLE %s REPLICA IDENTITY %s;", partition, table.identity)
		}
		if isSubscriber {
			statements += fmt.Sprintf(`CREATE TRIGGER record_insertion BEFORE INSERT ON %s FOR EACH ROW EXECUTE FUNCTION record_insertion();
				ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER record_insertion;`, partition)
		}
	}
	return statements
}

func (w *replicationWorkload) startPair(name, publisherURL, subscriberURL string) replicationPair {
	t := w.t
	source := createDatabase(t, publisherURL, name+"_publisher")
	pair := replicationPair{name, source.connect(), createDatabase(t, subscriberURL, name+"_subscriber").connect(), publisherURL == clusterURL}
	servertest.Execute(t, pair.subscriber, `CREATE TABLE insertions (version text);
		CREATE FUNCTION record_insertion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.first_version := concat_ws(' ', NEW.id, NEW.code, NEW.region, NEW.counter, NEW.extra);
			INSERT INTO public.insertions VALUES (NEW.first_version);
			RETURN NEW;
		END $$`)
	var members []string
	for _, table := range w.tables {
		servertest.Execute(t, pair.publisher, defineTable(table, false, pair.hasRegions))
		servertest.Execute(t, pair.subscriber, defineTable(table, true, subscriberURL == clusterURL))
		for _, partition := range table.partitions {
			members = append(members, partition+table.filter)
		}
	}
	for _, connection := range []*pgx.Conn{pair.publisher, pair.subscriber} {
		servertest.Execute(t, connection, `ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE;
			CREATE INDEX ON children (parent); CREATE TABLE markers (number int)`)
	}
	servertest.Execute(t, pair.publisher, fmt.Sprintf("CREATE PUBLICATION markers FOR TABLE markers; CREATE PUBLICATION changes FOR TABLE %s WITH (publish = '%s')",
		strings.Join(members, ", "), w.operations))
	// PostgreSQL cannot create a slot on itself within CREATE SUBSCRIPTION.
	servertest.Execute(t, pair.publisher, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", name)
	servertest.Execute(t, pair.subscriber, fmt.Sprintf(`CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION markers, changes
		WITH (create_slot = false, copy_data = false, disable_on_error = true)`, name, source.address))
	t.Cleanup(func() {
		testutil.RequireNoError(t, executeSQL(context.Background(), pair.subscriber.Config().ConnString(), "DROP SUBSCRIPTION "+name))
	})
	return pair
}

// execute runs a statement on both publishers.
func (w *replicationWorkload) execute(format string, arguments ...any) {
	statement := fmt.Sprintf(format, arguments...)
	w.t.Log(statement)
	servertest.Execute(w.t, w.reference.publisher, statement)
	servertest.Execute(w.t, w.tested.publisher, statement)
}

func (w *replicationWorkload) runTransaction() {
	if w.random.IntN(4) == 0 {
		w.changeRows(chooseOne(w.random, w.tables...), false)
		return
	}
	w.execute("BEGIN")
	table, changesSchema := chooseOne(w.random, w.tables...), w.random.IntN(3) == 0
	for range 2 + w.random.IntN(10) {
		if w.random.IntN(3) == 0 {
			table = chooseOne(w.random, w.tables...)
		}
		isUndone := w.random.IntN(10) == 0
		if isUndone {
			w.execute("SAVEPOINT undone")
		}
		if changesSchema && w.random.IntN(3) == 0 {
			w.changeSchema(table)
		} else {
			w.changeRows(table, true)
		}
		if isUndone {
			w.execute("ROLLBACK TO undone")
		}
	}
	w.execute("COMMIT")
}

// chooseID returns that of one of the latest rows of table, or 0.
func (w *replicationWorkload) chooseID(table string) int64 {
	return servertest.QueryValue[int64](w.t, w.reference.publisher,
		fmt.Sprintf("SELECT coalesce((SELECT id FROM %s ORDER BY origin DESC OFFSET %d LIMIT 1), 0)", table, w.random.IntN(4)))
}

// newKey returns an expression whose value no row has had.
func (w *replicationWorkload) newKey() string {
	w.keyBase += keyStride
	return fmt.Sprintf("%s(%d::bigint + origin)", chooseOne(w.random, "", "-"), w.keyBase)
}

func (w *replicationWorkload) insertRows(table *replicatedTable) {
	count, parent := 1+w.random.IntN(6), "NULL::bigint"
	if w.random.IntN(12) == 0 {
		count = w.largeRowCount
	}
	if table.name == "children" {
		parent = fmt.Sprintf("nullif(%d::bigint, 0)", w.chooseID("parents"))
	}
	w.execute(`INSERT INTO %s (id, code, origin, region, counter, note, parent)
		SELECT %s, %s, origin, '%s', 10, repeat('x', 200), %s FROM generate_series(%d, %d) origin`,
		table.name, w.newKey(), w.newKey(), chooseOne(w.random, workloadRegions...), parent, w.rowCount+1, w.rowCount+count)
	w.rowCount += count
}

func (w *replicationWorkload) changeRows(table *replicatedTable, isInBlock bool) {
	id := w.chooseID(table.name)
	rows := chooseOne(w.random, fmt.Sprint("id = ", id), fmt.Sprint("id = ", id), fmt.Sprint("origin % 3 = ", w.random.IntN(3)))
	update := func(assignments string) { w.execute("UPDATE %s SET %s WHERE %s", table.name, assignments, rows) }
	switch choice := w.random.IntN(12); {
	case choice < 3 || id == 0:
		w.insertRows(table)
	case choice == 3:
		w.execute("DELETE FROM %s WHERE %s", table.name, rows)
	case choice == 4:
		update("id = " + w.newKey())
	case choice == 5:
		update("code = " + w.newKey())
	case choice == 6:
		update(fmt.Sprintf("region = '%s'", chooseOne(w.random, workloadRegions...)))
	case choice == 7:
		update(chooseOne(w.random, "note = note", "note = NULL", fmt.Sprintf("note = 'note %d'", w.random.IntN(100))))
	case choice == 8 && table.hasKey:
		w.execute(`INSERT INTO %s (id, code, origin, region, counter) SELECT id, code, origin, region, 0 FROM %[1]s WHERE %s
			ON CONFLICT (id) DO UPDATE SET counter = 1, note = 'upserted'`, table.name, rows)
	case choice == 9 && isInBlock:
		// Another row takes the code that this one releases.
		code := servertest.QueryValue[int64](w.t, w.reference.publisher, fmt.Sprintf("SELECT code FROM %s WHERE id = %d", table.name, id))
		w.execute("UPDATE %s SET code = %s WHERE id = %d", table.name, w.newKey(), id)
		w.execute("UPDATE %s SET code = %d WHERE id = %d", table.name, code, w.chooseID(table.name))
	default:
		update("counter = counter + 1") // regionsql runs this under escrow where it can.
	}
}

func (w *replicationWorkload) changeSchema(table *replicatedTable) {
	partition := chooseOne(w.random, table.partitions...)
	switch w.random.IntN(8) {
	case 0, 1:
		w.execute("ALTER TABLE %s ALTER counter TYPE %s USING counter + 1", table.name, chooseOne(w.random, "int", "bigint"))
	case 2:
		w.execute("ALTER TABLE %s ADD IF NOT EXISTS extra int DEFAULT %s", table.name, chooseOne(w.random, "5", "7 + floor(random())"))
	case 3:
		w.execute("ALTER TABLE %s DROP IF EXISTS extra", table.name)
	case 4:
		w.execute("ALTER TABLE %s REPLICA IDENTITY FULL", partition)
		w.changeRows(table, true)
		w.execute("ALTER TABLE %s REPLICA IDENTITY %s", partition, table.identity)
	case 5:
		w.execute("ALTER PUBLICATION changes DROP TABLE %s", partition)
		w.execute("DELETE FROM %s WHERE id = %d", table.name, w.chooseID(table.name))
		w.execute("UPDATE %s SET counter = counter + 100 WHERE id = %d", table.name, w.chooseID(table.name))
		if w.allowsMissingRows {
			w.insertRows(table)
		}
		w.execute("ALTER PUBLICATION changes ADD TABLE %s%s", partition, table.filter)
	case 6:
		w.execute("TRUNCATE %s CASCADE", chooseOne(w.random, table.name, partition))
	default:
		if locality := chooseOne(w.random, workloadLocalities...); w.tested.hasRegions && partition == table.name {
			w.t.Log("only regionsql sets", locality, "for", table.name)
			servertest.Execute(w.t, w.tested.publisher, fmt.Sprintf("ALTER TABLE %s RESET (region_column), SET (%s)", table.name, locality))
		}
	}
}

// readSubscriber returns all its rows, once it has applied marker.
func (w *replicationWorkload) readSubscriber(pair replicationPair, marker int) (rows []string) {
	servertest.WaitUntil(w.t, 2*time.Minute, func() error {
		if !servertest.QueryValue[bool](w.t, pair.subscriber, "SELECT subenabled FROM pg_subscription WHERE subname = $1", pair.name) {
			var message string // PostgreSQL has it only in its log.
			_ = pair.subscriber.QueryRow(w.t.Context(), "SELECT last_error FROM regionsql.jobs WHERE description = $1", "subscription "+pair.name).Scan(&message)
			w.t.Fatalf("subscription %s has stopped at an error: %s", pair.name, message)
		} else if !servertest.QueryValue[bool](w.t, pair.subscriber, "SELECT EXISTS (SELECT FROM markers WHERE number = $1)", marker) {
			return fmt.Errorf("subscription %s lacks marker %d", pair.name, marker)
		}
		return nil
	})
	query := "SELECT 'insertions ' || version FROM insertions"
	for _, table := range w.tables {
		query += fmt.Sprintf(" UNION ALL SELECT '%s ' || t::text FROM %[1]s t", table.name)
	}
	result, _ := pair.subscriber.Query(w.t.Context(), query) // CollectRows returns the error.
	rows, err := pgx.CollectRows(result, pgx.RowTo[string])
	testutil.RequireNoError(w.t, err)
	slices.Sort(rows)
	return rows
}

func (w *replicationWorkload) compareSubscribers(marker int) {
	w.execute("INSERT INTO markers VALUES (%d)", marker)
	expected, actual := w.readSubscriber(w.reference, marker), w.readSubscriber(w.tested, marker)
	for i := range max(len(expected), len(actual)) {
		if i >= len(expected) || i >= len(actual) || expected[i] != actual[i] {
			w.t.Fatalf("the subscriber has %d rows, expected %d; from row %d on it has %q, expected %q",
				len(actual), len(expected), i, actual[i:min(i+2, len(actual))], expected[i:min(i+2, len(expected))])
		}
	}
}
