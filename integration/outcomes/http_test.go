package outcomes

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func TestOneCursorCoversAnAddedCellAndAFailover(t *testing.T) {
	s := startSystem(t)
	s.finishRequests(10, 0)
	keys, cursor := s.readToEnd("")
	require.Equal(t, s.keys, keys)

	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	expected := s.finishRequests(30, 0)
	leader, err := s.cluster.FindLeader(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	keys, end := s.readToEnd(cursor)
	require.ElementsMatch(t, expected, keys)

	whole := s.readPage(cursor, "")
	for _, index := range []int{0, 11, len(whole.Outcomes) - 1} {
		keys, _ := s.readToEnd(whole.Outcomes[index].Cursor)
		require.ElementsMatch(t, expected, append(keys, whole.listKeys()[:index+1]...), "the cursor of outcome %d", index)
	}

	for _, node := range s.cluster.ListNodes(localcluster.RoleLog) {
		if node.Cell == 1 && node.IsRunning() {
			require.NoError(t, node.Kill())
		}
	}
	require.NotEmpty(t, s.readPage(cursor, "").Outcomes, "cell 0 still delivers")
	require.Equal(t, http.StatusServiceUnavailable, s.sendCall(s.cluster.Token, "team", "wait_ms=100&cursor="+end).statusCode)
}

func TestWaitingCallGetsANewOutcomeOnTimeAndARepeatGetsItLate(t *testing.T) {
	const deadline = 5 * time.Second
	s := startSystem(t)
	s.finishRequests(1, 0)
	start := s.readPage("", "start=now")
	require.Empty(t, start.Outcomes)
	pages := make(chan page, 1)
	go func() {
		defer close(pages)
		pages <- s.readPage(start.Cursor, "wait_ms=60000")
	}()
	time.Sleep(time.Second)
	expected := s.finishRequests(1, deadline)
	first := <-pages
	require.Equal(t, expected, first.listKeys())
	require.False(t, first.Outcomes[0].Late)
	require.Positive(t, first.Outcomes[0].DueInMs)

	time.Sleep(deadline)
	repeated := s.readPage(start.Cursor, "").Outcomes[0]
	require.True(t, repeated.Late)
	require.Zero(t, repeated.DueInMs)
}

func TestReaderIsToldOfExactlyTheOutcomesThatItHasMissed(t *testing.T) {
	s := startSystem(t)
	cursor := s.readPage("", "wait_ms=0").Cursor
	for _, retention := range []time.Duration{24 * time.Hour, 3 * time.Second, 24 * time.Hour} {
		s.setRetention(retention)
		s.finishRequests(1, 0)
	}
	testwait.Until(t, "the second outcome has expired", func() bool {
		feed, _ := s.admin.OutcomeFeed(0, "team").GetStatus(t.Context())
		return len(feed.GetExpiredRanges()) > 0
	})
	first := s.readPage(cursor, "")
	require.Equal(t, []string{"0"}, first.listKeys())
	loss := s.readPage(first.Cursor, "")
	require.Equal(t, http.StatusGone, loss.statusCode)
	require.Equal(t, pb.CodeOutcomesExpired, loss.Error.Code)
	require.Equal(t, []string{"2"}, s.readPage(loss.Cursor, "").listKeys())

	keys, _ := s.readToEnd("")
	require.Equal(t, []string{"0", "2"}, keys, "a new reader has missed nothing")
}

func TestPageIsNotEmptyOnceAnOutcomeHasBeenReported(t *testing.T) {
	s := startSystem(t)
	cursor := s.readPage("", "start=now").Cursor
	for range 50 {
		expected := s.finishRequests(1, 0)
		received := s.readPage(cursor, "wait_ms=0")
		require.Equal(t, expected, received.listKeys())
		cursor = received.Cursor
	}
}

func TestBadCallsNameTheirCause(t *testing.T) {
	s := startSystem(t)
	cursor := s.readPage("", "wait_ms=0").Cursor
	for _, test := range []struct{ stream, query, expectedCode, expectedText string }{
		{"team", "cursor=" + cursor[:len(cursor)-2], pb.CodeInvalidRequest, "cursor"},
		{"other", "cursor=" + cursor, pb.CodeInvalidRequest, `stream "other"`},
		{"team", "limit=0", pb.CodeInvalidRequest, "limit"},
		{"team", "wait_ms=60001", pb.CodeInvalidRequest, "wait_ms"},
		{"team", "start=latest", pb.CodeInvalidRequest, "start"},
		{"team", "offset=1", pb.CodeInvalidRequest, "offset"},
		{"other", "", pb.CodeNoOutcomeFeed, "outcome_feed: true"},
		{"absent", "", pb.CodeUnknownStream, "absent"},
	} {
		cause := s.sendCall(s.cluster.Token, test.stream, test.query).Error
		require.Equal(t, test.expectedCode, cause.Code, test)
		require.Contains(t, cause.Message, test.expectedText)
	}
	require.Equal(t, http.StatusUnauthorized, s.sendCall("wrong", "team", "").statusCode)
}

func TestWaitingCallEndsWhenItsTokenLosesTheStream(t *testing.T) {
	s := startSystem(t)
	statusCodes := make(chan int, 1)
	go func() {
		defer close(statusCodes)
		statusCodes <- s.readPage("", "wait_ms=60000").statusCode
	}()
	time.Sleep(time.Second)
	s.updateChain(func(chain *pb.Chain) error {
		for _, token := range chain.Tokens {
			token.Streams = []string{"other"}
		}
		return nil
	})
	require.Equal(t, http.StatusForbidden, <-statusCodes)
	require.Equal(t, http.StatusOK, s.sendCall(s.cluster.AdminToken, "team", "wait_ms=0").statusCode)
}

func (s *system) waitForStartOffset(offset uint64) {
	testwait.Until(s.t, "the outcomes have expired", func() bool {
		feed, _ := s.admin.OutcomeFeed(0, "team").GetStatus(s.t.Context())
		return feed.GetStartOffset() >= offset
	})
}

func TestCursorOfALossReportsTheNextLoss(t *testing.T) {
	s := startSystem(t)
	s.setRetention(2 * time.Second)
	cursor := s.readPage("", "start=now").Cursor
	for offset := range uint64(3) {
		s.finishRequests(1, 0)
		s.waitForStartOffset(offset + 1)
		loss := s.readPage(cursor, "wait_ms=0")
		require.Contains(t, loss.Error.Message, fmt.Sprintf("[%d, %d)", offset, offset+1))
		cursor = loss.Cursor
	}
}

func TestSlowReaderOfAnExpiringFeedGetsAPageAndEveryLoss(t *testing.T) {
	s := startSystem(t)
	cursor := s.readPage("", "start=now").Cursor
	s.setRetention(2 * time.Second)
	feed := s.admin.OutcomeFeed(0, "team")
	registered, err := feed.RegisterSink(t.Context(), "holder")
	require.NoError(t, err)
	s.finishRequests(5, 0)
	// The sink's offset decides which outcomes have left the feed.
	readAfterExpiry := func(offset uint64) page {
		_, err := feed.AcknowledgeSink(t.Context(), registered.ClusterId, "holder", offset)
		require.NoError(t, err)
		s.waitForStartOffset(offset)
		received := s.readPage(cursor, "wait_ms=0")
		cursor = received.Cursor
		return received
	}
	require.Contains(t, readAfterExpiry(1).Error.Message, "[0, 1)")
	require.Contains(t, readAfterExpiry(2).Error.Message, "[1, 2)")
	require.Equal(t, []string{"3", "4"}, readAfterExpiry(3).listKeys())
	require.Contains(t, readAfterExpiry(3).Error.Message, "[2, 3)")
	require.Equal(t, http.StatusOK, readAfterExpiry(3).statusCode)
}

func TestRewoundCursorStartsBeforeTheOutcomesOfADelayedCall(t *testing.T) {
	s := startSystem(t)
	s.finishRequests(1, 0)
	time.Sleep(time.Second)
	startedAt := time.Now()
	expected := s.finishRequests(3, 0)
	cursor := s.readPage("", "start=now").Cursor
	keys := s.readPage(fmt.Sprintf("%s~%d", cursor, time.Since(startedAt).Milliseconds()+1), "wait_ms=0").listKeys()
	require.Subset(t, keys, expected)
	require.Empty(t, s.readPage(cursor+"~0.001", "wait_ms=0").Outcomes)
	require.Contains(t, s.readPage(s.readPage("", "wait_ms=0").Cursor+"~1", "").Error.Message, "start=now")

	// The same cursor in another history has diverged, with and without a rewind.
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	require.NoError(t, err)
	diverged := &wire.OutcomeCursor{}
	require.NoError(t, diverged.UnmarshalVTUnsafe(encoded[:len(encoded)-crc32.Size]))
	diverged.Positions[0].HistoryId++
	encoded, err = diverged.MarshalVT()
	require.NoError(t, err)
	cursor = base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(append([]byte("team"), encoded...))))
	for _, suffix := range []string{"", "~5"} {
		require.Equal(t, http.StatusGone, s.readPage(cursor+suffix, "wait_ms=0").statusCode, "suffix %q", suffix)
	}
}

func TestLeaderLimitsAPageAsItsReaderAsks(t *testing.T) {
	s := startSystem(t)
	s.finishRequests(3, 0)
	_, err := s.client.OutcomeFeed(0, "team").GetStatus(t.Context())
	require.NoError(t, err)
	for expectedCount, request := range []*pb.ReadFeedRequest{{OmitEffects: true}, {MaxBytes: 1}, {MaxCount: 2}, {}} {
		request.Stream, request.FeatureLevel = "team", feature.Supported
		page, err := pb.NewFeedClient(s.client.Conn()).ReadFeed(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Effects, expectedCount)
		require.EqualValues(t, 3, page.EndOffset)
	}
}
