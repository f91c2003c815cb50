package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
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
	command.AddCommand(newSinkListCommand(connection), newSinkRemoveCommand(connection), newSinkUnbindCommand(connection))
	command.AddCommand(newSinkPostgresCommand(connection), newSinkWebhookCommand(connection), newSinkParkedCommand(connection))
	return command
}

// feedVisitor gets an empty stream for the effect feed.
type feedVisitor func(ctx context.Context, stream string, feed client.Feed, status *pb.FeedStatus) error

// visitFeeds calls visit with each selected feed of each cell and its status.
// That includes a cell whose addition is incomplete, which may have sinks already.
func visitFeeds(ctx context.Context, connection *clientFlags, isSelected func(stream string) bool, visit feedVisitor) error {
	cluster, err := connection.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var failures []error
	activeCount := cluster.CountCells()
	for cell := range activeCount + 1 {
		for streams := []string{""}; len(streams) > 0; streams = streams[1:] {
			feedContext, cancel := context.WithTimeout(ctx, statusTimeout)
			feed := cluster.OutcomeFeed(cell, streams[0])
			status, err := feed.GetStatus(feedContext)
			streams = append(streams, slices.DeleteFunc(status.GetOutcomeStreams(), func(stream string) bool { return !isSelected(stream) })...)
			if err == nil && isSelected(streams[0]) {
				err = visit(feedContext, streams[0], feed, status)
			}
			cancel()
			if err != nil && (cell < activeCount || !pb.IsUnknownCellError(err)) {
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
			var rows, instances strings.Builder
			isSelected := func(string) bool { return true }
			err := visitFeeds(command.Context(), connection, isSelected, func(_ context.Context, stream string, _ client.Feed, status *pb.FeedStatus) error {
				feedColumns := fmt.Sprintf("%d\t%d\t%d", status.Cell, status.StartOffset, status.EndOffset)
				if len(status.Sinks) == 0 {
					fmt.Fprintf(&rows, "%s\t(none)\t-\t-\t%s\t-\t-\n", feedColumns, describeFeed(stream))
				}
				for _, sink := range status.Sinks {
					fmt.Fprintf(&rows, "%s\t%s\t%d\t%d\t%s\t%d\t%s\n", feedColumns, sink.Name, sink.Offset, status.CountFrom(sink.Offset),
						describeFeed(stream), sink.ParkedCount, cmp.Or(sink.Destination, "-"))
					writeInstances(&instances, status, sink)
				}
				return nil
			})
			if rows.Len() == 0 {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			_, writeError := fmt.Fprint(table, "CELL\tFEED_START\tFEED_END\tSINK\tOFFSET\tLAG\tFEED\tPARKED\tDESTINATION\n", rows.String(), instances.String())
			return errors.Join(err, writeError, table.Flush())
		},
	}
}

// writeInstances writes nothing for a sink with one server.
func writeInstances(rows *strings.Builder, status *pb.FeedStatus, sink *pb.Sink) {
	if len(sink.Instances) < 2 {
		return
	}
	if rows.Len() == 0 {
		rows.WriteString("\nCELL\tSINK\tINSTANCE\tOFFSET\tLAG\tADDRESS\n")
	}
	for _, instance := range sink.Instances {
		fmt.Fprintf(rows, "%d\t%s\t%s\t%d\t%d\t%s\n", status.Cell, sink.Name, instance.Id, instance.Offset, status.CountFrom(instance.Offset), instance.Address)
	}
}

func describeFeed(stream string) string {
	if stream == "" {
		return "effects"
	}
	return "outcomes of " + stream
}

// visitSink calls visit for each cell in which the feed of stream has the sink called name.
func visitSink(ctx context.Context, connection *clientFlags, stream, name string, visit feedVisitor) error {
	isFound := false
	isSelected := func(feedStream string) bool { return feedStream == stream }
	err := visitFeeds(ctx, connection, isSelected, func(ctx context.Context, _ string, feed client.Feed, status *pb.FeedStatus) error {
		if status.FindSink(name) == nil {
			return nil
		}
		isFound = true
		return visit(ctx, stream, feed, status)
	})
	if err == nil && !isFound {
		return fmt.Errorf("no cell has a sink named %q for the %s; see \"vireo sink list\" and --stream", name, describeFeed(stream))
	}
	return err
}

// sinkChange returns what it has done, in the past tense.
type sinkChange func(context.Context, client.Feed, *pb.Sink) (action string, err error)

// addSinkChange makes command apply change in every cell, to the sink that its argument names.
func addSinkChange(command *cobra.Command, connection *clientFlags, change sinkChange) *cobra.Command {
	stream := command.Flags().String("stream", "", "`name` of the stream whose outcome feed has the sink (default: the effect feed)")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		return visitSink(command.Context(), connection, *stream, name, func(ctx context.Context, _ string, feed client.Feed, status *pb.FeedStatus) error {
			sink := status.FindSink(name)
			action, err := change(ctx, feed, sink)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "cell %d: %s sink %q, %d effects behind, %d parked\n",
				status.Cell, action, name, status.CountFrom(sink.Offset), sink.ParkedCount)
			return err
		})
	}
	return command
}

func newSinkRemoveCommand(connection *clientFlags) *cobra.Command {
	return addSinkChange(&cobra.Command{
		Use:   "remove NAME",
		Short: "Unregister a sink in every cell",
		Long: "Unregister a sink in every cell. Its parked outcomes are deleted, and so are effects that are past their retention\n" +
			"period and that only this sink was keeping. A running process of the sink exits with an error.",
		Example: "  vireo sink remove old-index --cluster ./data",
	}, connection, func(ctx context.Context, feed client.Feed, sink *pb.Sink) (string, error) {
		_, err := feed.RemoveSink(ctx, sink.Name)
		return "removed", err
	})
}

func newSinkUnbindCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "unbind NAME",
		Short: "Let a sink continue with another URL or database, or release one of its database servers",
		Long: "Let a sink continue with another URL or database. Stop it first. The next process that starts with\n" +
			"its name binds it again, and takes over its offset and its parked outcomes.\n" +
			"With --instance, the cells only stop keeping effects for that server, and the sink may keep running.",
		Example: "  vireo sink unbind webhook --stream imports --cluster ./data\n  vireo sink unbind postgres --instance 6650e3f1a2b4c --cluster ./data",
	}
	instanceID := command.Flags().String("instance", "", "`ID` of a retired database server, from \"vireo status\" or \"vireo sink list\"")
	isFound := false
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("instance") && *instanceID == "" {
			return errors.New("--instance is empty")
		}
		return nil
	}
	command.PostRunE = func(_ *cobra.Command, arguments []string) error {
		if *instanceID != "" && !isFound {
			return fmt.Errorf("sink %q has no instance %q; see \"vireo sink list\"", arguments[0], *instanceID)
		}
		return nil
	}
	return addSinkChange(command, connection, func(ctx context.Context, feed client.Feed, sink *pb.Sink) (string, error) {
		if *instanceID == "" {
			_, err := feed.UnbindSink(ctx, sink.Name)
			return "unbound", err
		}
		index := slices.IndexFunc(sink.Instances, func(instance *pb.SinkInstance) bool { return instance.Id == *instanceID })
		if index < 0 {
			return "found no such instance of", nil
		}
		isFound = true
		_, err := feed.WithInstance(sink.Instances[index]).UnbindSink(ctx, sink.Name)
		return "released an instance of", err
	})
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
