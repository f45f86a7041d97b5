package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/objectstore"
	"regionsql/internal/sql/backup"
)

type restoreOptions struct {
	url          string
	onlyVerifies bool
	location     locationOptions
	selection    jobspb.Selection
	asOf         string
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore LOCATION|FILE",
		Short: "Load a backup into a new cluster, or a part of it into a running one",
		Long: "Load a backup into an initialized, empty cluster that has the backup's regions in the same order. The role root\n" +
			"keeps its password. With --database or --table, add those to any cluster. Everything appears at once, at the end.\n\n" +
			locationHelp,
		Example: "  regionsql restore --url postgres://root@db1/defaultdb file:///mnt/backups/monday\n" +
			"  regionsql restore --url postgres://root@db1/shop --table orders --into recovered file:///mnt/backups/monday\n" +
			"  regionsql restore --verify-only shop.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			isPartial := options.selection.Database != "" || len(options.selection.Tables) > 0
			if options.selection.Into != "" && !isPartial {
				return errors.New("--into needs --database or --table")
			} else if objectstore.IsURL(arguments[0]) {
				return options.restoreLocation(command, arguments[0])
			} else if isPartial || command.Flags().Changed("as-of") {
				return errors.New("--database, --table and --as-of need a LOCATION, such as file:///DIRECTORY")
			} else if err := options.location.checkUnused(); err != nil {
				return err
			}
			return options.restoreFile(command, arguments[0])
		},
	}
	flags := command.Flags()
	addURLFlag(flags, &options.url)
	options.location.addFlags(flags)
	flags.BoolVar(&options.onlyVerifies, "verify-only", false, "check and describe the backup, without a cluster")
	flags.StringVar(&options.selection.Database, "database", "", "restore only this database")
	flags.StringArrayVar(&options.selection.Tables, "table", nil, "restore only the table [[DATABASE.]SCHEMA.]NAME; repeatable")
	flags.StringVar(&options.selection.Into, "into", "", "the new name of the database, or an existing schema for the tables")
	flags.StringVar(&options.asOf, "as-of", "", `restore an archive to this RFC 3339 time, or to "latest"`)
	command.MarkFlagsMutuallyExclusive("as-of", "verify-only")
	command.MarkFlagsMutuallyExclusive("url", "verify-only")
	command.MarkFlagsMutuallyExclusive("database", "table", "verify-only")
	return command
}

func (o *restoreOptions) restoreLocation(command *cobra.Command, url string) error {
	request := &jobspb.BackupRequest{Action: jobspb.BackupRequest_RESTORE, Selection: &o.selection}
	if o.asOf == "latest" {
		request.AsOf = int64(hlc.MaxTimestamp)
	} else if command.Flags().Changed("as-of") {
		asOf, err := time.Parse(time.RFC3339Nano, o.asOf)
		if request.AsOf = asOf.UnixNano(); err != nil || request.AsOf <= 0 || !time.Unix(0, request.AsOf).Equal(asOf) {
			return fmt.Errorf("invalid --as-of %q: expected a time such as 2027-01-09T14:30:00Z, or latest", o.asOf)
		}
	}
	if !o.onlyVerifies {
		return o.location.sendRequest(command, o.url, url, request)
	}
	location, err := o.location.describeLocation(url)
	if err != nil {
		return err
	}
	summary, err := backup.VerifyLocation(command.Context(), location)
	if err != nil {
		return err
	}
	return printBackupSummary(command.OutOrStdout(), "Verified the backup", summary)
}

func (o *restoreOptions) restoreFile(command *cobra.Command, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() || info.Size() == 0 {
		return fmt.Errorf("%q is empty or not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	summary, err := verifyBackup(file, newByteProgressBar(command.ErrOrStderr(), info.Size(), "Verifying"))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if o.onlyVerifies {
		return printBackupSummary(command.OutOrStdout(), "Verified "+path, summary)
	}
	bar := newByteProgressBar(command.ErrOrStderr(), info.Size(), "Restoring")
	if err := uploadBackup(command.Context(), o.url, io.NewSectionReader(file, 0, info.Size()), bar); err != nil {
		return err
	}
	return printBackupSummary(command.OutOrStdout(), "Restored "+path, summary)
}

func uploadBackup(ctx context.Context, url string, input io.Reader, bar *progressbar.ProgressBar) error {
	defer bar.Clear()
	connection, err := connectForBackup(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.CopyFrom(ctx, io.TeeReader(input, bar), "COPY regionsql.backup FROM STDIN")
	if err == nil {
		return nil
	}
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if ok && refusal.Severity == "ERROR" && refusal.Code != pgerrcode.StatementCompletionUnknown {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return fmt.Errorf("the restore was interrupted, and the cluster has none of the backup or all of it; "+
		"run it again, which is refused in the second case: %w", err)
}
