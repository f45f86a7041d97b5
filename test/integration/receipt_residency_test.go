package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestReceiptTakesNoUnreplicatedRowToAnotherRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const secret = "kept-in-its-region"
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home, remote := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, home, `CREATE TABLE patients (id int PRIMARY KEY, name text) WITH (home_region = 'us-east', read_replicas = 0);
			CREATE TABLE counters (id int PRIMARY KEY, n int) WITH (home_region = 'us-east');
			CREATE FUNCTION get_name() RETURNS text STABLE LANGUAGE sql AS 'SELECT name FROM patients WHERE id = 1'`)
		servertest.Execute(t, home, "INSERT INTO patients VALUES (1, '"+secret+"')")
		servertest.Execute(t, home, "INSERT INTO counters VALUES (1, 0)")
		time.Sleep(time.Minute)
		for _, returned := range []string{"(SELECT name FROM patients WHERE id = 1)", "get_name()"} {
			for range 5 {
				if name := servertest.QueryValue[string](t, remote, "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING "+returned); name != secret {
					t.Errorf("%s is %q, expected %q", returned, name, secret)
				}
			}
			time.Sleep(10 * time.Second)
			for _, node := range cluster.ListNodes("us-west", "eu-west") {
				if path := cluster.FindOnDisk(t, node, []byte(secret)); path != "" {
					t.Errorf("after RETURNING %s, the file %s of node %d has the row", returned, path, node)
				}
			}
		}
	})
}
