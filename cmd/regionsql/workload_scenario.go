package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/scenario"
	"regionsql/internal/tools/workload/shop"
)

type scenarioFlags struct {
	mixFlags
	temporary     *temporaryShop
	clusterPath   string
	htmlDirectory string
	attemptRate   float64
	failsOnMiss   bool
}

func newScenarioCommand() *cobra.Command {
	flags := new(scenarioFlags)
	command := &cobra.Command{
		Use:       "scenario NAME...",
		Short:     "Run the shop on a simulated cluster under faults or bursts, and compare with their objectives",
		Example:   "  regionsql workload scenario all --rate 2000 --duration 20s --html-dir reports",
		ValidArgs: []string{scenario.AllScenarios},
		RunE:      flags.run,
	}
	const lineFormat = "\n  %-28s %s"
	command.Long = command.Short + ".\n" +
		fmt.Sprintf(lineFormat, scenario.AllScenarios, "Every scenario in turn, on one cluster")
	for _, listed := range scenario.Scenarios {
		command.Long += fmt.Sprintf(lineFormat, listed.Name, listed.Description)
		command.ValidArgs = append(command.ValidArgs, listed.Name)
	}
	flags.register(command)
	command.Flag(
		"rate").Usage = "the cluster's highest checkout rate at the latency objective; most scenarios offer half of it"
	addJSONFlag(command)
	flags.temporary = addTemporaryShopFlags(command, defaultProductCount,
		localcluster.NewDefaultOptions("").NodesPerRegion)
	command.Flags().StringVar(&flags.clusterPath,
		"cluster", "", "cluster.json of a simulated cluster with a loaded shop (default: start a temporary one)")
	command.Flags().StringVar(&flags.htmlDirectory,
		"html-dir", "", "also write each scenario's plots, and index.html, to this directory")
	command.Flags().Float64Var(&flags.attemptRate, "attempt-rate", 0,
		"attempts per second of a flash sale (default: twice --rate)")
	command.Flags().BoolVar(&flags.failsOnMiss, "fail-on-miss", false, "exit with status 1 if a scenario misses an objective")
	return command
}

func (f *scenarioFlags) run(command *cobra.Command, names []string) error {
	if len(names) == 0 {
		return command.Help()
	}
	scenarios, err := scenario.Select(names)
	if err = errors.Join(err, f.Validate()); err != nil {
		return err
	}
	for i := range scenarios {
		scenarios[i].AttemptRate = f.attemptRate
	}
	if len(scenarios) > 1 && f.htmlPath != "" {
		return errors.New("--html takes one scenario: use --html-dir for several")
	}
	if f.htmlDirectory != "" {
		if err := os.MkdirAll(f.htmlDirectory, 0o777); err != nil {
			return err
		}
	}
	if f.clusterPath == "" {
		return f.temporary.run(func(cluster *localcluster.Cluster) error {
			return f.runOn(command, cluster, scenarios)
		})
	}
	cluster, err := localcluster.Open(filepath.Dir(f.clusterPath))
	if err != nil {
		return err
	}
	return f.runOn(command, cluster, scenarios)
}

// runOn prints a report for one scenario, and a list of reports for several.
func (f *scenarioFlags) runOn(
	command *cobra.Command, cluster *localcluster.Cluster, scenarios []scenario.Scenario,
) error {
	logDirectory := getDefaultLogDirectory(cluster.GetDescriptionPath())
	var suite scenario.Suite
	var err error
	if len(scenarios) == 1 {
		err = f.runAndReport(command, logDirectory, func(config shop.Config) (*report.Report, error) {
			if suite, err = scenario.RunSuite(command.Context(), cluster, scenarios, config, f.htmlDirectory); err != nil {
				return nil, err
			}
			return suite[0].Report, nil
		})
	} else if suite, err = scenario.RunSuite(command.Context(), cluster, scenarios,
		f.buildConfig(command, logDirectory), f.htmlDirectory); len(suite) > 0 {
		err = errors.Join(printResult(command, suite, suite[len(suite)-1].Violations), err)
	}
	if f.failsOnMiss {
		return errors.Join(err, suite.RequireObjectives())
	}
	return err
}
