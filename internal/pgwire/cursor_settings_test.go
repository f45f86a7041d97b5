package pgwire_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestCursorFollowsTheSettingsOfEachFetch(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE events (id int PRIMARY KEY, at timestamptz);
			INSERT INTO events SELECT n, '2024-01-01 20:00+00' FROM generate_series(1, 3) n`)
		servertest.Execute(t, reader, `BEGIN; SET TimeZone = 'UTC';
			DECLARE c CURSOR FOR SELECT at::date::text AS day FROM events`)
		// The cursor has read no row, but must see neither write.
		servertest.Execute(t, writer, "UPDATE events SET at = '2030-01-01' WHERE id = 1")
		servertest.Execute(t, reader, "UPDATE events SET at = '2030-01-01' WHERE id = 2")
		for _, test := range []struct{ zone, day string }{
			{"Asia/Tokyo", "2024-01-02"}, {"UTC", "2024-01-01"}, {"Asia/Tokyo", "2024-01-02"},
		} {
			servertest.Execute(t, reader, "SET TimeZone = '"+test.zone+"'")
			expected := `Columns[day:25] | ["` + test.day + `"] | FETCH 1 | Ready T`
			if actual := exchangeMessages(t, reader, "FETCH c"); actual != expected {
				t.Errorf("in %s: got %s, expected %s", test.zone, actual, expected)
			}
		}
	})
}
