//go:build amd64 || arm64

package eventloop

import (
	"slices"
	"testing"
)

func TestExpeditedTaskOvertakesTheBacklogWithinATurn(t *testing.T) {
	for isExpedited, expected := range map[bool][]string{
		true:  {"first", "woken", "second"},
		false: {"first", "second", "woken"},
	} {
		w := newManualWorker(t)
		signal := NewSignal()
		signal.priority = Low
		var events []string
		w.loop.enqueueTask(newTask(w.loop, func() {
			SetExpedited(isExpedited)
			signal.Wait(NoTimeout)
			events = append(events, "woken")
		}), Low)
		w.runTurnWithoutTimeLimit()

		w.loop.enqueueTask(newTask(w.loop, func() {
			events = append(events, "first")
			signal.Notify()
		}), Low)
		w.loop.enqueueTask(newTask(w.loop, func() { events = append(events, "second") }), Low)
		w.runTurnWithoutTimeLimit()
		w.runTurnWithoutTimeLimit()
		if !slices.Equal(events, expected) {
			t.Errorf("with isExpedited = %t the order is %v, expected %v", isExpedited, events, expected)
		}
	}
}
