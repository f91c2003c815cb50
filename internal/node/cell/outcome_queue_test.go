package cell

import (
	"hash/maphash"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// congestedLink is a leader's link to a gateway that reads only in receiveTags.
type congestedLink struct {
	*leader
	t       *testing.T
	session *gatewaySession
	gateway *transport.Link
	lastTag uint64
}

// grantTag stands for a grant in the result of receiveTags.
const grantTag = 0

func runCongestedLink(t *testing.T, test func(c *congestedLink)) {
	store, err := ledger.Open("/ledger", ledger.Options{FS: vfs.NewMem(), Synchronous: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		l := &leader{node: &Node{logger: slog.New(slog.DiscardHandler), ledger: store}, ctx: t.Context()}
		l.node.identity.OriginalCellCount = 1
		l.chain, l.streamIndexes, l.index.seed = &pb.Chain{}, map[string]int{"a": 0, "b": 1}, maphash.MakeSeed()
		session := &gatewaySession{leader: l, peer: &peer{link: transport.NewLink(near)}}
		c := &congestedLink{leader: l, t: t, session: session, gateway: transport.NewLink(far)}
		defer func() { _, _ = session.peer.link.Close(), c.gateway.Close(); l.node.tasks.Wait() }()
		test(c)
	})
}

// finishRequest answers waiterCount waiters of one request in stream.
func (c *congestedLink) finishRequest(stream int32, waiterCount int, outcome []byte) {
	r := &request{state: stateFinished, outcome: outcome}
	for range waiterCount {
		c.lastTag++
		r.waiters = append(r.waiters, waiter{gateway: c.session, tag: c.lastTag, waitForOutcome: true, stream: stream})
	}
	c.answerWaiters(r)
}

// readStored passes readCount reads of a stored request in stream "a" or "b" to handleSubmissions.
func (c *congestedLink) readStored(stream string, readCount, resultBytes int) {
	batch := &submissionBatch{gateway: c.session, candidates: make([]*request, readCount)}
	record := &ledger.Record{ID: &pb.RequestID{}, Outcome: &pb.Outcome{Result: make([]byte, resultBytes)}}
	for range readCount {
		c.lastTag++
		read := &wire.Submission{Tag: c.lastTag, Mode: wire.SubmissionMode_SUBMISSION_MODE_GET, Request: &pb.Request{Stream: stream}}
		batch.submissions, batch.records = append(batch.submissions, read), append(batch.records, record)
	}
	c.submissionSlots = make(chan struct{}, 1)
	c.submissionSlots <- struct{}{}
	c.handleSubmissions(batch)
}

// receiveTags returns the tags of the next tagCount outcomes and grants.
func (c *congestedLink) receiveTags(tagCount int) (tags []uint64) {
	c.flushReplies(c.session)
	c.session.peer.link.FlushLater()
	for len(tags) < tagCount {
		message := &wire.ToGateway{}
		require.NoError(c.t, c.gateway.Receive(message))
		if message.Grant != nil {
			tags = append(tags, grantTag)
		}
		for _, reply := range message.Replies {
			require.NotEmpty(c.t, reply.Outcome)
			tags = append(tags, reply.Tag)
		}
	}
	return tags
}

func TestGrantsAndOtherStreamsOvertakeLargeOutcomes(t *testing.T) {
	runCongestedLink(t, func(c *congestedLink) {
		c.readStored("a", 100, pb.MaxPayloadBytes)
		c.send(c.session.peer, &wire.ToGateway{Grant: &wire.Grant{}})
		c.readStored("b", 1, 1)
		tags := c.receiveTags(102)
		require.Contains(t, tags[:8], uint64(grantTag))
		require.Contains(t, tags[:8], c.lastTag)
	})
}

func TestLookupsOvertakeTheWaitersOfTheirStream(t *testing.T) {
	runCongestedLink(t, func(c *congestedLink) {
		c.finishRequest(0, 100, make([]byte, pb.MaxPayloadBytes))
		c.readStored("a", 1, 1)
		require.Contains(t, c.receiveTags(101)[:8], c.lastTag)
	})
}

func TestEveryWaiterGetsItsOutcomeOnACongestedLink(t *testing.T) {
	for name, streamCount := range map[string]int{"one stream": 1, "many streams": 40} {
		t.Run(name, func(t *testing.T) {
			runCongestedLink(t, func(c *congestedLink) {
				const requestCount, waiterCount = 120, 20 // 600 MiB on the link
				for index := range requestCount {
					c.finishRequest(int32(index%streamCount), waiterCount, make([]byte, pb.MaxPayloadBytes))
				}
				tags := c.receiveTags(requestCount * waiterCount)
				slices.Sort(tags)
				require.Len(t, slices.Compact(tags), requestCount*waiterCount)
				synctest.Wait()
				require.Zero(t, c.session.outcomeQueue.sizeBytes)
			})
		})
	}
}

func TestOutcomesOfEndedCallsLeaveTheQueue(t *testing.T) {
	runCongestedLink(t, func(c *congestedLink) {
		c.finishRequest(0, 100, make([]byte, pb.MaxPayloadBytes))
		var endedTags []uint64
		for tag := uint64(11); tag < c.lastTag; tag++ {
			endedTags = append(endedTags, tag)
		}
		c.session.abandonCalls(endedTags)
		require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 100}, c.receiveTags(11))
		synctest.Wait()
		require.Zero(t, c.session.outcomeQueue.sizeBytes)
	})
}

func TestLinkClosesIfItsQueuedOutcomesExceedTheLimit(t *testing.T) {
	runCongestedLink(t, func(c *congestedLink) {
		const limitCount = maxQueuedOutcomeBytes / pb.MaxPayloadBytes
		buffer := make([]byte, pb.MaxPayloadBytes+2*limitCount)
		finishRequests := func(requestCount int) {
			for range requestCount { // each outcome has another first byte
				c.finishRequest(0, 1, buffer[c.lastTag:][:pb.MaxPayloadBytes])
			}
		}
		finishRequests(limitCount - 10)
		require.NoError(t, c.session.peer.link.Queue(&wire.ToGateway{}))
		finishRequests(30)
		require.ErrorIs(t, c.session.peer.link.Queue(&wire.ToGateway{}), net.ErrClosed)
		synctest.Wait()
		require.Zero(t, c.session.outcomeQueue.sizeBytes)
	})
}
