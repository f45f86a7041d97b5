// Package workloadtest connects the workloads to a cluster in the test's own process.
package workloadtest

import (
	"fmt"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
)

// DescribeCluster returns the target for cluster.
func DescribeCluster(cluster *servertest.Cluster) *client.Target {
	target := &client.Target{
		PrimaryRegion: cluster.Regions[0], Regions: cluster.Regions, RoundTripsMS: map[string]map[string]float64{},
		MaxClockOffsetMS: float64(cluster.MaxClockOffset.Milliseconds()), Dial: cluster.Dial,
	}
	for i, region := range cluster.Regions {
		target.RoundTripsMS[region] = map[string]float64{}
		for _, other := range cluster.Regions[:i] {
			target.RoundTripsMS[region][other] = float64(cluster.RoundTrip.Milliseconds())
		}
		for _, id := range cluster.ListNodes(region) {
			url := fmt.Sprintf("postgres://root:%s@%s:5432/defaultdb?sslmode=disable", servertest.RootPassword, servertest.GetHost(id))
			target.Nodes = append(target.Nodes, client.Node{ID: int(id), Region: region, SQLURL: url})
		}
	}
	return target
}
