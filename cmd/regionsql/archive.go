package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/sql/backup"
)

const (
	defaultRetention    = 7 * 24 * time.Hour
	defaultBaseInterval = 24 * time.Hour
)

func newArchiveCommand() *cobra.Command {
	var url string
	var location locationOptions
	var retention, baseInterval time.Duration
	command := &cobra.Command{Use: "archive", Short: "Back up continuously, so that any recent moment can be restored"}
	addURLFlag(command.PersistentFlags(), &url)
	start := &cobra.Command{
		Use: "start LOCATION", Short: "Start the cluster's archive", Args: cobra.ExactArgs(1),
		Long: "Write base backups and all changes to LOCATION, until regionsql archive stop.\n\n" + locationHelp,
		RunE: func(command *cobra.Command, arguments []string) error {
			settings := &jobspb.ArchiveSettings{RetentionNanoseconds: int64(retention), BaseIntervalNanoseconds: int64(baseInterval)}
			return location.sendRequest(command, url, arguments[0],
				&jobspb.BackupRequest{Action: jobspb.BackupRequest_START_ARCHIVE, ArchiveSettings: settings})
		},
	}
	location.addFlags(start.Flags())
	start.Flags().DurationVar(&retention, "retention", defaultRetention, "how long each moment stays restorable")
	start.Flags().DurationVar(&baseInterval, "base-interval", defaultBaseInterval, "time between full backups, which bounds the changes that a restore applies")
	status := &cobra.Command{
		Use: "status [LOCATION]", Short: "Print the restorable periods of the cluster's archive, or of LOCATION without a cluster", Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return location.sendRequest(command, url, "", &jobspb.BackupRequest{Action: jobspb.BackupRequest_DESCRIBE_ARCHIVE})
			}
			described, err := location.describeLocation(arguments[0])
			if err != nil {
				return err
			}
			return backup.DescribeArchive(command.Context(), described, func(line string) { fmt.Fprintln(command.OutOrStdout(), line) })
		},
	}
	location.addFlags(status.Flags())
	command.AddCommand(start, status, &cobra.Command{
		Use: "stop", Short: "Write the changes so far, and stop the archive. Its files stay", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return location.sendRequest(command, url, "", &jobspb.BackupRequest{Action: jobspb.BackupRequest_STOP_ARCHIVE})
		},
	})
	return command
}
