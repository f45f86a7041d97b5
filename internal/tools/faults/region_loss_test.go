package faults

import (
	"context"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
)

// TestRegionLossUnderTheShop is sim region-loss in virtual time. A cluster of five regions loses two. Every third seed has --reboot.
func TestRegionLossUnderTheShop(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		options := drawOptions(t, seed)
		options.Export, options.ToleratedLosses = "all", new(len(options.Regions)/2)
		config := RegionLossConfig{Config: startSimulation(t, options), CommitDurability: []string{"zone", "region"}[seed/3%2]}
		var nodeConfig server.Config
		drawOptions(t, seed).Configure(1, &nodeConfig)
		config.HasShortDeadNodeTimeout = nodeConfig.Placement.DeadNodeTimeout < maxCopyOutage
		config.CheckoutRate = max(config.CheckoutRate, 20)
		for i := range *options.ToleratedLosses {
			config.Regions = append(config.Regions, options.Regions[(int(seed/2)+2*i)%len(options.Regions)])
		}
		cluster := config.Cluster.(*memoryCluster)
		config.Recover = func(ctx context.Context, gateway client.Node, name string, destroyedRegions []string) (string, error) {
			return cluster.servers.Recover(ctx, clusterid.NodeID(gateway.ID), servertest.RecoverOptions{
				Name: name, AcceptsDataLoss: true, DestroyedRegions: destroyedRegions, Timeout: regionRecoveryTimeout,
			})
		}
		if seed%3 == 1 {
			config.RemoveMarkers = func(id int) error {
				cluster.nodes[id].marker = nil
				return nil
			}
		}
		testutil.RequireNoError(t, RunRegionLoss(t.Context(), config))
	})
}
