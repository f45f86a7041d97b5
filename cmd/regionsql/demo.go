package main

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

// The demo's size follows the number of cores, which the nodes and the driver share.
const (
	demoRatePerCore     = 15
	demoProductsPerCore = 2500
	demoMaxCoreCount    = 40
	// With fewer cores than this, a region has one node instead of three.
	demoReplicatedCoreCount = 8
)

func newDemoCommand() *cobra.Command {
	coreCount, nodesPerRegion := min(runtime.GOMAXPROCS(0), demoMaxCoreCount), 1
	if coreCount >= demoReplicatedCoreCount {
		nodesPerRegion = 3
	}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start five simulated regions, run a shop's checkouts, check every answer and print the latencies",
		Args:  cobra.NoArgs,
	}
	mix := mixFlags{Config: shop.Config{Rate: float64(demoRatePerCore * coreCount), Duration: 25 * time.Second}}
	mix.register(command)
	temporary := addTemporaryShopFlags(command, demoProductsPerCore*coreCount, nodesPerRegion)
	command.Flags().BoolVar(&temporary.isKept, "keep", false,
		"leave the cluster running, and print how to connect to it")
	command.RunE = func(*cobra.Command, []string) error {
		if err := mix.Validate(); err != nil {
			return err
		}
		return temporary.run(func(cluster *localcluster.Cluster) error {
			if err := runDemo(command, &mix, cluster); err != nil || !temporary.isKept {
				return err
			}
			fmt.Fprintln(command.OutOrStdout())
			defer fmt.Fprintf(command.OutOrStdout(), "Stop them with: regionsql sim stop --dir %s\n",
				temporary.directory)
			return printConnectionLines(command.OutOrStdout(), cluster)
		})
	}
	return command
}

func runDemo(command *cobra.Command, mix *mixFlags, cluster *localcluster.Cluster) error {
	description, err := cluster.Describe()
	if err != nil {
		return err
	}
	command.PrintErrln("Status page:", description.Nodes[0].StatusURL)
	target, err := client.LoadTarget(cluster.GetDescriptionPath())
	if err != nil {
		return err
	}
	logDirectory := getDefaultLogDirectory(cluster.GetDescriptionPath())
	err = mix.runAndReport(command, logDirectory, func(config shop.Config) (*report.Report, error) {
		return shop.Run(command.Context(), target, config)
	})
	if err != nil && !errors.Is(err, errViolations) {
		return err
	}
	fmt.Fprintln(command.OutOrStdout())
	return errors.Join(err, checkShop(command, target, logDirectory, nil))
}
