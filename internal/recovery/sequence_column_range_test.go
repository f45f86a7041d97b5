package recovery_test

import (
	"testing"

	"regionsql/internal/server/servertest"
)

func TestS21SequenceSkipStaysInTheRangeOfItsColumns(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -1;
			CREATE SEQUENCE high START 2147000000; CREATE SEQUENCE medium START 2000000000;
			CREATE SEQUENCE shared; CREATE SEQUENCE exceeded START 40000; CREATE SEQUENCE wrapped; CREATE SEQUENCE textual;
			CREATE TABLE items (
				a smallint DEFAULT nextval('ascending'), b smallint DEFAULT nextval('descending'),
				c int DEFAULT nextval('high'), d int DEFAULT nextval('medium'), e serial,
				f smallint DEFAULT nextval('shared'), g bigint DEFAULT nextval('shared'),
				h smallint DEFAULT nextval('wrapped') % 1000,
				i smallint DEFAULT nextval('textual'), j text DEFAULT 'n' || nextval('textual'),
				k smallint DEFAULT nextval('exceeded')
			) WITH (locality = 'global')`)
		servertest.Execute(t, connection, "ALTER TABLE items ALTER e TYPE smallint")
		loseGlobalEntries(t, cluster, "INSERT INTO items (k) SELECT 0 FROM generate_series(1, 100)")
		requireOutput(t, cluster, 3, acceptLoss("global"))
		servertest.Execute(t, connection, "INSERT INTO items (f, i, k) VALUES (0, 0, 0)")
		expectTrue(t, connection,
			"SELECT a > 16000 AND b < -16000 AND c > 2147200000 AND e > 16000 FROM items WHERE f = 0",
			"SELECT nextval('medium') >= 2000000000 + 2 ^ 26", "SELECT nextval('shared') > 2 ^ 26",
			"SELECT nextval('wrapped') > 2 ^ 26", "SELECT nextval('textual') > 2 ^ 26", "SELECT nextval('exceeded') > 2 ^ 26")
	})
}
