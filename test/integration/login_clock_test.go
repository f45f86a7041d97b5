package integration

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestEarlierClockGivesNoAccessToADroppedRole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var skew time.Duration
		cluster := servertest.Start(t, servertest.Options{Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.Clock.SetSkew(skew)
		}})
		operator := cluster.Connect(1)
		servertest.Execute(t, operator, "CREATE USER former PASSWORD 'secret'; ALTER ROLE former SET max_login_staleness = '1min'")
		time.Sleep(10 * time.Second)
		cluster.Isolate(7, 8, 9)
		cluster.Kill(7, 8, 9)
		servertest.Execute(t, operator, "DROP USER former")
		time.Sleep(2 * time.Minute)
		skew = -2 * time.Minute
		cluster.Restart(7, 8, 9)
		time.Sleep(10 * time.Second)
		connection, err := cluster.TryConnectAs(t.Context(), 9, "former", "secret")
		testutil.RequireNoError(t, err)
		defer connection.Close(t.Context())
		_, err = connection.Exec(t.Context(), "/*+ max_staleness(1h) */ SELECT count(*) FROM pg_roles")
		testutil.ExpectError(t, err, pgerror.RegionUnavailable)
		client := &http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
		response, err := client.Get("http://former:secret@" + servertest.GetHost(9) + "/")
		testutil.RequireNoError(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("got status %d, expected %d", response.StatusCode, http.StatusServiceUnavailable)
		}
	})
}
