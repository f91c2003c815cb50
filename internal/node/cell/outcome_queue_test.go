package cell

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// replyOnCongestedLink queues outcomeCount outcomes of the largest size for the calls of stream 0 with the tags from 1. A grant
// and the outcome with tag 0, of stream 1, follow. The gateway reads only afterwards, and the result is what it gets.
func replyOnCongestedLink(t *testing.T, outcomeCount int, hasWaited bool) (messages []*wire.ToGateway) {
	near, far := net.Pipe()
	l, gateway := &leader{node: &Node{}, ctx: t.Context()}, transport.NewLink(far)
	session := &gatewaySession{leader: l, peer: &peer{link: transport.NewLink(near)}}
	outcome := make([]byte, pb.MaxPayloadBytes)
	for index := range outcomeCount {
		l.reply(waiter{gateway: session, tag: uint64(index + 1), hasWaited: hasWaited}, &wire.Reply{Outcome: outcome})
	}
	l.send(session.peer, &wire.ToGateway{Grant: &wire.Grant{}})
	l.reply(waiter{gateway: session, stream: 1, hasWaited: true}, &wire.Reply{Outcome: []byte("small")})
	l.flushReplies(session)
	session.peer.link.FlushLater()
	defer func() { _, _ = session.peer.link.Close(), gateway.Close(); l.node.tasks.Wait() }()

	for answerCount := 0; answerCount <= outcomeCount; {
		message := &wire.ToGateway{}
		require.NoError(t, gateway.Receive(message))
		for index, reply := range message.Replies {
			message.Replies[index] = &wire.Reply{Tag: reply.Tag} // releases the frame
		}
		messages, answerCount = append(messages, message), answerCount+len(message.Replies)+len(message.DroppedTags)
	}
	return messages
}

func hasOtherStreamsOutcome(message *wire.ToGateway) bool {
	return len(message.Replies) > 0 && message.Replies[0].Tag == 0
}

func TestGrantsAndOtherStreamsOvertakeLargeOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		messages := replyOnCongestedLink(t, 200, false)
		require.Len(t, messages, 202, "no answer to a lookup is dropped")
		require.Less(t, slices.IndexFunc(messages, func(message *wire.ToGateway) bool { return message.Grant != nil }), 8)
		require.Less(t, slices.IndexFunc(messages, hasOtherStreamsOutcome), 8)
	})
}

func TestOutcomesBeyondTheLimitAreDroppedWithoutClosingTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		messages := replyOnCongestedLink(t, 2000, true)
		sentBytes := 0
		for _, message := range messages {
			sentBytes += len(message.Replies) * pb.MaxPayloadBytes
		}
		require.InDelta(t, maxUnrequestedBytes, sentBytes, 4*maxLinkBacklogBytes)
		require.True(t, slices.ContainsFunc(messages, hasOtherStreamsOutcome))
	})
}

func TestWaitersOfManyStreamsLeaveRoomForALookupWindow(t *testing.T) {
	const streamCount, waiterCount, lookupCount = 40, 2400, 683
	var queue outcomeQueue
	content := make([]byte, pb.MaxPayloadBytes)
	createOutcomes := func(count int, hasWaited bool) (outcomes []outcomeReply) {
		for index := range count {
			outcomes = append(outcomes, outcomeReply{&wire.Reply{Outcome: content}, int32(index % streamCount), hasWaited})
		}
		return outcomes
	}
	queue.push(createOutcomes(waiterCount, true))
	droppedTags, _ := queue.push(createOutcomes(lookupCount, false))
	require.Empty(t, droppedTags)
	droppedTags, _ = queue.push([]outcomeReply{{&wire.Reply{Outcome: content}, streamCount, true}})
	require.Empty(t, droppedTags, "a waiter of an idle stream needs no lookup")
}
