package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
)

const retryProgressInterval = 5 * time.Second

func newRequestsRetryCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "retry --stream STREAM",
		Short: "Run failed requests again, from the stage at which they failed",
		Long: `Starts the next generation of each failure that matches, and returns once all are
accepted. The first outcome of a key does not change, and no effect is repeated.
The command may be interrupted and repeated: it retries nothing twice.

The exit status is 1 if a matching failure was skipped.`,
		Example: `  vireo requests retry --cluster ./data --stream mail --stage classify --worker-version v2 --dry-run
  vireo requests retry --cluster ./data --stream mail --since 18:20 --rate 50`,
		Args: cobra.NoArgs,
	}
	selection := addFailureFlags(command, connection, "retry the failures of this `generation`: 2 selects first retries that have failed too (default 1)")
	request, flags := &pb.RetryFailuresRequest{Filter: &selection.filter}, command.Flags()
	flags.Float64Var(&request.Rate, "rate", 0, "retries per second (default: as many as spare capacity allows)")
	flags.BoolVar(&request.DryRun, "dry-run", false, "count what would be retried and show what would be skipped")
	flags.BoolVar(&request.RepeatAtMostOnce, "repeat-at-most-once", false, "also run an at_most_once stage that has started, whose effect may then be applied twice")
	deadline := flags.Duration("deadline", 0, "deadline of each retry (default: that of the failed request)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		request.DeadlineUs = deadline.Microseconds()
		return selection.run(command, func(ctx context.Context, cluster *client.Client, timer *time.Timer) error {
			report := &retryReport{request: request, output: command.OutOrStdout(), log: command.ErrOrStderr(), isJSON: selection.isJSON, loggedAt: time.Now()}
			defer report.printSummary()
			for page, err := range limitWaits(timer, cluster.RetryFailures(ctx, request)) {
				if err == nil {
					err = report.addPage(page)
				}
				if err != nil {
					report.isIncomplete = true
					return err
				}
			}
			if report.skippedCount > 0 {
				return fmt.Errorf("%d matching failures cannot be retried as requested", report.skippedCount)
			}
			return nil
		})
	}
	return command
}

// retryReport prints the course of one `vireo requests retry`.
type retryReport struct {
	request     *pb.RetryFailuresRequest
	output, log io.Writer
	isJSON      bool
	loggedAt    time.Time

	retriedCount, skippedCount, otherGenerationCount int
	isIncomplete                                     bool
}

func (r *retryReport) addPage(page *pb.RetryFailuresResponse) error {
	r.otherGenerationCount += int(page.OtherGenerationCount)
	for _, result := range page.Results {
		isSkipped := result.SkipReason != nil && result.SkipReason.Code != pb.CodeAlreadyRetried
		if isSkipped {
			r.skippedCount++
		} else if result.SkipReason == nil {
			r.retriedCount++
		}
		if r.isJSON {
			if err := json.NewEncoder(r.output).Encode(answerjson.NewRetryResult(result)); err != nil {
				return err
			}
		} else if isSkipped {
			fmt.Fprintf(r.output, "Skipped %q: %s: %s\n", result.Failure.Key, result.SkipReason.Code, result.SkipReason.Message)
		}
	}
	if page.NextPageToken != "" && time.Since(r.loggedAt) >= retryProgressInterval {
		r.loggedAt = time.Now()
		if page.Refusal != nil {
			fmt.Fprintf(r.log, "%d so far; waiting because %s\n", r.retriedCount, page.Refusal.Message)
		} else {
			fmt.Fprintf(r.log, "%d so far\n", r.retriedCount)
		}
	}
	return nil
}

func (r *retryReport) printSummary() {
	output := r.output
	if r.isJSON {
		output = r.log
	}
	switch {
	case r.isIncomplete && r.retriedCount == 0:
		return
	case r.request.DryRun:
		fmt.Fprintf(output, "Dry run: would retry %d and skip %d.\n", r.retriedCount, r.skippedCount)
	case r.isIncomplete:
		fmt.Fprintf(output, "Retried %d and skipped %d before the error. Repeat the command for the rest.\n", r.retriedCount, r.skippedCount)
	default:
		fmt.Fprintf(output, "Retried %d and skipped %d.\n", r.retriedCount, r.skippedCount)
	}
	if r.otherGenerationCount > 0 {
		fmt.Fprintf(output, "%d other matching failures are not of generation %d; --generation selects them.\n", r.otherGenerationCount, max(r.request.Filter.Generation, 1))
	}
}
