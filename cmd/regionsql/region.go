package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"regionsql/internal/objectstore"
	"regionsql/internal/sql"
	"regionsql/internal/sql/backup"
	"regionsql/internal/topology"
)

func newRegionCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{Use: "region", Short: "List, add, configure, drop and recover the regions of a running cluster"}
	addURLFlag(command.PersistentFlags(), &options.url)
	command.PersistentFlags().DurationVar(&options.timeout, "timeout", 24*time.Hour,
		"how long to wait; afterwards, run the command again")
	addSubcommand := func(use, summary string, run func(context.Context, *pgx.Conn, []string, io.Writer) error) {
		command.AddCommand(&cobra.Command{
			Use: use, Short: summary, Args: cobra.ExactArgs(strings.Count(use, " ")),
			RunE: func(command *cobra.Command, arguments []string) error {
				return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
					return run(ctx, connection, arguments, command.OutOrStdout())
				})
			},
		})
	}
	addSubcommand("list", "List the regions", listRegions)
	addSubcommand("add NAME", "Add a region, which accepts rows once its nodes have joined", addRegion)
	addSubcommand("drop NAME", "Remove a region without rows, and decommission its nodes", dropRegion)
	command.AddCommand(newRegionSetCommand(&options), newRecoverCommand(&options))
	return command
}

func listRegions(ctx context.Context, connection *pgx.Conn, _ []string, output io.Writer) error {
	return printQuery(ctx, connection, "SELECT * FROM regionsql.regions", output)
}

func addRegion(ctx context.Context, connection *pgx.Conn, arguments []string, output io.Writer) error {
	var nodeCount int
	if err := connection.QueryRow(ctx, "SELECT regionsql.add_region($1)", arguments[0]).Scan(&nodeCount); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Added region %[1]s. Start its nodes with --region %[1]s and --join.\n"+
		"It accepts rows once it has %[2]s; regionsql region list then shows it as open.\n"+
		"It starts with export = replicated; see regionsql region set --help.\n",
		arguments[0], english.Plural(nodeCount, "node", ""))
	return err
}

func dropRegion(ctx context.Context, connection *pgx.Conn, arguments []string, output io.Writer) error {
	if _, err := connection.Exec(ctx, backupSettings); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, "SELECT regionsql.drop_region($1)", arguments[0]); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Dropped region %s. Its nodes are decommissioned, and exit.\n", arguments[0])
	return err
}

type recoverOptions struct {
	*nodeOptions
	acceptsDataLoss            bool
	acceptsPartialTransactions bool
	isWholeRegion              bool
	destroyedRegions           []string
	backupPath                 string
	location                   locationOptions
}

func newRecoverCommand(shared *nodeOptions) *cobra.Command {
	options := recoverOptions{nodeOptions: shared}
	command := &cobra.Command{
		Use:   "recover NAME",
		Short: "Rebuild the groups of a region that have lost their quorum",
		Long: "Rebuild the groups of the region NAME that have lost their quorum, from their standbys and witnesses.\n" +
			"The name \"global\" stands for the global group. Without --accept-data-loss only the plan is printed.\n" +
			"Start the region's replacement nodes first. After an interruption, run the command again.",
		Example: "  regionsql region recover sa-east --url postgres://root@east1/defaultdb",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if objectstore.IsURL(options.backupPath) {
				return options.recoverFromLocation(command, arguments[0])
			} else if err := options.location.checkUnused(); err != nil {
				return err
			} else if options.backupPath == "" {
				return options.runRecovery(command, arguments[0], strings.NewReader(""))
			}
			file, err := os.Open(options.backupPath)
			if err != nil {
				return err
			}
			defer file.Close()
			summary, err := verifyBackup(file, newByteProgressBar(command.ErrOrStderr(), unknownTotal, "Verifying"))
			if err != nil {
				return fmt.Errorf("%s: %w", options.backupPath, err)
			}
			return options.runRecovery(command, arguments[0], io.NewSectionReader(file, 0, summary.ByteCount))
		},
	}
	command.Flags().BoolVar(&options.acceptsDataLoss, "accept-data-loss", false,
		"carry out the plan, and give up the commits that only the lost nodes have")
	command.Flags().BoolVar(&options.acceptsPartialTransactions, "accept-partial-transactions", false,
		"proceed although transactions cannot be kept whole")
	command.Flags().BoolVar(&options.isWholeRegion, "whole-region", false,
		"also rebuild the groups that have their quorum, and discard their commits since the failure")
	command.Flags().StringSliceVar(&options.destroyedRegions, "destroyed", nil,
		"for global: the regions whose nodes will not return with their disks")
	command.Flags().StringVar(&options.backupPath, "backup", "",
		"the LOCATION or FILE of a backup of this cluster, for the rows that have no copy")
	options.location.addFlags(command.Flags())
	return command
}

func (o *recoverOptions) recoverFromLocation(command *cobra.Command, name string) error {
	location, err := o.location.describeLocation(o.backupPath)
	if err != nil {
		return err
	}
	// The first reading verifies the region's files.
	if err := backup.StreamRegion(command.Context(), location, name, io.Discard); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(backup.StreamRegion(command.Context(), location, name, writer)) }()
	return o.runRecovery(command, name, reader)
}

func (o *recoverOptions) runRecovery(command *cobra.Command, name string, backup io.Reader) error {
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	return o.sendStatement(ctx, command.OutOrStdout(), name, backup)
}

func (o *recoverOptions) sendStatement(ctx context.Context, output io.Writer, name string, backup io.Reader) error {
	config, err := pgconn.ParseConfig(o.url)
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		fmt.Fprintln(output, notice.Message)
	}
	config.RuntimeParams["statement_timeout"] = "0"
	config.RuntimeParams["admission_control"] = "off"
	if name == topology.GlobalName {
		config.RuntimeParams[sql.StoredRolesParameter] = "on"
	}
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.CopyFrom(ctx, backup, o.buildStatement(name))
	return err
}

func (o *recoverOptions) buildStatement(name string) string {
	copyOptions := "region " + pgx.Identifier{name}.Sanitize()
	if o.acceptsDataLoss {
		copyOptions += ", accept_data_loss"
	}
	if o.acceptsPartialTransactions {
		copyOptions += ", accept_partial_transactions"
	}
	if o.isWholeRegion {
		copyOptions += ", whole_region"
	}
	if len(o.destroyedRegions) > 0 {
		// An identifier would be truncated to 63 bytes.
		copyOptions += ", destroyed '" + strings.ReplaceAll(strings.Join(o.destroyedRegions, ","), "'", "''") + "'"
	}
	return "COPY regionsql.recovery FROM STDIN (" + copyOptions + ")"
}
