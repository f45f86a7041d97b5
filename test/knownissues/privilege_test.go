//go:build knownissues

package knownissues

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// PostgreSQL does not repeat the check of a value that already has the domain's type.
func TestCopyOfADomainColumnStillGivesAPrivilegeError(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE ROLE reader; GRANT CREATE ON SCHEMA public TO reader;
		CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'; REVOKE ALL ON FUNCTION is_valid FROM PUBLIC;
		CREATE DOMAIN amount AS int CHECK (is_valid(VALUE)); CREATE TABLE t (total amount); INSERT INTO t VALUES (1); GRANT SELECT ON t TO reader`)
	servertest.Execute(t, connection, "SET ROLE reader")
	servertest.Execute(t, connection, "CREATE TABLE base_copy AS SELECT total::int FROM t")
	_, err := connection.Exec(t.Context(), "CREATE TABLE domain_copy AS SELECT total FROM t")
	testutil.ExpectError(t, err, pgerrcode.InsufficientPrivilege)
}

// Executor.ConfineWrite chooses one role for all partitions of a statement's target.
func TestSubscriptionStillGivesAPartitionTheRoleOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subscriber := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, subscriber, "CREATE DATABASE publisher")
		config := subscriber.Config()
		config.Database = "publisher"
		publisher, err := pgx.ConnectConfig(t.Context(), config)
		testutil.RequireNoError(t, err)
		defer publisher.Close(t.Context())
		servertest.Execute(t, publisher, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE PUBLICATION p FOR ALL TABLES")
		servertest.Execute(t, subscriber, `CREATE ROLE first_owner; CREATE ROLE second_owner; CREATE TABLE callers (name name); GRANT ALL ON callers TO PUBLIC;
			CREATE FUNCTION record_caller() RETURNS bool LANGUAGE sql AS 'INSERT INTO public.callers VALUES (current_user) RETURNING true';
			CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
			CREATE TABLE t_1 PARTITION OF t (CHECK (record_caller())) FOR VALUES IN (1); ALTER TABLE t_1 OWNER TO first_owner;
			CREATE TABLE t_2 PARTITION OF t (CHECK (record_caller())) FOR VALUES IN (2); ALTER TABLE t_2 OWNER TO second_owner`)
		servertest.Execute(t, subscriber, fmt.Sprintf(
			"CREATE SUBSCRIPTION s CONNECTION 'host=%s user=root password=%s dbname=publisher sslmode=disable' PUBLICATION p",
			servertest.GetHost(1), servertest.RootPassword))
		servertest.WaitUntilTrue(t, subscriber, time.Minute, "SELECT count(*) = 2 FROM t")
		servertest.Execute(t, subscriber, "DROP SUBSCRIPTION s")
		if roleCount := servertest.QueryValue[int](t, subscriber, "SELECT count(DISTINCT name) FROM callers"); roleCount != 1 {
			t.Errorf("the checks ran as %d roles, expected the wrong 1; %s", roleCount, removalHint)
		}
	})
}
