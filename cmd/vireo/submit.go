package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
)

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit --stream STREAM [FILE]",
		Short: "Send a request and print its answer",
		Long: "Send a request and print its answer as JSON. The payload is FILE, --data or standard input.\n" +
			"The exit status is 0 if the request succeeded or, with --wait accept, was accepted.",
		Example: "  vireo submit --cluster ./data --stream team-01 --data 's3://inbox/a.pdf' --size-bytes 120000 --type pdf\n" +
			"  vireo submit --cluster ./data --stream team-01 --key invoice-7 --raw invoice.pdf > result",
		Args: cobra.MaximumNArgs(1),
	}
	call := addCallFlags(command, "outcome", "accept")
	flags := command.Flags()
	data := flags.String("data", "", "the payload, as `text`")
	flags.Int64Var(&call.request.SizeBytes, "size-bytes", 0, "size of the document that the payload refers to (default: the payload's length)")
	flags.Func("part-count", "number of parts into which a stage will split the request, as a hint for admission", func(value string) error {
		count, err := strconv.ParseUint(value, 10, 32)
		call.request.PartCount = uint32(count)
		return err
	})
	flags.StringVar(&call.request.Type, "type", "", "`type` of the document")
	flags.Func("option", "an option for the stages, as `NAME=VALUE`; it overrides the stream's; repeatable",
		func(text string) error { return addAssignment(&call.request.Options, text) })
	flags.DurationVar(&call.request.Deadline, "deadline", 0, "deadline, such as 500ms (default: the stream's)")
	flags.BoolVar(&call.request.Resend, "resend", false, "an earlier attempt with this --key ended as unknown; without --started-at, the key is only looked up")
	flags.TimeVar(&call.request.StartedAt, "started-at", time.Time{}, []string{time.RFC3339Nano}, "with --resend, the `time` that the first attempt printed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case flags.Changed("started-at") && !call.request.Resend:
			return errors.New("--started-at needs --resend")
		case call.request.StartedAt.After(time.Now()):
			return errors.New("--started-at is in the future")
		case flags.Changed("key") && call.request.Key == "":
			return errors.New("--key is empty; omit the flag for a generated key")
		case call.request.Resend && call.request.Key == "":
			return errors.New("--resend needs the --key of the first attempt")
		case flags.Changed("data") && len(arguments) > 0:
			return errors.New("pass either FILE or --data, not both")
		case flags.Changed("data"):
			call.request.Payload = []byte(*data)
		default:
			input := command.InOrStdin()
			if len(arguments) > 0 && arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return err
				}
				defer file.Close()
				input = file
			}
			if err := setPayload(&call.request, input); err != nil {
				return err
			}
		}
		if !call.request.Resend {
			call.request.StartedAt = time.Now() // the deadline includes the wait for a connection
		}
		return call.run(command, submitRequest)
	}
	return command
}

func submitRequest(cluster *client.Client, ctx context.Context, request client.Request) (client.Answer, error) { //nolint:revive // the form of a method expression
	answer, err := cluster.Submit(ctx, request)
	switch answer.Status {
	case client.StatusSucceeded, client.StatusFailed:
		// This process has not timed the first attempt of a resend, or of a key that another process can have submitted.
		answer.Late = answer.Late || !answer.Created
	case client.StatusUnknown:
		if !request.Resend {
			err = fmt.Errorf("%w; repeat the command with this --key and --resend --started-at %s", err, answer.StartedAt.UTC().Format(time.RFC3339Nano))
		}
	}
	return answer, err
}

// setPayload streams a large file. Any other input is read into memory, because a resend
// needs it again, and one byte beyond the limit, so that the gateway reports the excess.
func setPayload(request *client.Request, input io.Reader) (err error) {
	if file, isFile := input.(*os.File); isFile {
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() && info.Size() > pb.MaxPayloadBytes {
			offset, err := file.Seek(0, io.SeekCurrent)
			request.PayloadReader = io.NewSectionReader(file, offset, info.Size()-offset)
			return err
		}
	}
	request.Payload, err = io.ReadAll(io.LimitReader(input, pb.MaxObjectBytes+1))
	return err
}

// callFlags are the flags that `vireo submit`, `vireo get` and `vireo cancel` share.
type callFlags struct {
	connection *clientFlags
	request    client.Request
	wait       string
	timeout    time.Duration
	isRaw      bool
}

