package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

var errViolations = errors.New("the checks found violations")

// workloadFlags are the flags that name the servers of a workload and its files.
type workloadFlags struct {
	clusterPath  string
	url          string
	logDirectory string
}

func newWorkloadCommand() *cobra.Command {
	flags := new(workloadFlags)
	initCommand := newCommandGroup("init", "Create and load a workload's tables", newShopInitCommand(flags),
		newHistoryInitCommand(flags))
	runCommand := newCommandGroup("run", "Drive a workload and check every answer",
		newShopRunCommand(flags), newFlashSaleRunCommand(flags), newOverloadRunCommand(flags), newRepriceRunCommand(flags),
		newHistoryRunCommand(flags),
		newSQLHistoryRunCommand(flags))
	checkCommand := newCommandGroup("check", "Verify what earlier runs recorded", newShopCheckCommand(flags),
		newHistoryCheckCommand(flags))
	for _, command := range []*cobra.Command{initCommand, runCommand, checkCommand} {
		flags.addTargetFlags(command)
		if command != initCommand {
			command.PersistentFlags().StringVar(&flags.logDirectory, "log-dir", "",
				`directory of the records that run writes and check reads (default "workload", beside cluster.json)`)
			addJSONFlag(command)
		}
	}
	return newCommandGroup("workload", "Load, drive and verify workloads over the PostgreSQL protocol",
		initCommand, runCommand, checkCommand, newScenarioCommand(), newBenchmarkCommand(), newContentionCommand(flags))
}

func (f *workloadFlags) addTargetFlags(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.clusterPath, "cluster", "", "path of the cluster's cluster.json")
	command.PersistentFlags().StringVar(&f.url, "url", "",
		"connection URL of one regionsql node or PostgreSQL server, instead of --cluster")
}

// newCommandGroup returns a command that rejects an unknown subcommand, for which cobra would print help and succeed.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// newCommand returns a command that calls run with the servers that the flags name.
func (f *workloadFlags) newCommand(
	name, description string, run func(*cobra.Command, *client.Target) error,
) *cobra.Command {
	return &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := f.loadTarget(command)
			if err != nil {
				return err
			}
			return run(command, target)
		}}
}

func (f *workloadFlags) loadTarget(command *cobra.Command) (*client.Target, error) {
	switch {
	case (f.clusterPath == "") == (f.url == ""):
		return nil, errors.New("exactly one of --cluster and --url is required")
	case f.url != "":
		return client.ProbeTarget(command.Context(), f.url)
	}
	return client.LoadTarget(f.clusterPath)
}

func (f *workloadFlags) getLogDirectory() string {
	return cmp.Or(f.logDirectory, getDefaultLogDirectory(f.clusterPath))
}

func getDefaultLogDirectory(clusterPath string) string {
	return filepath.Join(filepath.Dir(clusterPath), "workload")
}

func addJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool("json", false, "print the report as JSON")
}

// printResult prints result as text, or as JSON with --json, and fails if there are violations.
func printResult(command *cobra.Command, result interface{ WriteText(io.Writer) }, violations []report.Finding) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON { // A command without the flag prints text.
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(result); err != nil {
			return err
		}
	} else {
		result.WriteText(command.OutOrStdout())
	}
	if len(violations) > 0 {
		return errViolations
	}
	return nil
}
