package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
)

const (
	jobCommandTimeout = time.Minute
	// jobListQuery puts each job on one line.
	jobListQuery = `SELECT job_id, kind, state, percent_done, row_count, rows_per_second,
			date_trunc('second', created_at) AS created_at,
			left(regexp_replace(description, '\s+', ' ', 'g'), 80) AS description,
			regexp_replace(last_error, '\s+', ' ', 'g') AS last_error
		FROM regionsql.jobs j WHERE %t OR ended_at IS NULL OR ended_at > now() - interval '1 hour' ORDER BY j.created_at`
)

func newJobCommand() *cobra.Command {
	options := nodeOptions{timeout: jobCommandTimeout}
	command := &cobra.Command{Use: "job", Short: "List, pause, resume and cancel index builds, restores and other long work"}
	addURLFlag(command.PersistentFlags(), &options.url)
	var includesHistory bool
	list := &cobra.Command{
		Use: "list", Short: "List the active jobs and those of the last hour", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
				return printQuery(ctx, connection, fmt.Sprintf(jobListQuery, includesHistory), command.OutOrStdout())
			})
		},
	}
	list.Flags().BoolVar(&includesHistory, "all", false, "include the jobs that ended over an hour ago")
	command.AddCommand(list,
		newJobStateCommand(&options, "pause", "Stop a job and keep its progress"),
		newJobStateCommand(&options, "resume", "Continue a paused job"),
		newJobStateCommand(&options, "cancel", "Stop a job and undo its work"))
	return command
}

func newJobStateCommand(options *nodeOptions, name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name + " JOB_ID", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := strconv.ParseInt(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("invalid job id %q: see regionsql job list", arguments[0])
			}
			return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
				if _, err := connection.Exec(ctx, "SELECT regionsql."+name+"_job($1)", id); err != nil {
					return err
				}
				var state string
				if err := connection.QueryRow(ctx, "SELECT state FROM regionsql.jobs WHERE job_id = $1", id).Scan(&state); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "job %d: %s\n", id, state)
				return err
			})
		},
	}
}
