package client

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/testxfail"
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

func TestBulkSendsIdenticalRequestsTogetherAndRefusesNoneOfAKeyInDoubt(t *testing.T) {
	g := startGateway(t, func(*pb.Call) *pb.Reply { return nil })
	c, results := dialGateways(t, time.Minute, g), make(chan []Status, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { results <- submitPayloads(ctx, t, c, "aabac") }()
	testwait.Until(t, "the identical requests have arrived", func() bool { return g.callCount.Load() >= 3 })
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
		calls := []*call{newCall(Request{Key: "k", Payload: []byte(prefix + "a")}, false, nil)}
		for _, suffix := range []string{"a", "a", "b", "b", "bb"} {
			reader := strings.NewReader(prefix + suffix)
			calls = append(calls, newCall(Request{Key: "k", PayloadReader: io.NewSectionReader(reader, 0, reader.Size())}, false, nil))
		}
		var roundSizes []int
		for _, round := range divideIntoRounds(t.Context(), calls) {
			roundSizes = append(roundSizes, len(round))
		}
		require.Equal(t, []int{3, 2, 1}, roundSizes)
	}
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
	testxfail.ExpectFailure(t, "NLT4", func(t assert.TestingT) { assert.Equal(t, "aba", receivedPayloads) })
}
