package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
)

func newUpgradeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{Use: "upgrade", Short: "Inspect and finalize a rolling upgrade"}
	addURLFlag(command.PersistentFlags(), &options.url)
	command.PersistentFlags().DurationVar(&options.timeout, "timeout", time.Minute, "how long to wait")
	addSubcommand := func(subcommand *cobra.Command, run func(context.Context, *pgx.Conn, io.Writer) error) {
		subcommand.Args = cobra.NoArgs
		subcommand.RunE = func(command *cobra.Command, _ []string) error {
			return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
				return run(ctx, connection, command.OutOrStdout())
			})
		}
		command.AddCommand(subcommand)
	}
	addSubcommand(&cobra.Command{Use: "status", Short: "List the nodes' releases and the cluster version"}, printUpgradeStatus)
	addSubcommand(&cobra.Command{
		Use: "finalize", Short: "Activate the formats of the new release",
		Long: "Activate the formats of the release that every node runs.\n" +
			"This is irreversible: afterwards no node can return to the previous release.",
	}, finalizeUpgrade)
	return command
}

func printUpgradeStatus(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	if err := printQuery(ctx, connection, "SELECT * FROM regionsql.node_versions ORDER BY node_id", output); err != nil {
		return err
	}
	const query = `WITH nodes AS MATERIALIZED (SELECT latest_version FROM regionsql.node_versions)
		SELECT active_version, required_version, (SELECT max(latest_version) FROM nodes),
			(SELECT count(*) FROM nodes WHERE latest_version IS DISTINCT FROM (SELECT max(latest_version) FROM nodes))
		FROM regionsql.cluster_version`
	var active, required, latest, pendingCount int
	if err := connection.QueryRow(ctx, query).Scan(&active, &required, &latest, &pendingCount); err != nil {
		return err
	}
	state := "No upgrade is pending."
	switch {
	case required > active:
		state = fmt.Sprintf("The activation of version %d is incomplete: run regionsql upgrade finalize again.", required)
	case latest > active && pendingCount > 0:
		state = fmt.Sprintf("Nodes that are unreachable or lack version %d: %d.", latest, pendingCount)
	case latest > active:
		state = fmt.Sprintf("Every node supports version %d: regionsql upgrade finalize activates it.", latest)
	}
	_, err := fmt.Fprintf(output, "\nCluster version %d is active. %s\n", active, state)
	return err
}

func finalizeUpgrade(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	var version int
	if err := connection.QueryRow(ctx, "SELECT regionsql.finalize_upgrade()").Scan(&version); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Cluster version %d is active.\n", version)
	return err
}
