package pgwire_test

import (
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

func TestStoredTimeZoneMayBeAnInterval(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	servertest.Execute(t, node.Connect(t), "ALTER ROLE root SET TIME ZONE INTERVAL '-8' HOUR")
	expectInteger(t, node.Connect(t), "SELECT extract(timezone_hour FROM now())::int", -8)
}
