// Command regionsql runs, operates and tests a multi-region SQL database.
package main

import (
	"cmp"
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command's context; the second one ends the process.
	context.AfterFunc(ctx, stop)
	if newRootCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "regionsql",
		Short:        "A multi-region SQL database that speaks the PostgreSQL protocol",
		SilenceUsage: true,
	}
	root.AddCommand(newStartCommand(), newInitCommand(), newNodeCommand(), newJobCommand(), newRegionCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newArchiveCommand())
	root.AddCommand(newVersionCommand(), newUpgradeCommand())
	root.AddCommand(newSimCommand())
	root.AddCommand(newCertCommand())
	root.AddCommand(newWorkloadCommand())
	root.AddCommand(newDemoCommand())
	for _, command := range root.Commands() {
		rejectUnknownSubcommands(command)
	}
	return root
}

// rejectUnknownSubcommands makes a mistyped subcommand an error. Cobra prints the help and succeeds.
func rejectUnknownSubcommands(command *cobra.Command) {
	if !command.Runnable() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return cmp.Or(cobra.NoArgs(command, arguments), pflag.ErrHelp)
		}
		command.Run = func(*cobra.Command, []string) {} // Cobra checks Args only if a command is runnable.
	}
	for _, subcommand := range command.Commands() {
		rejectUnknownSubcommands(subcommand)
	}
}
