//go:build external

package clients

import (
	"path/filepath"
	"testing"
)

func TestDumpKeepsExtensionsAndOperatorClasses(t *testing.T) {
	source, path := createDatabase(t, clusterURL, "extensions"), filepath.Join(t.TempDir(), "dump.sql")
	source.runPsql("--command", `
		CREATE SCHEMA "My Tools"; CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp" SCHEMA "My Tools";
		CREATE TABLE users (email text, token bytea DEFAULT gen_random_bytes(8), id uuid DEFAULT "My Tools".uuid_nil(),
			hash bytea GENERATED ALWAYS AS (digest(digest(email, 'md5'), 'sha1')) STORED);
		CREATE INDEX ON users (email text_pattern_ops, digest(email, 'md5'));
		CREATE VIEW signatures AS SELECT hmac(a, 'digest(', 'sha256') FROM users digest(a);
		ALTER SCHEMA "My Tools" RENAME TO tools; INSERT INTO users VALUES ('a')`)
	source.runProgram("pg_dump", "--file", path)
	const query = `SELECT *, (SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%email text_pattern_ops%') AS indexes,
		ARRAY(SELECT extname FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1) FROM users, signatures`
	for _, serverURL := range []string{postgresURL, clusterURL} {
		target := createDatabase(t, serverURL, "restored_extensions")
		target.runPsql("--file", path)
		requireEqualOutput(t, source.runPsql("--command", query), target.runPsql("--command", query))
	}
}
