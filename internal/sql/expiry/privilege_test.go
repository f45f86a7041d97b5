package expiry_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// createTenantParent has a trigger of the parent's owner that records current_user, and a partition of root.
const createTenantParent = `CREATE ROLE tenant; CREATE ROLE other; CREATE SCHEMA app AUTHORIZATION tenant;
	CREATE TABLE callers (name name); GRANT ALL ON callers TO PUBLIC; SET ROLE tenant;
	CREATE TABLE app.visits (id int, at timestamptz DEFAULT '1999-01-01') PARTITION BY LIST (id);
	CREATE FUNCTION app.record_caller() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN INSERT INTO public.callers VALUES (current_user); RETURN OLD; END';
	CREATE TRIGGER record_caller BEFORE DELETE ON app.visits FOR EACH ROW EXECUTE FUNCTION app.record_caller();
	RESET ROLE; CREATE TABLE visits_1 PARTITION OF app.visits DEFAULT; INSERT INTO app.visits VALUES (1);`

const setParentTTL = "ALTER TABLE app.visits SET (ttl_column = 'at', ttl = '1 day')"

func TestInheritedTriggerOfExpiryRunsAsTheParentsOwner(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createTenantParent+setParentTTL)
		waitUntilTrue(t, connection, "SELECT array_agg(name) = '{tenant}' FROM callers")
	})
}

func TestExpiryRunsNoTriggerOfAnUnrelatedOwner(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createTenantParent+"ALTER TABLE visits_1 OWNER TO other;"+setParentTTL)
		waitUntilTrue(t, connection, "SELECT count(*) > 0 FROM regionsql.jobs j WHERE j::text LIKE '%,42501,%'")
		waitUntilTrue(t, connection, "SELECT count(*) = 0 FROM callers")
	})
}

func TestExpiryNeedsNoUsageOnThePartitionsSchema(t *testing.T) {
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, createTenantParent+"CREATE SCHEMA partitions; ALTER TABLE visits_1 SET SCHEMA partitions;"+setParentTTL)
		waitUntilTrue(t, connection, "SELECT count(*) = 0 FROM app.visits")
		waitUntilTrue(t, connection, "SELECT array_agg(name) = '{tenant}' FROM callers")
	})
}
