package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/workload/benchmark"
	"regionsql/internal/tools/workload/shop"
)

func newBenchmarkCommand() *cobra.Command {
	config := benchmark.Config{Mix: shop.Config{OwnsProcess: true}}
	command := &cobra.Command{
		Use:   "benchmark",
		Short: "Compare the highest checkout rate with a tuned PostgreSQL on the same cores",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	productCount := flags.Int("products", defaultProductCount, "number of products")
	flags.IntVar(&config.ServerCoreCount, "server-cores", 0, "cores for the servers; the driver gets the rest (default: half)")
	flags.IntVar(&config.RoundCount, "rounds", 3, "alternating measurements of each system")
	flags.DurationVar(&config.Mix.Duration, "duration", 4*time.Second, "length of each trial")
	flags.DurationVar(&config.Mix.Warmup, "warmup", 1500*time.Millisecond, "load before each trial")
	flags.Float64Var(&config.Mix.Rate, "rate", 4000, "checkouts per second in the first trial")
	flags.StringVar(&config.PostgresBinDirectory, "postgres-bin", "", "directory of PostgreSQL's programs (default: from PATH or /usr/lib/postgresql)")
	flags.StringVar(&config.Distribution, "distribution", "", "only zipf or only uniform products (default: both)")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Directory, err = os.MkdirTemp("", "regionsql-benchmark-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
		config.Dataset, config.Mix.LogDirectory, config.Mix.Progress = shop.NewDataset(*productCount), config.Directory, command.ErrOrStderr()
		result, err := benchmark.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return printResult(command, result, nil)
	}
	return command
}
