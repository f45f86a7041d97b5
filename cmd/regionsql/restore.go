package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

type restoreOptions struct {
	url          string
	onlyVerifies bool
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a new cluster",
		Long: "Verify a backup, then load it into an initialized, empty cluster that has the backup's regions " +
			"in the same\n" +
			"order. Everything appears at once, at the end. After a failure, run it again. " +
			"The role root keeps its password.",
		Example: "  regionsql restore --url postgres://root@db1/defaultdb shop.backup\n" +
			"  regionsql restore --verify-only shop.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.restoreFile(command, arguments[0])
		},
	}
	addURLFlag(command.Flags(), &options.url)
	command.Flags().BoolVar(&options.onlyVerifies, "verify-only", false,
		"check and describe the file, without a cluster")
	command.MarkFlagsMutuallyExclusive("url", "verify-only")
	return command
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
