package client

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

// submitPayloads submits each character of payloads under one key.
func submitPayloads(ctx context.Context, t *testing.T, c *Client, payloads string) (statuses []Status) {
	var requests []Request
	for _, payload := range []byte(payloads) {
		requests = append(requests, Request{Stream: "s", Key: "k", Payload: []byte{payload}})
	}
	answers, err := c.SubmitMany(ctx, requests)
	if err != nil {
		t.Error(err)
	}
	for _, answer := range answers {
		statuses = append(statuses, answer.Status)
	}
	return statuses
}

func TestBulkRefusesNoRequestOfAKeyInDoubt(t *testing.T) {
	g := startGateway(t, func(*pb.Call) *pb.Reply { return nil })
	c, results := dialGateways(t, time.Minute, g), make(chan []Status, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { results <- submitPayloads(ctx, t, c, "aabac") }()
	testwait.Until(t, "the first request has arrived", func() bool { return g.callCount.Load() >= 1 })
	cancel()
	require.Equal(t, []Status{StatusUnknown, StatusUnknown, StatusUnknown, StatusUnknown, StatusUnknown}, <-results)
}

func TestBulkRequestIsSubmittedAfterARefusedOneWithItsKey(t *testing.T) {
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		if string(call.Request.Payload) == "a" {
			return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeOverloaded)
		}
		return newOutcomeReply(call)
	})
	require.Equal(t, []Status{StatusRefused, StatusSucceeded}, submitPayloads(t.Context(), t, dialGateways(t, time.Minute, g), "ab"))
}

func TestBulkComparesTheContentOfPayloadReaders(t *testing.T) {
	for _, prefix := range []string{"", strings.Repeat("x", pb.MaxPayloadBytes+1)} {
		newRequest := func(suffix string) *Request {
			reader := strings.NewReader(prefix + suffix)
			return &Request{PayloadReader: io.NewSectionReader(reader, 0, reader.Size())}
		}
		for suffix, isSame := range map[string]bool{"a": true, "b": false, "aa": false} {
			require.Equal(t, isSame, hasSameContent(t.Context(), newRequest("a"), newRequest(suffix)))
			require.Equal(t, isSame, hasSameContent(t.Context(), &Request{Payload: []byte(prefix + "a")}, newRequest(suffix)))
		}
	}
}

func newAcceptedReply() *pb.Reply {
	return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}}
}

func TestBulkSendsOnlyThoseDuplicatesThatMayBeInvalid(t *testing.T) {
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		if call.DeadlineUs > time.Hour.Microseconds() || call.PartCount > pb.MaxPartCount {
			return newErrorReply(pb.Status_STATUS_ERROR, pb.CodeInvalidRequest)
		}
		return newAcceptedReply()
	})
	requests := slices.Repeat([]Request{{Stream: "s", Key: "k", Payload: []byte("a")}}, 5)
	requests[1].Payload, requests[1].PayloadReader = nil, io.NewSectionReader(strings.NewReader("a"), 0, 1)
	requests[2].Deadline, requests[3].Deadline, requests[4].PartCount = time.Hour, 1000*time.Hour, pb.MaxPartCount+1
	answers, err := dialGateways(t, time.Minute, g).SubmitMany(t.Context(), requests)
	require.NoError(t, err)
	for index, expected := range []Status{StatusAccepted, StatusAccepted, StatusAccepted, StatusError, StatusError} {
		require.Equal(t, expected, answers[index].Status, index)
		require.Equal(t, index == 1 || index == 2, answers[index].Duplicate, index)
	}
	require.EqualValues(t, 3, g.callCount.Load())
}

// newLargeRequests returns requests of which four fill a window.
func newLargeRequests(stream string, count int, isResend bool) []Request {
	return slices.Repeat([]Request{{Stream: stream, Payload: make([]byte, 250_000), Resend: isResend}}, count)
}

func TestBulkRequestsShareOneResendTimeout(t *testing.T) {
	const resendTimeout, requestCount = 100 * time.Millisecond, 1000
	g := startGateway(t, func(*pb.Call) *pb.Reply {
		time.Sleep(resendTimeout / 10)
		return newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable)
	})
	answers, err := dialGateways(t, resendTimeout, g).SubmitMany(t.Context(), newLargeRequests("s", requestCount, true))
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Status != StatusUnknown }))
	require.Less(t, g.callCount.Load(), int64(requestCount/2))
}

func TestBulkRequestsInDoubtDoNotDelayNewOnes(t *testing.T) {
	const requestCount = 8
	var acceptedCount atomic.Int64
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		switch call.Request.Stream {
		case "held":
			return nil
		case "failing":
			return newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable)
		}
		acceptedCount.Add(1)
		return newAcceptedReply()
	})
	c := dialGateways(t, time.Hour, g)
	requests := slices.Concat(newLargeRequests("held", requestCount, true), newLargeRequests("failing", requestCount, false), newLargeRequests("s", requestCount, false))
	go func() { _, _ = c.SubmitMany(t.Context(), requests) }()
	testwait.Until(t, "the new requests are accepted", func() bool { return acceptedCount.Load() == requestCount })
}

func TestBulkRequestWaitsForOtherContentAfterARefusalOfItsOwn(t *testing.T) {
	var mutex sync.Mutex
	var receivedPayloads string
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		mutex.Lock()
		defer mutex.Unlock()
		receivedPayloads += string(call.Request.Payload)
		if string(call.Request.Payload) == "a" && strings.Count(receivedPayloads, "a") == 1 {
			return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeDeadlineInfeasible)
		}
		return newOutcomeReply(call)
	})
	require.Contains(t, submitPayloads(t.Context(), t, dialGateways(t, time.Minute, g), "aba"), StatusRefused)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, "aba", receivedPayloads)
}
