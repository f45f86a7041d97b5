package main

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/server"
	"regionsql/internal/tools/faults"
	"regionsql/internal/tools/workload/client"
)

func newSimRegionLossCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "region-loss",
		Short: "Start a new cluster, destroy regions under the shop's load, recover them and check every order",
		Long: `Start a new cluster with export = all, and run the shop while ranges move and schemas change.
Pause or cut off copies of a region, destroy the region, recover it, and check that stock equals orders.

The nodes' data and logs stay in --dir.`,
		Example: "  regionsql sim region-loss --dir loss --seed 3 --regions us-east --commit-durability region",
		Args:    cobra.NoArgs,
	}
	var config faults.RegionLossConfig
	buildOptions := addClusterFlags(command, directory)
	command.Flags().StringSliceVar(&config.Regions, "regions", nil, "one or two regions to destroy (default: a random one)")
	command.Flags().StringVar(&config.CommitDurability, "commit-durability", "zone", "setting of the shop's sessions")
	command.Flags().Float64Var(&config.CheckoutRate, "checkout-rate", 200, "checkouts per second")
	command.Flags().DurationVar(&config.Workload.Duration, "duration", time.Minute,
		"how long the shop runs; the faults start after a quarter of it")
	rebootsVoter := command.Flags().Bool("reboot", false, "reboot a global voter in another region during the loss")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := buildOptions()
		if err != nil {
			return err
		}
		options.Export = cmp.Or(options.Export, "all")
		options.ToleratedLosses = cmp.Or(options.ToleratedLosses, new(max(len(config.Regions), 1)))
		config.Recover = func(ctx context.Context, gateway client.Node, name string, destroyedRegions []string) (string, error) {
			var output strings.Builder
			recovery := recoverOptions{nodeOptions: &nodeOptions{url: gateway.SQLURL}, acceptsDataLoss: true, destroyedRegions: destroyedRegions}
			err := recovery.sendStatement(ctx, &output, name, strings.NewReader(""))
			return output.String(), err
		}
		if *rebootsVoter {
			config.RemoveMarkers = func(id int) error {
				_, dataDirectory := config.Cluster.GetDisk(id)
				return server.RemoveMarkers(dataDirectory)
			}
		}
		return runOnNewCluster(command, options, &config.Config, func() error {
			return faults.RunRegionLoss(command.Context(), config)
		})
	}
	return command
}
