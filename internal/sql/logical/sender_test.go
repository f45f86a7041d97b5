package logical_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func connectForReplication(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) *pgconn.PgConn {
	t.Helper()
	config := cluster.Connect(node).Config().Config
	config.RuntimeParams["replication"] = "database"
	connection, err := pgconn.ConnectConfig(t.Context(), &config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func startReplication(t *testing.T, connection *pgconn.PgConn, start pglogrepl.LSN) error {
	return pglogrepl.StartReplication(t.Context(), connection, "s", start,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'p'"}})
}

// consumer collects the values of a counter, and the lag of each.
type consumer struct {
	connection *pgconn.PgConn
	position   pglogrepl.LSN
	pending    []int
	values     []int
	lags       []time.Duration
}

// receiveMessage confirms each position at once.
func (c *consumer) receiveMessage(ctx context.Context) error {
	received, err := c.connection.ReceiveMessage(ctx)
	if failure, isError := received.(*pgproto3.ErrorResponse); isError {
		return pgconn.ErrorResponseToPgError(failure)
	} else if err != nil {
		return err
	}
	data := received.(*pgproto3.CopyData).Data
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, _ := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		c.position = max(c.position, keepalive.ServerWALEnd)
		return pglogrepl.SendStandbyStatusUpdate(ctx, c.connection, pglogrepl.StandbyStatusUpdate{WALWritePosition: c.position})
	}
	record, _ := pglogrepl.ParseXLogData(data[1:])
	message, err := pglogrepl.Parse(record.WALData)
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		if c.pending = nil; message.FinalLSN < c.position {
			return fmt.Errorf("a commit at %v follows the position %v", message.FinalLSN, c.position)
		}
	case *pglogrepl.UpdateMessage:
		value, _ := strconv.Atoi(string(message.NewTuple.Columns[1].Data))
		c.pending = append(c.pending, value)
	case *pglogrepl.CommitMessage:
		c.position, c.values = message.TransactionEndLSN, append(c.values, c.pending...)
		c.lags = append(c.lags, time.Since(message.CommitTime))
	}
	return err
}

func (c *consumer) receiveFor(duration time.Duration) (err error) {
	for end := time.Now().Add(duration); err == nil && time.Now().Before(end); {
		err = c.receiveMessage(context.Background())
	}
	return err
}

// startCounter increments a row until the returned function is called.
func startCounter(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) (stop func()) {
	connection, done := cluster.Connect(node), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for ctx.Err() == nil {
			_, _ = connection.Exec(t.Context(), "UPDATE counter SET n = n + 1 WHERE id = 1") // Whatever commits must arrive.
			time.Sleep(30 * time.Millisecond)
		}
		close(done)
	}()
	return func() {
		cancel()
		<-done
	}
}

const createCounter = `CREATE TABLE counter (id int PRIMARY KEY, n int) WITH (home_region = 'us-west');
	INSERT INTO counter VALUES (1, 0); CREATE PUBLICATION p FOR ALL TABLES`

// The exported snapshot and the slot meet without a gap or an overlap, and so do the streams of different nodes.
func TestConsumerResumesThroughAnyNode(t *testing.T) {
	runOnCluster(t, servertest.Options{ClockSkew: 20 * time.Millisecond}, func(t *testing.T, cluster *servertest.Cluster) {
		operator := cluster.Connect(1)
		executeEach(t, operator, createCounter)
		stopCounter := startCounter(t, cluster, 4)
		creator := connectForReplication(t, cluster, 2)
		slot, err := pglogrepl.CreateReplicationSlot(t.Context(), creator, "s", "pgoutput", pglogrepl.CreateReplicationSlotOptions{})
		testutil.RequireNoError(t, err)
		time.Sleep(5 * time.Second)
		executeEach(t, operator, "BEGIN", "SET TRANSACTION SNAPSHOT '"+slot.SnapshotName+"'")
		c := consumer{values: []int{servertest.QueryValue[int](t, operator, "SELECT n FROM counter")}}
		executeEach(t, operator, "COMMIT")
		for _, node := range []clusterid.NodeID{5, 8, 3} {
			c.connection = connectForReplication(t, cluster, node)
			testutil.RequireNoError(t, startReplication(t, c.connection, c.position))
			if err := startReplication(t, connectForReplication(t, cluster, 1), 0); servertest.GetSQLState(err) != "55006" {
				t.Errorf("a second consumer gets the error %v, expected 55006", err)
			}
			executeEach(t, operator, "SELECT regionsql.move_range('counter', 1)")
			testutil.RequireNoError(t, c.receiveFor(3*time.Second))
			servertest.WaitUntilTrue(t, operator, 0, "SELECT state = 'streaming' AND flush_lag < '5s' FROM pg_stat_replication")
			cluster.Restart(node)
			cluster.WaitUntilReady(node)
		}
		stopCounter()
		c.connection = connectForReplication(t, cluster, 9)
		testutil.RequireNoError(t, startReplication(t, c.connection, c.position))
		testutil.RequireNoError(t, c.receiveFor(3*time.Second))
		last := servertest.QueryValue[int](t, operator, "SELECT n FROM counter")
		if len(c.values) != last-c.values[0]+1 || len(c.values) < 100 || !slices.IsSorted(c.values) || len(slices.Compact(c.values)) != len(c.values) {
			t.Errorf("the consumer has the values %v, expected each one through %d", c.values, last)
		}
		servertest.WaitUntilTrue(t, operator, 2*time.Second, "SELECT confirmed_flush_lsn = $1::text::pg_lsn FROM pg_replication_slots", c.position.String())
	})
}

// In virtual time the lag has only the protocols' delays.
func TestLagStaysBelowASecond(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, RoundTrip: 200 * time.Millisecond}
	runOnCluster(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		executeEach(t, cluster.Connect(1), createCounter, "CREATE TABLE idle (id int) WITH (home_region = 'eu-west')",
			"SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
		c := consumer{connection: connectForReplication(t, cluster, 3)}
		testutil.RequireNoError(t, startReplication(t, c.connection, 0))
		testutil.RequireNoError(t, c.receiveFor(2*time.Second))
		defer startCounter(t, cluster, 2)()
		testutil.RequireNoError(t, c.receiveFor(10*time.Second))
		if lag := slices.Max(c.lags); lag > time.Second {
			t.Errorf("the highest lag is %v, expected at most 1s", lag)
		}
	})
}

func TestSilentConsumerLosesItsSlot(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		operator := cluster.Connect(1)
		executeEach(t, operator, "CREATE PUBLICATION p; CREATE ROLE plain LOGIN", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
		if err := startReplication(t, connectForReplication(t, cluster, 2), 1<<62); servertest.GetSQLState(err) != "22023" {
			t.Errorf("a start in the future gives the error %v, expected 22023", err)
		}
		testutil.RequireNoError(t, startReplication(t, connectForReplication(t, cluster, 2), 0))
		time.Sleep(50 * time.Second)
		checkError(t, operator, "SELECT pg_drop_replication_slot('s')", "55006")
		servertest.WaitUntilTrue(t, operator, 15*time.Second, "SELECT NOT active FROM pg_replication_slots")
		config := operator.Config().Config
		config.User, config.RuntimeParams["replication"] = "plain", "database"
		if _, err := pgconn.ConnectConfig(t.Context(), &config); servertest.GetSQLState(err) != "42501" {
			t.Errorf("a role without REPLICATION gets the error %v, expected 42501", err)
		}
	})
}
