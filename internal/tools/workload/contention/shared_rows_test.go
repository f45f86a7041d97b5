package contention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

// drawSharedRowUpdates returns an update of one of two rows in any region, alone or in a block with an update of
// one of four global rows, in either order.
func drawSharedRowUpdates(random *rand.Rand, regions []string) []string {
	const assignment = " SET n = (n * 2 + 1) % 1001 WHERE "
	region := regions[random.IntN(len(regions))]
	regional := "UPDATE counters" + assignment + fmt.Sprintf("region = '%s' AND id = %d", region, random.IntN(2))
	global := "UPDATE settings" + assignment + fmt.Sprint("id = ", random.IntN(4))
	return [][]string{{regional}, {regional}, {regional, global}, {global, regional}}[random.IntN(4)]
}

// With -v and its flags, this test is the benchmark for exclusive locks that cross regions in no common order.
func TestWritersOfSharedRowsTakeTurns(t *testing.T) {
	for _, clientCount := range []int{9, 45} {
		t.Run(fmt.Sprint("clients=", clientCount), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, target *client.Target) {
				createCounters(t, target)
				if err := target.ExecuteAll(t.Context(), "INSERT INTO settings VALUES (2, 0), (3, 0)"); err != nil {
					t.Fatal(err)
				}
				latencies := measureSharedRowUpdates(t, target, clientCount)
				slowest := slices.Max(latencies)
				t.Logf("committed %s, the slowest in %d ms", formatLatencies(latencies), slowest.Milliseconds())
				// One of the other clients commits at least every second, and none should do so twice ahead of it.
				if slowest > time.Duration(clientCount)*time.Second {
					t.Errorf("one of %d clients needed %v", clientCount, slowest)
				}
			})
		})
	}
}

func measureSharedRowUpdates(t *testing.T, target *client.Target, clientCount int) []time.Duration {
	end, latencies := time.Now().Add(*mixDuration), make([][]time.Duration, clientCount)
	var clients sync.WaitGroup
	for i := range clientCount {
		random := rand.New(rand.NewPCG(*mixSeed, uint64(i)))
		clients.Go(func() {
			for start := time.Now(); start.Before(end); start = time.Now() {
				if err := retryUntilCommitted(t, target, i, drawSharedRowUpdates(random, target.Regions)); err != nil {
					t.Errorf("client %d: %v", i, err)
				}
				latencies[i] = append(latencies[i], time.Since(start))
			}
		})
	}
	clients.Wait()
	return slices.Concat(latencies...)
}

// A key that is unique across regions is locked in all of them at once, so each block gets its own region's first.
func TestBlocksThatRaceForAUniqueKeyDoNotDeadlock(t *testing.T) {
	runOnCluster(t, func(t *testing.T, target *client.Target) {
		createCounters(t, target)
		err := target.ExecuteAll(t.Context(), `CREATE TABLE users (region text, id int, email text UNIQUE,
			PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')`)
		if err != nil {
			t.Fatal(err)
		}
		for clause, loserState := range map[string]string{"": pgerrcode.UniqueViolation, "ON CONFLICT DO NOTHING": ""} {
			if err := target.ExecuteAll(t.Context(), "DELETE FROM users; DELETE FROM counters"); err != nil {
				t.Fatal(err)
			}
			start := time.Now()
			states := runBlockOnEachNode(t, target, "INSERT INTO counters VALUES (gateway_region(), CLIENT, 0)",
				"INSERT INTO users VALUES (gateway_region(), CLIENT, 'a@example.com') "+clause)
			t.Logf("the race took %v", time.Since(start))
			expected := append([]string{""}, slices.Repeat([]string{loserState}, len(states)-1)...)
			if !slices.Equal(states, expected) {
				t.Errorf("clause %q: got the SQLSTATEs %q, expected %q", clause, states, expected)
			}
		}
	})
}

// runBlockOnEachNode runs the blocks concurrently, and returns their sorted SQLSTATEs.
func runBlockOnEachNode(t *testing.T, target *client.Target, statements ...string) []string {
	states := make([]string, len(target.Nodes))
	var clients sync.WaitGroup
	for i, node := range target.Nodes {
		conn, err := target.Connect(t.Context(), node)
		if err != nil {
			t.Fatal(err)
		}
		clients.Go(func() {
			defer conn.Close()
			states[i] = client.GetSQLState(runTransaction(conn, i, statements))
		})
	}
	clients.Wait()
	slices.Sort(states)
	return states
}
