package gateway

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/coalesce"
)

func TestRefusalsOfALongOutageKeepTheirSeconds(t *testing.T) {
	const outage = time.Hour
	var log refusalLog
	for now := time.Duration(0); now < outage; now += time.Second / 2 {
		log.recordRefusal(now, 0, pb.CodeUnavailable)
	}
	expectedAge := outage
	for reports := log.takeReports(outage); len(reports) > 0; reports = log.takeReports(outage) {
		for _, report := range reports {
			require.Equal(t, expectedAge.Microseconds(), report.AgeUs)
			require.EqualValues(t, 2, report.Streams[0].Refused[pb.CodeUnavailable])
			expectedAge -= time.Second
		}
	}
	require.Zero(t, expectedAge)
}

func TestRefusalOvertakesABacklogOfResults(t *testing.T) {
	e := &exchange{gateway: &Gateway{}, replies: coalesce.NewQueue[queuedReply](0), refusals: coalesce.NewQueue[queuedReply](0)}
	for range 20 {
		e.sendReply(&pb.Reply{Status: pb.Status_STATUS_FINISHED, Outcome: &pb.Outcome{Result: make([]byte, pb.MaxPayloadBytes)}}, 0, true)
	}
	e.sendReply(&pb.Reply{Status: pb.Status_STATUS_REFUSED}, 0, true)
	replies, err := e.takeReplies(t.Context())
	require.NoError(t, err)
	require.Equal(t, pb.Status_STATUS_REFUSED, replies[0].reply.Status)
}

func TestDownloadRequestsThreadsForEachPart(t *testing.T) {
	requestCount := 0
	g := &Gateway{options: Options{RequestThreads: func() { requestCount++ }}}
	d := &download{gateway: g, content: io.NopCloser(bytes.NewReader(make([]byte, 3*downloadPartBytes))), release: func() {}}
	d.checkAccess = func() *pb.Error { return nil }
	require.Nil(t, d.sendParts(func([]byte) error { return nil }))
	require.GreaterOrEqual(t, requestCount, 3)
}

func TestContinuousRefusalsDoNotStarveOtherReplies(t *testing.T) {
	e := &exchange{gateway: &Gateway{}, replies: coalesce.NewQueue[queuedReply](0), refusals: coalesce.NewQueue[queuedReply](0)}
	for range 4 * maxReplyBatchBytes / replyOverheadBytes {
		e.sendReply(&pb.Reply{Status: pb.Status_STATUS_ACCEPTED}, 0, true)
	}
	for _, expected := range []pb.Status{pb.Status_STATUS_REFUSED, pb.Status_STATUS_ACCEPTED, pb.Status_STATUS_REFUSED, pb.Status_STATUS_ACCEPTED} {
		e.sendReply(&pb.Reply{Status: pb.Status_STATUS_REFUSED}, 0, true)
		replies, err := e.takeReplies(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, replies[0].reply.Status)
	}
}
