package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is the newest heading of CHANGELOG.md.
const releaseVersion = "0.5.0"

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "regionsql %s (%s, %s/%s)\n",
				getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}

// getVersion returns releaseVersion, with the commit if the binary was built in a Git checkout.
func getVersion() string {
	var commit, modification string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = fmt.Sprintf("+%.8s", setting.Value)
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				modification = ".modified"
			}
		}
	}
	return releaseVersion + commit + modification
}
