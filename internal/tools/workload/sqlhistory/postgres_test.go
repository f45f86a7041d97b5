//go:build external

package sqlhistory

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
)

// The transactions run one at a time, so a violation is a difference between the model and PostgreSQL.
func TestModelGivesTheAnswersOfPostgreSQL(t *testing.T) {
	const historyCount = 500
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: map[string]string{"fsync": "off"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Stop() })
	target, err := client.ProbeTarget(t.Context(), server.URL)
	if err != nil {
		t.Fatal(err)
	}
	w, err := Prepare(t.Context(), target, Config{Seed: 1, Duration: time.Second, Concurrency: 1})
	if err != nil {
		t.Fatal(err)
	}
	for id := range 3*historyCount + historyCount/5 {
		draw := []func(uint64, int, []string) *history{drawHistory, drawPredicateHistory, drawFunctionHistory, drawTriggerHistory}[id/historyCount]
		h, opened := draw(1, id, w.homes), openSession(w.target, "", 0, map[string]string{})
		for _, next := range slices.Concat([]*transaction{h.setup}, h.concurrent, []*transaction{h.final}) {
			for i := range next.steps {
				next.steps[i].thinkTime = 0
			}
			w.runTransaction(t.Context(), opened, next)
		}
		opened.Close()
		w.recordHistory(h)
	}
	w.result.WriteText(t.Output())
	if len(w.result.Violations) > 0 || w.result.OutcomeCounts[string(committed)] < historyCount {
		t.Error("expected no violation, and more commits than histories")
	}
}
