package sql_test

import (
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

func TestParameterOfADomainGetsItsModifier(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE DOMAIN code AS varchar(2); CREATE DOMAIN price AS numeric(5, 2);
		CREATE DOMAIN minutes AS interval minute; CREATE TABLE items (code code, price price, minutes minutes)`)
	for _, test := range []struct{ domain, input, expected string }{
		{"code", "USA", "22001"}, {"price", "100000", "22003"}, {"price", "1.555", "1.56"}, {"minutes", "5", "00:05:00"},
	} {
		oid := servertest.QueryValue[uint32](t, connection, "SELECT '"+test.domain+"'::regtype::oid")
		for value, declaredOIDs := range map[string][]uint32{"$1": {oid}, "($1)": nil, "$1::" + test.domain: nil} {
			statement := "INSERT INTO items (" + test.domain + ") VALUES (" + value + ") RETURNING " + test.domain
			result := connection.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte(test.input)}, declaredOIDs, nil, nil).Read()
			actual := servertest.GetSQLState(result.Err)
			if result.Err == nil {
				actual = string(result.Rows[0][0])
			}
			if actual != test.expected {
				t.Errorf("%s with %s: got %s, expected %s", statement, test.input, actual, test.expected)
			}
		}
	}
}
