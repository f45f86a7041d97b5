package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regionsql/internal/tools/localcluster"
)

func newSimCommand() *cobra.Command {
	command := &cobra.Command{Use: "sim", Short: "Run a multi-region cluster on this machine and inject faults"}
	directory := command.PersistentFlags().String("dir", "",
		"directory of the cluster's data, logs and cluster.json (required)")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	command.AddCommand(newSimStartCommand(directory), newSimStopCommand(directory), newSimFaultCommand(directory),
		newSimStressCommand(directory), newSimRegionLossCommand(directory))
	return command
}

// addClusterFlags adds the flags that describe a simulated cluster. The returned function builds
// the options once the flags are parsed.
func addClusterFlags(command *cobra.Command, directory *string) func() (localcluster.Options, error) {
	options := localcluster.NewDefaultOptions("")
	flags := pflag.NewFlagSet("creation", pflag.ContinueOnError)
	topologyPath := flags.String("topology", "",
		`JSON file with "regions" and "rtt_ms" (default: five regions, 80 to 240 ms apart)`)
	flags.IntVar(&options.NodesPerRegion, "nodes-per-region", options.NodesPerRegion, "number of nodes in each region")
	flags.DurationVar(&options.MaxClockOffset, "max-clock-offset", options.MaxClockOffset,
		"bound on the difference between any two clocks")
	flags.DurationVar(&options.ClockSkew, "clock-skew", options.ClockSkew,
		"each node gets a fixed clock offset within plus or minus this")
	flags.Float64Var(&options.PacketLossPercent, "packet-loss", options.PacketLossPercent,
		"packet loss between regions, in percent")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the random choices")
	addExportFlags(flags, &options.ExportSettings)
	flags.BoolVar(&options.UsesTLS, "tls", false,
		"encrypt all connections, with certificates in the cluster's directory")
	flags.StringArrayVar(&options.NodeArguments, "node-flag", nil,
		"extra --flag=value for each node's start command (repeatable)")
	command.Flags().AddFlagSet(flags)
	command.Flags().IntVar(&options.ProcessorsPerNode, "processors-per-node", 0,
		"GOMAXPROCS of each node (default: a share of the machine)")

	return func() (_ localcluster.Options, err error) {
		options.Directory = *directory
		options.ReportProgress = func(message string) { command.PrintErrln(message) }
		if _, err := localcluster.Open(*directory); err == nil {
			flags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					command.PrintErrf("Ignoring --%s: the cluster exists and keeps its settings\n", flag.Name)
				}
			})
		}
		if !flags.Changed("clock-skew") {
			options.ClockSkew = min(options.ClockSkew, localcluster.GetSafeSkew(options.MaxClockOffset))
		}
		if *topologyPath != "" {
			options.Topology, err = localcluster.LoadTopology(*topologyPath)
		}
		return options, err
	}
}

func newSimStartCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "start",
		Short:   "Start a new cluster, or restart the one in --dir with its data",
		Example: "  regionsql sim start --dir cluster",
		Args:    cobra.NoArgs,
	}
	buildOptions := addClusterFlags(command, directory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := buildOptions()
		if err != nil {
			return err
		}
		cluster, err := localcluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		return printConnectionLines(command.OutOrStdout(), cluster)
	}
	return command
}

// printConnectionLines prints a psql command for the first node of each region.
func printConnectionLines(output io.Writer, cluster *localcluster.Cluster) error {
	description, err := cluster.Describe()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d nodes are running; %s lists them.\n", len(description.Nodes), cluster.GetDescriptionPath())
	for i, node := range description.Nodes {
		if i == 0 || node.Region != description.Nodes[i-1].Region {
			fmt.Fprintf(table, "  %s\tpsql %s\n", node.Region, node.SQLURL)
		}
	}
	fmt.Fprintln(table, "Status page:", description.Nodes[0].StatusURL)
	return table.Flush()
}

func newSimStopCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "stop",
		Short: "Stop the cluster's processes and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := localcluster.Open(*directory)
			if err != nil {
				return err
			}
			return cluster.Stop()
		},
	}
}
