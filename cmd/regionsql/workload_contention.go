package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/contention"
	"regionsql/internal/tools/workload/postgres"
)

// contentionCommand holds the flags of "workload contention".
type contentionCommand struct {
	config               contention.Config
	shapeNames           []string
	roundCount           int
	startsPostgres       bool
	postgresBinDirectory string
}

// contentionSystem is a target at one isolation level.
type contentionSystem struct {
	target          *client.Target
	isReadCommitted bool
}

func newContentionCommand(targetFlags *workloadFlags) *cobra.Command {
	c := new(contentionCommand)
	command := targetFlags.newCommand("contention", "Measure buyers of one row in each shape of checkout", c.run)
	targetFlags.addTargetFlags(command)
	addJSONFlag(command)
	flags := command.Flags()
	flags.StringSliceVar(&c.shapeNames, "shapes", contention.ListShapeNames(), "shapes of checkout to measure")
	flags.IntVar(&c.config.LocalBuyerCount, "local-buyers", 16, "connections in the row's home, the primary region")
	flags.IntVar(&c.config.RemoteBuyerCount, "remote-buyers", 0, "connections in the other regions")
	flags.DurationVar(&c.config.Duration, "duration", 10*time.Second, "measured time of each run")
	flags.DurationVar(&c.config.Warmup, "warmup", time.Second, "load before the measured time; none with --units")
	flags.DurationVar(&c.config.ThinkTime, "think-time", 0, "client's delay before each COMMIT")
	flags.IntVar(&c.config.UnitCount, "units", 0, "stock that the buyers sell out (default: more than they can buy)")
	flags.IntVar(&c.roundCount, "rounds", 1, "alternating runs of each system")
	flags.BoolVar(&c.startsPostgres, "postgres", false, "also measure a temporary PostgreSQL with two standbys")
	flags.StringVar(&c.postgresBinDirectory, "postgres-bin", "",
		"directory of PostgreSQL's programs (default: from PATH or /usr/lib/postgresql)")
	command.MarkFlagsMutuallyExclusive("postgres", "remote-buyers")
	return command
}

func (c *contentionCommand) run(command *cobra.Command, target *client.Target) (err error) {
	ctx := command.Context()
	if c.config.UnitCount > 0 {
		c.config.Warmup = 0
	}
	systems := listContentionSystems(target)
	if c.startsPostgres {
		settings := map[string]string{
			"max_connections": strconv.Itoa(100 + c.config.LocalBuyerCount),
			// Serialization failures would otherwise each write to the log.
			"log_min_messages": "fatal",
		}
		config := postgres.Config{BinDirectory: c.postgresBinDirectory, Settings: settings, StandbyCount: 2}
		server, startErr := postgres.Start(ctx, config)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, server.Stop()) }()
		baseline, err := client.ProbeTarget(ctx, server.URL)
		if err != nil {
			return err
		}
		systems = append(systems, listContentionSystems(baseline)...)
	}
	results, err := c.measureSystems(ctx, systems)
	if err != nil {
		return err
	}
	return printResult(command, results, results.ListViolations())
}

func listContentionSystems(target *client.Target) []contentionSystem {
	if target.IsPostgreSQL {
		return []contentionSystem{{target: target, isReadCommitted: true}, {target: target}}
	}
	return []contentionSystem{{target: target}}
}

func (c *contentionCommand) measureSystems(
	ctx context.Context, systems []contentionSystem,
) (contention.Results, error) {
	var results contention.Results
	for _, shapeName := range c.shapeNames {
		for range c.roundCount {
			for _, system := range systems {
				config := c.config
				config.Shape, config.IsReadCommitted = shapeName, system.isReadCommitted
				result, err := contention.Run(ctx, system.target, config)
				if err != nil {
					return nil, err
				}
				results = append(results, result)
			}
		}
	}
	return results, nil
}
