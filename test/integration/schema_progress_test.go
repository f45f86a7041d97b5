package integration

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestCreateTableInBlockFinishesBesideOtherSchemaChanges(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		creator, other := cluster.Connect(1), cluster.Connect(1)
		var isDone atomic.Bool
		var changes sync.WaitGroup
		changes.Go(func() {
			for i := 0; !isDone.Load(); i++ {
				expectSQLState(t, other, "other session", fmt.Sprintf("CREATE TABLE unrelated_%d (id int)", i), "")
			}
		})
		time.Sleep(time.Second)
		for _, statement := range []string{"SET statement_timeout = '6s'", "BEGIN", "CREATE TABLE t (id int)", "COMMIT"} {
			expectSQLState(t, creator, "block", statement, "")
		}
		isDone.Store(true)
		changes.Wait()
		servertest.WaitUntilTrue(t, creator, 0, "SELECT count(*) = count(DISTINCT oid) FROM pg_class")
	})
}

func TestDefaultPrivilegesConflictOnlyWithNewObjects(t *testing.T) {
	const grant = "ALTER DEFAULT PRIVILEGES GRANT %s ON TABLES TO auditor"
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		migrator := cluster.Connect(1)
		servertest.Execute(t, migrator, "CREATE ROLE auditor; CREATE TABLE log (id int)")
		database := servertest.QueryValue[string](t, migrator, "SELECT current_database()::text")
		for _, test := range []struct{ use, change, code string }{
			{"", fmt.Sprintf(grant, "SELECT"), ""},
			{"CREATE TABLE added ()", fmt.Sprintf(grant, "INSERT"), "40001"},
			{"", "REVOKE CONNECT ON DATABASE " + database + " FROM PUBLIC", "40001"},
		} {
			writer := cluster.Connect(1)
			servertest.Execute(t, writer, "BEGIN; INSERT INTO log VALUES (1);"+test.use)
			servertest.Execute(t, migrator, test.change)
			expectSQLState(t, writer, test.change, "COMMIT", test.code)
		}
	})
}
