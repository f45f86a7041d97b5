package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/objectstore"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
)

// backupSettings override the role's defaults, which suit short transactions.
const backupSettings = "SET statement_timeout = 0; SET admission_control = off; SET unavailable_timeout = '1min'"

// maxBackupAttempts bounds the snapshots that one backup command takes.
const maxBackupAttempts = 3

// unknownTotal makes a progress bar show a count instead of a percentage.
const unknownTotal = -1

func newBackupCommand() *cobra.Command {
	var url string
	var excludedRegions []string
	var location locationOptions
	command := &cobra.Command{
		Use:   "backup LOCATION|FILE",
		Short: "Write one consistent snapshot of a running cluster",
		Long: "Write one consistent snapshot of all databases, roles and regions. It needs a superuser, and blocks no transaction.\n" +
			"The nodes write to a LOCATION in parallel, as a job. A FILE is written by this command, and is not encrypted.\n\n" + locationHelp,
		Example: "  regionsql backup --url postgres://root@db1/defaultdb 's3://backups/monday?region=us-east-1'\n" +
			"  regionsql backup --url postgres://root@db1/defaultdb shop.backup",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if objectstore.IsURL(arguments[0]) {
				request := &jobspb.BackupRequest{Action: jobspb.BackupRequest_BACKUP, ExcludedRegions: excludedRegions}
				return location.sendRequest(command, url, arguments[0], request)
			} else if err := location.checkUnused(); err != nil {
				return err
			}
			var summary backup.Summary
			err = createBackupFile(arguments[0], command.ErrOrStderr(), func(file io.Writer) (err error) {
				summary, err = downloadBackup(command.Context(), url, excludedRegions, file, command.ErrOrStderr())
				return err
			})
			if err != nil {
				return fmt.Errorf("the backup failed: %w", err)
			}
			return printBackupSummary(command.OutOrStdout(), "Wrote "+arguments[0], summary)
		},
	}
	addURLFlag(command.Flags(), &url)
	location.addFlags(command.Flags())
	command.Flags().StringSliceVar(&excludedRegions, "exclude-region", nil,
		"leave out the rows that are homed in this region, which may be unavailable")
	return command
}

// createBackupFile is createFileAtomically, but starts over with an empty file if download fails with 40001. That
// means that no replica of some group has its snapshot any more, as after a rolling restart.
func createBackupFile(path string, progress io.Writer, download func(io.Writer) error) error {
	for attempt := 1; ; attempt++ {
		err := createFileAtomically(path, download)
		var serverError *pgconn.PgError
		if attempt == maxBackupAttempts || !errors.As(err, &serverError) || serverError.Code != pgerrcode.SerializationFailure {
			return err
		}
		fmt.Fprintf(progress, "Starting over with a new snapshot: %v\n", err)
	}
}

func connectForBackup(ctx context.Context, url string) (*pgconn.PgConn, error) {
	connection, err := pgconn.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	if err := connection.Exec(ctx, backupSettings).Close(); err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	return connection, nil
}

func formatBackupStatement(excludedRegions []string) string {
	const statement = "COPY regionsql.backup TO STDOUT"
	var options []string
	for _, name := range excludedRegions {
		options = append(options, "exclude_region "+pgx.Identifier{name}.Sanitize())
	}
	if len(options) == 0 {
		return statement
	}
	return statement + " (" + strings.Join(options, ", ") + ")"
}

func downloadBackup(
	ctx context.Context, url string, excludedRegions []string, file, progress io.Writer,
) (backup.Summary, error) {
	connection, err := connectForBackup(ctx, url)
	if err != nil {
		return backup.Summary{}, err
	}
	defer connection.Close(ctx)
	// Each side of the pipe receives the other's error.
	var summary backup.Summary
	var tasks errgroup.Group
	reader, writer := io.Pipe()
	tasks.Go(func() error {
		_, err := connection.CopyTo(ctx, io.MultiWriter(file, writer), formatBackupStatement(excludedRegions))
		writer.CloseWithError(err)
		return err
	})
	tasks.Go(func() (err error) {
		summary, err = verifyBackup(reader, newByteProgressBar(progress, unknownTotal, "Backing up"))
		reader.CloseWithError(err)
		return err
	})
	err = tasks.Wait()
	return summary, err
}

func verifyBackup(input io.Reader, bar *progressbar.ProgressBar) (backup.Summary, error) {
	defer bar.Clear()
	action := bar.State().Description
	var tables []*schema.Table
	return backup.Verify(io.TeeReader(input, bar), func(summary backup.Summary) {
		if tables == nil {
			tables = summary.ListRelations(schema.TableKind)
		}
		bar.Describe(fmt.Sprintf("%s table %d of %d, %s rows so far",
			action, slices.Index(tables, summary.Table)+1, len(tables), humanize.Comma(summary.RowCount)))
	})
}

func newByteProgressBar(output io.Writer, totalBytes int64, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(totalBytes, progressbar.OptionSetWriter(output),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionSetWidth(20),
		progressbar.OptionThrottle(time.Second), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionSetRenderBlankState(true))
}

func printBackupSummary(output io.Writer, action string, summary backup.Summary) error {
	_, err := fmt.Fprintln(output, summary.Describe(action))
	return err
}

// createFileAtomically makes path appear, readable by its owner only, once write has succeeded and
// the data is synced.
func createFileAtomically(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%q already exists", path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := renameExclusively(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}

// renameExclusively is os.Rename, but fails if newPath exists.
func renameExclusively(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return os.Remove(oldPath)
	}
	// Either newPath exists, or the file system has no hard links.
	placeholder, err := os.OpenFile(newPath, os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(placeholder.Close(), os.Rename(oldPath, newPath))
}
