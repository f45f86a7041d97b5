//go:build knownissues

package knownissues

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// In the control, all nine clients lock the regional row first.
func TestOppositeLockOrderOfARegionalAndAGlobalRowStillGivesAStall(t *testing.T) {
	const stallDuration = 850 * time.Millisecond
	for _, isControl := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{})
			connection := cluster.Connect(1)
			servertest.Execute(t, connection, `CREATE TABLE stock (id int PRIMARY KEY, value int) WITH (home_region = 'us-west');
				CREATE TABLE prices (id int PRIMARY KEY, value int) WITH (locality = 'global')`)
			servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 1); INSERT INTO prices VALUES (1, 1)")
			var clients []client
			for _, node := range cluster.ListNodes() {
				first, second := "UPDATE stock SET value = value * 2 % 7 WHERE id = 1", "UPDATE prices SET value = value * 2 % 7 WHERE id = 1"
				if !isControl && node%2 == 0 {
					first, second = second, first
				}
				clients = append(clients, client{node, []string{"BEGIN", first, second, "COMMIT"}})
			}
			samples := recordClients(t, cluster, clients, func() { time.Sleep(20 * time.Second) })
			gap := findLongestCommitGap(samples)
			t.Logf("isControl = %t: SQLSTATEs %v, and %v without a commit", isControl, countCodes(samples...), gap)
			if isStalled := gap > stallDuration; isStalled == isControl {
				t.Errorf("expected over %v without a commit only outside the control; %s", stallDuration, removalHint)
			}
		})
	}
}

func findLongestCommitGap(samples [][]sample) (longestGap time.Duration) {
	commits := slices.DeleteFunc(slices.Concat(samples...), func(s sample) bool { return s.code != "" })
	slices.SortFunc(commits, func(a, b sample) int { return a.endTime.Compare(b.endTime) })
	for index := 1; index < len(commits); index++ {
		longestGap = max(longestGap, commits[index].endTime.Sub(commits[index-1].endTime))
	}
	return longestGap
}

// Nine blocks insert one cluster-wide unique key at once. In the control, each has its own key.
func TestRaceForAUniqueKeyStillGivesAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE users (region text DEFAULT gateway_region(), id uuid DEFAULT gen_random_uuid(),
			email text UNIQUE, PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')`)
		var connections []*pgx.Conn
		for _, node := range cluster.ListNodes() {
			connections = append(connections, cluster.Connect(node))
		}
		// runRace concatenates prefix and the SQL expression suffix to the key.
		runRace := func(prefix int, suffix string) []sample {
			samples := make([]sample, len(connections))
			var running sync.WaitGroup
			for index, connection := range connections {
				running.Go(func() {
					samples[index] = runTransaction(t, connection, "BEGIN", "INSERT INTO users DEFAULT VALUES",
						fmt.Sprintf("INSERT INTO users (email) VALUES ('%d' || %s)", prefix, suffix), "COMMIT")
				})
			}
			running.Wait()
			return samples
		}
		var duration time.Duration
		for race := range 10 {
			samples := runRace(race, "''")
			if counts := countCodes(samples); counts[""] != 1 {
				t.Errorf("race %d has the SQLSTATEs %v, expected one success", race, counts)
			}
			duration = max(duration, findMaxDuration(samples))
		}
		const stallDuration = 2 * time.Second
		controlDuration := findMaxDuration(runRace(0, "gen_random_uuid()"))
		t.Logf("the slowest answer took %v, and %v in the control", duration, controlDuration)
		if duration < stallDuration || controlDuration >= stallDuration {
			t.Errorf("expected that only the first is at least %v; %s", stallDuration, removalHint)
		}
	})
}
