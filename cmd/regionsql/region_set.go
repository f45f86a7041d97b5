package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
)

// addExportFlags declares --export and --tolerated-losses. An omitted flag leaves its field of settings zero.
func addExportFlags(flags *pflag.FlagSet, settings *placement.ExportSettings) {
	flags.Func("export", "which `tables` survive the loss of their region: replicated (initially), or all, "+
		"which also copies those with read_replicas = 0 to other regions",
		func(value string) error {
			settings.Export = value
			_, err := topology.ParseExportSetting(value)
			return err
		})
	flags.Func("tolerated-losses", "transactions stay whole after the loss of this `number` of regions: "+
		"0, 1, or 2 with five regions (initially 1, or 0 for the primary of one or two regions)",
		func(value string) error {
			lossCount, err := strconv.Atoi(value)
			if err != nil || lossCount < 0 || lossCount > topology.MaxToleratedLosses {
				return fmt.Errorf("it must be 0 to %d", topology.MaxToleratedLosses)
			}
			settings.ToleratedLosses = &lossCount
			return nil
		})
}

func newRegionSetCommand(options *nodeOptions) *cobra.Command {
	var settings placement.ExportSettings
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Choose what survives the loss of a region",
		Long: "Change the export settings of the region NAME, and wait until they are in effect.\n" +
			"A lower setting takes effect at once, and a higher one once the rows have been copied.\n" +
			"--export replicated deletes the copies that other regions have of tables with read_replicas = 0.",
		Example: "  regionsql region set eu-west --export all --url postgres://root@east1/defaultdb",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
				_, err := connection.Exec(ctx, "SELECT regionsql.set_region($1, nullif($2, ''), $3)",
					arguments[0], settings.Export, settings.ToleratedLosses)
				if err != nil {
					return err
				}
				if err := waitForExportSettings(ctx, connection, arguments[0], settings, command.OutOrStdout()); err != nil {
					return fmt.Errorf("the settings are stored, but may not be in effect yet; see regionsql region list: %w", err)
				}
				return nil
			})
		},
	}
	addExportFlags(command.Flags(), &settings)
	command.MarkFlagsOneRequired("export", "tolerated-losses")
	return command
}

func waitForExportSettings(
	ctx context.Context, connection *pgx.Conn, name string, settings placement.ExportSettings, output io.Writer,
) error {
	const query = `SELECT export, tolerated_losses, enforced_losses,
		unexported_group_count > 0 AND EXISTS (SELECT FROM regionsql.regions WHERE region <> $1 AND node_count > 0)
		FROM regionsql.regions WHERE region = $1`
	for isFirstPoll := true; ; isFirstPoll = false {
		var export string
		var toleratedLosses, enforcedLosses int
		var isCopying bool
		err := connection.QueryRow(ctx, query, name).Scan(&export, &toleratedLosses, &enforcedLosses, &isCopying)
		if err != nil {
			return err
		}
		awaitsCopies := settings.Export == topology.ExportAll && isCopying
		if enforcedLosses == toleratedLosses && !awaitsCopies {
			_, err := fmt.Fprintf(output, "Region %s has export = %s and tolerated losses = %d.\n", name, export, enforcedLosses)
			return err
		}
		if isFirstPoll {
			fmt.Fprintf(output, "Waiting until the groups of region %s have their witnesses and standbys.\n", name)
		}
		if err := ctxtime.Sleep(ctx, nodePollInterval); err != nil {
			return err
		}
	}
}
