package pgwire_test

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const applicationSchema = `
	CREATE TABLE customers (id int PRIMARY KEY, email varchar(80) NOT NULL UNIQUE, name text NOT NULL);
	CREATE TABLE articles (code text PRIMARY KEY, title text NOT NULL, price numeric(10,2) NOT NULL);
	CREATE TABLE invoices (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers, status text NOT NULL,
		issued_at timestamptz NOT NULL DEFAULT now());
	CREATE TABLE items (invoice int REFERENCES invoices, code text REFERENCES articles, quantity int NOT NULL,
		PRIMARY KEY (invoice, code));
	CREATE TABLE tickets (id int PRIMARY KEY, customer int, status text);
	CREATE INDEX ON invoices (customer);
	CREATE INDEX ON tickets (customer) WHERE status = 'open';
	INSERT INTO customers SELECT n, 'user' || n, 'Customer ' || n FROM generate_series(0, 9999) n;
	INSERT INTO articles SELECT 'a' || n, 'Article ' || n, n / 7.0 FROM generate_series(0, 10999) n;
	INSERT INTO invoices SELECT n, n / 3, 'paid' FROM generate_series(0, 29999) n;
	INSERT INTO tickets SELECT n, n, 'open' FROM generate_series(0, 9999) n;
	INSERT INTO items SELECT n, 'a' || n / 3 + k, k FROM generate_series(0, 29999) n, generate_series(1, 3) k`

// applicationStatements have one parameter, an integer below 10,000.
var applicationStatements = [][2]string{
	{"unique", "SELECT id, name FROM customers WHERE email = 'user' || $1::int"},
	{"sorted", "SELECT * FROM invoices WHERE customer = $1 ORDER BY issued_at DESC LIMIT 2"},
	{"grouped", "SELECT status, count(*), max(issued_at) FROM invoices WHERE customer = $1 GROUP BY status"},
	{"correlated", "SELECT id, (SELECT sum(quantity) FROM items WHERE invoice = id) FROM invoices WHERE customer = $1"},
	{"counted", "SELECT name, (SELECT count(*) FROM invoices WHERE customer = c.id) FROM customers c WHERE id = $1"},
	{"joined", `SELECT v.id, sum(i.quantity * a.price) FROM invoices v JOIN items i ON i.invoice = v.id
		JOIN articles a USING (code) WHERE v.customer = $1 GROUP BY v.id ORDER BY 2`},
	{"exists", "SELECT EXISTS (SELECT FROM invoices WHERE customer = $1)"},
	{"array", "SELECT name FROM customers WHERE id = ANY (ARRAY[$1::int, 1, 2])"},
	{"unnest", "SELECT name FROM unnest(ARRAY[$1::int, 1, 2]) n JOIN customers ON id = n"},
	{"partial", "SELECT id FROM tickets WHERE customer = $1 AND status = 'open'"},
	{"returning", "UPDATE invoices SET status = 'sent' WHERE id = $1 RETURNING *"},
	{"case", "UPDATE invoices SET status = CASE id WHEN $1 THEN 'sent' ELSE 'void' END WHERE id IN ($1, 1)"},
	{"upsert", "INSERT INTO customers VALUES ($1, 'new', 'New') ON CONFLICT (id) DO UPDATE SET name = excluded.name"},
	{"copied", "INSERT INTO items SELECT $1, code, quantity FROM items WHERE invoice = 29999"},
}

// BenchmarkApplicationStatements measures common statements in each protocol. Writes are rolled back.
func BenchmarkApplicationStatements(b *testing.B) {
	cluster := servertest.Start(b, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
	connection := cluster.Connect(1)
	for statement := range strings.SplitSeq(applicationSchema, ";") {
		servertest.Execute(b, connection, statement)
	}
	socket, response := connection.PgConn().Conn(), make([]byte, 4096)
	for _, statement := range applicationStatements {
		name, sql := statement[0], statement[1]
		_, err := connection.Prepare(b.Context(), name, sql)
		testutil.RequireNoError(b, err)
		for _, protocol := range []string{"prepared", "unnamed", "inlined"} {
			b.Run(name+"/"+protocol, func(b *testing.B) {
				requests := make([][]byte, 10_000)
				for i := range requests {
					requests[i] = encodeExecution(protocol, name, sql, strconv.Itoa(i))
				}
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					_, err := socket.Write(requests[i%len(requests)])
					for length := 0; err == nil && !bytes.HasSuffix(response[:length], []byte("Z\x00\x00\x00\x05I")); {
						length, err = socket.Read(response)
						if bytes.Contains(response[:length], []byte("ERROR")) {
							b.Fatalf("received %q", response[:length])
						}
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func encodeExecution(protocol, name, sql, argument string) (encoded []byte) {
	bind := &pgproto3.Bind{Parameters: [][]byte{[]byte(argument)}}
	messages := []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: sql}, bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{},
	}
	switch protocol {
	case "prepared":
		bind.PreparedStatement, messages = name, messages[1:]
	case "inlined":
		messages = []pgproto3.FrontendMessage{&pgproto3.Query{String: strings.ReplaceAll(sql, "$1", argument)}}
	}
	for _, message := range messages {
		encoded, _ = message.Encode(encoded) // Only a message of a gigabyte fails.
	}
	if strings.HasPrefix(sql, "SELECT") {
		return encoded
	}
	return bytes.Join([][]byte{encodeMessages("BEGIN"), encoded, encodeMessages("ROLLBACK")}, nil)
}
