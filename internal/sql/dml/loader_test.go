package dml_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestCopyIntoPartitionsNamesTheLineOfTheFirstDuplicate(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	_, err := connection.Exec(t.Context(), `CREATE TABLE orders (id int, parity int, PRIMARY KEY (id, parity)) PARTITION BY LIST (parity);
		CREATE TABLE even_orders PARTITION OF orders FOR VALUES IN (0); CREATE TABLE odd_orders PARTITION OF orders FOR VALUES IN (1)`)
	testutil.RequireNoError(t, err)
	for _, c := range []struct{ lineCount, duplicateLine int }{{20, 5}, {20, 6}, {20000, 5}, {20000, 9000}, {20000, 19999}} {
		_, err := connection.Exec(t.Context(), fmt.Sprintf(
			"TRUNCATE orders; INSERT INTO orders SELECT id, id %% 2 FROM generate_series(%d, %[1]d + 1) id", c.duplicateLine))
		testutil.RequireNoError(t, err)
		var input strings.Builder
		for line := 1; line <= c.lineCount; line++ {
			fmt.Fprintf(&input, "%d\t%d\n", line, line%2)
		}
		_, err = servertest.CopyIn(t.Context(), connection.PgConn(), strings.NewReader(input.String()), "COPY orders FROM STDIN")
		if failure, _ := errors.AsType[*pgconn.PgError](err); failure == nil || failure.Where != fmt.Sprint("COPY orders, line ", c.duplicateLine) {
			t.Errorf("%+v: got %+v", c, failure)
		}
	}
}
