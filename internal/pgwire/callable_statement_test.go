package pgwire_test

import (
	"testing"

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
