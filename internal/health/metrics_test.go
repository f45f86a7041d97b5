package health_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/certs"
	"regionsql/internal/certs/certstest"
	"regionsql/internal/clusterid"
	"regionsql/internal/health"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestSecureNodeWithoutAQuorumServesTheMetricsOfTheAlertRules(t *testing.T) {
	rules, err := os.ReadFile("../../packaging/regionsql-alerts.yml")
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(`kind=~?"(.*?)"`).FindAllSubmatch(rules, -1) {
		for kind := range strings.SplitSeq(string(match[1]), "|") {
			if !slices.Contains(health.Kinds, health.Kind(kind)) {
				t.Errorf("an alert rule names the unknown kind %q", kind)
			}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		directory := certstest.CreateDirectory(t)
		certificates, err := certs.LoadNode(directory)
		testutil.RequireNoError(t, err)
		cluster := servertest.StartUninitialized(t, servertest.Options{
			NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) { config.Certificates = certificates },
		})
		config := cluster.GetInitConfig()
		config.TLS = certificates.PeerConfig()
		_, err = server.Initialize(t.Context(), config)
		testutil.RequireNoError(t, err)
		cluster.WaitUntilReady(1)
		cluster.Kill(2, 3)
		// No peer can confirm this step, so the node cannot even read stale roles through a transaction.
		cluster.GetServer(1).Placement().Host.Clock.SetSkew(time.Second)
		time.Sleep(detectionTime)

		authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
		testutil.RequireNoError(t, err)
		authorities := x509.NewCertPool()
		authorities.AppendCertsFromPEM(authority)
		transport := &http.Transport{
			DialContext:     cluster.Dial,
			TLSClientConfig: &tls.Config{RootCAs: authorities, ServerName: certs.NodeName},
		}
		if code, _ := fetchText(t, transport, "https://root:wrong@node1:80/metrics"); code != http.StatusUnauthorized {
			t.Errorf("a wrong password got status %d, expected 401", code)
		}
		code, metrics := fetchText(t, transport, "https://root:secret@node1:80/metrics")
		if code != http.StatusOK {
			t.Fatalf("/metrics returned %d %s, expected 200", code, metrics)
		}
		for _, name := range regexp.MustCompile(`regionsql_\w+`).FindAllString(string(rules), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("an alert rule names the unknown metric %s", name)
			}
		}
	})
}

func TestLockWaitersAreCountedWhileTheyWait(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		const lockRow = "SELECT FROM orders WHERE id = 1 FOR UPDATE"
		const query = "SELECT ARRAY[leader_node_id, group_id] FROM regionsql.ranges WHERE table_name = 'orders'"
		location := servertest.QueryValue[[]int](c.t, c.connection, query)
		waiter, result := c.Connect(7), make(chan error)
		servertest.Execute(c.t, c.connection, "BEGIN; "+lockRow)
		go func() {
			_, err := waiter.Exec(c.t.Context(), "BEGIN; "+lockRow)
			result <- err
		}()
		time.Sleep(time.Second)
		c.expectMetric(clusterid.NodeID(location[0]), fmt.Sprintf(`regionsql_lock_waiters{group="%d"} 1`, location[1]))
		servertest.Execute(c.t, c.connection, "ROLLBACK")
		testutil.RequireNoError(c.t, <-result)
	})
}
