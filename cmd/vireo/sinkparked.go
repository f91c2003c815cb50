package main

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/node/webhook"
)

func newSinkParkedCommand(connection *clientFlags) *cobra.Command {
	command := newGroupCommand("parked", "List, replay and discard the outcomes that a webhook's receiver keeps rejecting")
	command.AddCommand(newParkedListCommand(connection), newParkedReplayCommand(connection), newParkedDiscardCommand(connection))
	return command
}

// parkedFlags select the parked outcomes of one sink.
type parkedFlags struct {
	connection   *clientFlags
	stream, name string
}

func addParkedFlags(command *cobra.Command, connection *clientFlags) *parkedFlags {
	flags := &parkedFlags{connection: connection}
	addWebhookNameFlags(command, &flags.stream, &flags.name)
	return flags
}

// visitFeeds calls visit with the parked feed of each cell in which it has a record.
func (f *parkedFlags) visitFeeds(ctx context.Context, visit feedVisitor) error {
	return visitSink(ctx, f.connection, f.stream, f.name, func(ctx context.Context, stream string, feed client.Feed, status *pb.FeedStatus) error {
		if status.FindSink(f.name).ParkedCount == 0 {
			return nil
		}
		parked, err := feed.ParkedFeed(f.name).GetStatus(ctx)
		if err != nil {
			return err
		}
		return visit(ctx, stream, feed.ParkedFeed(f.name), parked)
	})
}

func newParkedListCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "list --stream STREAM",
		Short:   "Show each parked outcome, and why it was not delivered",
		Example: "  vireo sink parked list --cluster ./data --stream imports",
		Args:    cobra.NoArgs,
	}
	flags := addParkedFlags(command, connection)
	command.RunE = func(command *cobra.Command, _ []string) error {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "REQUEST_ID\tKEY\tPARKED_AT\tRESULT_BYTES\tREASON")
		err := flags.visitFeeds(command.Context(), func(_ context.Context, _ string, feed client.Feed, status *pb.FeedStatus) error {
			// A long list outlasts the visitor's timeout.
			for record, err := range feed.WithoutDownloads().ReadRange(command.Context(), status.StartOffset, status.EndOffset) {
				if err != nil {
					return err
				}
				parkedAt := time.UnixMilli(record.Rejection.GetParkedUnixMs()).UTC().Format(time.RFC3339)
				outcome := record.Completion.GetOutcome()
				resultBytes := max(int64(len(outcome.GetResult())), outcome.GetResultObject().GetSizeBytes())
				fmt.Fprintf(table, "%s\t%q\t%s\t%d\t%q\n",
					record.RequestId.Format(), record.Key, parkedAt, resultBytes, record.Rejection.GetReason())
			}
			return nil
		})
		return errors.Join(err, table.Flush())
	}
	return command
}

func newParkedReplayCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "replay --stream STREAM --webhook-url URL --secret-file FILE",
		Short: "Post each parked outcome once more",
		Long: "Post each parked outcome once more, to the sink's URL. The sink may be running.\n" +
			"Those that fail again stay parked, and the exit status is then 1.",
		Example: "  vireo sink parked replay --cluster ./data --stream imports --webhook-url https://imports.example/hook --secret-file webhook.secret",
		Args:    cobra.NoArgs,
	}
	addWebhookFlags(command, connection, func(ctx context.Context, cluster *client.Client, options webhook.Options) error {
		deliveredCount, parkedCount, err := webhook.Replay(ctx, cluster, options)
		fmt.Fprintf(command.OutOrStdout(), "delivered %d parked outcomes\n", deliveredCount)
		if err == nil && parkedCount > 0 {
			return fmt.Errorf("%d outcomes remain parked; see \"vireo sink parked list\"", parkedCount)
		}
		return err
	})
	return command
}

func newParkedDiscardCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "discard --stream STREAM",
		Short:   "Delete all parked outcomes of a sink, without delivering them",
		Example: "  vireo sink parked discard --cluster ./data --stream imports",
		Args:    cobra.NoArgs,
	}
	flags := addParkedFlags(command, connection)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.visitFeeds(command.Context(), func(ctx context.Context, _ string, feed client.Feed, status *pb.FeedStatus) error {
			_, err := feed.WithHistory(status.GetLastHistoryID()).AcknowledgeSink(ctx, status.ClusterId, flags.name, status.EndOffset)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "cell %d: discarded %d parked outcomes\n", status.Cell, status.CountFrom(status.StartOffset))
			return err
		})
	}
	return command
}
