package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql/types"
)

// JDBC sends the result of {? = call upper(?)} as a further argument of type void.
func TestFunctionCallIgnoresVoidParameters(t *testing.T) {
	result := startNode(t, kvtest.NewStore()).Connect(t).PgConn().ExecParams(t.Context(),
		"select * from upper($1,$2) as result", [][]byte{nil, []byte("a")},
		[]uint32{uint32(types.VoidOID), uint32(types.Text.OID)}, nil, nil).Read()
	if result.Err != nil || string(result.Rows[0][0]) != "A" {
		t.Errorf("got %s, %v, expected A", result.Rows, result.Err)
	}
}

func TestVoidParameterDoesNotShiftNamedArguments(t *testing.T) {
	conn := startNode(t, kvtest.NewStore()).Connect(t).PgConn()
	execute := func(query string) *pgconn.Result {
		return conn.ExecParams(t.Context(), query, [][]byte{nil}, []uint32{uint32(types.VoidOID)}, nil, nil).Read()
	}
	if result := execute("SELECT make_interval($1, days => 2)"); result.Err != nil || string(result.Rows[0][0]) != "2 days" {
		t.Errorf("got %s, %v, expected 2 days", result.Rows, result.Err)
	}
	if result := execute("SELECT make_interval(days => $1, hours => 2)"); result.Err == nil || !strings.Contains(result.Err.Error(), "42883") {
		t.Errorf("got %s, %v, expected 42883", result.Rows, result.Err)
	}
}
