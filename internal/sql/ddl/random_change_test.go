package ddl_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// Each writer owns some accounts and groups, so its own model predicts every result. All writers
// also increment the hot accounts, which commutes. An account's amount is balance - shift, which
// lets a change convert the balances without the writers knowing when it commits.
const (
	modelWriterCount, accountsPerWriter, groupsPerWriter, hotAccountCount = 9, 8, 3, 3
	// writerStride separates the identifiers and the codes of the writers.
	writerStride = 1_000_000
	modelSchema  = `CREATE TABLE groups (id int PRIMARY KEY, region text NOT NULL DEFAULT 'us-west');
		CREATE TABLE t (id int NOT NULL, region text NOT NULL, code int, balance int, shift int DEFAULT 0,
			parent int REFERENCES groups ON DELETE CASCADE ON UPDATE CASCADE,
			CONSTRAINT t_pkey PRIMARY KEY (region, id), CONSTRAINT unique_id UNIQUE (id))`
	incrementPrefix = "UPDATE t SET balance = balance + 2"
	// violatedName is the name of each constraint that the rows violate.
	violatedName = "violated"
)

var modelRegions = []string{"us-east", "us-west", "eu-west"}

// Each group of schemaChanges is chosen equally often. In a change, a semicolon separates the
// statement that undoes it, which runs a few changes later.
var schemaChanges = [][]string{
	{"ALTER TABLE t ALTER id TYPE text; ALTER TABLE t ALTER id TYPE int USING id::int",
		"ALTER TABLE t ALTER id TYPE numeric(12,0) USING id::int; ALTER TABLE t ALTER id TYPE bigint USING id::int"},
	{"ALTER TABLE t ALTER balance TYPE numeric(12,2)", "ALTER TABLE t ALTER balance TYPE bigint",
		"ALTER TABLE t ALTER balance TYPE int USING balance + 7, ALTER shift TYPE int USING shift + 7",
		"ALTER TABLE t ALTER region TYPE varchar(20) USING lower(region)",
		"ALTER TABLE t ALTER parent TYPE bigint USING parent + 0", "ALTER TABLE groups ALTER id TYPE int USING id + 0"},
	{"ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey, ADD CONSTRAINT t_pkey PRIMARY KEY (id)",
		"ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey, ADD CONSTRAINT t_pkey PRIMARY KEY (region, id)",
		"ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey, ADD CONSTRAINT t_pkey PRIMARY KEY (id, region)",
		"ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey, ADD CONSTRAINT t_pkey PRIMARY KEY (code)",
		"ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey"},
	{"ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'region', read_replicas = 1)",
		"ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)",
		"ALTER TABLE t SET (locality = 'regional', home_region = 'eu-west')",
		"ALTER TABLE t SET (locality = 'global')",
		"ALTER TABLE groups SET (locality = 'regional_by_row', region_column = 'region'); " +
			"ALTER TABLE groups RESET (locality)"},
	{"CREATE INDEX partial ON t (parent) WHERE code % 2 = 0; DROP INDEX partial",
		"CREATE UNIQUE INDEX covering ON t (code) INCLUDE (balance); DROP INDEX covering",
		"CREATE UNIQUE INDEX negated ON t ((-code)); DROP INDEX negated",
		"CREATE INDEX by_balance ON t (balance DESC); DROP INDEX by_balance",
		"ALTER TABLE t ADD CONSTRAINT unique_code UNIQUE (region, code); ALTER TABLE t DROP CONSTRAINT unique_code"},
	{"ALTER TABLE t ADD token uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(); ALTER TABLE t DROP token",
		"ALTER TABLE t ADD number bigserial UNIQUE; ALTER TABLE t DROP number",
		"ALTER TABLE t ADD doubled int GENERATED ALWAYS AS (code * 2) STORED; ALTER TABLE t DROP doubled",
		"ALTER TABLE t ADD constant int DEFAULT 5; ALTER TABLE t DROP constant"},
	{"ALTER TABLE t ADD CONSTRAINT covered CHECK (balance >= shift); ALTER TABLE t DROP CONSTRAINT covered",
		"ALTER TABLE t ALTER balance SET NOT NULL; ALTER TABLE t ALTER balance DROP NOT NULL",
		"ALTER TABLE t ADD CONSTRAINT member FOREIGN KEY (parent) REFERENCES groups; " +
			"ALTER TABLE t DROP CONSTRAINT member",
		"ALTER TABLE t ADD CONSTRAINT violated CHECK (code > 1)",
		"ALTER TABLE t ADD CONSTRAINT violated UNIQUE NULLS NOT DISTINCT (parent)"},
}

