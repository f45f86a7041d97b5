package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/server"
)

func newInitCommand() *cobra.Command {
	var (
		config   server.InitConfig
		security securityFlags
		timeout  time.Duration
	)
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a cluster of started nodes, once",
		Long: "Form a cluster of the nodes at the --join addresses and of the nodes that those were told to join.\n" +
			"Every region needs a node among them; further nodes join by themselves.\n\n" +
			"The password of the role root is taken from " + rootPasswordVariable + ".",
		Example: "  regionsql init --certs-dir certs --join east1:7400,west1:7400 --regions us-east,us-west",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			certificates, err := security.loadCertificates()
			if err != nil {
				return err
			}
			config.RootPassword = os.Getenv(rootPasswordVariable)
			if certificates != nil {
				if config.RootPassword == "" {
					return fmt.Errorf("set %s: with TLS, a role without a password cannot log in", rootPasswordVariable)
				}
				config.TLS = certificates.PeerConfig()
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			view, err := server.Initialize(ctx, config)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Initialized %d nodes in %s. The primary region is %s.\n",
					len(view.Nodes), strings.Join(view.Regions, ", "), view.Regions[0])
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.Addresses, "join", []string{"127.0.0.1:7400"}, "advertised addresses of started nodes")
	flags.StringSliceVar(&config.Regions, "regions", nil,
		"order of the regions, the primary one first (default: that of the nodes)")
	flags.IntVar(&config.VoterCount, "voters", server.DefaultVoterCount, "voting replicas of each range: 3 or 5")
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the nodes")
	addExportFlags(flags, &config.ExportSettings)
	security.addFlags(command)
	return command
}
