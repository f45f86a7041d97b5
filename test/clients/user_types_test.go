//go:build external

package clients

import (
	"path/filepath"
	"testing"
)

func TestDumpAndBinaryCopyKeepUserTypes(t *testing.T) {
	source, directory := createDatabase(t, clusterURL, "user_types"), t.TempDir()
	dumpPath, rowsPath := filepath.Join(directory, "dump.sql"), filepath.Join(directory, "rows")
	source.runPsql("--command", `
		CREATE DOMAIN amount AS int DEFAULT 1 CHECK (VALUE > 0); CREATE TYPE price AS (net amount, flags bit(2));
		CREATE EXTENSION unaccent; CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
		ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR word WITH unaccent, simple;
		CREATE TABLE makers (id int, name text); CREATE INDEX ON makers USING gin (to_tsvector('words', name));
		CREATE EXTENSION hstore;
		CREATE TABLE items (id amount PRIMARY KEY, prices price[], maker makers, mask varbit, path jsonpath, body jsonb,
			address inet, network cidr, properties hstore, history hstore[] DEFAULT '{a=>1}');
		CREATE INDEX ON items USING gin (properties);
		CREATE INDEX ON items USING gin (body jsonb_path_ops, prices); ALTER TABLE items ENABLE ROW LEVEL SECURITY;
		INSERT INTO items VALUES (DEFAULT, '{"(5,01)"}', (1, 'a "b"'), '101', '$.a', '{"a": 1}', '::1.2.3.4/64', '10/8', 'a=>NULL, "b c"=>d')`)
	// A binary array has the OID of its element type, which differs between servers for hstore.
	const copiedColumns = "id, prices, maker, mask, path, body, address, network, properties"
	source.runProgram("pg_dump", "--file", dumpPath)
	source.runPsql("--command", `\copy items (`+copiedColumns+`) TO '`+rowsPath+`' (FORMAT binary)`)
	const query = `SELECT items.*, relrowsecurity, pg_get_indexdef('items_body_prices_idx'::regclass),
		to_tsvector('words', 'Cafés tables'), pg_get_indexdef('makers_to_tsvector_idx'::regclass),
		(SELECT count(*) FROM pg_constraint WHERE conname = 'amount_check') FROM items, pg_class WHERE relname = 'items'`
	for _, serverURL := range []string{postgresURL, clusterURL} {
		target := createDatabase(t, serverURL, "restored_user_types")
		target.runPsql("--file", dumpPath)
		requireEqualOutput(t, source.runPsql("--command", query), target.runPsql("--command", query))
		target.runPsql("--command", "DELETE FROM items", "--command", `\copy items (`+copiedColumns+`) FROM '`+rowsPath+`' (FORMAT binary)`)
		requireEqualOutput(t, source.runPsql("--command", query), target.runPsql("--command", query))
	}
}
