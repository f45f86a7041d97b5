package expiry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// createVisits has a partition of each origin. Partition N stores the identifier N.
const createVisits = `CREATE TABLE visits (id int, at timestamptz DEFAULT now() - interval '60 days') PARTITION BY LIST (id)
		WITH (ttl_column = 'at', ttl = '30 days');
	CREATE TABLE plain PARTITION OF visits FOR VALUES IN (1);
	CREATE TABLE own_locality PARTITION OF visits FOR VALUES IN (2) WITH (read_replicas = 0);
	CREATE TABLE attached (at timestamptz, id int); ALTER TABLE visits ATTACH PARTITION attached FOR VALUES IN (3);
	CREATE TABLE nested PARTITION OF visits FOR VALUES IN (4, 5) PARTITION BY LIST (id);
	CREATE TABLE leaf PARTITION OF nested FOR VALUES IN (4);
	CREATE TABLE copied PARTITION OF nested FOR VALUES IN (5) WITH (ttl_column = 'at', ttl = '30 days', read_replicas = 0);
	CREATE TABLE own_ttl PARTITION OF visits FOR VALUES IN (6) WITH (ttl = '1 year');
	CREATE VIEW remaining AS SELECT array_agg(id ORDER BY id) AS ids FROM (TABLE plain UNION ALL TABLE own_locality
		UNION ALL SELECT id, at FROM attached UNION ALL TABLE nested UNION ALL TABLE own_ttl) rows;
	INSERT INTO visits SELECT generate_series(1, 6);`

func expectRemaining(t *testing.T, connection *pgx.Conn, ids string) {
	t.Helper()
	time.Sleep(2 * time.Minute)
	servertest.WaitUntilTrue(t, connection, 0, fmt.Sprintf("SELECT ids = '{%s}' FROM remaining", ids))
}

func TestPartitionsFollowTheTTLOfTheirParent(t *testing.T) {
	for change, remaining := range map[string]string{
		"ALTER TABLE visits RENAME at TO seen":                                             "6",
		"ALTER TABLE visits RESET (ttl_column, ttl)":                                       "1,2,3,4,5,6",
		"ALTER TABLE visits SET (ttl = '10 years')":                                        "1,2,3,4,5,6",
		"ALTER TABLE visits DETACH PARTITION plain":                                        "1,6",
		"ALTER TABLE visits DETACH PARTITION nested":                                       "4,5,6",
		"ALTER TABLE nested SET (ttl = '1 year'); ALTER TABLE own_ttl SET (ttl = '1 day')": "4,5",
	} {
		t.Run(change, func(t *testing.T) {
			runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, createVisits+change)
				expectRemaining(t, connection, remaining)
			})
		})
	}
}

// The state after the RESET is that of each partition to which 0.4.0 gave no ttl.
func TestPartitionWithoutATTLStaysExemptAlsoInADump(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createVisits+`ALTER TABLE plain RESET (ttl_column, ttl); ALTER TABLE visits SET (ttl = '1 day');
			SET application_name = pg_dump; SET regionsql.dump_locality = on`)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT reloptions = '{ttl_column=at,ttl=100000 years}' FROM pg_class WHERE relname = 'plain'")
		servertest.Execute(t, connection, "RESET application_name; ALTER TABLE own_ttl SET (ttl = '100000 years')")
		expectRemaining(t, connection, "1,6")
	})
}

func TestExemptionOutlastsChangesOfTheAncestors(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createVisits+`ALTER TABLE leaf RESET (ttl_column, ttl);
			ALTER TABLE visits DETACH PARTITION nested; ALTER TABLE visits ATTACH PARTITION nested FOR VALUES IN (4, 5);
			ALTER TABLE plain RESET (ttl_column, ttl);
			ALTER TABLE visits RESET (ttl_column, ttl); ALTER TABLE visits SET (ttl_column = 'at', ttl = '1 day')`)
		expectRemaining(t, connection, "1,4,6")
	})
}

