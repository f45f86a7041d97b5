//go:build amd64 || arm64

package eventloop

import "testing"

func TestUrgentTaskPrecedesStartedTasks(t *testing.T) {
	w := newManualWorker(t)
	s := &Scheduler{loops: []*loop{w.loop}}
	for _, kind := range []string{"new", "reused"} {
		const startedCount = 3 * startsPerPass
		runCount, countBeforeUrgent := 0, -1
		for range startedCount {
			s.StartTask(func() { runCount++ })
		}
		w.runTurnWithoutTimeLimit()
		s.StartUrgentTask(func() { countBeforeUrgent = runCount })
		for runCount < startedCount {
			w.runTurnWithoutTimeLimit()
		}
		if countBeforeUrgent != 0 {
			t.Errorf("%d tasks ran before a %s urgent one, expected 0", countBeforeUrgent, kind)
		}
	}
}
