//go:build external

package clients

import (
	"path/filepath"
	"testing"
)

// gatewayRegionSchema calls gateway_region() in each kind of stored expression.
const gatewayRegionSchema = `
	CREATE DOMAIN region_name AS text DEFAULT gateway_region() CHECK (VALUE <> gateway_region() || 'x');
	CREATE TABLE stock (region text DEFAULT gateway_region() CHECK (region <> gateway_region() || 'x'), n int);
	CREATE VIEW local_stock AS SELECT * FROM stock WHERE region = gateway_region();
	CREATE FUNCTION returned() RETURNS text RETURN gateway_region();
	CREATE FUNCTION with_default(region text DEFAULT gateway_region()) RETURNS text RETURN region;
	CREATE FUNCTION quoted() RETURNS text LANGUAGE sql AS 'SELECT gateway_region() -- gateway_region()';
	CREATE FUNCTION procedural() RETURNS text LANGUAGE plpgsql AS $$
		DECLARE region text := gateway_region(); BEGIN RETURN CASE WHEN region = gateway_region() THEN region END; END $$;
	CREATE PROCEDURE reserve() BEGIN ATOMIC UPDATE stock SET n = n - 1 WHERE region = gateway_region(); END;
	CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE TRIGGER local BEFORE UPDATE ON stock FOR EACH ROW WHEN (NEW.region = gateway_region()) EXECUTE FUNCTION pass();
	CREATE MATERIALIZED VIEW regions AS SELECT gateway_region() AS direct, quoted()`

func TestDumpKeepsGatewayRegion(t *testing.T) {
	original, path := createDatabase(t, clusterURL, "gateway_region"), filepath.Join(t.TempDir(), "dump.sql")
	original.runPsql("--command", gatewayRegionSchema)
	original.runProgram("pg_dump", "--file", path)

	describe := func(d database) string {
		return d.runPsql("--command", `\d stock`, "--command", `\dD region_name`, "--command", `\sv local_stock`,
			"--command", "SELECT pg_get_viewdef('regions'::regclass)",
			"--command", "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY proname")
	}
	restored := createDatabase(t, clusterURL, "gateway_region_restored")
	restored.runPsql("--file", path)
	requireEqualOutput(t, describe(original), describe(restored))

	const query = "SELECT returned(), with_default(), quoted(), procedural(), * FROM regions"
	movedOut := createDatabase(t, postgresURL, "gateway_region_restored")
	movedOut.runPsql("--file", path)
	requireEqualOutput(t, original.runPsql("--command", query), movedOut.runPsql("--command", query))
}
