package webhook

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/sys/testwait"
)

func (s *system) finishWithRetention(retention time.Duration) {
	_, err := control.UpdateChain(s.t.Context(), s.admin.Admin(), false, func(chain *pb.Chain) error {
		chain.Streams[0].RetentionUs = retention.Microseconds()
		return nil
	})
	require.NoError(s.t, err)
	s.finishRequests(1)
}

// hideExpiredRanges makes the status list no expired range, like that of a feed in which release 2752578e has deleted outcomes.
func (s *system) hideExpiredRanges() {
	s.connectThroughProxy(func(method string, incoming, outgoing messageStream) error {
		if method != pb.Feed_RegisterSink_FullMethodName && method != pb.Feed_GetFeedStatus_FullMethodName {
			return nil
		}
		request, reply := new(emptypb.Empty), new(pb.FeedStatus)
		if err := errors.Join(incoming.RecvMsg(request), outgoing.SendMsg(request)); err != nil {
			return err
		}
		if err := outgoing.RecvMsg(reply); err != nil {
			return err
		}
		reply.ExpiredRanges = nil
		return incoming.SendMsg(reply)
	})
}

func TestOutcomeExpiresBeforeEarlierOnesAfterTheRetentionIsLowered(t *testing.T) {
	s := startSystem(t)
	for _, retention := range []time.Duration{24 * time.Hour, 3 * time.Second, 24 * time.Hour} {
		s.finishWithRetention(retention)
	}
	feed := s.client.OutcomeFeed(0, "team")
	var current *pb.FeedStatus
	testwait.Until(t, "the second outcome has left the feed", func() bool {
		current, _ = feed.GetStatus(t.Context())
		return current.CountFrom(0) == 2
	})

	t.Run("a reader that knows only gaps gets an error", func(t *testing.T) {
		_, err := feed.ReadPage(t.Context(), 1, 0)
		require.Equal(t, codes.OutOfRange, status.Code(err))
		require.Nil(t, feed.FindGap(t.Context(), 1, err))
	})
	t.Run("ReadRange reports the loss and can continue", func(t *testing.T) {
		var received []any
		for record, err := range feed.ReadRange(t.Context(), 0, current.EndOffset) {
			if expired, isExpired := errors.AsType[*client.ExpiredError](err); isExpired {
				received = append(received, *expired)
				continue
			}
			require.NoError(t, err)
			received = append(received, record.Key)
		}
		require.Equal(t, []any{"0", client.ExpiredError{StartOffset: 1, EndOffset: 2}, "2"}, received)
	})
	s.hideExpiredRanges()
	server := startServer(t, func([]attempt) int { return http.StatusOK })
	s.startSink(newOptions(server.url))
	s.waitForOffset(current.EndOffset)
	var keys []string
	for _, received := range server.listAttempts() {
		keys = append(keys, received.message.Data.Key)
	}
	require.ElementsMatch(t, []string{"0", "2"}, keys)
}