type account struct {
	region               string
	code, amount, parent int
}

type modelWriter struct {
	connection *pgx.Conn
	random     *rand.Rand
	firstID    int
	lastCode   int
	// onlyIncrements keeps the writer off the slow operations, so that it writes in every phase of a change.
	onlyIncrements bool
	// accounts also has this writer's share of the amount of each hot account.
	accounts map[int]account
	groups   [groupsPerWriter]int
	// blockCount counts the transaction blocks, and refusalCount those that the budget of a hot row refused.
	blockCount, refusalCount int
}

// modelStatement is a statement and its expected row count. Its literals are quoted, so that they
// take the current type of their column.
type modelStatement struct {
	text     string
	rowCount int
}

func newModelStatement(matchesRow bool, format string, arguments ...any) modelStatement {
	if matchesRow {
		return modelStatement{fmt.Sprintf(format, arguments...), 1}
	}
	return modelStatement{fmt.Sprintf(format, arguments...), 0}
}

func (w *modelWriter) pickID() int { return w.firstID + w.random.IntN(accountsPerWriter) }

func (w *modelWriter) allocateCode() int {
	w.lastCode++
	return w.lastCode
}

// updateAccount applies change to the account id, and reports whether that exists.
func (w *modelWriter) updateAccount(id int, change func(*account)) bool {
	row, exists := w.accounts[id]
	if exists {
		change(&row)
		w.accounts[id] = row
	}
	return exists
}

func (w *modelWriter) generateIncrement(id int) modelStatement {
	return newModelStatement(w.updateAccount(id, func(a *account) { a.amount += 2 }),
		incrementPrefix+" WHERE id = '%d' AND region = '%s'",
		id, cmp.Or(w.accounts[id].region, "us-east"))
}

func (w *modelWriter) generateUpsert(id int) modelStatement {
	row := account{pickElement(w.random, modelRegions), w.allocateCode(), 1, pickElement(w.random, w.groups[:])}
	isUpdate := w.updateAccount(id, func(a *account) { a.amount, a.code = a.amount+1, row.code })
	if !isUpdate {
		w.accounts[id] = row
	}
	return newModelStatement(true, `INSERT INTO t (id, region, code, balance, parent) VALUES ('%d', '%s', %d, 1, %d)
		ON CONFLICT ON CONSTRAINT unique_id DO UPDATE SET balance = t.balance + 1, code = excluded.code`,
		id, row.region, row.code, row.parent)
}

func (w *modelWriter) generateKeyUpdate(id int) modelStatement {
	newID := w.pickID()
	if _, isTaken := w.accounts[newID]; isTaken {
		newID = id
	}
	row, exists := w.accounts[id]
	row.region = pickElement(w.random, modelRegions)
	if exists {
		delete(w.accounts, id)
		w.accounts[newID] = row
	}
	return newModelStatement(exists, "UPDATE t SET id = '%d', region = '%s' WHERE id = '%d'", newID, row.region, id)
}

// generateCascade renumbers a group, or replaces it and so deletes its accounts.
func (w *modelWriter) generateCascade() []modelStatement {
	group, isDeleted := &w.groups[w.random.IntN(groupsPerWriter)], w.random.IntN(3) == 0
	oldID, newID := *group, w.allocateCode()
	*group = newID
	for id, row := range w.accounts {
		if row.parent == oldID && isDeleted {
			delete(w.accounts, id)
		} else if row.parent == oldID {
			w.updateAccount(id, func(a *account) { a.parent = newID })
		}
	}
	if isDeleted {
		return []modelStatement{newModelStatement(true, "DELETE FROM groups WHERE id = %d", oldID),
			newModelStatement(true, "INSERT INTO groups VALUES (%d)", newID)}
	}
	return []modelStatement{newModelStatement(true, "UPDATE groups SET id = %d WHERE id = %d", newID, oldID)}
}

