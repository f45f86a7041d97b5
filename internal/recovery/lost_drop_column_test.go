package recovery_test

import (
	"testing"

	"regionsql/internal/server/servertest"
)

func TestS21ColumnOfALostDropKeepsTheValuesOfTheCopy(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, balance int)")
		servertest.Execute(t, connection, "ALTER TABLE accounts ADD credit int DEFAULT 1000, ADD note text")
		servertest.Execute(t, connection, `INSERT INTO accounts
			SELECT i, 'e' || i, 1, nullif(i, 2), 'old' FROM generate_series(1, 5000) i`)
		options := loseStatementsAfterBackup(t, cluster, "ALTER TABLE accounts DROP email, DROP credit",
			"UPDATE accounts SET balance = 2, note = NULL WHERE id = 1; DELETE FROM accounts WHERE id = 3",
			"INSERT INTO accounts VALUES (0, 3, 'new')")
		requireOutput(t, cluster, 3, options, `backup lacks column "email"`, `backup lacks column "credit"`, "constraint: 0")
		expectTrue(t, cluster.Connect(3),
			`SELECT array_agg((id, email, balance, credit, note)::text ORDER BY id) =
				ARRAY['(0,,3,1000,new)', '(1,e1,2,1,)', '(2,e2,1,,old)'] FROM accounts WHERE id <= 3`,
			"SELECT count(*) = 4997 FROM accounts WHERE id > 3 AND credit = id AND email = 'e' || id",
			"SELECT id = 5000 FROM accounts WHERE email = 'e5000'", "SELECT count(*) = 0 FROM accounts WHERE email = 'e3'")
	})
}