func TestOwnTTLAndExemptionOutlastAnEqualTTLOfTheParent(t *testing.T) {
	for change, remaining := range map[string]string{
		"ALTER TABLE visits SET (ttl = '1 year'); ALTER TABLE visits SET (ttl = '1 day')": "6",
		`ALTER TABLE visits RESET (ttl_column, ttl); ALTER TABLE plain RESET (ttl_column, ttl);
			ALTER TABLE visits SET (ttl_column = 'at', ttl = '1 day')`: "1,6",
		// A partition that sets its parent's ttl follows that again.
		`ALTER TABLE plain RESET (ttl_column, ttl); ALTER TABLE visits SET (ttl = '2 years'); ALTER TABLE nested SET (ttl = '3 years');
			ALTER TABLE plain SET (ttl = '2 years'); ALTER TABLE own_ttl SET (ttl = '2 years'); ALTER TABLE visits SET (ttl = '1 day')`: "4,5",
	} {
		t.Run(remaining, func(t *testing.T) {
			runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, createVisits+change)
				expectRemaining(t, connection, remaining)
			})
		})
	}
}

func TestPauseCoversPartitionsAndOutlastsChangesOfOwnerAndHome(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		const jobOfVisits = "(min(job_id)) FROM regionsql.jobs WHERE kind = 'row expiry' AND description LIKE '%visits in us-east'"
		servertest.Execute(t, connection, createVisits+"DELETE FROM visits; CREATE ROLE app")
		waitUntilTrue(t, connection, "SELECT count(*) = 8 FROM regionsql.jobs WHERE kind = 'row expiry'")
		servertest.Execute(t, connection, "SELECT regionsql.pause_job"+jobOfVisits)
		servertest.Execute(t, connection, `ALTER TABLE plain OWNER TO app; ALTER TABLE attached SET (home_region = 'eu-west');
			CREATE TABLE later PARTITION OF visits FOR VALUES IN (7); INSERT INTO visits SELECT generate_series(1, 7)`)
		expectRemaining(t, connection, "1,2,3,4,5,6")
		servertest.WaitUntilTrue(t, connection, 0, `SELECT bool_and(state = 'paused') AND EXISTS (TABLE later) FROM regionsql.jobs WHERE kind = 'row expiry'`)
		servertest.Execute(t, connection, "SELECT regionsql.resume_job"+jobOfVisits)
		expectRemaining(t, connection, "6")
	})
}

func TestPauseCoversAnAttachedTableThatHasItsOwnJob(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		const jobOfVisits = "(min(job_id)) FROM regionsql.jobs WHERE kind = 'row expiry' AND description LIKE '%visits in us-east'"
		servertest.Execute(t, connection, createVisits+`DELETE FROM visits;
			ALTER TABLE visits DETACH PARTITION nested; ALTER TABLE nested SET (ttl_column = 'at', ttl = '30 days')`)
		waitUntilTrue(t, connection, "SELECT count(*) = 8 FROM regionsql.jobs WHERE kind = 'row expiry'")
		servertest.Execute(t, connection, "SELECT regionsql.pause_job"+jobOfVisits)
		servertest.Execute(t, connection, `ALTER TABLE visits ATTACH PARTITION nested FOR VALUES IN (4, 5);
			INSERT INTO visits SELECT generate_series(1, 6)`)
		expectRemaining(t, connection, "1,2,3,4,5,6")
		servertest.Execute(t, connection, "SELECT regionsql.resume_job"+jobOfVisits)
		expectRemaining(t, connection, "6")
	})
}

// The test loads the partitions as pg_dump does: it creates each with its parameters, and then attaches it.
func TestDumpKeepsAnOverrideThatEqualsTheParent(t *testing.T) {
	for name, change := range map[string]string{
		"own ttl":   "ALTER TABLE visits SET (ttl = '1 year')",
		"exemption": "ALTER TABLE own_ttl RESET (ttl_column, ttl); ALTER TABLE visits RESET (ttl_column, ttl)",
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, createVisits+change+`; SET application_name = pg_dump; SET regionsql.dump_locality = on;
					DO $$ DECLARE options text := (SELECT ' WITH (' || string_agg(format('%s = %L', option_name, option_value), ', ') || ')'
						FROM pg_class, pg_options_to_table(reloptions) WHERE relname = 'own_ttl');
					BEGIN EXECUTE 'CREATE TABLE loaded (LIKE visits INCLUDING DEFAULTS)' || coalesce(options, ''); END $$`)
				servertest.Execute(t, connection, `RESET application_name; ALTER TABLE visits ATTACH PARTITION loaded FOR VALUES IN (7);
					INSERT INTO visits VALUES (7); ALTER TABLE visits SET (ttl_column = 'at', ttl = '1 day')`)
				expectRemaining(t, connection, "6")
				servertest.WaitUntilTrue(t, connection, 0, "SELECT EXISTS (TABLE loaded)")
			})
		})
	}
}
