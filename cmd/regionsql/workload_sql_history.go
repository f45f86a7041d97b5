package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/sqlhistory"
)

// finalReadTimeout bounds the wait for a cluster that is unavailable when the last history has ended.
const finalReadTimeout = time.Minute

func newSQLHistoryRunCommand(flags *workloadFlags) *cobra.Command {
	var config sqlhistory.Config
	command := flags.newCommand("sql-history", "Run random SQL transactions and search for a serial order of each few",
		func(command *cobra.Command, target *client.Target) error {
			config.ReportEvent = func(message string) { command.PrintErrln(message) }
			workload, err := sqlhistory.Prepare(command.Context(), target, config)
			if err != nil {
				return err
			}
			// The user may inject faults for the whole duration.
			workload.Run(command.Context(), func() { _ = ctxtime.Sleep(command.Context(), config.Duration) })
			ctx, cancel := context.WithTimeout(command.Context(), finalReadTimeout)
			defer cancel()
			result, err := workload.Finish(ctx)
			if err != nil {
				return err
			}
			return printResult(command, result, result.Violations)
		})
	command.Flags().DurationVar(&config.Duration, "duration", 30*time.Second, "how long to start new histories")
	command.Flags().IntVar(&config.Concurrency, "concurrency", 20, "number of histories that run at a time")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "seed of the tables and the transactions")
	return command
}
