package pgwire_test

import (
	"bytes"
	"fmt"
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// boundaryValuesByType holds array literals.
var boundaryValuesByType = map[string]string{
	"text": "{\uFEFFa,\"\",\"NULL\",\"\\\\N\",\"\\\\.\",\"a\r\n\\\\.\n\",\" \t,\\\"\"}", "char(3)": `{"",a}`, "name": `{""," a"}`,
	`"char"`: `{"",a,"\\","\\377"}`, "bytea": `{"","\\xefbbbf00"}`, "bool": "{t,f}", "int2": "{-32768}", "int8": "{-9223372036854775808}",
	"float4": "{-0,NaN,-Infinity,1e-45,3.4028235e38}", "float8": "{-0,NaN,Infinity,5e-324,0.30000000000000004}",
	"numeric": "{NaN,-Infinity,0.000,1.10,1e-1000,1e1000}", "numeric(10,2)": "{NaN,-0.01}", "numeric(2,-3)": "{99000}",
	"date": "{-infinity,4713-01-01 BC,5874897-12-31}", "time": "{24:00,00:00:00.000001}",
	"timestamp":   "{infinity,0001-01-01 BC,294276-12-31 23:59:59.999999}",
	"timestamptz": "{1800-01-01Z,2024-10-27 00:30Z,2024-10-27 01:30Z,294276-12-31 23:59Z,4714-11-24 00:00Z BC}",
	"interval":    "{-1 mon 2 days -3 s,-178000000 years,2562047788 hours,-0.000001 s}", "uuid": "{00000000-0000-0000-0000-000000000000}",
	"json": `{"null"," {\"a\": 1,\"a\": -0}","\"\\u0000\""}`, "jsonb": `{"null","[]",1.0,"\"\\\\\""}`, "mood": "{\uFEFF,\"\"}",
	"oid": "{0,4294967295}", "regclass": "{0,1,pg_class}", "regtype": "{0,1,mood,bpchar}", "regproc": "{0,now}",
}

func TestCopyOutputLoadsBackUnchanged(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, "CREATE TYPE mood AS ENUM ('\uFEFF', ''); SET TimeZone = 'Europe/Berlin'; SET DateStyle = 'DMY'")
	const contentQuery = "SELECT array_agg(t::text ORDER BY t::text)::text FROM t"
	for typeName, values := range boundaryValuesByType {
		servertest.Execute(t, connection, fmt.Sprintf(`DROP TABLE IF EXISTS t; CREATE TABLE t (value %[1]s, list %[1]s[]);
			INSERT INTO t SELECT unnest(list), list FROM (SELECT '%[2]s'::%[1]s[]) source (list);
			INSERT INTO t VALUES (NULL, '[0:0][-1:-1]={{NULL}}'), (NULL, '{}'), (NULL, NULL)`, typeName, values))
		expected := servertest.QueryValue[string](t, connection, contentQuery)
		for _, options := range []string{"text", "text, NULL 'NULL', HEADER", "csv", `csv, ESCAPE '\', HEADER`, "binary"} {
			var data bytes.Buffer
			_, err := connection.PgConn().CopyTo(t.Context(), &data, "COPY t TO STDOUT (FORMAT "+options+")")
			servertest.Execute(t, connection, "DELETE FROM t")
			if err == nil {
				_, err = servertest.CopyIn(t.Context(), connection.PgConn(), &data, "COPY t FROM STDIN (FORMAT "+options+")")
			}
			if err != nil {
				t.Errorf("%s, %s: %v", typeName, options, err)
				break
			} else if actual := servertest.QueryValue[string](t, connection, contentQuery); actual != expected {
				t.Errorf("%s, %s: loaded %s, expected %s", typeName, options, actual, expected)
			}
		}
	}
}