func addCallFlags(command *cobra.Command, waitChoices ...string) *callFlags {
	call := &callFlags{connection: addClientFlags(command, false)}
	flags := command.Flags()
	flags.StringVar(&call.request.Stream, "stream", "", "`name` of the stream")
	flags.StringVar(&call.request.Key, "key", "", "idempotency `key` of the request")
	if len(waitChoices) > 0 {
		flags.Var(newChoiceValue(&call.wait, waitChoices...), "wait", "what to wait for")
		flags.BoolVar(&call.isRaw, "raw", false, "print only the result's bytes")
	}
	flags.DurationVar(&call.timeout, "timeout", time.Minute, "how long to wait")
	requireFlags(command, "stream")
	return call
}

func (call *callFlags) run(command *cobra.Command, send func(*client.Client, context.Context, client.Request) (client.Answer, error)) error {
	call.request.NoWait = call.wait == "accept"
	cluster, err := call.connection.dial(command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), call.timeout)
	defer cancel()
	answer, callError := send(cluster, ctx, call.request)
	switch {
	case answer.Status == client.StatusError:
	case !call.isRaw:
		document := convertAnswer(call.request.Stream, answer, cluster.ListStageNames())
		if answer.LatestGeneration > 0 {
			document.Generation, document.LatestGeneration = max(call.request.Generation, 1), answer.LatestGeneration
		}
		err = printDocument(command.OutOrStdout(), document, answer)
		if answer.Late && !answer.CompletedLate && answer.Duplicate {
			fmt.Fprintln(command.ErrOrStderr(), `The leader received the result on time ("completed_late": false). "late" describes this delivery, `+
				"which is not known to be within the deadline of the key's first submission.")
		}
	case answer.Status == client.StatusAccepted && callError == nil:
		if command.Name() == "get" { // empty output would pass for the result
			return fmt.Errorf("request %q is accepted and has no result yet", answer.Key)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Request %q is accepted and has no result yet.\n", answer.Key)
	default:
		_, err = command.OutOrStdout().Write(answer.Result)
		if isLate(answer) {
			fmt.Fprintf(command.ErrOrStderr(), "Request %q is late: this delivery is not known to be within its deadline of %v (completed_late: %t).\n",
				answer.Key, answer.Deadline, answer.CompletedLate)
		}
	}
	if callError != nil {
		return fmt.Errorf("request %q: %s: %w", answer.Key, answer.Status, callError)
	}
	return err
}

// isLate judges an outcome by the present time. It is false for any other answer.
func isLate(answer client.Answer) bool {
	return answer.Late || answer.Deadline > 0 && time.Since(answer.StartedAt) > answer.Deadline
}

// printDocument repeats the verdict on answer after the encoding, which takes long for a large result.
func printDocument(output io.Writer, document *answerjson.Document, answer client.Answer) error {
	content, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if isLate(answer) {
		content = bytes.Replace(content, []byte(`"late": false`), []byte(`"late": true`), 1)
	}
	_, err = output.Write(content)
	return err
}

func convertAnswer(stream string, answer client.Answer, stageNames []string) *answerjson.Document {
	reply := &pb.Reply{RequestId: answer.RequestID, DeadlineUs: answer.Deadline.Microseconds(), Duplicate: answer.Duplicate, BestEffort: answer.BestEffort}
	if answer.Error != nil {
		reply.Error = &pb.Error{Code: answer.Error.Code, Message: answer.Error.Message}
	}
	switch answer.Status {
	case client.StatusSucceeded, client.StatusFailed:
		reply.Status = pb.Status_STATUS_FINISHED
		reply.Outcome = &pb.Outcome{
			Result: answer.Result, Error: reply.Error, CompletedLate: answer.CompletedLate, Stages: answer.Stages, StageOrder: answer.StageOrder,
			PartCounts: answer.Parts, BacklogUs: answer.BacklogTime.Microseconds(),
		}
	case client.StatusAccepted:
		reply.Status, reply.Progress = pb.Status_STATUS_ACCEPTED, answer.Progress
	case client.StatusRefused:
		reply.Status = pb.Status_STATUS_REFUSED
	default:
		reply.Status = pb.Status_STATUS_UNKNOWN
	}
	document := answerjson.NewDocument(stream, answer.Key, reply, stageNames)
	if document.Outcome != nil {
		document.Late = answer.Late
	}
	return document
}
