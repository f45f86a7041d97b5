package history

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/workloadtest"
)

func recordAndCheck(t *testing.T, target *client.Target, config Config) *Result {
	t.Helper()
	return Check(recordHistory(t, target, config))
}

func recordHistory(t *testing.T, target *client.Target, config Config) *History {
	t.Helper()
	if err := Init(t.Context(), target); err != nil {
		t.Fatal(err)
	}
	workload, err := Prepare(t.Context(), target, config)
	if err != nil {
		t.Fatal(err)
	}
	workload.Run(t.Context())
	recorded, err := workload.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

func TestClusterWithSkewedClocksPassesTwoRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := workloadtest.DescribeCluster(servertest.Start(t, servertest.Options{ClockSkew: 20 * time.Millisecond, Seed: 1}))
		for seed := range uint64(2) {
			result := recordAndCheck(t, target, Config{Seed: seed, Duration: 8 * time.Second, ClientsPerRegion: 8})
			if err := result.Err(); err != nil {
				t.Fatal(err)
			}
			for _, region := range result.Regions {
				if region.ReadWriteCount == 0 || region.ReadOnlyCount == 0 || region.StaleCount == 0 || region.LongestOutage > maxOutage {
					t.Errorf("a region made no progress: %+v", region)
				}
			}
		}
	})
}

func TestProbesCommitFromADistantClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		cluster.Network.SetRoundTrip(servertest.ClientHost, servertest.GetHost(1), 200*time.Millisecond)
		result := recordAndCheck(t, workloadtest.DescribeCluster(cluster), Config{Duration: 10 * time.Second})
		if outage := result.Regions[0].LongestOutage; outage > maxOutage || result.Err() != nil {
			t.Errorf("longest outage %v and error %v, expected at most %v and none", outage, result.Err(), maxOutage)
		}
	})
}
