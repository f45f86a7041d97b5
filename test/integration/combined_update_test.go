package integration

import (
	"cmp"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const (
	buyerCount = 20
	// reserveUnit changes a row of us-east, and the buyers are in us-west.
	reserveUnit = "UPDATE units SET available = available - 1 WHERE region = 'us-east' AND id = 1"
)

type remoteBuyers struct {
	*testing.T
	cluster     *servertest.Cluster
	home        *pgx.Conn
	connections []*pgx.Conn
}

func runWithRemoteBuyers(t *testing.T, test func(*remoteBuyers)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		b := &remoteBuyers{T: t, cluster: cluster, home: cluster.Connect(1)}
		servertest.Execute(t, b.home, `CREATE TABLE units (region text, id int, available int CHECK (available >= 0),
			PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, b.home, "INSERT INTO units VALUES ('us-east', 1, 1000)")
		for range buyerCount {
			b.connections = append(b.connections, cluster.Connect(2))
		}
		test(b)
	})
}

// countAnswers sends statement on all connections at once, and counts the command tags and SQLSTATEs.
func (b *remoteBuyers) countAnswers(statement string) map[string]int {
	answers := make([]string, buyerCount)
	var buyers sync.WaitGroup
	for i, connection := range b.connections {
		buyers.Go(func() {
			tag, err := connection.Exec(b.Context(), statement)
			answers[i] = cmp.Or(tag.String(), servertest.GetSQLState(err))
		})
	}
	buyers.Wait()
	counts := map[string]int{}
	for _, answer := range answers {
		counts[answer]++
	}
	return counts
}

func (b *remoteBuyers) readStock(connection *pgx.Conn) int {
	return servertest.QueryValue[int](b, connection, "SELECT sum(available) FROM units WHERE region = 'us-east'")
}

func (b *remoteBuyers) expectOutcome(statement string, expectedAnswers map[string]int, expectedStock int) {
	b.Helper()
	answers := b.countAnswers(statement)
	stock := b.readStock(b.home)
	if !maps.Equal(answers, expectedAnswers) || stock != expectedStock {
		b.Errorf("%s: answers %v and stock %d, expected %v and %d",
			statement, answers, stock, expectedAnswers, expectedStock)
	}
}

func TestEqualForwardedUpdatesAnswerAsIfSuccessive(t *testing.T) {
	const guard = " AND available >= 1"
	runWithRemoteBuyers(t, func(b *remoteBuyers) {
		for _, test := range []struct {
			statement            string
			stock, expectedStock int
			expectedAnswers      map[string]int
		}{
			{reserveUnit + guard, 100, 80, map[string]int{"UPDATE 1": 20}},
			{reserveUnit + guard, 20, 0, map[string]int{"UPDATE 1": 20}},
			{reserveUnit + guard, 19, 0, map[string]int{"UPDATE 1": 19, "UPDATE 0": 1}},
			{reserveUnit + guard, 0, 0, map[string]int{"UPDATE 0": 20}},
			{reserveUnit, 7, 0, map[string]int{"UPDATE 1": 7, "23514": 13}},
			{reserveUnit + " AND available + 2147483647 < 0", 7, 7, map[string]int{"22003": 20}},
		} {
			servertest.Execute(b, b.home, "UPDATE units SET available = $1 WHERE region = 'us-east'", test.stock)
			b.expectOutcome(test.statement, test.expectedAnswers, test.expectedStock)
		}
	})
}

func TestEqualForwardedUpdatesTakeTheUnitsThatNoHoldNeeds(t *testing.T) {
	runWithRemoteBuyers(t, func(b *remoteBuyers) {
		servertest.Execute(b, b.home, "UPDATE units SET available = $1 WHERE region = 'us-east'", buyerCount)
		servertest.Execute(b, b.cluster.Connect(1), "BEGIN; "+reserveUnit)
		b.countAnswers("SET lock_timeout = '1s'")
		observer := b.cluster.Connect(1)
		time.AfterFunc(500*time.Millisecond, func() {
			if stock := b.readStock(observer); stock != 1 {
				b.Errorf("the stock is %d before the lock timeout, expected 1", stock)
			}
		})
		b.expectOutcome(reserveUnit+" AND available >= 1", map[string]int{"UPDATE 1": 19, "55P03": 1}, 1)
	})
}

func TestForwardedUpdateWithOtherEffectsIsNotCombined(t *testing.T) {
	runWithRemoteBuyers(t, func(b *remoteBuyers) {
		if id := servertest.QueryValue[int](b, b.connections[0], reserveUnit+" RETURNING id"); id != 1 {
			b.Errorf("the update returned id %d, expected 1", id)
		}
		servertest.Execute(b, b.home, "INSERT INTO units VALUES ('us-east', 2, 1000)")
		b.expectOutcome("UPDATE units SET available = available - 1 WHERE region = 'us-east' AND id IN (1, 2)",
			map[string]int{"UPDATE 2": 20}, 1959)
		const twoUpdates = "WITH first AS (" + reserveUnit + `)
			UPDATE units SET available = available - 1 WHERE region = 'us-east' AND id = 2`
		b.expectOutcome(twoUpdates, map[string]int{"UPDATE 1": 20}, 1919)
	})
}

// A statement in transit must not take effect after a change that makes it fail, and a read that follows that.
func TestForwardedUpdateSeesChangesDuringItsTransit(t *testing.T) {
	const reserveQuantity = `UPDATE remote_units SET available = available - (SELECT quantity FROM quantities)
		WHERE region = 'eu-west'`
	for change, statement := range map[string]string{
		"ALTER TABLE remote_units RENAME available TO renamed": "UPDATE remote_units SET available = available - 1 " +
			"WHERE region = 'eu-west'",
		"UPDATE quantities SET quantity = 0": reserveQuantity,
		"UPDATE quantities SET quantity = 2": "UPDATE remote_units SET available = available - 1 " +
			"WHERE region = (SELECT 'eu-west' FROM quantities WHERE quantity = 1)",
	} {
		t.Run(change, func(t *testing.T) {
			runWithRemoteBuyers(t, func(b *remoteBuyers) { b.expectNoEffectAfter(change, statement) })
		})
	}
}

func (b *remoteBuyers) expectNoEffectAfter(change, statement string) {
	servertest.Execute(b, b.home, `CREATE TABLE quantities (id int PRIMARY KEY, quantity int)
		WITH (locality = 'global');
		CREATE TABLE remote_units (region text PRIMARY KEY, available int)
		WITH (locality = 'regional_by_row', region_column = 'region')`)
	servertest.Execute(b, b.home,
		"INSERT INTO quantities VALUES (1, 1); INSERT INTO remote_units VALUES ('eu-west', 10)")
	servertest.Execute(b, b.connections[0], statement)
	// The round trip grows in steps, so that the link does not count as failed.
	for roundTrip := 200 * time.Millisecond; roundTrip <= 1600*time.Millisecond; roundTrip += 100 * time.Millisecond {
		b.cluster.Network.SetRoundTrip(servertest.GetHost(2), servertest.GetHost(3), roundTrip)
		time.Sleep(2 * time.Second)
	}
	var buyer sync.WaitGroup
	// Only the effect matters, and the statement fails after one of the changes.
	buyer.Go(func() { _, _ = b.connections[0].Exec(b.Context(), statement) })
	servertest.Execute(b, b.home, change)
	buyer.Wait()
	const readStock = "SELECT stock FROM remote_units AS units (region, stock)"
	if stock := servertest.QueryValue[int](b, b.home, readStock); stock != 9 {
		b.Errorf("the stock is %d, expected 9", stock)
	}
}
