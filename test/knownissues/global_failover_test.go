//go:build knownissues

package knownissues

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Row 1 has pending cross-region writes when the global leader dies. The control is its earlier reads, and those of row 2.
func TestGlobalFailoverStillGivesAStalledLocalRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const query, stallDuration = "SELECT amount FROM stock WHERE region = 'us-west' AND id = %d", 300 * time.Millisecond
		cluster := servertest.Start(t, servertest.Options{})
		createStock(t, cluster)
		leader := servertest.QueryValue[clusterid.NodeID](t, cluster.Connect(4),
			"SELECT node_id FROM regionsql.replicas WHERE group_id = 1 AND role = 'leader'")
		clients := []client{{4, []string{fmt.Sprintf(query, 1)}}, {4, []string{fmt.Sprintf(query, 2)}}}
		for range 6 {
			clients = append(clients, client{7, []string{
				"BEGIN; UPDATE stock SET amount = amount + 1 WHERE region = 'us-west' AND id = 1; SELECT pg_sleep(random() / 2); COMMIT",
			}})
		}
		var killTime time.Time
		samples := recordClients(t, cluster, clients, func() {
			time.Sleep(3 * time.Second)
			killTime = time.Now()
			cluster.Kill(leader)
			time.Sleep(4 * time.Second)
		})
		earlierCount := slices.IndexFunc(samples[0], func(s sample) bool { return s.endTime.After(killTime) })
		duration, controlDuration := findMaxDuration(samples[0][earlierCount:]), findMaxDuration(samples[0][:earlierCount], samples[1])
		t.Logf("the slowest read took %v, and %v in the control", duration, controlDuration)
		if duration < stallDuration || controlDuration >= stallDuration {
			t.Errorf("expected that only the first is at least %v; %s", stallDuration, removalHint)
		}
	})
}
