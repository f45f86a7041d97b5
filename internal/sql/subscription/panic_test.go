package subscription_test

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/base/invariant"
	"regionsql/internal/server/servertest"
)

func TestPanicWhileReceivingFailsOnlyItsSubscription(t *testing.T) {
	invariant.AllowPanics(t)
	// The statement does not contain servertest.PanicText, but the publisher's messages do.
	const insert = "INSERT INTO notes VALUES (1, 'injected' || ' bug')"
	for name, run := range map[string]func(*fixture){
		"copy": func(f *fixture) {
			f.execute(f.publisher, insert)
			f.execute(f.subscriber, createSubscription)
		},
		"stream": func(f *fixture) {
			f.execute(f.subscriber, createSubscription)
			f.waitUntilApplied("notes")
			f.execute(f.publisher, insert)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, servertest.Options{Regions: oneRegion.Regions, Configure: servertest.InjectReadPanics})
				f.executeOnBoth("CREATE TABLE notes (id int PRIMARY KEY, body text)")
				run(f)
				f.waitForFailure("internal error: " + servertest.PanicText)
				f.checkRows("notes", "")
			})
		})
	}
}
