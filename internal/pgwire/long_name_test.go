package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestLoginTruncatesLongNames(t *testing.T) {
	root, name := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t), strings.Repeat("n", 64)
	servertest.Execute(t, root, "CREATE DATABASE "+name)
	servertest.Execute(t, root, "CREATE ROLE "+name+" LOGIN PASSWORD 'secret'")
	config := root.Config()
	config.Database, config.User, config.Password = name, name, "secret"
	connection, err := pgx.ConnectConfig(t.Context(), config)
	testutil.RequireNoError(t, err)
	defer connection.Close(t.Context())
	actual := servertest.QueryValue[string](t, connection, "SELECT current_user || ' ' || current_database()")
	if expected := name[:63] + " " + name[:63]; actual != expected {
		t.Errorf("the user and the database are %q, expected %q", actual, expected)
	}
}
