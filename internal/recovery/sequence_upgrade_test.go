package recovery_test

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// A node of release 0.4.0 returns values of these sequences up to 2^48 beyond the position that every region has.
func TestS21RecoveryBeforeFinalizeSkipsTheValuesOfThePreviousRelease(t *testing.T) {
	options := oneNodePerRegion
	options.Configure = func(_ clusterid.NodeID, config *server.Config) {
		config.ClusterVersions = clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.Version6 - 1}
	}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), `CREATE SEQUENCE in_text; CREATE SEQUENCE in_numeric; CREATE SEQUENCE in_domain;
			CREATE SEQUENCE in_integer; CREATE DOMAIN number AS int DEFAULT nextval('in_domain');
			CREATE TABLE invoices (code text DEFAULT 'INV-' || nextval('in_text'), amount numeric(12) DEFAULT nextval('in_numeric'),
				line number, id int DEFAULT nextval('in_integer')) WITH (locality = 'global')`)
		expectTrue(t, cluster.Connect(3), "SELECT NOT EXISTS (TABLE invoices)")
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		connection := cluster.Connect(3)
		for _, sequence := range []string{"in_text", "in_numeric", "in_domain"} {
			expectTrue(t, connection, "SELECT nextval('"+sequence+"') > 1::bigint << 48")
		}
		expectTrue(t, connection, "SELECT nextval('in_integer') < 1 << 27")
	})
}
