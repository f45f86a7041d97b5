package integration

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func connectListener(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) *pgx.Conn {
	listener := cluster.Connect(node)
	servertest.Execute(t, listener, "LISTEN jobs")
	return listener
}

// expectNotification requires a payload, or else a SQLSTATE or "timeout".
func expectNotification(t *testing.T, listener *pgx.Conn, expected string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	notification, err := listener.WaitForNotification(ctx)
	actual := servertest.GetSQLState(err)
	if err == nil {
		actual = notification.Payload
	} else if ctx.Err() != nil {
		actual = "timeout"
	}
	if actual != expected {
		t.Fatalf("the listener got %q (%v), expected %q", actual, err, expected)
	}
}

func TestNotificationFollowsItsCommitInEveryRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 80 * time.Millisecond
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 20 * time.Millisecond, RoundTrip: roundTrip})
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE prices (id int) WITH (locality = 'global');
			CREATE TABLE jobs (region text DEFAULT gateway_region(), id int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		id := 0
		for _, senderNode := range cluster.ListNodes() {
			for _, listenerNode := range cluster.ListNodes() {
				sender, listener := cluster.Connect(senderNode), connectListener(t, cluster, listenerNode)
				for _, table := range []string{"jobs", "prices"} {
					id++
					start := time.Now()
					servertest.Execute(t, sender, "INSERT INTO "+table+" (id) VALUES ($1) RETURNING pg_notify('jobs', id::text)", id)
					if elapsed := time.Since(start); table == "jobs" && elapsed >= roundTrip/2 {
						t.Errorf("a local transaction that notifies took %v", elapsed)
					}
					expectNotification(t, listener, fmt.Sprint(id))
					if servertest.QueryValue[int](t, listener, "SELECT count(*) FROM "+table+" WHERE id = $1", id) != 1 {
						t.Errorf("node %d does not see row %d of %s after its notification", listenerNode, id, table)
					}
				}
				listener.Close(t.Context())
				time.Sleep(time.Second) // A new listener can receive what was published within the clock offset before it.
			}
		}
	})
}

func TestRetriesRepeatNoNotification(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const updateCount = 5
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		listener := connectListener(t, cluster, 3)
		servertest.Execute(t, listener, "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)")
		var senders sync.WaitGroup
		nodes := []clusterid.NodeID{1, 1, 1, 2}
		for _, node := range nodes {
			sender := cluster.Connect(node)
			senders.Go(func() {
				for range updateCount {
					// Each attempt reads another value, so deduplication would not hide a repetition.
					servertest.Execute(t, sender, `SELECT pg_notify('jobs', n::text) FROM counters WHERE id = 1;
						UPDATE counters SET n = (SELECT n + 1 FROM counters WHERE id = 1) WHERE id = 1`)
				}
			})
		}
		senders.Wait()
		isReceived, latestBySender := map[int]bool{}, map[uint32]int{}
		for range len(nodes) * updateCount {
			notification, err := listener.WaitForNotification(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			value, err := strconv.Atoi(notification.Payload)
			if err != nil || isReceived[value] || value < latestBySender[notification.PID] {
				t.Fatalf("notification %q is repeated or out of order", notification.Payload)
			}
			isReceived[value], latestBySender[notification.PID] = true, value
		}
		expectNotification(t, listener, "timeout")
	})
}

func TestListenerLearnsOfLostNotifications(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		listener, sender := connectListener(t, cluster, 1), cluster.Connect(3)
		sendAndReceive := func(payload string) {
			t.Helper()
			servertest.Execute(t, sender, "NOTIFY jobs, '"+payload+"'")
			cluster.Network.Heal()
			expectNotification(t, listener, payload)
		}
		sendAndReceive("first")
		cluster.GetServer(3).Drain(t.Context())
		cluster.Restart(3)
		cluster.WaitUntilReady(3)
		sender = cluster.Connect(3)
		sendAndReceive("after an orderly restart")
		cluster.Isolate(3)
		time.Sleep(3 * time.Second)
		sendAndReceive("during a short partition")

		cluster.Isolate(3)
		expectNotification(t, listener, pgerrcode.CrashShutdown)
		listener = connectListener(t, cluster, 1)
		expectNotification(t, listener, "timeout")
		sendAndReceive("during a long partition")

		// Node 2 has never reached the process that crashes.
		cluster.Isolate(3)
		lateListener := connectListener(t, cluster, 2)
		servertest.Execute(t, sender, "NOTIFY jobs, 'lost'")
		cluster.ReplaceDisk(3, cluster.CopyDisk(3))
		cluster.Network.Heal()
		cluster.Restart(3)
		expectNotification(t, listener, pgerrcode.CrashShutdown)
		expectNotification(t, lateListener, pgerrcode.CrashShutdown)
	})
}

