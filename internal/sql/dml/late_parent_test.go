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
	tag, err := connection.PgConn().CopyFrom(t.Context(), strings.NewReader("2,1,\n3,2,\n1,,eu-west\n"),
		"COPY replies FROM STDIN (FORMAT csv)")
	rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM replies WHERE region = 'eu-west'")
	if err != nil || tag.RowsAffected() != 3 || rowCount != 3 {
		t.Errorf("got %v, %v and %d rows in eu-west; expected 3 rows", tag, err, rowCount)
	}
}
