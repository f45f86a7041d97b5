package servertest

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// delayedEOF ends an input after the server has answered the COPY statement.
type delayedEOF struct{}

func (delayedEOF) Read([]byte) (int, error) {
	time.Sleep(time.Second)
	return 0, io.EOF
}

func TestCopyInLetsVirtualTimeAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := Start(t, Options{NodesPerRegion: 1}).Connect(1)
		Execute(t, connection, "CREATE TABLE payments (id int PRIMARY KEY) WITH (durability = 'region')")
		for _, expected := range []struct{ tag, code string }{{"COPY 2", ""}, {"", "23505"}} {
			input := io.MultiReader(strings.NewReader("1\n2\n"), delayedEOF{})
			tag, err := CopyIn(t.Context(), connection.PgConn(), input, "COPY payments FROM STDIN")
			if tag.String() != expected.tag || GetSQLState(err) != expected.code {
				t.Errorf("COPY returned %q and the error %v, expected %+v", tag, err, expected)
			}
		}
	})
}
