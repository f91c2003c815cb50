package main

import (
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

// stubGateway gives every call the same reply, and answers nothing during startDelay.
type stubGateway struct {
	pb.UnimplementedRequestsServer
	startDelay time.Duration
	reply      *pb.Reply
	// firstSentUnixUs is that of the last call.
	firstSentUnixUs atomic.Int64
}

func (g *stubGateway) Exchange(stream pb.Requests_ExchangeServer) error {
	time.Sleep(g.startDelay)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, call := range batch.Calls {
			g.firstSentUnixUs.Store(call.FirstSentUnixUs)
		}
		replies := &pb.ReplyBatch{Pong: batch.Ping}
		if len(batch.Calls) > 0 && g.reply != nil {
			g.reply.Tag = batch.Calls[0].Tag
			replies.Replies = []*pb.Reply{g.reply}
		}
		if err := stream.Send(replies); err != nil {
			return err
		}
	}
}

func runSubmit(t *testing.T, gateway *stubGateway, arguments ...string) (output, warnings string, _ error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	defer server.Stop()
	pb.RegisterRequestsServer(server, gateway)
	go func() { _ = server.Serve(listener) }()

	var stdout, stderr strings.Builder
	command := newSubmitCommand()
	command.SetOut(&stdout)
	command.SetErr(&stderr)
	command.SetArgs(append([]string{"--url", listener.Addr().String(), "--token", "token", "--stream", "s", "--key", "k", "--data", "x"}, arguments...))
	err = command.ExecuteContext(t.Context())
	return stdout.String(), stderr.String(), err
}

func newOutcomeReply(deadline time.Duration) *pb.Reply {
	return &pb.Reply{Status: pb.Status_STATUS_FINISHED, RequestId: &pb.RequestID{Term: 1}, Outcome: &pb.Outcome{Result: []byte("result")}, DeadlineUs: deadline.Microseconds()}
}

func TestSubmitCountsItsWaitForTheGateway(t *testing.T) {
	const deadline = 100 * time.Millisecond
	output, _, err := runSubmit(t, &stubGateway{startDelay: deadline, reply: newOutcomeReply(deadline)})
	require.NoError(t, err)
	require.Contains(t, output, `"late": true`)
}

func TestRawSubmitFlagsOnlyALateResult(t *testing.T) {
	for deadline, isExpected := range map[time.Duration]bool{time.Microsecond: true, time.Hour: false} {
		output, warnings, err := runSubmit(t, &stubGateway{reply: newOutcomeReply(deadline)}, "--raw")
		require.NoError(t, err)
		require.Equal(t, "result", output)
		require.Equal(t, isExpected, strings.Contains(warnings, "is late"), warnings)
	}
}

func TestRawSubmitThatWaitsForTheAcceptSucceeds(t *testing.T) {
	accepted := &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}}
	output, _, err := runSubmit(t, &stubGateway{reply: accepted}, "--raw", "--wait", "accept")
	require.NoError(t, err)
	require.Empty(t, output)
}

func TestUnknownSubmitPrintsTheFlagsOfItsResend(t *testing.T) {
	_, _, err := runSubmit(t, &stubGateway{}, "--timeout", "1ms")
	require.ErrorContains(t, err, "--resend --started-at")
	flags := strings.Fields(regexp.MustCompile(`--resend .*`).FindString(err.Error()))
	output, _, err := runSubmit(t, &stubGateway{reply: newOutcomeReply(time.Hour)}, flags...)
	require.NoError(t, err)
	require.Contains(t, output, `"late": true`, "the system time is no proof")
}

func TestDocumentIsJudgedWhenItIsWritten(t *testing.T) {
	answer := client.Answer{Status: client.StatusSucceeded, Deadline: time.Second, StartedAt: time.Now().Add(-time.Minute)}
	var output strings.Builder
	require.NoError(t, printDocument(&output, convertAnswer("s", answer, nil), answer))
	require.Contains(t, output.String(), `"late": true`)
}

func TestSubmitOverridesCompletedLateOnlyForItsOwnRequest(t *testing.T) {
	for isDuplicate, expected := range map[bool]string{false: `"late": false`, true: `"late": true`} {
		reply := newOutcomeReply(time.Hour)
		reply.Outcome.CompletedLate, reply.Duplicate, reply.Resent = true, isDuplicate, true
		output, _, err := runSubmit(t, &stubGateway{reply: reply})
		require.NoError(t, err)
		require.Contains(t, output, `"completed_late": true`)
		require.Contains(t, output, expected)
	}
}

func TestResendStatesTheFirstSentTimeOfItsFirstAttempt(t *testing.T) {
	first, second := &stubGateway{}, &stubGateway{reply: newOutcomeReply(time.Hour)}
	var err error
	testwait.Until(t, "the first attempt is sent before its timeout", func() bool {
		_, _, err = runSubmit(t, first, "--timeout", "100ms")
		return first.firstSentUnixUs.Load() != 0
	})
	_, _, err = runSubmit(t, second, strings.Fields(regexp.MustCompile(`--resend .*`).FindString(err.Error()))...)
	require.NoError(t, err)
	require.Equal(t, first.firstSentUnixUs.Load(), second.firstSentUnixUs.Load())
}

func TestSubmitRejectsAnEmptyKey(t *testing.T) {
	_, _, err := runSubmit(t, &stubGateway{reply: newOutcomeReply(time.Hour)}, "--key", "")
	require.ErrorContains(t, err, "--key is empty")
}
