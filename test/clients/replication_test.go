//go:build external

package clients

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const createPublication = `CREATE PUBLICATION shop FOR TABLE items, events, accounts (id, email, balance) WHERE (email < 'n'::text)`

func (d database) runCommand(statement string) string {
	d.t.Helper()
	return strings.TrimSpace(d.runPsql("--tuples-only", "--quiet", "--command", statement))
}

// recordChanges creates the tables and a slot with the database's name, and then changes the rows.
func (d database) recordChanges(plugin string) (slot string) {
	slot = strings.TrimPrefix(d.address.Path, "/")
	d.runScript("replicated.sql")
	d.runCommand(createPublication)
	d.runProgram("pg_recvlogical", "--dbname", slot, "--slot", slot, "--create-slot", "--plugin", plugin)
	d.t.Cleanup(func() {
		connection, err := pgconn.Connect(context.Background(), d.address.String()+"&replication=database")
		testutil.RequireNoError(d.t, err)
		defer connection.Close(context.Background())
		testutil.RequireNoError(d.t, pglogrepl.DropReplicationSlot(context.Background(), connection, slot,
			pglogrepl.DropReplicationSlotOptions{Wait: true}))
	})
	d.runScript("changes.sql")
	return slot
}

func TestRecvlogical(t *testing.T) {
	t.Parallel()
	compareServers(t, "recvlogical", func(d database) string {
		slot := d.recordChanges("test_decoding")
		receive := func() string {
			return d.runProgram("pg_recvlogical", "--dbname", slot, "--slot", slot, "--start", "--file=-", "--no-loop",
				"--option=include-xids=off", "--option=skip-empty-xacts", "--endpos", d.runCommand("SELECT pg_current_wal_lsn()"))
		}
		peeked := d.runCommand("SELECT data FROM pg_logical_slot_peek_changes('" + slot + "', NULL, 4, 'include-xids', '0')")
		first := receive()
		d.runCommand("INSERT INTO events VALUES ('later', 3)")
		return peeked + "\n" + first + "resumed\n" + receive()
	})
}

// formatMessage omits the positions, times and OIDs.
func formatMessage(message pglogrepl.Message) string {
	formatTuple := func(tuple *pglogrepl.TupleData) (text string) {
		for i := 0; tuple != nil && i < len(tuple.Columns); i++ {
			text += fmt.Sprintf(" %c%q", tuple.Columns[i].DataType, tuple.Columns[i].Data)
		}
		return text
	}
	text := message.Type().String()
	switch m := message.(type) {
	case *pglogrepl.TypeMessage:
		text += " " + m.Namespace + "." + m.Name
	case *pglogrepl.RelationMessage:
		text += fmt.Sprintf(" %s.%s %c", m.Namespace, m.RelationName, m.ReplicaIdentity)
		for _, column := range m.Columns {
			text += fmt.Sprintf(" %d:%s:%d:%d", column.Flags, column.Name, min(column.DataType, 10000), column.TypeModifier)
		}
	case *pglogrepl.InsertMessage:
		text += formatTuple(m.Tuple)
	case *pglogrepl.UpdateMessage:
		text += fmt.Sprintf(" %q%s ->%s", m.OldTupleType, formatTuple(m.OldTuple), formatTuple(m.NewTuple))
	case *pglogrepl.DeleteMessage:
		text += fmt.Sprintf(" %q%s", m.OldTupleType, formatTuple(m.OldTuple))
	case *pglogrepl.TruncateMessage:
		text += fmt.Sprint(" ", m.RelationNum, m.Option)
	}
	return text
}

func TestPglogrepl(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"false", "true"} {
		compareServers(t, "pglogrepl_"+format, func(d database) (output string) {
			ctx, slot := t.Context(), d.recordChanges("pgoutput")
			connection, err := pgconn.Connect(ctx, d.address.String()+"&replication=database")
			testutil.RequireNoError(t, err)
			defer connection.Close(ctx)
			testutil.RequireNoError(t, pglogrepl.StartReplication(ctx, connection, slot, 0, pglogrepl.StartReplicationOptions{
				PluginArgs: []string{"proto_version '1'", "publication_names 'shop'", "binary '" + format + "'"},
			}))
			// PostgreSQL repeats the descriptions whenever its cache is invalidated.
			for isDescribed := map[string]bool{}; !strings.Contains(output, `"end"`); {
				received, err := connection.ReceiveMessage(ctx)
				testutil.RequireNoError(t, err)
				if data := received.(*pgproto3.CopyData).Data; data[0] == pglogrepl.XLogDataByteID {
					record, err := pglogrepl.ParseXLogData(data[1:])
					testutil.RequireNoError(t, err)
					message, err := pglogrepl.Parse(record.WALData)
					testutil.RequireNoError(t, err)
					if text := formatMessage(message); !isDescribed[text] {
						isDescribed[text], output = strings.ContainsRune("RY", rune(message.Type())), output+text+"\n"
					}
				}
			}
			_, err = pglogrepl.SendStandbyCopyDone(ctx, connection)
			testutil.RequireNoError(t, err)
			system, err := pglogrepl.IdentifySystem(ctx, connection)
			testutil.RequireNoError(t, err)
			return output + system.DBName
		})
	}
}

