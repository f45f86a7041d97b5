package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
)

func newHistoryInitCommand(flags *workloadFlags) *cobra.Command {
	return flags.newCommand("history", "Create the tables of lists and counters",
		func(command *cobra.Command, target *client.Target) error {
			return history.Init(command.Context(), target)
		})
}

func newHistoryRunCommand(flags *workloadFlags) *cobra.Command {
	var config history.Config
	command := flags.newCommand("history",
		"Record concurrent transactions and check the record against every guarantee",
		func(command *cobra.Command, target *client.Target) error {
			if err := os.MkdirAll(flags.getLogDirectory(), 0o755); err != nil {
				return err
			}
			workload, err := history.Prepare(command.Context(), target, config)
			if err != nil {
				return err
			}
			command.PrintErrf("Recording for %v into %s\n", config.Duration, flags.getHistoryPath())
			workload.Run(command.Context())
			recorded, err := workload.Finish(command.Context())
			if err != nil {
				return err
			}
			if err := recorded.Save(flags.getHistoryPath()); err != nil {
				return err
			}
			return checkHistory(command, recorded)
		})
	command.Flags().DurationVar(&config.Duration, "duration", 30*time.Second, "length of the recording")
	command.Flags().IntVar(&config.ClientsPerRegion, "clients", 4, "number of clients in each region")
	command.Flags().DurationVar(&config.ThinkTime, "think-time", 10*time.Millisecond,
		"mean pause between a client's transactions")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "seed of the clients' choices")
	return command
}

func newHistoryCheckCommand(flags *workloadFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "history",
		Short: "Check the history that the last run recorded",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			recorded, err := history.Load(flags.getHistoryPath())
			if err != nil {
				return err
			}
			return checkHistory(command, recorded)
		},
	}
}

func (f *workloadFlags) getHistoryPath() string {
	return filepath.Join(f.getLogDirectory(), "history.json")
}

func checkHistory(command *cobra.Command, recorded *history.History) error {
	result := history.Check(recorded)
	return printResult(command, result, result.Violations)
}
