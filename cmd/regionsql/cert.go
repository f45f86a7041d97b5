package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/certs"
)

const (
	authorityLifetime       = 10 * nodeCertificateLifetime
	nodeCertificateLifetime = 365 * 24 * time.Hour
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create and renew the cluster's TLS certificates",
		Long: `Create and renew the cluster's TLS certificates.

Each node needs a directory with ca.crt, node.crt and node.key. Keep the key of
the certificate authority off the nodes: whoever has it can join the cluster.`,
		Example: `  regionsql cert create-ca --certs-dir certs --ca-key private/ca.key
  regionsql cert create-node --certs-dir certs --ca-key private/ca.key db1.example.com 10.0.0.1
  regionsql cert renew --certs-dir certs --ca-key private/ca.key`,
	}
	directory := command.PersistentFlags().String("certs-dir", "",
		"directory of ca.crt, node.crt and node.key (required)")
	keyPath := command.PersistentFlags().String("ca-key", "",
		"path of the certificate authority's private key (required)")
	cobra.CheckErr(command.MarkPersistentFlagRequired("certs-dir"))
	cobra.CheckErr(command.MarkPersistentFlagRequired("ca-key"))

	addAction := func(
		action *cobra.Command, lifetime time.Duration, run func(hosts []string, lifetime time.Duration) error,
	) {
		action.Flags().DurationVar(&lifetime, "lifetime", lifetime, "how long the certificate is valid")
		action.RunE = func(_ *cobra.Command, arguments []string) error {
			if err := run(arguments, lifetime); err != nil {
				return err
			}
			_, err := fmt.Fprintf(action.OutOrStdout(), "Wrote the certificate to %s; it expires on %s.\n",
				*directory, time.Now().Add(lifetime).Format(time.DateOnly))
			return err
		}
		command.AddCommand(action)
	}
	addAction(&cobra.Command{Use: "create-ca", Short: "Create the certificate authority", Args: cobra.NoArgs},
		authorityLifetime, func(_ []string, lifetime time.Duration) error {
			return certs.CreateAuthority(*directory, *keyPath, lifetime)
		})
	addAction(&cobra.Command{Use: "create-node HOST...", Args: cobra.MinimumNArgs(1),
		Short: "Create a node's certificate for the names and addresses that clients use"},
		nodeCertificateLifetime, func(hosts []string, lifetime time.Duration) error {
			return certs.CreateNode(*directory, *keyPath, hosts, lifetime)
		})
	addAction(&cobra.Command{
		Use: "renew", Short: "Renew a node's certificate; a running node needs no restart", Args: cobra.NoArgs,
	},
		nodeCertificateLifetime, func(_ []string, lifetime time.Duration) error {
			return certs.RenewNode(*directory, *keyPath, lifetime)
		})
	return command
}
