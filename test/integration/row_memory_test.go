package integration

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// exchangeMessages sends messages and a Sync, and returns the first column of the rows in the response.
func exchangeMessages(t *testing.T, frontend *pgproto3.Frontend, messages ...pgproto3.FrontendMessage) []string {
	for _, message := range append(messages, &pgproto3.Sync{}) {
		frontend.Send(message)
	}
	testutil.RequireNoError(t, frontend.Flush())
	var values []string
	for {
		message, err := frontend.Receive()
		testutil.RequireNoError(t, err)
		switch message := message.(type) {
		case *pgproto3.DataRow:
			values = append(values, string(message.Values[0]))
		case *pgproto3.ReadyForQuery:
			return values
		}
	}
}

func TestValuesSurviveTheRecyclingOfRows(t *testing.T) {
	testutil.UseOneProcessor(t) // The memory of rows is pooled.
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE words (id int PRIMARY KEY, word text);
			INSERT INTO words VALUES (1, 'aaaa'), (2, 'bbbb'), (3, 'cccc'), (4, 'dddd')`)
		overwriteRows := func() {
			for range 3 {
				servertest.Execute(t, connection, "SELECT word FROM words WHERE id >= 3")
			}
		}

		servertest.Execute(t, connection, "SELECT set_config('test.word', word, false) FROM words WHERE id <= 1")
		overwriteRows()
		if word := servertest.QueryValue[string](t, connection, "SHOW test.word"); word != "aaaa" {
			t.Errorf("the setting changed to %q", word)
		}

		servertest.Execute(t, connection, "BEGIN")
		frontend := connection.PgConn().Frontend()
		words := exchangeMessages(t, frontend, &pgproto3.Parse{Query: "SELECT word FROM words WHERE id <= 2"},
			&pgproto3.Bind{DestinationPortal: "suspended"}, &pgproto3.Execute{Portal: "suspended", MaxRows: 1})
		overwriteRows()
		words = append(words, exchangeMessages(t, frontend, &pgproto3.Execute{Portal: "suspended"})...)
		if !slices.Equal(words, []string{"aaaa", "bbbb"}) {
			t.Errorf("the suspended portal returned %q", words)
		}

		// A plain read of a row that the transaction has locked is answered from its copy.
		servertest.Execute(t, connection, "SELECT FROM words WHERE id = 1 FOR UPDATE")
		overwriteRows()
		if word := servertest.QueryValue[string](t, connection, "SELECT word FROM words WHERE id = 1"); word != "aaaa" {
			t.Errorf("the locked row changed to %q", word)
		}
	})
}
