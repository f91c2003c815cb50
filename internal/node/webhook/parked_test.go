package webhook

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

func (s *system) runCommand(arguments string) (string, error) {
	output, err := s.newCommand(s.t.Context(), strings.Fields(arguments+" --stream team")...).CombinedOutput()
	return string(output), err
}

func (s *system) waitForParkedCount(count uint64) {
	s.t.Helper()
	testwait.Until(s.t, strconv.FormatUint(count, 10)+" outcomes are parked", func() bool {
		feed, err := s.admin.OutcomeFeed(0, "team").GetStatus(s.t.Context())
		return err == nil && feed.FindSink("webhook").GetParkedCount() == count
	})
}

// startRejectingServer answers 413 to each key that is a multiple of divisor, unless that is 0.
func startRejectingServer(t *testing.T, divisor *atomic.Int64) *testServer {
	return startServer(t, func(attempts []attempt) int {
		key, _ := strconv.ParseInt(attempts[len(attempts)-1].message.Data.Key, 10, 64)
		if current := divisor.Load(); current != 0 && key%current == 0 {
			return http.StatusRequestEntityTooLarge
		}
		return http.StatusOK
	})
}

func TestParkedOutcomesSurviveAFailoverAndAreRetried(t *testing.T) {
	s := startSystem(t)
	var divisor atomic.Int64
	divisor.Store(2)
	server := startRejectingServer(t, &divisor)
	s.finishRequests(40)
	s.startSink(newOptions(server.url))
	s.waitForOffset(40)
	s.waitForParkedCount(20)
	leader, err := s.cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())

	earlierCount := len(server.listAttempts())
	divisor.Store(0)
	s.waitForParkedCount(0)
	keys := map[string]bool{}
	for _, received := range server.listAttempts()[earlierCount:] {
		document := received.message.Data
		keys[document.Key] = true
		require.Equal(t, "msg_"+s.answers[document.Key].RequestID.Format(), received.id)
		require.Equal(t, string(s.answers[document.Key].Result), string(document.Result))
	}
	require.Len(t, keys, 20)
}

func TestOperatorListsReplaysAndDiscardsParkedOutcomes(t *testing.T) {
	s := startSystem(t)
	var divisor atomic.Int64
	divisor.Store(2)
	server := startRejectingServer(t, &divisor)
	options := newOptions(server.url)
	options.RetryTimeout = time.Nanosecond
	s.finishRequests(8)
	s.startSink(options)
	s.waitForParkedCount(4)
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(testSecret), 0o600))
	replay := "parked replay --secret-file " + secretPath + " --webhook-url " + server.url

	divisor.Store(4)
	for _, step := range []struct {
		arguments, expected string
		isError             bool
	}{
		{"parked list", `(?s)"0".*"2".*"4".*"6".*answered 413`, false},
		{replay + "/other", "is bound to the destination", true},
		{replay, `(?s)delivered 2 parked outcomes.*2 outcomes remain`, true},
		{"parked list", `^.*\n.*"0".*\n.*"4".*\n$`, false},
		{"parked discard", "discarded 2 parked outcomes", false},
		{replay, "delivered 0 parked outcomes", false},
	} {
		output, err := s.runCommand(step.arguments)
		require.Regexp(t, step.expected, output, step.arguments)
		require.Equal(t, step.isError, err != nil, step.arguments)
	}
}

func TestNameIsBoundToOneURLUntilItIsUnbound(t *testing.T) {
	s := startSystem(t)
	first, second := startRejectingServer(t, new(atomic.Int64)), startRejectingServer(t, new(atomic.Int64))
	waitForFirstSink := s.startSink(newOptions(first.url))
	s.finishRequests(1)
	s.waitForOffset(1)
	require.ErrorContains(t, s.startSink(newOptions(second.url))(), "its own --name")

	output, err := s.runCommand("unbind webhook")
	require.NoError(t, err, output)
	s.finishRequests(1)
	require.ErrorContains(t, waitForFirstSink(), "is bound to the destination")
	s.startSink(newOptions(second.url))
	s.waitForOffset(2)
	require.Equal(t, "1", second.listAttempts()[0].message.Data.Key)
}

func TestMessageThatAnotherReplayMovesIsStillRetried(t *testing.T) {
	s := startSystem(t)
	var divisor atomic.Int64
	divisor.Store(1)
	options := newOptions(startRejectingServer(t, &divisor).url)
	options.RetryTimeout = time.Nanosecond
	s.finishRequests(2)
	s.startSink(options)
	s.waitForParkedCount(2)
	receiver, err := newReceiver(options, s.admin.ListStageNames)
	require.NoError(t, err)
	pass := &replay{receiver: receiver, feed: receiver.selectFeed(s.admin, 0)}
	parked, err := pass.feed.ParkedFeed(options.Name).GetStatus(t.Context())
	require.NoError(t, err)

	divisor.Store(2)
	_, parkedCount, err := Replay(t.Context(), s.admin, options)
	require.NoError(t, err)
	require.EqualValues(t, 1, parkedCount)
	require.NoError(t, pass.replayRange(t.Context(), parked))
	require.True(t, pass.hasFailure, "no further pass would follow")
}

func TestReplayEndsIfTheCellHasLostItsParkedFeed(t *testing.T) {
	s := startSystem(t)
	receiver, err := newReceiver(newOptions(startRejectingServer(t, new(atomic.Int64)).url), s.admin.ListStageNames)
	require.NoError(t, err)
	pass := &replay{receiver: receiver, feed: receiver.selectFeed(s.admin, 0)}
	require.NoError(t, pass.replayRange(t.Context(), &pb.FeedStatus{EndOffset: 1}))
}

func TestAnyNumberOfParkedOutcomesIsRetriedWithinTheTimeout(t *testing.T) {
	require.Equal(t, 3*time.Second, computePassInterval(time.Second, 100, 72*time.Hour))
	require.Equal(t, 12*time.Second, computePassInterval(time.Second, 30_000, 2*time.Minute))
	require.Equal(t, 12*time.Second, computePassInterval(time.Minute, 1, 2*time.Minute))
	require.Less(t, computePassInterval(time.Hour, 20_000_000, 72*time.Hour), 8*time.Hour)
}
