package health_test

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/certs"
	"regionsql/internal/certs/certstest"
	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestExpiredCertificateFailsReadinessUntilItsRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lifetime = 10 * time.Second // also the interval at which a node reloads its certificate
		directory := certstest.CreateDirectory(t)
		keyPath := filepath.Join(directory, "ca.key")
		testutil.RequireNoError(t, certs.RenewNode(directory, keyPath, lifetime))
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

		// A load balancer's probe usually does not verify the certificate.
		transport := &http.Transport{DialContext: cluster.Dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		time.Sleep(lifetime + time.Second)
		code, text := fetchText(t, transport, "https://node1:80/health/ready")
		if code != http.StatusServiceUnavailable || !strings.Contains(text, "certificate that expired") {
			t.Errorf("/health/ready returned %d %q after the expiry, expected 503 and the reason", code, text)
		}
		testutil.RequireNoError(t, certs.RenewNode(directory, keyPath, time.Hour))
		time.Sleep(lifetime)
		if code, text := fetchText(t, transport, "https://node1:80/health/ready"); code != http.StatusOK {
			t.Errorf("/health/ready returned %d %q after the renewal, expected 200", code, text)
		}
	})
}