func TestUnknownCommitOutcomeDisconnectsItsListeners(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		sender, listener := cluster.Connect(3), cluster.Connect(3)
		servertest.Execute(t, sender, "CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')")
		servertest.Execute(t, sender, "BEGIN; INSERT INTO prices VALUES (1); NOTIFY jobs")
		var committer sync.WaitGroup
		committer.Go(func() {
			if _, err := sender.Exec(t.Context(), "COMMIT"); servertest.GetSQLState(err) != pgerrcode.StatementCompletionUnknown {
				t.Errorf("COMMIT returned %v, expected 40003", err)
			}
		})
		time.Sleep(60 * time.Millisecond)
		cluster.Isolate(3)
		servertest.Execute(t, listener, "LISTEN jobs")
		committer.Wait()
		expectNotification(t, listener, pgerrcode.CrashShutdown)
	})
}

// A region-durable commit is visible a round trip before it returns.
func TestNotificationsKeepTheOrderOfCommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 80 * time.Millisecond})
		listener, first, second := connectListener(t, cluster, 1), cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, first, "CREATE TABLE orders (state text) WITH (locality = 'regional'); INSERT INTO orders VALUES ('new')")
		servertest.Execute(t, first, "SET commit_durability = 'region'")
		servertest.WaitUntil(t, time.Minute, func() error {
			_, err := first.Exec(t.Context(), "UPDATE orders SET state = 'open'")
			return err
		})
		var committer sync.WaitGroup
		committer.Go(func() { servertest.Execute(t, first, "UPDATE orders SET state = 'paid'; NOTIFY jobs, 'paid'") })
		for servertest.QueryValue[string](t, second, "SELECT state FROM orders") != "paid" {
			time.Sleep(time.Millisecond)
		}
		servertest.Execute(t, second, "UPDATE orders SET state = 'shipped'; NOTIFY jobs, 'shipped'")
		servertest.Execute(t, second, "NOTIFY jobs, 'without writes'")
		committer.Wait()
		for _, payload := range []string{"paid", "shipped", "without writes"} {
			expectNotification(t, listener, payload)
		}
	})
}

func TestOrderlyRestartWaitsForADistantListener(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const notificationCount = 1500
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 220 * time.Millisecond})
		listener, sender := connectListener(t, cluster, 1), cluster.Connect(3)
		servertest.Execute(t, sender, "NOTIFY jobs, 'first'")
		expectNotification(t, listener, "first")
		servertest.Execute(t, sender, "SELECT count(pg_notify('jobs', lpad(n::text, 7900))) FROM generate_series(1, $1::int) n", notificationCount)
		sender.Close(t.Context())
		var restarter sync.WaitGroup
		defer restarter.Wait()
		restarter.Go(func() {
			cluster.GetServer(3).Drain(t.Context())
			cluster.Restart(3)
		})
		for number := 1; number <= notificationCount; number++ {
			expectNotification(t, listener, fmt.Sprintf("%7900d", number))
		}
		expectNotification(t, listener, "timeout")
	})
}

// The commit of a global row cannot finish while its node is cut off, and is not visible.
func TestUnfinishedCommitDelaysNoNotification(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		waiter, sender, listener := cluster.Connect(3), cluster.Connect(3), connectListener(t, cluster, 3)
		servertest.Execute(t, waiter, "CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')")
		servertest.Execute(t, waiter, "BEGIN; INSERT INTO prices VALUES (1); NOTIFY prices")
		servertest.Execute(t, sender, "BEGIN; NOTIFY jobs, 'later'")
		var committer sync.WaitGroup
		defer committer.Wait()
		var isFinished atomic.Bool
		cluster.Isolate(3)
		committer.Go(func() {
			_, _ = waiter.Exec(t.Context(), "COMMIT") // Its outcome does not matter.
			isFinished.Store(true)
		})
		time.Sleep(10 * time.Millisecond)
		servertest.Execute(t, sender, "COMMIT")
		if expectNotification(t, listener, "later"); isFinished.Load() {
			t.Error("the notification has waited for the other commit")
		}
	})
}
