package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
)

// restartWaitTimeout is how long `sim fault restart` waits for the node to serve SQL.
const restartWaitTimeout = 3 * time.Second

type faultAction func(cluster *localcluster.Cluster, arguments []string) error

func newSimFaultCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Inject or end a fault; returns once it is in force",
		Example: `  regionsql sim fault --dir cluster kill 4
  regionsql sim fault --dir cluster partition us-east eu-west --one-way
  regionsql sim fault --dir cluster skew 4 -300ms`,
	}
	addAction := func(usage, summary string, run faultAction) *cobra.Command {
		action := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
		action.RunE = func(_ *cobra.Command, arguments []string) error {
			cluster, err := localcluster.Open(*directory)
			if err != nil {
				return err
			}
			return run(cluster, arguments)
		}
		command.AddCommand(action)
		return action
	}
	addAction("kill NODE", "End a node with SIGKILL", withNode((*localcluster.Cluster).Kill))
	addAction("restart NODE", "Start a node again, after killing it if it runs", withNode(func(cluster *localcluster.Cluster, id int) error {
		return restartNode(command, cluster, id)
	}))
	addAction("pause NODE", "Suspend a node with SIGSTOP", withNode((*localcluster.Cluster).Pause))
	addAction("resume NODE", "Continue a paused node", withNode((*localcluster.Cluster).Resume))
	addAction("wipe NODE", "Kill a node and empty its data directory", withNode((*localcluster.Cluster).Wipe))
	addAction("isolate REGION", "Cut a region off from the others", func(cluster *localcluster.Cluster, arguments []string) error {
		return cluster.Isolate(arguments[0])
	})
	var oneWay bool
	addAction("partition REGION REGION", "Cut the link between two regions", func(cluster *localcluster.Cluster, arguments []string) error {
		return cluster.Partition(arguments[0], arguments[1], oneWay)
	}).Flags().BoolVar(&oneWay, "one-way", false, "block only what the first region sends to the second")
	addAction("heal", "End every isolation and partition", func(cluster *localcluster.Cluster, _ []string) error { return cluster.Heal() })
	allowNegativeArgument(addAction("skew NODE OFFSET", "Set a node's clock offset, such as 30ms or -2s", setClockSkew))
	addAction("loss PERCENT", "Set the packet loss between regions", setPacketLoss)
	return command
}

// allowNegativeArgument lets the second of two arguments begin with a minus sign, and still parses
// the flags that follow it.
func allowNegativeArgument(command *cobra.Command) {
	const argumentCount = 2
	command.Flags().SetInterspersed(false)
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > argumentCount && arguments[1] == "--" {
			arguments[1], arguments[2] = arguments[2], arguments[1]
		}
		if err := cobra.MinimumNArgs(argumentCount)(command, arguments); err != nil {
			return err
		}
		if len(arguments) == argumentCount {
			return nil
		}
		if err := command.Flags().Parse(arguments[argumentCount:]); err != nil {
			return err
		}
		return cobra.NoArgs(command, command.Flags().Args())
	}
}

// withNode adapts an action whose first argument is a node id.
func withNode(run func(cluster *localcluster.Cluster, id int) error) faultAction {
	return func(cluster *localcluster.Cluster, arguments []string) error {
		id, err := strconv.Atoi(arguments[0])
		if err != nil {
			return fmt.Errorf("NODE must be a node id from cluster.json, not %q", arguments[0])
		}
		return run(cluster, id)
	}
}

func restartNode(command *cobra.Command, cluster *localcluster.Cluster, id int) error {
	if err := cluster.Restart(id); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Root().Context(), restartWaitTimeout)
	defer cancel()
	if cluster.WaitForSQL(ctx, id) != nil {
		command.PrintErrf("Node %d was started but does not serve SQL yet\n", id)
	}
	return cluster.CheckRunning(id)
}

func setClockSkew(cluster *localcluster.Cluster, arguments []string) error {
	offset, err := time.ParseDuration(arguments[1])
	if err != nil {
		return fmt.Errorf("OFFSET must be a duration such as 30ms or -2s, not %q", arguments[1])
	}
	return withNode(func(cluster *localcluster.Cluster, id int) error { return cluster.SetSkew(id, offset) })(cluster, arguments)
}

func setPacketLoss(cluster *localcluster.Cluster, arguments []string) error {
	percent, err := strconv.ParseFloat(strings.TrimSuffix(arguments[0], "%"), 64)
	if err != nil {
		return fmt.Errorf("PERCENT must be a number from 0 to 100, not %q", arguments[0])
	}
	return cluster.SetLoss(percent)
}
