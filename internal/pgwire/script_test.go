package pgwire_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/pgwire/pgwiretest"
)

// TestScripts replays conversations. The expected output in testdata/scripts/postgres is PostgreSQL's own:
// see TestScriptsMatchPostgreSQL.
//
// Each input line is sent and followed by the responses up to the next ReadyForQuery. A line is a
// simple query, or messages separated by " | " as parseMessage reads them.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		runScript(t, path, pgwiretest.Start(t, pgwiretest.Options{}).Connect(t))
	})
}

func runScript(t *testing.T, path string, connection *pgx.Conn) {
	datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
		var output strings.Builder
		for line := range strings.SplitSeq(data.Input, "\n") {
			fmt.Fprintln(&output, exchangeMessages(t, connection, line))
		}
		return output.String()
	})
}

func exchangeMessages(t *testing.T, connection *pgx.Conn, line string) string {
	t.Helper()
	frontend := connection.PgConn().Frontend()
	for text := range strings.SplitSeq(line, " | ") {
		frontend.Send(parseMessage(text))
	}
	if err := frontend.Flush(); err != nil {
		t.Fatal(err)
	}
	var responses []string
	for {
		message, err := frontend.Receive()
		if err != nil {
			t.Fatalf("%s: %v after %q", line, err, responses)
		} else if ready, ok := message.(*pgproto3.ReadyForQuery); ok {
			return strings.Join(append(responses, "Ready "+string(ready.TxStatus)), " | ")
		}
		responses = append(responses, formatMessage(message))
	}
}

// parseMessage reads a message's type and fields. The name _ is that of an unnamed statement or portal.
func parseMessage(text string) pgproto3.FrontendMessage {
	words := strings.Split(text, " ")
	getName := func(index int) string { return strings.TrimPrefix(words[index], "_") }
	switch words[0] {
	case "Parse":
		return &pgproto3.Parse{Name: getName(1), Query: strings.Join(words[2:], " ")}
	case "Bind":
		bind := &pgproto3.Bind{DestinationPortal: getName(1), PreparedStatement: getName(2)}
		for _, word := range words[3:] {
			bind.Parameters = append(bind.Parameters, []byte(word))
		}
		return bind
	case "Describe":
		return &pgproto3.Describe{ObjectType: words[1][0], Name: getName(2)}
	case "Close":
		return &pgproto3.Close{ObjectType: words[1][0], Name: getName(2)}
	case "Execute":
		maxRows, _ := strconv.Atoi(words[len(words)-1])
		return &pgproto3.Execute{Portal: getName(1), MaxRows: uint32(maxRows)}
	case "Sync":
		return &pgproto3.Sync{}
	case "Flush":
		return &pgproto3.Flush{}
	case "CopyData":
		data, _ := strconv.Unquote(strings.Join(words[1:], " "))
		return &pgproto3.CopyData{Data: []byte(data)}
	case "CopyDone":
		return &pgproto3.CopyDone{}
	case "CopyFail":
		return &pgproto3.CopyFail{Message: "stop"}
	}
	return &pgproto3.Query{String: text}
}

func formatMessage(message pgproto3.BackendMessage) string {
	var fields []string
	switch m := message.(type) {
	case *pgproto3.CommandComplete:
		return string(m.CommandTag)
	case *pgproto3.ErrorResponse:
		text := "ERROR " + m.Code
		if m.Position > 0 && m.Code[:2] == "42" {
			text += fmt.Sprint(" at ", m.Position)
		}
		if location, _, _ := strings.Cut(m.Where, ":"); strings.HasPrefix(location, "COPY") {
			text += " in " + location
		}
		return text
	case *pgproto3.NoticeResponse:
		return m.Severity + " " + m.Code
	case *pgproto3.NotificationResponse:
		return fmt.Sprintf("Notification %s %q", m.Channel, m.Payload)
	case *pgproto3.ParameterStatus:
		return m.Name + "=" + m.Value
	case *pgproto3.ParameterDescription:
		return fmt.Sprint("Parameters", m.ParameterOIDs)
	case *pgproto3.CopyData:
		return strconv.Quote(string(m.Data))
	case *pgproto3.RowDescription:
		for _, field := range m.Fields {
			fields = append(fields, fmt.Sprintf("%s:%d", field.Name, field.DataTypeOID))
		}
		return fmt.Sprint("Columns", fields)
	case *pgproto3.DataRow:
		for _, value := range m.Values {
			if fields = append(fields, strconv.Quote(string(value))); value == nil {
				fields[len(fields)-1] = "NULL"
			}
		}
		return fmt.Sprint(fields)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
}
