package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/benchmark"
	"regionsql/internal/tools/workload/shop"
)

func newBenchmarkCommand() *cobra.Command {
	config := benchmark.Config{Mix: shop.Config{OwnsProcess: true}, Cluster: localcluster.NewDefaultOptions("")}
	command := &cobra.Command{
		Use:   "benchmark",
		Short: "Compare the highest checkout rate with a tuned PostgreSQL on the same cores",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	productCount := flags.Int("products", defaultProductCount, "number of products")
	flags.IntVar(&config.ServerCoreCount, "server-cores", 0,
		"cores for the servers; the driver gets the rest (default: half)")
	flags.IntVar(&config.RoundCount, "rounds", 3, "alternating measurements of each system")
	flags.DurationVar(&config.Mix.Duration, "duration", time.Minute,
		"time for which a reported rate has met the objective")
	flags.DurationVar(&config.Mix.Warmup, "warmup", 1500*time.Millisecond, "load before each trial")
	flags.Float64Var(&config.Mix.Rate, "rate", 4000, "checkouts per second in the first trial")
	flags.StringVar(&config.PostgresBinDirectory,
		"postgres-bin", "", "directory of PostgreSQL's programs (default: from PATH or /usr/lib/postgresql)")
	flags.StringVar(&config.Distribution, "distribution", "", "only zipf or only uniform products (default: both)")
	flags.StringSliceVar(&config.SystemNames, "systems", benchmark.ListSystemNames(),
		"regionsql, and the isolation levels of PostgreSQL, to measure")
	flags.StringSliceVar(&config.Binaries, "binaries", []string{""},
		"regionsql executables to compare (default: this one)")
	flags.BoolVar(&config.MeasuresSaturation, "saturation", true,
		"also measure the throughput without a latency objective")
	isMultiRegion := flags.Bool("five-regions", false,
		"run 15 nodes in the default topology; needs --systems regionsql")
	flags.IntVar(&config.Cluster.ProcessorsPerNode, "processors-per-node", 0,
		"Go processors of each node (default: two thirds of its region's share of the server cores)")
	flags.StringArrayVar(&config.Cluster.NodeArguments, "node-flag", nil, "further flag of each node's start command")
	flags.BoolVar(&config.Cluster.UsesTLS, "tls", false, "encrypt all connections; needs --systems regionsql")
	zoneRoundTrip := flags.Duration("zone-round-trip", 0,
		"round trip between the zones of a region, such as 1ms; needs --systems regionsql")
	addLeaderRoutedFlag(command, &config.Mix)
	designName := new(string)
	addDesignFlag(command, designName)
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Directory, err = os.MkdirTemp("", "regionsql-benchmark-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
		config.Dataset = shop.NewDataset(*productCount)
		config.Mix.LogDirectory = config.Directory
		config.Mix.Progress = command.ErrOrStderr()
		config.Dataset.DesignName = *designName
		if !*isMultiRegion {
			config.Cluster.Topology = localcluster.NewSingleRegionTopology()
		}
		if *zoneRoundTrip != 0 {
			config.Cluster.Topology.SetZoneRoundTrip(*zoneRoundTrip)
		}
		result, err := benchmark.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return printResult(command, result, nil)
	}
	return command
}
