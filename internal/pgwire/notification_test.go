package pgwire_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

func TestListenerThatLagsIsDisconnected(t *testing.T) {
	server := pgwiretest.Start(t, pgwiretest.Options{})
	sender, lagging, quiet := server.Connect(t), server.Connect(t), server.Connect(t)
	servertest.Execute(t, quiet, "LISTEN other")
	servertest.Execute(t, lagging, "LISTEN jobs")
	servertest.Execute(t, lagging, "BEGIN")
	const notifyAll = "SELECT count(pg_notify('jobs', lpad(n::text, 7000))) FROM generate_series(1, $1::int) n"
	if _, err := sender.Exec(t.Context(), notifyAll, 3000); servertest.GetSQLState(err) != pgerrcode.ProgramLimitExceeded {
		t.Fatalf("21 MB of notifications in one transaction returned %v, expected 54000", err)
	}
	for range 4 {
		servertest.Execute(t, sender, notifyAll, 2000)
	}
	if usage := servertest.QueryValue[float64](t, sender, "SELECT pg_notification_queue_usage()"); usage < 0.8 || usage > 1 {
		t.Errorf("56 MB of unread notifications fill %g of the queue", usage)
	}
	servertest.Execute(t, sender, notifyAll, 2000)
	if usage := servertest.QueryValue[float64](t, sender, "SELECT pg_notification_queue_usage()"); usage != 0 {
		t.Errorf("the failed listener keeps %g of the queue", usage)
	}
	servertest.Execute(t, lagging, "COMMIT")
	if _, err := lagging.WaitForNotification(t.Context()); servertest.GetSQLState(err) != pgerrcode.ProgramLimitExceeded {
		t.Errorf("the lagging listener got %v, expected 54000", err)
	}
	servertest.Execute(t, sender, "NOTIFY other")
	if notification, err := quiet.WaitForNotification(t.Context()); err != nil || notification.PID != sender.PgConn().PID() {
		t.Errorf("the other listener got %v, %v", notification, err)
	}
	if channel := servertest.QueryValue[string](t, quiet, "SELECT pg_listening_channels()"); channel != "other" {
		t.Errorf("the other listener has the channel %q", channel)
	}
}
