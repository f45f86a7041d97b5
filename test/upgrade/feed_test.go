package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
)

// feedName is the name of the publication and of the slot.
const feedName = "upgrade"

// tableRow is a table's name and the text of a row's values.
type tableRow struct{ table, values string }

// rowCounts is the content of tables as a multiset.
type rowCounts map[tableRow]int

// rowChange has the zero value as old in an insertion, and as new in a deletion.
type rowChange struct{ old, new tableRow }

type feedTransaction struct {
	commitTime time.Time
	changes    []rowChange
}

// feedConsumer records what a slot of pgoutput sends. Each table has REPLICA IDENTITY FULL, so a missing, repeated or
// altered change shows in the old values of the row's next change, or else in the final content.
type feedConsumer struct {
	upgrade     *rollingUpgrade
	tables      []string
	initialRows rowCounts

	mutex        sync.Mutex
	transactions []feedTransaction
	// receivedLSN is the position through which transactions is complete.
	receivedLSN pglogrepl.LSN
	streamCount int
	// lastError ended the latest stream. unexpectedError is the first error that no restart explains.
	lastError, unexpectedError error
}

// startFeed publishes all present tables, which no client may write meanwhile, and consumes their changes until stop is called.
func startFeed(t *testing.T, u *rollingUpgrade) (consumer *feedConsumer, stop func()) {
	c := &feedConsumer{upgrade: u}
	var err error
	c.tables, err = queryRows(u.ctx, u.target, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
	testutil.RequireNoError(t, err)
	var statements []string
	for _, table := range c.tables {
		statements = append(statements, "ALTER TABLE "+table+" REPLICA IDENTITY FULL")
	}
	testutil.RequireNoError(t, u.target.ExecuteAll(u.ctx, strings.Join(statements, "; "),
		"CREATE PUBLICATION "+feedName+" FOR TABLE "+strings.Join(c.tables, ", "),
		"SELECT pg_create_logical_replication_slot('"+feedName+"', 'pgoutput')"))
	c.initialRows, err = readTables(u.ctx, u.target, c.tables)
	testutil.RequireNoError(t, err)

	ctx, cancel := context.WithCancel(u.ctx)
	var consumers sync.WaitGroup
	consumers.Go(func() { c.consumeSlot(ctx) })
	stop = func() { cancel(); consumers.Wait() }
	t.Cleanup(stop)
	return c, stop
}

// consumeSlot moves to the next node whenever a stream ends. Nodes restart in the same order, so both binaries send.
func (c *feedConsumer) consumeSlot(ctx context.Context) {
	nodes := c.upgrade.target.Nodes
	for index := 0; ctxtime.Sleep(ctx, pollInterval) == nil; index++ {
		err := c.receiveStream(ctx, nodes[index%len(nodes)])
		c.mutex.Lock()
		c.lastError = err
		if c.unexpectedError == nil && !isRestartError(err) {
			c.unexpectedError = err
		}
		c.mutex.Unlock()
	}
}

// errInvalidStream marks a violation of the protocol.
var errInvalidStream = errors.New("invalid stream")

func isRestartError(err error) bool {
	if code := client.GetSQLState(err); code != "" {
		// The slot is in use until the cluster has noticed the end of its previous session.
		return code == pgerrcode.ObjectInUse || client.ClassifyError(err) != client.Unexpected
	}
	return !errors.Is(err, errInvalidStream)
}

func (c *feedConsumer) receiveStream(ctx context.Context, node client.Node) error {
	config, err := pgconn.ParseConfig(node.SQLURL)
	if err != nil {
		return err
	}
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// Only this goroutine writes receivedLSN.
	if err := pglogrepl.StartReplication(ctx, conn, feedName, c.receivedLSN, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names '" + feedName + "'"},
	}); err != nil {
		return err
	}
	c.mutex.Lock()
	c.streamCount++
	c.mutex.Unlock()
	decoder := &streamDecoder{consumer: c, tableNames: map[uint32]string{}}
	for {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			previousLSN := c.receivedLSN
			if err := decoder.decodeMessage(message.Data); err != nil {
				return fmt.Errorf("%w from node %d: %w", errInvalidStream, node.ID, err)
			}
			if c.receivedLSN > previousLSN || message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
				if err := pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: c.receivedLSN}); err != nil {
					return err
				}
			}
		}
	}
}

// streamDecoder has the state of one stream.
type streamDecoder struct {
	consumer   *feedConsumer
	tableNames map[uint32]string
	// open is nil between transactions.
	open *feedTransaction
}

func (d *streamDecoder) decodeMessage(data []byte) error {
	c := d.consumer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if d.open == nil {
			c.receivedLSN = max(c.receivedLSN, keepalive.ServerWALEnd)
		}
		return err
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	message, err := pglogrepl.Parse(record.WALData)
	if err != nil {
		return err
	} else if isBegin := message.Type() == pglogrepl.MessageTypeBegin; isBegin != (d.open == nil) {
		return fmt.Errorf("got a message %v with an open transaction: %t", message.Type(), d.open != nil)
	}
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		d.open = &feedTransaction{commitTime: message.CommitTime}
	case *pglogrepl.RelationMessage:
		d.tableNames[message.RelationID] = message.RelationName
	case *pglogrepl.InsertMessage:
		d.addChange(message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		d.addChange(message.RelationID, message.OldTuple, message.NewTuple)
	case *pglogrepl.DeleteMessage:
		d.addChange(message.RelationID, message.OldTuple, nil)
	case *pglogrepl.CommitMessage:
		if message.CommitLSN < c.receivedLSN {
			return fmt.Errorf("got a commit at %v, expected none before %v", message.CommitLSN, c.receivedLSN)
		}
		c.transactions, c.receivedLSN, d.open = append(c.transactions, *d.open), message.TransactionEndLSN, nil
	default:
		return fmt.Errorf("got an unexpected message %v", message.Type())
	}
	return nil
}

