package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/node/pgsink"
)

func newSinkCommand() *cobra.Command {
	command := newGroupCommand("sink", "Run, list and remove the consumers of the effect and outcome feeds")
	command.Long = command.Short + ".\nA cell keeps every record that a registered sink has not acknowledged."
	connection := addClientFlags(command, true)
	command.AddCommand(newSinkListCommand(connection), newSinkRemoveCommand(connection), newSinkPostgresCommand(connection), newSinkWebhookCommand(connection))
	return command
}

// feedVisitor gets an empty stream for the effect feed.
type feedVisitor func(ctx context.Context, stream string, feed client.Feed, status *pb.FeedStatus) error

// visitFeeds calls visit with each feed of each cell and its status.
func visitFeeds(ctx context.Context, connection *clientFlags, visit feedVisitor) error {
	cluster, err := connection.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var failures []error
	for cell := range cluster.CountCells() {
		for streams := []string{""}; len(streams) > 0; streams = streams[1:] {
			feedContext, cancel := context.WithTimeout(ctx, statusTimeout)
			feed := cluster.OutcomeFeed(cell, streams[0])
			status, err := feed.GetStatus(feedContext)
			if err == nil {
				streams = append(streams, status.OutcomeStreams...)
				err = visit(feedContext, streams[0], feed, status)
			}
			cancel()
			if err != nil {
				failures = append(failures, fmt.Errorf("cell %d: %w", cell, err))
			}
		}
	}
	return errors.Join(failures...)
}

func newSinkListCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "Show each cell's feeds, and how many records each sink is behind",
		Example: "  vireo sink list --cluster ./data",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var rows strings.Builder
			err := visitFeeds(command.Context(), connection, func(_ context.Context, stream string, _ client.Feed, status *pb.FeedStatus) error {
				feedColumns := fmt.Sprintf("%d\t%d\t%d", status.Cell, status.StartOffset, status.EndOffset)
				if len(status.Sinks) == 0 {
					fmt.Fprintf(&rows, "%s\t(none)\t-\t-\t%s\n", feedColumns, describeFeed(stream))
				}
				for _, sink := range status.Sinks {
					fmt.Fprintf(&rows, "%s\t%s\t%d\t%d\t%s\n", feedColumns, sink.Name, sink.Offset, status.CountFrom(sink.Offset), describeFeed(stream))
				}
				return nil
			})
			if rows.Len() == 0 {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			_, writeError := fmt.Fprint(table, "CELL\tFEED_START\tFEED_END\tSINK\tOFFSET\tLAG\tFEED\n", rows.String())
			return errors.Join(err, writeError, table.Flush())
		},
	}
}

func describeFeed(stream string) string {
	if stream == "" {
		return "effects"
	}
	return "outcomes of " + stream
}

func newSinkRemoveCommand(connection *clientFlags) *cobra.Command {
	var selectedStream string
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Unregister a sink in every cell",
		Long: "Unregister a sink in every cell. Effects that are past their retention period and that\n" +
			"only this sink was keeping are deleted. A running process of the sink exits with an error.",
		Example: "  vireo sink remove old-index --cluster ./data",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name, isFound := arguments[0], false
			err := visitFeeds(command.Context(), connection, func(ctx context.Context, stream string, feed client.Feed, status *pb.FeedStatus) error {
				sink := status.FindSink(name)
				if sink == nil || stream != selectedStream {
					return nil
				}
				isFound = true
				if _, err := feed.RemoveSink(ctx, name); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "cell %d: removed sink %q, %d effects behind\n", status.Cell, name, status.CountFrom(sink.Offset))
				return err
			})
			if err == nil && !isFound {
				return fmt.Errorf("no cell has a sink named %q for the %s; see \"vireo sink list\" and --stream", name, describeFeed(selectedStream))
			}
			return err
		},
	}
	command.Flags().StringVar(&selectedStream, "stream", "", "remove the sink from the outcome feed of this `stream` (default: from the effect feed)")
	return command
}

func newSinkPostgresCommand(connection *clientFlags) *cobra.Command {
	var options pgsink.Options
	command := &cobra.Command{
		Use:   "postgres",
		Short: "Copy each effect into a PostgreSQL table exactly once",
		Long: "Copy each effect into a PostgreSQL table exactly once, until stopped. The offset is stored in\n" +
			"TABLE_offsets in the same transaction, so the process may be killed or run twice at any time.\n" +
			"Missing tables are created. The PG* environment variables and ~/.pgpass apply.",
		Example: "  vireo sink postgres --cluster ./data --database-url postgres://vireo@db.example/search",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.DatabaseURL = cmp.Or(options.DatabaseURL, os.Getenv("VIREO_DATABASE_URL")); options.DatabaseURL == "" {
				return errors.New("pass --database-url or set VIREO_DATABASE_URL")
			}
			cluster, err := connection.dial(command.Context())
			if err != nil {
				return err
			}
			defer cluster.Close()
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return pgsink.Run(command.Context(), cluster, options)
		},
	}
	command.Flags().StringVar(&options.DatabaseURL, "database-url", "", "PostgreSQL connection `URL` ($VIREO_DATABASE_URL)")
	command.Flags().StringVar(&options.Table, "table", "vireo_effects", "`name` of the table, with an optional schema")
	command.Flags().StringVar(&options.Name, "name", "postgres", "the sink's `name` in the cluster; use one name for each table")
	return command
}
