package pgwire_test

import (
	"testing"
	"time"

	"regionsql/internal/kv/kvtest"
)

// The test uses the real clock, since virtual time does not advance between Bind and Execute.
func TestNowParameterEqualsTransactionTime(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t).PgConn()
	var previous string
	for range 50 {
		result := connection.ExecParams(t.Context(), "SELECT now(), $1::timestamptz, ($2::timestamptz[])[1]",
			[][]byte{[]byte("now"), []byte("{now}")}, nil, nil, nil).Read()
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		row := result.Rows[0]
		if now := string(row[0]); now == previous || now != string(row[1]) || now != string(row[2]) {
			t.Fatalf("now() and the parameters are %s, after %s", row, previous)
		}
		previous = string(row[0])
		time.Sleep(time.Microsecond)
	}
}
