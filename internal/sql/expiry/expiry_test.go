package expiry_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
	"regionsql/internal/testutil"
)

var (
	singleNode   = servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}
	threeRegions = servertest.Options{NodesPerRegion: 1}
)

func runOnCluster(t *testing.T, options servertest.Options, test func(*testing.T, *servertest.Cluster, *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, options)
		test(t, cluster, cluster.Connect(1))
	})
}

func waitUntilTrue(t *testing.T, connection *pgx.Conn, query string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, 2*time.Minute, query)
}

// The key has a numeric, whose encoding loses its scale, and the session is not in UTC.
func TestRowsExpireInEachHomeWhileAnotherIsUnavailable(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `SET TimeZone = 'Pacific/Kiritimati';
			CREATE TABLE carts (region text, id numeric, updated_at timestamptz, PRIMARY KEY (region, id))
				WITH (locality = 'regional_by_row', region_column = 'region', ttl_column = 'updated_at', ttl = '1 day');
			CREATE INDEX ON carts (updated_at DESC);
			CREATE TABLE banners (shown date) WITH (locality = 'global', ttl_column = 'shown', ttl = '1 month');
			CREATE TABLE visits (at timestamp PRIMARY KEY) WITH (ttl_column = 'at', ttl = '1 hour');
			INSERT INTO carts SELECT region, i * 0.10, now() - interval '1 day' + (CASE WHEN i % 2 = 0 THEN '1 min' ELSE '1 hour' END)::interval
				FROM unnest('{us-east,us-west,eu-west}'::text[]) region, generate_series(1, 1200) i;
			INSERT INTO banners VALUES (NULL), ('infinity'), ('-infinity'), (current_date - 20), (current_date - 40);
			INSERT INTO visits SELECT now() AT TIME ZONE 'UTC' - age::interval FROM unnest('{30 min,61 min}'::text[]) age`)
		waitUntilTrue(t, connection, "SELECT (SELECT count(*) FROM banners) = 3 AND (SELECT count(*) FROM visits) = 1")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 3600 FROM carts")
		cluster.Kill(3)
		time.Sleep(2 * time.Minute)
		waitUntilTrue(t, connection, "SELECT count(*) = 1200 FROM carts WHERE region IN ('us-east', 'us-west')")
		cluster.Restart(3)
		waitUntilTrue(t, connection, "SELECT count(*) = 1800 AND min(updated_at) > now() - interval '1 day' FROM carts WHERE updated_at < now()")
		servertest.Execute(t, connection, "ALTER TABLE carts RESET (ttl, ttl_column); DROP TABLE banners, visits")
		waitUntilTrue(t, connection, "SELECT count(*) = 5 AND bool_and(state = 'succeeded') FROM regionsql.jobs WHERE kind = 'row expiry'")
		time.Sleep(2 * time.Minute)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 1800 FROM carts")
	})
}

func TestExpiryObeysForeignKeysAndRunsTriggersAsTheOwner(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; LISTEN expired;
			CREATE TABLE orders (id int PRIMARY KEY, placed timestamptz DEFAULT '1999-01-01');
			CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE);
			CREATE TABLE disputes (order_id int REFERENCES orders DEFERRABLE INITIALLY DEFERRED);
			CREATE TABLE audit (id serial, actor text DEFAULT current_user);
			CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS
				$$BEGIN INSERT INTO audit DEFAULT VALUES; PERFORM pg_notify('expired', ''); RETURN OLD; END$$;
			CREATE TRIGGER record AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION record();
			INSERT INTO orders SELECT generate_series(1, 600); INSERT INTO lines SELECT id FROM orders; INSERT INTO disputes VALUES (7), (590)`)
		servertest.Execute(t, connection, "ALTER TABLE orders SET (ttl_column = 'placed', ttl = '30 days')")
		_, err := connection.WaitForNotification(t.Context())
		testutil.RequireNoError(t, err)
		waitUntilTrue(t, connection, `SELECT array_agg(id ORDER BY id) = '{7,590}' AND (SELECT count(*) FROM lines) = 2
			AND (SELECT count(*) FROM audit WHERE actor = 'app') = 598 FROM orders`)
		waitUntilTrue(t, connection, `SELECT coalesce(last_error LIKE '2 expired rows were kept%' AND last_error_code = '23503', false) FROM regionsql.jobs`)
		servertest.Execute(t, connection, "DELETE FROM disputes")
		waitUntilTrue(t, connection, "SELECT count(*) = 0 FROM orders")
	})
}

// The statement's trigger delays the DELETE, which follows the scan that has found all rows expired.
func TestRowThatIsRenewedOrLockedAfterTheScanIsKept(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE carts (id int PRIMARY KEY, updated_at timestamptz DEFAULT '1999-01-01');
			INSERT INTO carts VALUES (1), (2), (3); CREATE SEQUENCE attempts;
			CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('attempts'), pg_sleep(1); RETURN NULL; END$$;
			CREATE TRIGGER delay BEFORE DELETE ON carts EXECUTE FUNCTION delay();
			ALTER TABLE carts SET (ttl_column = 'updated_at', ttl = '1 day')`)
		waitUntilTrue(t, connection, "SELECT is_called FROM attempts")
		servertest.Execute(t, connection, "UPDATE carts SET updated_at = now() WHERE id = 1")
		holder := cluster.Connect(1)
		servertest.Execute(t, holder, "BEGIN; SELECT * FROM carts WHERE id = 2 FOR UPDATE")
		waitUntilTrue(t, connection, "SELECT NOT bool_or(id = 3) FROM carts")
		servertest.Execute(t, holder, "UPDATE carts SET updated_at = now() WHERE id = 2; COMMIT")
		time.Sleep(time.Minute)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(id ORDER BY id) = '{1,2}' FROM carts")
	})
}

func TestParametersAreValidatedAndFollowTheirColumn(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE t (id int, at timestamptz) WITH (ttl_column = 'at', ttl = '1 day');
			ALTER TABLE t RENAME at TO seen; ALTER TABLE t SET (ttl = '2 days')`)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT reloptions = '{ttl_column=seen,ttl=2 days}' FROM pg_class WHERE relname = 't'")
		for action, code := range map[string]string{
			"RESET (ttl)": "22023", "SET (ttl = 30)": "22023", "SET (ttl = '1 day -1 hour')": "22023", "SET (ttl = '0 s')": "22023",
			"SET (ttl = 'soon')": "22007", "SET (ttl_column = 'id')": "42804", "ALTER seen TYPE text": "42804", "DROP seen": "42703",
		} {
			_, err := connection.Exec(t.Context(), "ALTER TABLE t "+action)
			testutil.ExpectError(t, err, code)
		}
	})
}

func TestCutoffInAShorterMonthIsItsLastDay(t *testing.T) {
	expiry := schema.Expiry{Type: types.TimestampTZ, TTL: types.Duration{Months: 1}}
	isExpired, cutoff := expiry.NewFilter(time.Date(2027, 3, 31, 12, 0, 0, 0, time.UTC)), time.Date(2027, 2, 28, 12, 0, 0, 0, time.UTC)
	if isExpired(types.NewTimestamp(cutoff)) || !isExpired(types.NewTimestamp(cutoff.Add(-time.Microsecond))) {
		t.Errorf("the cutoff is not %v", cutoff)
	}
}
