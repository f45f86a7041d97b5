package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/faults"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
)

func newSimStressCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "stress",
		Short: "Start a new cluster, inject random faults under load, check the guarantees and stop it",
		Long: `Start a new cluster, inject random faults under load, check the guarantees and stop it.

The nodes' data and logs, and the clients' history in history.json, stay in --dir.`,
		Example: "  regionsql sim stress --dir stress --duration 5m --faults kill,pause,isolate",
		Args:    cobra.NoArgs,
	}
	var config faults.Config
	var sqlHistoryCount int
	buildOptions := addClusterFlags(command, directory)
	command.Flags().DurationVar(&config.Workload.Duration, "duration", time.Minute, "how long to inject faults")
	command.Flags().IntVar(&config.Workload.ClientsPerRegion, "clients-per-region", 8,
		"number of concurrent clients in each region")
	command.Flags().Float64Var(&config.CheckoutRate, "checkout-rate", 0,
		"also run the shop workload at this many checkouts per second")
	command.Flags().IntVar(&sqlHistoryCount, "sql-histories", 0,
		"run this many random SQL histories at a time, instead of the other workloads")
	command.MarkFlagsMutuallyExclusive("sql-histories", "checkout-rate")
	command.MarkFlagsMutuallyExclusive("sql-histories", "clients-per-region")
	command.Flags().StringSliceVar(&config.Faults, "faults", nil,
		"faults to inject (default: "+strings.Join(faults.ListFaults(), ", ")+")")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := buildOptions()
		if err := errors.Join(err, faults.CheckFaultNames(config.Faults)); err != nil {
			return err
		}
		return runOnNewCluster(command, options, &config, func() error {
			return stressCluster(command, config, sqlHistoryCount)
		})
	}
	return command
}

// runOnNewCluster starts a cluster, describes it in config, calls run and stops the cluster.
func runOnNewCluster(command *cobra.Command, options localcluster.Options, config *faults.Config, run func() error) error {
	if _, err := localcluster.Open(options.Directory); err == nil {
		return fmt.Errorf("%s already holds a cluster; the faults damage disks, so choose a new directory",
			options.Directory)
	}
	options.TieToParent = true
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	config.Cluster, config.Directory = cluster, options.Directory
	config.Workload.Seed, config.PacketLossPercent = options.Seed, options.PacketLossPercent
	config.ReportEvent = func(message string) { fmt.Fprintln(command.OutOrStdout(), message) }
	if config.Target, err = client.LoadTarget(cluster.GetDescriptionPath()); err == nil {
		err = run()
	}
	return errors.Join(err, cluster.Stop())
}

func stressCluster(command *cobra.Command, config faults.Config, sqlHistoryCount int) error {
	if sqlHistoryCount != 0 {
		result, err := faults.RunSQLHistories(command.Context(), config, sqlHistoryCount)
		if err != nil {
			return err
		}
		return printResult(command, result, result.Violations)
	}
	recorded, err := faults.Run(command.Context(), config)
	if err != nil {
		return err
	}
	result := history.Check(recorded)
	result.WriteText(command.OutOrStdout())
	if result.Err() != nil {
		err = errors.New("a guarantee was violated")
	}
	return errors.Join(err, recorded.Save(filepath.Join(config.Directory, "history.json")))
}
