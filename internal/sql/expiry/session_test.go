package expiry_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const (
	createCarts = `CREATE TABLE carts (id int PRIMARY KEY, at timestamptz DEFAULT '1999-01-01'); INSERT INTO carts SELECT generate_series(1, 20);`
	setTTL      = `ALTER TABLE carts SET (ttl_column = 'at', ttl = '1 day')`
)

func formatTrigger(body string) string {
	return `CREATE FUNCTION check_cart() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + body + `; RETURN OLD; END$$;
		CREATE TRIGGER check_cart BEFORE DELETE ON carts FOR EACH ROW EXECUTE FUNCTION check_cart();`
}

func TestExpiryWaitsForTableLocks(t *testing.T) {
	for _, locked := range []string{"carts", "items"} {
		t.Run(locked, func(t *testing.T) {
			runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, createCarts+`CREATE TABLE items (cart int REFERENCES carts ON DELETE CASCADE);
					UPDATE carts SET at = now() - interval '1 day' + interval '1 min';`+setTTL)
				servertest.Execute(t, connection, "BEGIN; LOCK TABLE "+locked+" IN SHARE MODE")
				time.Sleep(3 * time.Minute)
				servertest.Execute(t, connection, "UPDATE carts SET at = clock_timestamp() WHERE id <= 5; COMMIT")
				waitUntilTrue(t, connection, "SELECT count(*) = 5 FROM carts")
			})
		})
	}
}

func TestTriggersOfExpiryHaveTheSettingsOfTheOwnerAndASession(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE ROLE app; CREATE SCHEMA app_schema AUTHORIZATION app; GRANT CREATE ON SCHEMA public TO app;
			ALTER ROLE app SET search_path = app_schema, public; ALTER DATABASE defaultdb SET shop.kept_id = 2; SET ROLE app;
			CREATE TABLE holds (id int); CREATE TABLE app_schema.holds AS SELECT 1 AS id;`+createCarts+
			formatTrigger(`RAISE NOTICE 'expired'; NOTIFY expired; PERFORM pg_advisory_xact_lock(OLD.id);
				IF OLD.id IN (TABLE holds) OR OLD.id = current_setting('shop.kept_id')::int THEN RETURN NULL; END IF`)+setTTL)
		waitUntilTrue(t, connection, "SELECT array_agg(id ORDER BY id) = '{1,2}' FROM carts")
	})
}

func TestRefusedRowStopsNoOtherWhateverItsSQLSTATE(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createCarts+formatTrigger(`IF OLD.id = 8 THEN DELETE FROM absent; ELSIF OLD.id < 8 THEN
			RAISE USING ERRCODE = ('{42501,57000,40001,58R01,55P03,53100,ZZ001}'::text[])[OLD.id]; END IF`)+setTTL)
		waitUntilTrue(t, connection, "SELECT count(*) = 8 AND max(id) = 8 FROM carts")
		waitUntilTrue(t, connection, "SELECT last_error LIKE '%1 expired rows were kept%' FROM regionsql.jobs WHERE kind = 'row expiry'")
	})
}
