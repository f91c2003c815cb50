package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/timeline"
)

const (
	explainTimeout   = 30 * time.Second
	maxExplainWindow = time.Hour
)

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain --stream STREAM [--at TIME | --key KEY]",
		Short: "Explain why a stream was late or refused at some time, or where one request is",
		Long: "Explain why a stream was late or refused, from the per-second records of the last 7 days:\n" +
			"the stage where time was lost, refusal reasons, competing streams, deploys and elections.\n" +
			"With --key, explain where the time of a finished request went, or what an unfinished one waits for.\n" +
			"That needs only a token of the stream. An admin token also shows which streams hold the workers.",
		Example: "  vireo explain --cluster ./data --stream team-02 --at 14:03\n" +
			"  vireo explain --cluster ./data --stream team-02 --key invoice-7\n" +
			"  vireo explain --cluster ./data --stream team-02 --at 2027-01-08T14:03:20Z --window 10s --json",
		Args: cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	flags := command.Flags()
	stream := flags.String("stream", "", "`name` of the stream")
	at := flags.String("at", "now", "`time`: now, 14:03 (local), 2027-01-08 14:03:20, RFC 3339, Unix seconds, or an age such as 10m")
	window := flags.Duration("window", time.Minute, "length of the period to explain, from 1s to 1h")
	key := flags.String("key", "", "idempotency `key` of the request to explain")
	isJSON := flags.Bool("json", false, "print JSON")
	requireFlags(command, "stream")
	command.MarkFlagsMutuallyExclusive("key", "at")
	command.MarkFlagsMutuallyExclusive("key", "window")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *window < time.Second || *window > maxExplainWindow {
			return fmt.Errorf("--window is %v; expected 1s to %v", *window, maxExplainWindow)
		}
		from, to, err := timeline.ParseWindow(*at, *window, time.Now())
		if err != nil {
			return fmt.Errorf("--at: %w", err)
		}
		cluster, err := connection.dial(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		if flags.Changed("key") {
			return explainRequest(command.Context(), cluster, command.OutOrStdout(), *stream, *key, *isJSON)
		}
		explanation, err := explainStream(command.Context(), cluster, *stream, from.Unix(), to.Unix())
		switch {
		case explanation == nil:
			return err
		case *isJSON:
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return errors.Join(err, encoder.Encode(explanation))
		default:
			return errors.Join(err, explanation.WriteText(command.OutOrStdout(), time.Local))
		}
	}
	return command
}

// explainStream returns both an explanation and an error if only some cells answer.
func explainStream(ctx context.Context, cluster *client.Client, name string, fromSecond, toSecond int64) (*timeline.Explanation, error) {
	ctx, cancel := context.WithTimeout(ctx, explainTimeout)
	defer cancel()
	chainContext, cancelChain := context.WithTimeout(ctx, statusTimeout)
	defer cancelChain()
	chain, err := control.FetchAvailableChain(chainContext, cluster.Admin(), cluster.CountCells())
	if err != nil {
		return nil, explainUnreadableChain(ctx, cluster, err)
	}
	stream := slices.IndexFunc(chain.Streams, func(stream *pb.Stream) bool { return stream.Name == name })
	if stream < 0 {
		return nil, fmt.Errorf("stream %q does not exist; \"vireo status\" lists the streams", name)
	}
	intervals, unreadCells, err := timeline.Read(ctx, pb.NewTimelineClient(cluster.Conn()), cluster.CountCells(), fromSecond-timeline.BaselineSeconds, toSecond)
	history := timeline.History{Chain: chain, Token: &pb.Token{Admin: true}, CellCount: cluster.CountCells(), Intervals: intervals, UnreadCells: unreadCells}
	explanation := history.Explain(stream, fromSecond, toSecond)
	return &explanation, err
}

// explainUnreadableChain says that the cluster is down if the gateway answers, but no leader does.
func explainUnreadableChain(ctx context.Context, cluster *client.Client, cause error) error {
	message := errors.New(status.Convert(cause).Message())
	if code := status.Code(cause); code != codes.Unavailable && code != codes.DeadlineExceeded {
		return message
	}
	readStates := control.ReadThroughGateway(pb.NewMembersClient(cluster.Conn()))
	members := control.ExplainOutages(ctx, readStates, nil, cluster.CountCells())
	if members == nil {
		return message
	}
	return errors.Join(fmt.Errorf("every cell is down, so requests are refused and no record can be read: %w", message), members)
}
