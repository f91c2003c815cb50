package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
)

// pageTimeout ends a command whose cluster has had no leader of some cell for that long.
const pageTimeout = time.Minute

func newRequestsCommand() *cobra.Command {
	command := newGroupCommand("requests", "List and retry the failed requests of a stream")
	connection := addClientFlags(command, false)
	command.PersistentFlags().Lookup("token").Usage = "the stream's or an admin `token` ($VIREO_TOKEN, or else $VIREO_ADMIN_TOKEN)"
	command.AddCommand(newRequestsListCommand(connection), newRequestsRetryCommand(connection))
	return command
}

// failureFlags select failures, and the form in which they are printed.
type failureFlags struct {
	connection   *clientFlags
	filter       pb.FailureFilter
	since, until string
	isJSON       bool
}

func addFailureFlags(command *cobra.Command, connection *clientFlags, generationUsage string) *failureFlags {
	selection, flags := &failureFlags{connection: connection}, command.Flags()
	flags.StringVar(&selection.filter.Stream, "stream", "", "`name` of a stream with keep_failed")
	flags.StringVar(&selection.filter.Stage, "stage", "", "only failures at the stage with this `name`")
	flags.StringVar(&selection.filter.ErrorCode, "error-code", "", "only failures with this `code`, such as stage_error")
	flags.StringVar(&selection.filter.WorkerVersion, "worker-version", "", "only failures at workers of this `version`")
	flags.StringVar(&selection.since, "since", "", "only failures from this `time` on: a duration before now (30m), a local time of today (18:20) or RFC 3339")
	flags.StringVar(&selection.until, "until", "", "only failures before this `time`")
	flags.StringVar(&selection.filter.Key, "key", "", "only the failure with this `key`")
	flags.StringVar(&selection.filter.KeyPrefix, "key-prefix", "", "only failures whose key begins with this `text`")
	flags.Uint32Var(&selection.filter.Generation, "generation", 0, generationUsage)
	flags.BoolVar(&selection.isJSON, "json", false, "print one JSON object per failure")
	requireFlags(command, "stream")
	return selection
}

// run calls action with a context that ends when timer fires. See limitWaits.
func (f *failureFlags) run(command *cobra.Command, action func(ctx context.Context, cluster *client.Client, timer *time.Timer) error) (err error) {
	// An unset shell variable must not widen the selection.
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	var sinceError, untilError error
	f.filter.SinceUnixMs, sinceError = parseFailureTime("since", f.since, time.Now())
	f.filter.UntilUnixMs, untilError = parseFailureTime("until", f.until, time.Now())
	if err := cmp.Or(err, sinceError, untilError, checkFailureInterval(&f.filter, time.Now())); err != nil {
		return err
	}
	f.connection.needsAdmin = os.Getenv("VIREO_TOKEN") == ""
	cluster, err := f.connection.dial(command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	timer := time.AfterFunc(pageTimeout, cancel)
	defer timer.Stop()
	if err := action(ctx, cluster, timer); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}

// limitWaits gives each element of values pageTimeout on timer. The time in which the caller prints it, as to a pager, does not count.
func limitWaits[Value any](timer *time.Timer, values iter.Seq2[Value, error]) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		for value, err := range values {
			timer.Stop()
			if !yield(value, err) {
				return
			}
			timer.Reset(pageTimeout)
		}
	}
}

// parseFailureTime returns Unix milliseconds, or 0 for "".
func parseFailureTime(flagName, text string, now time.Time) (int64, error) {
	if text == "" {
		return 0, nil
	}
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return max(now.Add(-age).UnixMilli(), 1), nil
	}
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return max(parsed.UnixMilli(), 1), nil
	}
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if parsed, err := time.ParseInLocation(time.DateOnly+" "+layout, now.Format(time.DateOnly)+" "+text, now.Location()); err == nil {
			return parsed.UnixMilli(), nil
		}
	}
	return 0, fmt.Errorf("--%s is %q, expected a duration (30m), a local time of today (18:20) or an RFC 3339 time (2027-01-09T18:20:00Z)", flagName, text)
}

// checkFailureInterval rejects an interval in which no request can have failed yet.
func checkFailureInterval(filter *pb.FailureFilter, now time.Time) error {
	since := time.UnixMilli(filter.SinceUnixMs).In(now.Location())
	switch {
	case since.After(now):
		return fmt.Errorf("--since is %s, which is in the future; for an earlier day, pass a duration (3h) or an RFC 3339 time", since.Format(time.RFC3339))
	case filter.UntilUnixMs != 0 && filter.UntilUnixMs < filter.SinceUnixMs:
		return fmt.Errorf("--until is before --since, which is %s", since.Format(time.RFC3339))
	}
	return nil
}

func newRequestsListCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "list --stream STREAM",
		Short:   "Show the failed requests that have not been retried",
		Example: "  vireo requests list --cluster ./data --stream mail --stage classify --since 30m",
		Args:    cobra.NoArgs,
	}
	selection := addFailureFlags(command, connection, "only failures of this `generation`: 1 is the submitted request, 2 its first retry")
	limit := command.Flags().Uint("limit", 0, "stop after this `number` of failures")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return selection.run(command, func(ctx context.Context, cluster *client.Client, timer *time.Timer) error {
			printer := newFailurePrinter(command.OutOrStdout(), selection.isJSON)
			for failure, err := range limitWaits(timer, cluster.ListFailures(ctx, &selection.filter)) {
				if err == nil {
					err = printer.printFailure(failure)
				}
				if err != nil || printer.count == *limit {
					return cmp.Or(printer.table.Flush(), err)
				}
			}
			if printer.count == 0 {
				fmt.Fprintln(command.ErrOrStderr(), "No failure matches.")
			}
			return printer.table.Flush()
		})
	}
	return command
}

type failurePrinter struct {
	// encoder is nil if the failures go to table.
	encoder *json.Encoder
	table   *tabwriter.Writer
	count   uint
}

func newFailurePrinter(output io.Writer, isJSON bool) *failurePrinter {
	printer := &failurePrinter{table: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if isJSON {
		printer.encoder = json.NewEncoder(output)
	}
	return printer
}

func (p *failurePrinter) printFailure(failure *pb.Failure) error {
	p.count++
	if p.encoder != nil {
		return p.encoder.Encode(answerjson.NewFailure(failure))
	}
	if p.count == 1 {
		fmt.Fprintln(p.table, "KEY\tGENERATION\tFAILED_AT\tSTAGE\tERROR_CODE\tMESSAGE")
	}
	failedAt := time.UnixMilli(failure.FailedUnixMs).Format(time.RFC3339)
	fmt.Fprintf(p.table, "%q\t%d\t%s\t%s\t%s\t%.200q\n", failure.Key, failure.Generation, failedAt, failure.Stage, failure.Error.GetCode(), failure.Error.GetMessage())
	if p.count%pb.MaxFailurePageSize == 0 {
		return p.table.Flush()
	}
	return nil
}
