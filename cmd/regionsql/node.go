package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
)

const nodePollInterval = 500 * time.Millisecond

// nodeOperation changes a node's state through a SQL function, and waits for the effect.
type nodeOperation struct {
	name, summary string
	isComplete    func(nodeProgress) bool
	// forceUsage describes --force, and is empty if the operation cannot be forced.
	forceUsage string
}

// nodeProgress holds columns of regionsql.nodes.
type nodeProgress struct {
	State                     string
	ReplicaCount, LeaderCount int
}

var nodeOperations = []nodeOperation{
	{"drain", "Move a node's leaders and clients away until it restarts",
		func(progress nodeProgress) bool { return progress.LeaderCount == 0 },
		"drain the node even if stopping it would leave a group without a quorum"},
	{"decommission", "Move a node's replicas away and remove it for good",
		func(progress nodeProgress) bool { return progress.State == "decommissioned" }, ""},
}

type nodeOptions struct {
	url     string
	timeout time.Duration
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{Use: "node", Short: "Inspect, drain and remove the nodes of a running cluster"}
	addURLFlag(command.PersistentFlags(), &options.url)
	command.PersistentFlags().DurationVar(&options.timeout, "timeout", time.Hour,
		"how long to wait; the operation continues afterwards")
	command.AddCommand(&cobra.Command{
		Use: "status", Short: "List the nodes and the cluster's problems", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
				const query = "SELECT * FROM regionsql.nodes ORDER BY node_id"
				if err := printQuery(ctx, connection, query, command.OutOrStdout()); err != nil {
					return err
				}
				return printProblems(ctx, connection, command.OutOrStdout())
			})
		},
	})
	for _, operation := range nodeOperations {
		var isForced bool
		subcommand := &cobra.Command{
			Use: operation.name + " NODE_ID", Short: operation.summary, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				id, err := strconv.ParseUint(arguments[0], 10, 31)
				if err != nil {
					return fmt.Errorf("invalid node id %q: see regionsql node status", arguments[0])
				}
				return options.useConnection(command.Context(), func(ctx context.Context, connection *pgx.Conn) error {
					return operation.run(ctx, connection, int(id), isForced, command.OutOrStdout())
				})
			},
		}
		if operation.forceUsage != "" {
			subcommand.Flags().BoolVar(&isForced, "force", false, operation.forceUsage)
		}
		command.AddCommand(subcommand)
	}
	return command
}

func (o *nodeOptions) useConnection(ctx context.Context, use func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, o.url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(ctx, connection)
}

func printQuery(ctx context.Context, connection *pgx.Conn, query string, output io.Writer) error {
	result := connection.PgConn().ExecParams(ctx, query, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	cells := make([]string, len(result.FieldDescriptions))
	for i, field := range result.FieldDescriptions {
		cells[i] = field.Name
	}
	fmt.Fprintln(table, strings.Join(cells, "\t"))
	for _, row := range result.Rows {
		for i, value := range row {
			cells[i] = string(value)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

func printProblems(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	rows, _ := connection.Query(ctx, "SELECT kind || ': ' || message FROM regionsql.problems") // rows has the error.
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if len(lines) == 0 {
		lines = []string{"No problems."}
	}
	_, err = fmt.Fprintf(output, "\n%s\n", strings.Join(lines, "\n"))
	return err
}

func (o nodeOperation) run(ctx context.Context, connection *pgx.Conn, id int, isForced bool, output io.Writer) error {
	arguments := "($1)"
	if isForced {
		arguments = "($1, true)"
	}
	if _, err := connection.Exec(ctx, "SELECT regionsql."+o.name+"_node"+arguments, id); err != nil {
		return err
	}
	const query = "SELECT state, coalesce(replica_count, 0), coalesce(leader_count, 0) " +
		"FROM regionsql.nodes WHERE node_id = $1"
	for printed := (nodeProgress{}); ; time.Sleep(nodePollInterval) {
		var progress nodeProgress
		if err := connection.QueryRow(ctx, query, id).Scan(&progress.State, &progress.ReplicaCount,
			&progress.LeaderCount); err != nil {
			return err
		}
		if o.isComplete(progress) {
			_, err := fmt.Fprintf(output, "node %d: %s complete\n", id, o.name)
			return err
		}
		if progress != printed {
			printed = progress
			fmt.Fprintf(output, "node %d: %s, %d replicas, %d leaders\n", id, progress.State, progress.ReplicaCount,
				progress.LeaderCount)
		}
	}
}
