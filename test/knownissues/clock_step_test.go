//go:build knownissues

package knownissues

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// All clocks step together by 5 ms every 400 ms, so they never differ, but each step needs 500 ms of confirmation (S2).
// The control has no step.
func TestRepeatedSmallClockStepStillGivesAFalseError(t *testing.T) {
	for _, step := range []time.Duration{0, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{})
			createStock(t, cluster)
			var clients []client
			for _, node := range cluster.ListNodes() {
				clients = append(clients, client{node, []string{
					fmt.Sprintf("UPDATE stock SET amount = amount + 1 WHERE region = gateway_region() AND id = %d", node),
				}})
			}
			samples := recordClients(t, cluster, clients, func() {
				for stepCount := range time.Duration(20) {
					for _, node := range cluster.ListNodes() {
						cluster.GetServer(node).Placement().Host.Clock.SetSkew(step * (stepCount + 1))
					}
					time.Sleep(400 * time.Millisecond)
				}
			})
			counts := countCodes(samples...)
			t.Logf("SQLSTATEs with steps of %v: %v", step, counts)
			if step == 0 && (len(counts) != 1 || counts[""] == 0) {
				t.Errorf("the control has the SQLSTATEs %v, expected only successes", counts)
			} else if step > 0 && counts[pgerror.RegionUnavailable] == 0 {
				t.Errorf("SQLSTATEs %v, expected 58R01; %s", counts, removalHint)
			}
		})
	}
}