// generateOperation applies a random operation to the model, and returns its statements.
func (w *modelWriter) generateOperation() []modelStatement {
	if w.onlyIncrements {
		return []modelStatement{w.generateIncrement(w.pickID())}
	}
	var statement modelStatement
	switch id := w.pickID(); w.random.IntN(16) {
	case 0:
		return w.generateCascade()
	case 1:
		_, exists := w.accounts[id]
		delete(w.accounts, id)
		statement = newModelStatement(exists, "DELETE FROM t WHERE id = '%d'", id)
	case 2:
		statement = w.generateKeyUpdate(id)
	case 3, 4, 5:
		statement = w.generateUpsert(id)
	case 6, 7:
		isCovered := w.accounts[id].amount >= 3
		if isCovered {
			w.updateAccount(id, func(a *account) { a.amount -= 3 })
		}
		statement = newModelStatement(isCovered,
			"UPDATE t SET balance = balance - 3 WHERE id = '%d' AND balance >= shift + 3", id)
	case 8, 9, 10, 11:
		statement = w.generateIncrement(id)
	default:
		statement = w.generateIncrement(1 + w.random.IntN(hotAccountCount))
	}
	return []modelStatement{statement}
}

func (w *modelWriter) runTransaction(t *testing.T) {
	committedAccounts, committedGroups := maps.Clone(w.accounts), w.groups
	statements := w.generateOperation()
	if w.random.IntN(4) == 0 {
		statements = append(statements, w.generateOperation()...)
	}
	if len(statements) > 1 {
		statements = append(append([]modelStatement{{text: "BEGIN"}}, statements...), modelStatement{text: "COMMIT"})
		w.blockCount++
	}
	takesExactLocks := false
	for _, statement := range statements {
		time.Sleep(time.Duration(1+w.random.IntN(20)) * time.Millisecond)
		var tag pgconn.CommandTag
		var err error
		if len(statements) > 1 && !takesExactLocks {
			takesExactLocks, err = w.needsExactLock(t, statement.text)
		}
		if err == nil {
			tag, err = w.connection.Exec(t.Context(), statement.text)
		}
		if err == nil && tag.RowsAffected() == int64(statement.rowCount) {
			continue
		}
		code := servertest.GetSQLState(err)
		isConflict := code == pgerrcode.SerializationFailure || code == pgerrcode.DeadlockDetected
		isOverBudget := takesExactLocks && w.mayBeRefused(err)
		if isOverBudget {
			w.refusalCount++
			t.Logf("%s was refused, in block %d", statement.text, w.blockCount)
		}
		if !isConflict && !isOverBudget && !isExpectedViolation(err) {
			t.Errorf("%s returned %q, %v, expected %d rows", statement.text, tag, err, statement.rowCount)
		}
		w.accounts, w.groups = committedAccounts, committedGroups
		if _, err := w.connection.Exec(t.Context(), "ROLLBACK"); err != nil {
			t.Error(err)
		}
		return
	}
}

// needsExactLock reports whether statement may take more than an escrow hold, under the schema of the open block.
func (w *modelWriter) needsExactLock(t *testing.T, statement string) (bool, error) {
	if !strings.HasPrefix(statement, incrementPrefix) {
		return statement != "BEGIN" && statement != "COMMIT", nil
	}
	rows, _ := w.connection.Query(t.Context(), "EXPLAIN "+statement, pgx.QueryExecModeSimpleProtocol)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return strings.Contains(strings.Join(lines, "\n"), "exclusive, because"), err
}

// mayBeRefused reports whether err is a refusal that a transaction block of w can get: on the only table
// with counters, for a writer that reads exact rows, and for at most one in ten after the first two.
func (w *modelWriter) mayBeRefused(err error) bool {
	failure, isServerError := errors.AsType[*pgconn.PgError](err)
	isRefusal := isServerError && failure.Code == pgerrcode.ConfigurationLimitExceeded && failure.TableName == "t"
	return isRefusal && !w.onlyIncrements && w.refusalCount < 2+w.blockCount/10
}

func isExpectedViolation(err error) bool {
	isViolation := pgerrcode.IsIntegrityConstraintViolation(servertest.GetSQLState(err))
	return isViolation && strings.Contains(err.Error(), `"`+violatedName+`"`)
}

