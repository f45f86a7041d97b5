package pgwire_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestCutOffNodeStopsTrustingItsRolesOverHTTP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1), `CREATE USER former SUPERUSER PASSWORD 'secret';
			CREATE USER clerk PASSWORD 'secret'; CREATE USER monitor PASSWORD 'secret';
			ALTER ROLE former SET max_login_staleness = '10s'; ALTER ROLE monitor SET max_login_staleness = '1h';
			ALTER DATABASE defaultdb SET max_login_staleness = '30s'`)
		client := &http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
		expectStatus := func(user string, expected int) {
			t.Helper()
			response, err := client.Get("http://" + user + ":secret@" + servertest.GetHost(3) + "/")
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			if response.StatusCode != expected {
				t.Errorf("%s got status %d, expected %d", user, response.StatusCode, expected)
			}
		}
		time.Sleep(2 * time.Second)
		cluster.Isolate(3)
		time.Sleep(3 * time.Second)
		expectStatus("former", http.StatusOK)
		time.Sleep(10 * time.Second)
		expectStatus("former", http.StatusServiceUnavailable)
		expectStatus("clerk", http.StatusOK)
		time.Sleep(20 * time.Second)
		expectStatus("clerk", http.StatusServiceUnavailable)
		expectStatus("monitor", http.StatusOK)
	})
}
