package pgwire_test

import (
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

func TestResetSessionAuthorizationRestoresStoredRole(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	servertest.Execute(t, node.Connect(t), "CREATE ROLE clerk; ALTER ROLE root SET role = clerk")
	connection := node.Connect(t)
	for _, test := range [][2]string{
		{"SET SESSION AUTHORIZATION DEFAULT", "clerk"},
		{"SET SESSION AUTHORIZATION root", "root"},
		{"RESET SESSION AUTHORIZATION", "clerk"},
	} {
		servertest.Execute(t, connection, test[0])
		if actual := servertest.QueryValue[string](t, connection, "SELECT current_user"); actual != test[1] {
			t.Errorf("current_user after %s is %s, expected %s", test[0], actual, test[1])
		}
	}
}