func (d *streamDecoder) addChange(relationID uint32, old, new *pglogrepl.TupleData) {
	convertTuple := func(tuple *pglogrepl.TupleData) tableRow {
		if tuple == nil {
			return tableRow{}
		}
		var values []string
		for _, column := range tuple.Columns {
			values = append(values, string(column.Data))
		}
		return tableRow{d.tableNames[relationID], strings.Join(values, valueSeparator)}
	}
	d.open.changes = append(d.open.changes, rowChange{convertTuple(old), convertTuple(new)})
}

// waitForCommits waits until the consumer has received all acknowledged commits.
func (c *feedConsumer) waitForCommits() error {
	u := c.upgrade
	rows, err := queryRows(u.ctx, u.target, "SELECT pg_current_wal_lsn()")
	if err != nil {
		return err
	}
	expected, err := pglogrepl.ParseLSN(rows[0])
	if err != nil {
		return err
	}
	return u.waitUntil(func() error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.receivedLSN < expected {
			return fmt.Errorf("the feed is at %v, expected %v; its last error was: %v", c.receivedLSN, expected, c.lastError)
		}
		return nil
	})
}

// computeRows returns the content of the tables after the commits through a time. The consumer must have stopped.
func (c *feedConsumer) computeRows(through time.Time) (rowCounts, error) {
	rows := maps.Clone(c.initialRows)
	for _, transaction := range c.transactions {
		if transaction.commitTime.After(through) {
			break
		}
		for _, change := range transaction.changes {
			if change.old != (tableRow{}) {
				if rows[change.old]--; rows[change.old] < 0 {
					return nil, fmt.Errorf("the commit at %v changes the row %v, which the feed has not sent", transaction.commitTime, change.old)
				}
			}
			if change.new != (tableRow{}) {
				rows[change.new]++
			}
		}
	}
	return rows, nil
}

// checkTables returns an error unless the tables of target have the feed's rows after the commits through a time.
func (c *feedConsumer) checkTables(target *client.Target, through time.Time) error {
	expected, feedErr := c.computeRows(through)
	actual, readErr := readTables(c.upgrade.ctx, target, c.tables)
	return cmp.Or(feedErr, readErr, compareRows(actual, expected))
}

func compareRows(actual, expected rowCounts) error {
	union := rowCounts{}
	maps.Copy(union, actual)
	maps.Copy(union, expected)
	var differences []string
	for row := range union {
		if actual[row] != expected[row] {
			differences = append(differences, fmt.Sprintf("%v is stored %d times, and in the feed %d times", row, actual[row], expected[row]))
		}
	}
	if len(differences) == 0 {
		return nil
	}
	slices.Sort(differences)
	const maxListedCount = 10
	return fmt.Errorf("%d rows differ:\n%s", len(differences), strings.Join(differences[:min(len(differences), maxListedCount)], "\n"))
}

const valueSeparator = "|"

func readTables(ctx context.Context, target *client.Target, tables []string) (rowCounts, error) {
	counts := rowCounts{}
	for _, table := range tables {
		rows, err := queryRows(ctx, target, "TABLE "+table)
		if err != nil {
			return nil, err
		}
		for _, values := range rows {
			counts[tableRow{table, values}]++
		}
	}
	return counts, nil
}

// queryRows returns the text of each row, with valueSeparator between its values.
func queryRows(ctx context.Context, target *client.Target, query string) (rows []string, err error) {
	err = target.Retry(ctx, target.PrimaryRegion, func(conn *client.Conn) error {
		result, err := conn.QueryText(query)
		if err != nil {
			return fmt.Errorf("executing %q: %w", query, err)
		}
		for row := range result.RowCount {
			values := make([]string, result.CountColumns())
			for column := range values {
				values[column] = string(result.Bytes(row, column))
			}
			rows = append(rows, strings.Join(values, valueSeparator))
		}
		return nil
	})
	return rows, err
}

func TestFeedCheckDetectsMissingRepeatedAndAlteredChanges(t *testing.T) {
	newRow := func(values string) tableRow { return tableRow{"t", values} }
	first, second := rowChange{newRow("a"), newRow("b")}, rowChange{newRow("b"), newRow("c")}
	insertion := rowChange{new: newRow("d")}
	for name, changes := range map[string][]rowChange{
		"complete":           {first, second, insertion},
		"missing update":     {second, insertion},
		"missing insertion":  {first, second},
		"repeated insertion": {first, second, insertion, insertion},
		"reordered updates":  {second, first, insertion},
		"altered update":     {{newRow("a"), newRow("x")}, second, insertion},
	} {
		c := &feedConsumer{initialRows: rowCounts{newRow("a"): 1}, transactions: []feedTransaction{{changes: changes}}}
		rows, err := c.computeRows(time.Now())
		if err = cmp.Or(err, compareRows(rowCounts{newRow("c"): 1, newRow("d"): 1}, rows)); (err == nil) != (name == "complete") {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}