func TestNodeLogicalReplication(t *testing.T) {
	t.Parallel()
	compareServers(t, "node_replication", func(d database) string {
		output := d.runProgram("node", getTestdataPath(t, "node/replication_job.mjs"), d.recordChanges("pgoutput"))
		return regexp.MustCompile(`(?m)^\["relation".*\n`).ReplaceAllString(output, "")
	})
}

const listReplicatedRows = `SELECT (SELECT json_agg(i ORDER BY id) FROM items i), (SELECT json_agg(e ORDER BY kind, weight) FROM events e),
	(SELECT json_agg((id, email, balance) ORDER BY id) FROM accounts WHERE email < 'n')`

// checkSubscriber replicates the scripts, and changes that collide unless they are applied in a suitable order.
func checkSubscriber(t *testing.T, publisher, subscriber database) {
	waitUntilEqual := func() {
		t.Helper()
		servertest.WaitUntil(t, time.Minute, func() error {
			if expected, actual := publisher.runCommand(listReplicatedRows), subscriber.runCommand(listReplicatedRows); expected != actual {
				return fmt.Errorf("the subscriber has\n%s\nexpected\n%s", actual, expected)
			}
			return nil
		})
	}
	publisher.runScript("replicated.sql")
	subscriber.runScript("replicated.sql")
	publisher.runCommand(createPublication)
	publisher.runCommand(`INSERT INTO items (id, name) SELECT i, i FROM generate_series(11, 15) i;
		INSERT INTO accounts VALUES (8, 'copied@x', 'hidden', 1), (9, 'not copied', 'hidden', 2)`)
	name := strings.TrimPrefix(subscriber.address.Path, "/")
	subscriber.runCommand(fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION shop", name, publisher.address))
	servertest.WaitUntil(t, time.Minute, func() error {
		if states := subscriber.runCommand("SELECT string_agg(srsubstate, '') FROM pg_subscription_rel"); states != "rrr" {
			return fmt.Errorf("the tables are in the states %q", states)
		}
		return nil
	})
	waitUntilEqual()
	subscriber.runCommand("ALTER TABLE items ADD note text DEFAULT 'none'")
	publisher.runScript("changes.sql")
	publisher.runCommand(`UPDATE items SET name = 'free' WHERE id = 11; UPDATE items SET name = '11' WHERE id = 12;
		UPDATE items SET name = '12' WHERE id = 11; UPDATE items SET id = 16 WHERE id = 15; UPDATE items SET id = 15 WHERE id = 14;
		INSERT INTO events SELECT 'twice', 1 FROM generate_series(1, 3)`)
	publisher.runCommand("INSERT INTO events VALUES ('once', 1); UPDATE events SET weight = weight + 1")
	waitUntilEqual()
	if count := subscriber.runCommand("SELECT count(*) FROM accounts WHERE secret IS NOT NULL OR email >= 'n'"); count != "0" {
		t.Errorf("the subscriber has %s accounts with values that are not published", count)
	}
	subscriber.runCommand("DROP SUBSCRIPTION " + name)
	if slots := publisher.runCommand("SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"); slots != "" {
		t.Errorf("the publisher still has the slots %q", slots)
	}
}

func TestPostgresSubscriber(t *testing.T) {
	t.Parallel()
	checkSubscriber(t, createDatabase(t, clusterURL, "publisher"), createDatabase(t, postgresURL, "postgres_subscriber"))
}

func TestParallelDump(t *testing.T) {
	t.Parallel()
	compareServers(t, "parallel_dump", func(d database) string {
		d.runScript("replicated.sql")
		d.runCommand(createPublication)
		d.runScript("changes.sql")
		directory := filepath.Join(t.TempDir(), "dump")
		d.runProgram("pg_dump", "--jobs=3", "--format=directory", "--file", directory)
		restored := createDatabase(t, postgresURL, "restored_"+d.address.Port())
		restored.runProgram("pg_restore", "--exit-on-error", "--dbname", strings.TrimPrefix(restored.address.Path, "/"), directory)
		testutil.RequireNoError(t, os.RemoveAll(directory))
		return restored.runCommand(listReplicatedRows) + restored.runPsql(`--command=\dRp+`, `--command=\d accounts`) + d.runPsql(`--command=\dRp+`)
	})
}
