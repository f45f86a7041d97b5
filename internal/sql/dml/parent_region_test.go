package dml_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
)

func TestChildrenShareTheSearchForParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, maxGetCount = 10000, 20
		store, connection := openDatabase(t, fmt.Sprintf(`
			CREATE TABLE orders (id int PRIMARY KEY, region text) WITH (%[1]s);
			CREATE TABLE notes (id int REFERENCES orders, note text CHECK (note <> 'bad'), region text)
				WITH (%[1]s, region_from = 'id');
			INSERT INTO orders SELECT n, (ARRAY['us-east', 'eu-west'])[1 + n %% 2] FROM generate_series(1, %d) n`,
			"locality = 'regional_by_row', region_column = 'region'", rowCount))
		copyNotes := func(input string) error {
			const statement = "COPY notes (id, note) FROM STDIN"
			_, err := servertest.CopyIn(t.Context(), connection.PgConn(), strings.NewReader(input), statement)
			return err
		}
		var input strings.Builder
		for i := range rowCount {
			fmt.Fprintf(&input, "%d\t%[1]d\n", i+1)
		}
		store.Gets.Store(0)
		_, err := connection.Exec(t.Context(), "INSERT INTO notes SELECT id, id::text FROM orders")
		if err = errors.Join(err, copyNotes(input.String())); err != nil || store.Gets.Load() > maxGetCount {
			t.Errorf("error %v after %d calls of Get, expected at most %d", err, store.Gets.Load(), maxGetCount)
		}
		var matchCount int
		const countMatches = "SELECT count(*) FROM orders NATURAL JOIN notes WHERE note = id::text"
		err = connection.QueryRow(t.Context(), countMatches).Scan(&matchCount)
		if matchCount != 2*rowCount {
			t.Errorf("%d notes match their order, with error %v, expected %d", matchCount, err, 2*rowCount)
		}
		failure, _ := errors.AsType[*pgconn.PgError](copyNotes("1\tgood\n2\tbad\n3\tgood\n"))
		if failure == nil || failure.Where != "COPY notes, line 2" {
			t.Errorf("the invalid row returned %#v, expected an error in line 2", failure)
		}
	})
}

func TestAfterTriggerKeepsTheSharedSearchForParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, maxGetCount = 1000, 20
		store, connection := openDatabase(t, fmt.Sprintf(`
			CREATE TABLE orders (id int PRIMARY KEY, region text) WITH (%[1]s);
			CREATE TABLE notes (id int REFERENCES orders, region text) WITH (%[1]s, region_from = 'id');
			INSERT INTO orders SELECT n, (ARRAY['us-east', 'eu-west'])[1 + n %% 2] FROM generate_series(1, %d) n;
			CREATE TABLE audit (id int, region text);
			CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit SELECT NEW.*; RETURN NULL; END';
			CREATE TRIGGER record AFTER INSERT ON notes FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION record();
			CREATE TRIGGER inactive BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION record();
			ALTER TABLE notes ENABLE REPLICA TRIGGER inactive`, "locality = 'regional_by_row', region_column = 'region'", rowCount))
		var input strings.Builder
		for i := range rowCount {
			fmt.Fprintln(&input, i+1)
		}
		store.Gets.Store(0)
		_, insertError := connection.Exec(t.Context(), "INSERT INTO notes SELECT id FROM orders")
		_, copyError := servertest.CopyIn(t.Context(), connection.PgConn(), strings.NewReader(input.String()), "COPY notes (id) FROM STDIN")
		if err := errors.Join(insertError, copyError); err != nil || store.Gets.Load() > maxGetCount {
			t.Errorf("error %v after %d calls of Get, expected at most %d", err, store.Gets.Load(), maxGetCount)
		}
		var auditCount int
		if err := connection.QueryRow(t.Context(), "SELECT count(*) FROM audit WHERE region = 'eu-west'").Scan(&auditCount); auditCount != 2 {
			t.Errorf("the trigger has recorded %d rows, with error %v, expected 2", auditCount, err)
		}
	})
}
