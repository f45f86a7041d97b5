package sql

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv/kvtest"
)

// exhaustAdmissions begins an overload whose passes take a minute, and uses up the first quota.
func exhaustAdmissions(t *testing.T, controller *admission.Controller) {
	go controller.Run(t.Context(), admission.Resource{MeasureQueueDelay: func() time.Duration {
		_ = ctxtime.Sleep(t.Context(), time.Minute)
		return time.Minute
	}})
	time.Sleep(3*time.Minute + time.Second)
	cancelled, cancel := context.WithCancel(t.Context())
	for cancel(); controller.Wait(cancelled, &admission.Ticket{Class: admission.Read}) == nil; {
	}
}

func TestOnlyTheFirstQueryWaitsForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := NewEngine(Config{Store: kvtest.NewStore()})
		defer engine.Close()
		exhaustAdmissions(t, engine.admission.Local)
		s := engine.newSession(nil)
		s.activity.cancel(errCancelled)
		for i, text := range []string{"BEGIN", "SELECT 1", "SELECT 1", "COMMIT"} {
			found, err := engine.findStatement(text)
			if err == nil {
				err = s.admitTransaction(&step{prepared: &prepared{statement: found}})
			}
			if (err == errCancelled) != (i == 1) {
				t.Errorf("statement %d: got %v", i, err)
			}
		}
	})
}

func TestExecuteWaitsForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := NewEngine(Config{Store: kvtest.NewStore()})
		defer engine.Close()
		exhaustAdmissions(t, engine.admission.Local)
		s := engine.newSession(nil)
		s.activity.cancel(errCancelled)
		query, _ := engine.findStatement("SELECT 1")
		execute, _ := engine.findStatement("EXECUTE query")
		s.statements = map[string]*prepared{"query": {statement: query, isDescribed: true}}
		if err := s.admitTransaction(&step{prepared: &prepared{statement: execute}}); err != errCancelled {
			t.Errorf("got %v, expected the cancellation of the wait", err)
		}
	})
}
