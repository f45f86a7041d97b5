package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var singleNodeCluster = servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}

// Without a check for cancellation, the statement takes hours.
func TestNestedDomainChecksNoticeACancellation(t *testing.T) {
	t.Parallel()
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, "CREATE DOMAIN level_0 AS int CHECK (VALUE > 0)")
	for level := 1; level <= 20; level++ {
		servertest.Execute(t, connection, fmt.Sprintf(`CREATE DOMAIN level_%d AS int
			CHECK (VALUE::level_%[2]d + VALUE::level_%[2]d + VALUE::level_%[2]d + VALUE::level_%[2]d > 0)`, level, level-1))
	}
	_, err := connection.Exec(t.Context(), "SET LOCAL statement_timeout = 200; SELECT 1::level_20")
	testutil.ExpectError(t, err, pgerrcode.QueryCanceled)
}

// The rows are too few for the check that follows a number of rows, and their 20 million entries take many seconds.
func TestInvertedIndexNoticesACancellationWithinARow(t *testing.T) {
	t.Parallel()
	connection := servertest.Start(t, singleNodeCluster).Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE segments (id int PRIMARY KEY, members int[]); CREATE INDEX ON segments USING gin (members);
		CREATE TABLE source AS SELECT ARRAY(SELECT generate_series(1, 200000)) AS members`)
	servertest.Execute(t, connection, "SET statement_timeout = 200")
	// The last row divides by zero.
	_, err := connection.Exec(t.Context(), "INSERT INTO segments SELECT i + 0 / (100 - i), (TABLE source) FROM generate_series(1, 100) i")
	testutil.ExpectError(t, err, pgerrcode.QueryCanceled)
}

func TestImportedSnapshotHasCurrentPrivileges(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, singleNodeCluster)
	exporter, importer, operator := cluster.Connect(1), cluster.Connect(1), cluster.Connect(1)
	servertest.Execute(t, operator, `CREATE ROLE reader; CREATE TABLE payroll (salary int); GRANT SELECT ON payroll TO reader;
		CREATE FUNCTION get_secret() RETURNS int RETURN 1`)
	servertest.Execute(t, exporter, "BEGIN READ ONLY")
	snapshot := servertest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()")
	servertest.Execute(t, operator, "REVOKE ALL ON payroll FROM reader; REVOKE ALL ON FUNCTION get_secret FROM PUBLIC")
	servertest.Execute(t, importer, "SET ROLE reader")
	for _, query := range []string{"TABLE payroll", "SELECT get_secret()"} {
		servertest.Execute(t, importer, "BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '"+snapshot+"'")
		_, err := importer.Exec(t.Context(), query)
		testutil.ExpectError(t, err, pgerrcode.InsufficientPrivilege)
		servertest.Execute(t, importer, "ROLLBACK")
	}
}

func TestReaderRunsARegionFunctionAsTheOwner(t *testing.T) {
	t.Parallel()
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE ROLE tenant; CREATE SCHEMA app AUTHORIZATION tenant; SET ROLE tenant;
		CREATE FUNCTION app.find_region(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
			$$BEGIN RETURN CASE current_user WHEN 'tenant' THEN 'us-east' ELSE 'us-west' END; END$$;
		CREATE TABLE app.t (id int PRIMARY KEY, region text GENERATED ALWAYS AS (app.find_region(id)) STORED)
			WITH (locality = 'regional_by_row', region_column = 'region');
		INSERT INTO app.t VALUES (1); RESET ROLE`)
	if rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM app.t WHERE id = 1"); rowCount != 1 {
		t.Errorf("got %d rows, expected the function to find the region of 1", rowCount)
	}
}

func TestRowFilterRunsNoDomainCheck(t *testing.T) {
	t.Parallel()
	connection := servertest.Start(t, singleNodeCluster).Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE t (id int PRIMARY KEY); CREATE DOMAIN event_id AS int;
		CREATE FUNCTION fail_check(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RAISE no_data_found; END';
		CREATE PUBLICATION early FOR TABLE t WHERE (id::event_id > 0); ALTER DOMAIN event_id ADD CHECK (fail_check(VALUE))`)
	_, err := connection.Exec(t.Context(), "CREATE PUBLICATION late FOR TABLE t WHERE (id::event_id > 0)")
	testutil.ExpectError(t, err, pgerrcode.FeatureNotSupported)
	servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
	servertest.Execute(t, connection, "INSERT INTO t VALUES (1), (-1)")
	servertest.WaitUntilTrue(t, connection, time.Minute, `SELECT count(*) = 1 FROM
		pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'early') WHERE get_byte(data, 0) = 73`)
}

func TestIndexOfBuiltinFunctionsNeedsNoPrivilegeOnAPartition(t *testing.T) {
	t.Parallel()
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE ROLE tenant; CREATE ROLE other; GRANT CREATE ON SCHEMA public TO tenant; CREATE DOMAIN amount AS int;
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
		CREATE TABLE t (id int, v text) PARTITION BY LIST (id); CREATE TABLE t_1 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 'A');
		ALTER TABLE t OWNER TO tenant; ALTER TABLE t_1 OWNER TO other`)
	servertest.Execute(t, connection, "SET ROLE tenant")
	for _, definition := range []string{"(lower(v))", "(id) WHERE v <> 'a'::text"} {
		servertest.Execute(t, connection, "CREATE INDEX ON t "+definition)
	}
	for _, definition := range []string{"(get_key(id))", "(id) WHERE get_key(1) > 0", "((id::amount))", "(id) WHERE id > 1::amount + 1"} {
		_, err := connection.Exec(t.Context(), "CREATE INDEX ON t "+definition)
		testutil.ExpectError(t, err, pgerrcode.InsufficientPrivilege)
	}
}
