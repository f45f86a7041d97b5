package pgcatalog_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/sql"
)

const sampleSchema = `CREATE SCHEMA "Sales"; CREATE ROLE clerk PASSWORD 'secret';
	CREATE TABLE parents (id serial PRIMARY KEY, name varchar(9) DEFAULT 'it''s', code int UNIQUE) WITH (locality = 'global', fillfactor = 90);
	CREATE TABLE "Sales"."order" (dropped int, parent int REFERENCES parents ON DELETE CASCADE, total numeric(6,2) CHECK (total > 0));
	ALTER TABLE "Sales"."order" DROP COLUMN dropped;
	CREATE INDEX by_name ON parents (lower(name), (code + 1) DESC) INCLUDE (id) WHERE code > 0;
	CREATE VIEW names AS SELECT name FROM parents;
	COMMENT ON COLUMN parents.name IS 'Full name'; GRANT SELECT ON parents TO clerk;
	ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk; ALTER ROLE clerk SET timezone = 'UTC'`

func connectToSample(t *testing.T) *pgx.Conn {
	connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: kvtest.NewStore()}}).Connect(t)
	if _, err := connection.Exec(t.Context(), sampleSchema); err != nil {
		t.Fatal(err)
	}
	return connection
}

// runQuery returns the fields of the last statement's rows, joined by "|", or the SQLSTATE.
func runQuery(t *testing.T, connection *pgx.Conn, query string) string {
	results, err := connection.PgConn().Exec(t.Context(), query).ReadAll()
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "error " + failure.Code
	} else if err != nil {
		t.Fatal(err)
	}
	var fields []string
	for _, row := range results[len(results)-1].Rows {
		for _, field := range row {
			fields = append(fields, string(field))
		}
	}
	return strings.Join(fields, "|")
}

func TestEveryVirtualRelationIsReadable(t *testing.T) {
	connection := connectToSample(t)
	for name := range strings.SplitSeq(runQuery(t, connection, "SELECT oid::regclass FROM pg_class WHERE oid < 16384"), "|") {
		hasVerifiers := name == "pg_authid" || name == "pg_shadow"
		for _, role := range []string{"root", "clerk"} {
			content := runQuery(t, connection, "SET LOCAL ROLE "+role+"; SELECT * FROM "+name)
			isCorrect := !strings.HasPrefix(content, "error ") &&
				strings.Contains(content, "SCRAM-SHA-256$") == hasVerifiers
			if hasVerifiers && role == "clerk" {
				isCorrect = content == "error 42501"
			}
			if !isCorrect {
				t.Errorf("%s failed or mishandled password verifiers for %s: %.200s", name, role, content)
			}
		}
	}
}

func TestCatalogDescribesSchema(t *testing.T) {
	const options = "SELECT reloptions FROM pg_class WHERE relname = 'parents'"
	connection := connectToSample(t)
	for _, test := range [][2]string{
		{"SELECT column_default FROM information_schema.columns WHERE table_name = 'parents'", "nextval('parents_id_seq'::regclass)|'it''s'::character varying|"},
		{"SET LOCAL search_path = ''; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adnum = 1", "nextval('public.parents_id_seq'::regclass)"},
		{`SELECT attnum, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '"Sales".ORDER'::regclass AND NOT attisdropped`, "2|integer|3|numeric(6,2)"},
		{`SELECT conrelid::regclass, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype IN ('c', 'f') ORDER BY contype`,
			`"Sales"."order"|CHECK ((total > 0))|"Sales"."order"|FOREIGN KEY (parent) REFERENCES parents(id) ON DELETE CASCADE`},
		{"SELECT indexdef FROM pg_indexes WHERE indexname = 'by_name'",
			"CREATE INDEX by_name ON public.parents USING btree (lower(name), ((code + 1)) DESC) INCLUDE (id) WHERE (code > 0)"},
		{"SELECT count(*) FROM pg_indexes WHERE tablename = 'order'", "0"},
		{"SELECT col_description('parents'::regclass, 2), pg_get_serial_sequence('parents', 'id')", "Full name|public.parents_id_seq"},
		{"SELECT relacl FROM pg_class WHERE relname = 'parents'", "{root=arwdDxt/root,clerk=r/root}"},
		{"SELECT has_table_privilege('clerk', 'parents', p) FROM unnest('{select,insert}'::text[]) p", "t|f"},
		{"SET LOCAL ROLE clerk; SELECT table_name FROM information_schema.tables", "parents"},
		{options, "{locality=global,fillfactor=90}"},
		{"SET LOCAL application_name = pg_dump; " + options, "{fillfactor=90}"},
		{"SET LOCAL application_name = pg_dump; SELECT attname, unnest(attoptions) FROM pg_attribute",
			"id|n_distinct=0 /*+ table_parameters(locality=global) */"},
		{"SET LOCAL application_name = pg_dump; SET LOCAL regionsql.dump_locality = off; " +
			"SELECT count(attoptions) FROM pg_attribute", "0"},
		{`CREATE TABLE carts ("*/" text DEFAULT 'a' /*+ gateway_region() */::text);
			ALTER TABLE carts ALTER "*/"
				SET (n_distinct=0 /*+ table_parameters(locality=regional_by_row, region_column=%2A%2F) */);
			SELECT reloptions, adbin FROM pg_class c JOIN pg_attrdef ON adrelid = c.oid WHERE relname = 'carts'`,
			"{locality=regional_by_row,region_column=*/}|gateway_region()"},
		{"SELECT 'missing'::regclass", "error 42P01"},
		{"SELECT 'a..b'::regclass", "error 42602"},
		{"SELECT 'int; SELECT 1'::regtype", "error 42601"},
		{"SELECT 'timestamp(3) with time zone'::regtype, to_regclass('missing')", "timestamp with time zone|"},
		{"SELECT " + strings.Repeat("ROW(", 60) + `'"'` + strings.Repeat(")", 60), "error 54000"},
		{"SELECT array_fill(repeat('x', 1000000), '{1000000}')", "error 54000"},
		{"SELECT 'pg_class'::regclass::oid", "1259"},
	} {
		if actual := runQuery(t, connection, test[0]); actual != test[1] {
			t.Errorf("%s\nreturned %s\nexpected %s", test[0], actual, test[1])
		}
	}
}