func newModelWriter(t *testing.T, connection *pgx.Conn, seed uint64, number int) *modelWriter {
	firstID := (number + 1) * writerStride
	w := &modelWriter{connection: connection, random: rand.New(rand.NewPCG(seed, uint64(firstID))),
		firstID: firstID, lastCode: firstID, accounts: map[int]account{}}
	var statements []string
	for i := range w.groups {
		w.groups[i] = w.allocateCode()
		statements = append(statements, fmt.Sprintf("INSERT INTO groups VALUES (%d)", w.groups[i]))
	}
	for i := range accountsPerWriter {
		statements = append(statements, w.generateUpsert(firstID+i).text)
	}
	for id := 1; id <= hotAccountCount; id++ {
		w.accounts[id] = account{region: modelRegions[id%len(modelRegions)], code: id}
		const insert = "INSERT INTO t VALUES (%d, '%s', %[1]d, 0) ON CONFLICT DO NOTHING"
		statements = append(statements, fmt.Sprintf(insert, id, w.accounts[id].region))
	}
	servertest.Execute(t, connection, strings.Join(statements, ";"))
	return w
}

// compareWithModel requires that no writer is running.
func compareWithModel(t *testing.T, connection *pgx.Conn, writers []*modelWriter) {
	expected := map[int]account{}
	for _, writer := range writers {
		for id, row := range writer.accounts {
			row.amount += expected[id].amount
			expected[id] = row
		}
	}
	var id int
	var actual account
	var hasValidAddedColumns bool
	rows, _ := connection.Query(t.Context(), `SELECT id::int, region::text, code, (balance - shift)::int,
		COALESCE(parent, 0)::int,
		jsonb_strip_nulls(added) = added AND COALESCE((added -> 'doubled')::int = code * 2, true)
		FROM t, LATERAL (SELECT to_jsonb(t) - 'parent') a (added)`)
	fields := []any{&id, &actual.region, &actual.code, &actual.amount, &actual.parent, &hasValidAddedColumns}
	_, err := pgx.ForEachRow(rows, fields, func() error {
		if actual != expected[id] || !hasValidAddedColumns {
			t.Errorf("account %d is %+v, expected %+v; valid added columns: %v",
				id, actual, expected[id], hasValidAddedColumns)
		}
		delete(expected, id)
		return nil
	})
	testutil.RequireNoError(t, err)
	if len(expected) > 0 {
		t.Errorf("missing accounts: %+v", expected)
	}
}

func runUnderLoad(t *testing.T, connection *pgx.Conn, change string, writers []*modelWriter) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	for _, writer := range writers {
		writer.onlyIncrements = writer.random.IntN(3) == 0
		running.Go(func() {
			for !isStopped.Load() && !t.Failed() {
				writer.runTransaction(t)
			}
		})
	}
	_, err := connection.Exec(t.Context(), change)
	isStopped.Store(true)
	running.Wait()
	mustFail := strings.Contains(change, violatedName)
	if mustFail && !isExpectedViolation(err) || !mustFail && err != nil {
		t.Errorf("the change returned %v", err)
	}
}

func TestRandomWritesSurviveRandomSchemaChanges(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			const changeCount = 30
			options := servertest.Options{NodesPerRegion: 1, ClockSkew: 10 * time.Millisecond, Seed: seed}
			cluster, random := servertest.Start(t, options), rand.New(rand.NewPCG(seed, 0))
			nodes := cluster.ListNodes()
			connection := cluster.Connect(pickElement(random, nodes))
			servertest.Execute(t, connection, modelSchema)
			var writers []*modelWriter
			for number := range modelWriterCount {
				writers = append(writers, newModelWriter(t, cluster.Connect(nodes[number%len(nodes)]), seed, number))
			}
			var history, undoStatements []string
			for len(history) < changeCount && !t.Failed() {
				change, undo, _ := strings.Cut(pickElement(random, pickElement(random, schemaChanges)), "; ")
				if len(undoStatements) > 2 || slices.Contains(undoStatements, undo) {
					change, undoStatements = undoStatements[0], undoStatements[1:]
				} else if undo != "" {
					undoStatements = append(undoStatements, undo)
				}
				history = append(history, change)
				runUnderLoad(t, connection, change, writers)
				compareWithModel(t, connection, writers)
				checkIndexes(t, cluster.GetStore(1))
			}
			if t.Failed() {
				t.Logf("after the changes:\n%s", strings.Join(history, "\n"))
			}
		})
	})
}
