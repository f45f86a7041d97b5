package pgwire_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestCursorKeepsItsSnapshotAfterASettingChanges(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE tenants (id int PRIMARY KEY, name text);
			INSERT INTO tenants VALUES (1, 'first'), (2, 'second')`)
		servertest.Execute(t, reader, `BEGIN; SET app.tenant = 1;
			DECLARE c CURSOR FOR SELECT name FROM tenants WHERE id = current_setting('app.tenant')::int`)
		time.Sleep(time.Second)
		servertest.Execute(t, writer, "UPDATE tenants SET name = 'later' WHERE id = 2")
		servertest.Execute(t, reader, "SET app.tenant = 2")
		if name := servertest.QueryValue[string](t, reader, "FETCH c"); name != "second" {
			t.Errorf("FETCH returned %q, expected second", name)
		}
	})
}

func TestCursorRepeatsNoRowIfItsSecondExecutionDiffers(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, _ *pgx.Conn) {
		servertest.Execute(t, reader, `BEGIN; PREPARE b AS SELECT; PREPARE c AS SELECT; DECLARE names CURSOR FOR
			(SELECT name FROM pg_prepared_statements WHERE length(name) = 1 ORDER BY 1) UNION ALL SELECT now()::text;
			MOVE 1 names; PREPARE a AS SELECT; SET TimeZone = 'Asia/Tokyo'`)
		if name := servertest.QueryValue[string](t, reader, "FETCH names"); name != "c" {
			t.Errorf("FETCH returned %q, expected c", name)
		}
	})
}
