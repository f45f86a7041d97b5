package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
)

// restartWaitTimeout is how long `sim fault restart` waits for the node to serve SQL.
const restartWaitTimeout = 3 * time.Second

// upgradeWaitTimeout is how long `sim fault upgrade` waits for that.
const upgradeWaitTimeout = time.Minute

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
	addAction("restart NODE", "Start a node again, after killing it if it runs",
		withNode(func(cluster *localcluster.Cluster, id int) error {
			return restartNode(command, cluster, id)
		}))
	addAction("upgrade NODE BINARY", "Stop a node with SIGTERM, and start it with another executable",
		func(cluster *localcluster.Cluster, arguments []string) error {
			return upgradeNode(command.Root().Context(), cluster, arguments)
		})
	addAction("pause NODE", "Suspend a node with SIGSTOP", withNode((*localcluster.Cluster).Pause))
	addAction("resume NODE", "Continue a paused node", withNode((*localcluster.Cluster).Resume))
	addAction("wipe NODE", "Kill a node and empty its data directory", withNode((*localcluster.Cluster).Wipe))
	addAction("isolate REGION", "Cut a region off from the others",
		func(cluster *localcluster.Cluster, arguments []string) error {
			return cluster.Isolate(arguments[0])
		})
	var oneWay bool
	addAction("partition REGION REGION", "Cut the link between two regions",
		func(cluster *localcluster.Cluster, arguments []string) error {
			return cluster.Partition(arguments[0], arguments[1], oneWay)
		}).Flags().BoolVar(&oneWay, "one-way", false, "block only what the first region sends to the second")
	addAction("heal", "End every isolation and partition", func(cluster *localcluster.Cluster, _ []string) error {
		return cluster.Heal()
	})
	allowNegativeArgument(addAction("skew NODE OFFSET", "Set a node's clock offset, such as 30ms or -2s", setClockSkew))
	addAction("loss PERCENT", "Set the packet loss between regions", setPacketLoss)
	addAction("isolate-node NODE", "Cut a node off from all others", withNode((*localcluster.Cluster).IsolateNode))
	addAction("partition-nodes NODE NODE", "Cut the link between two nodes", partitionNodes(&oneWay)).
		Flags().BoolVar(&oneWay, "one-way", false, "block only what the first node sends to the second")
	addAction("node-delay NODE DELAY", "Delay what a node sends, such as by 60ms; 0 ends it", setNodeDelay)
	addAction("node-loss NODE PERCENT", "Set the packet loss of what a node sends; 0 ends it", setNodeLoss)
	addAction("blackhole NODE", "Make one connection of a node drop its packets silently",
		withNode((*localcluster.Cluster).BlackholeConnection))
	addAction("stall-store NODE", "Block the syncs of a node's store", setStoreStalled(true))
	addAction("resume-store NODE", "End the stall of a node's store", setStoreStalled(false))
	return command
}

func partitionNodes(oneWay *bool) faultAction {
	return func(cluster *localcluster.Cluster, arguments []string) error {
		source, sourceErr := parseNodeArgument(arguments[0])
		destination, destinationErr := parseNodeArgument(arguments[1])
		if err := errors.Join(sourceErr, destinationErr); err != nil {
			return err
		}
		return cluster.PartitionNodes(source, destination, *oneWay)
	}
}

func updateDegradation(update func(*localcluster.Degradation)) faultAction {
	return withNode(func(cluster *localcluster.Cluster, id int) error { return cluster.UpdateDegradation(id, update) })
}

func setNodeDelay(cluster *localcluster.Cluster, arguments []string) error {
	delay, err := time.ParseDuration(arguments[1])
	if err != nil {
		return fmt.Errorf("DELAY must be a duration such as 60ms, not %q", arguments[1])
	}
	return updateDegradation(func(d *localcluster.Degradation) { d.Delay = delay })(cluster, arguments)
}

func setNodeLoss(cluster *localcluster.Cluster, arguments []string) error {
	percent, err := parsePercentArgument(arguments[1])
	if err != nil {
		return err
	}
	return updateDegradation(func(d *localcluster.Degradation) { d.LossPercent = percent })(cluster, arguments)
}

func setStoreStalled(isStalled bool) faultAction {
	return updateDegradation(func(d *localcluster.Degradation) { d.IsStoreStalled = isStalled })
}

func parseNodeArgument(argument string) (int, error) {
	id, err := strconv.Atoi(argument)
	if err != nil {
		return 0, fmt.Errorf("NODE must be a node id from cluster.json, not %q", argument)
	}
	return id, nil
}

func parsePercentArgument(argument string) (float64, error) {
	percent, err := strconv.ParseFloat(strings.TrimSuffix(argument, "%"), 64)
	if err != nil {
		return 0, fmt.Errorf("PERCENT must be a number from 0 to 100, not %q", argument)
	}
	return percent, nil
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
		id, err := parseNodeArgument(arguments[0])
		if err != nil {
			return err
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

func upgradeNode(ctx context.Context, cluster *localcluster.Cluster, arguments []string) error {
	id, err := parseNodeArgument(arguments[0])
	if err != nil {
		return err
	}
	if err := cluster.Upgrade(id, arguments[1]); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeWaitTimeout)
	defer cancel()
	return cluster.WaitForSQL(ctx, id)
}

func setClockSkew(cluster *localcluster.Cluster, arguments []string) error {
	offset, err := time.ParseDuration(arguments[1])
	if err != nil {
		return fmt.Errorf("OFFSET must be a duration such as 30ms or -2s, not %q", arguments[1])
	}
	return withNode(func(cluster *localcluster.Cluster, id int) error { return cluster.SetSkew(id, offset) })(cluster,
		arguments)
}

func setPacketLoss(cluster *localcluster.Cluster, arguments []string) error {
	percent, err := parsePercentArgument(arguments[0])
	if err != nil {
		return err
	}
	return cluster.SetLoss(percent)
}
