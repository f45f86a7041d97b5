package dml_test

import (
	"strings"
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

func TestCopiedChildrenFollowALaterParent(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE replies (id int PRIMARY KEY, p int REFERENCES replies, region text)
		WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'p')`)
	tag, err := servertest.CopyIn(t.Context(), connection.PgConn(), strings.NewReader("2,1,\n3,2,\n1,,eu-west\n"),
		"COPY replies FROM STDIN (FORMAT csv)")
	rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM replies WHERE region = 'eu-west'")
	if err != nil || tag.RowsAffected() != 3 || rowCount != 3 {
		t.Errorf("got %v, %v and %d rows in eu-west; expected 3 rows", tag, err, rowCount)
	}
}

func TestActionReachesAChildOfALargeInsert(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `
		CREATE TABLE p (id int PRIMARY KEY, r text NOT NULL) WITH (locality = 'regional_by_row', region_column = 'r');
		CREATE TABLE c (p int PRIMARY KEY REFERENCES p ON DELETE CASCADE, r text NOT NULL)
			WITH (locality = 'regional_by_row', region_column = 'r', region_from = 'p');
		INSERT INTO p VALUES (0, 'eu-west'); INSERT INTO p SELECT generate_series(1, 20000), 'us-east'`)
	servertest.Execute(t, connection, `WITH gone AS (DELETE FROM p WHERE id = 1 RETURNING id),
		renamed AS (UPDATE p SET id = 1 FROM gone WHERE p.id = 0 RETURNING p.id)
		INSERT INTO c (p) SELECT i FROM renamed, generate_series(1, 20000) i`)
	if rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM c"); rowCount != 19999 {
		t.Errorf("got %d children; expected 19999", rowCount)
	}
}
