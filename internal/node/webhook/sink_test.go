package webhook

import (
	"context"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

const testWorkload = `{
  "name": "webhook", "seed": 1, "warmup_s": 1, "duration_s": 1, "payload_bytes": 64, "noise": {},
  "stages": [{"name": "scan", "effect": "transactional", "max_batch": 64, "cost": {"setup_ms": 1, "item_ms": 0.01}}],
  "streams": [
    {"name": "team", "rate": 100, "deadline_ms": 60000, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1},
     "poison": {"probability": 0.3, "stage": "scan", "mode": "error"}},
    {"name": "other", "rate": 100, "deadline_ms": 60000, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1}}]
}`

// system is a cluster whose stream "team" has an outcome feed.
type system struct {
	t             *testing.T
	cluster       *localcluster.Cluster
	admin, client *client.Client
	// answers holds the outcomes of "team" by key.
	answers map[string]client.Answer
}

func startSystem(t *testing.T) *system { return startSystemWithFeed(t, true) }

func startSystemWithFeed(t *testing.T, isEnabled bool) *system {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.Chain.Streams[0].OutcomeFeed = isEnabled
	options.Chain.Streams[0].MinDeadlineUs = time.Second.Microseconds()
	s := &system{t: t, cluster: clustertest.Start(t, options), answers: map[string]client.Answer{}}
	s.admin, s.client = s.dial(s.cluster.AdminToken), s.dial(s.cluster.Token)
	return s
}

func (s *system) dial(token string) *client.Client {
	connection, err := client.Dial(s.t.Context(), s.cluster.NewClientConfig(token))
	require.NoError(s.t, err)
	s.t.Cleanup(connection.Close)
	return connection
}

// finishRequests runs count requests in each stream. Some of them fail.
func (s *system) finishRequests(count int) {
	for range count {
		number := uint64(len(s.answers))
		request := client.Request{Key: strconv.FormatUint(number, 10), Type: "pdf", Payload: simstage.EncodePayload(number, 64)}
		for _, request.Stream = range []string{"other", "team"} {
			testwait.Until(s.t, "the request has an outcome", func() bool {
				answer, _ := s.client.Submit(s.t.Context(), request)
				s.answers[request.Key] = answer
				return answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed
			})
		}
	}
}

func (s *system) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--url", strings.Join(s.cluster.ListGatewayURLs(), ","), "--token", s.cluster.AdminToken)
	return exec.CommandContext(ctx, clustertest.BuildBinary(s.t), append([]string{"sink"}, arguments...)...)
}

// startSink runs a sink in this process until the test ends.
func (s *system) startSink(options Options) (wait func() error) {
	var group errgroup.Group
	group.Go(func() error { return Run(s.t.Context(), s.admin, options) })
	s.t.Cleanup(func() { _ = group.Wait() })
	return group.Wait
}

func (s *system) waitForOffset(offset uint64) {
	testwait.Until(s.t, "the sink has acknowledged offset "+strconv.FormatUint(offset, 10), func() bool {
		feed, err := s.admin.OutcomeFeed(0, "team").GetStatus(s.t.Context())
		return err == nil && feed.FindSink("webhook").GetOffset() == offset
	})
}

func TestEveryOutcomeIsDeliveredWhileTheSinkLeaderAndReceiverFail(t *testing.T) {
	s := startSystem(t)
	var isRejecting atomic.Bool
	isRejecting.Store(true)
	server := startServer(t, func(attempts []attempt) int {
		if isRejecting.Load() && attempts[len(attempts)-1].message.Data.Key == "5" {
			return http.StatusInternalServerError
		}
		return http.StatusOK
	})
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(testSecret+"\n"), 0o600))
	startSink := func() (kill func()) {
		ctx, cancel := context.WithCancel(t.Context())
		command := s.newCommand(ctx, "webhook", "--stream", "team", "--webhook-url", server.url, "--secret-file", secretPath)
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		kill = func() { cancel(); _ = command.Wait() }
		t.Cleanup(kill)
		return kill
	}

	killSink := startSink()
	s.finishRequests(20)
	testwait.Until(t, "a rejected outcome holds back no other", func() bool {
		keys := map[string]bool{}
		for _, received := range server.listAttempts() {
			keys[received.message.Data.Key] = true
		}
		return len(keys) == 20
	})
	s.waitForOffset(5)
	require.False(t, server.listAttempts()[0].message.Data.Late)
	killSink()
	isRejecting.Store(false)
	startSink()
	s.waitForOffset(20)
	leader, err := s.cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	s.finishRequests(20)
	s.waitForOffset(40)

	types := map[string]string{}
	for _, received := range server.listAttempts() {
		document := received.message.Data
		answer := s.answers[document.Key]
		types[document.Key] = received.message.Type
		require.Equal(t,
			[]string{"msg_" + answer.RequestID.Format(), "team", "request." + string(answer.Status), string(answer.Result)},
			[]string{received.id, document.Stream, received.message.Type, string(document.Result)})
	}
	require.Len(t, types, 40)
	require.Subset(t, slices.Collect(maps.Values(types)), []string{"request.succeeded", "request.failed"})
	for _, step := range []struct{ arguments, expected string }{
		{"list", "outcomes of team"}, {"remove webhook", "no cell has a sink"}, {"remove webhook --stream team", `removed sink "webhook"`},
	} {
		output, _ := s.newCommand(t.Context(), strings.Fields(step.arguments)...).CombinedOutput()
		require.Contains(t, string(output), step.expected)
	}
}

func TestWebhookCountsTheWaitOfACallInAPausedGateway(t *testing.T) {
	const deadline = time.Second
	s := startSystem(t)
	server := startServer(t, func([]attempt) int { return http.StatusOK })
	s.startSink(newOptions(server.url))
	s.finishRequests(1)
	s.waitForOffset(1)
	gateway := s.cluster.ListNodes(localcluster.RoleGateway)[0]
	clientConfig := s.cluster.NewClientConfig(s.cluster.Token)
	clientConfig.Addresses = s.cluster.ListGatewayURLs()[:1]
	sdk, err := client.Dial(t.Context(), clientConfig)
	require.NoError(t, err)
	defer sdk.Close()

	require.NoError(t, gateway.Pause())
	time.AfterFunc(deadline*3/2, func() { assert.NoError(t, gateway.Resume()) })
	// A resend is never refused.
	answer, _ := sdk.Submit(t.Context(), client.Request{Stream: "team", Key: "paused", Deadline: deadline, Resend: true, StartedAt: time.Now()})
	require.True(t, answer.CompletedLate, "%+v", answer)
	s.waitForOffset(2)
	require.True(t, server.listAttempts()[1].message.Data.Late)
}

func TestTokenReadsOnlyTheOutcomeFeedsOfItsStreams(t *testing.T) {
	s := startSystem(t)
	chain, err := s.admin.Admin().GetChain(t.Context(), &pb.GetChainRequest{})
	require.NoError(t, err)
	secret, token := config.GenerateToken("other", []string{"other"}, false)
	chain.Version, chain.Tokens = chain.Version+1, append(chain.Tokens, token)
	_, err = s.admin.Admin().ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain})
	require.NoError(t, err)
	s.finishRequests(4)

	for record, err := range s.client.OutcomeFeed(0, "team").ReadRange(t.Context(), 0, 4) {
		require.NoError(t, err)
		require.Equal(t, s.answers[record.Key].RequestID.Format(), record.RequestId.Format())
	}
	otherTeam := s.dial(secret)
	for feed, expected := range map[client.Feed]codes.Code{
		otherTeam.OutcomeFeed(0, "team"):  codes.PermissionDenied,
		otherTeam.OutcomeFeed(0, "other"): codes.FailedPrecondition,
		s.client.OutcomeFeed(0, ""):       codes.PermissionDenied,
	} {
		_, readError := feed.ReadPage(t.Context(), 0, 0)
		_, statusError := feed.GetStatus(t.Context())
		require.Equal(t, []codes.Code{expected, expected}, []codes.Code{status.Code(readError), status.Code(statusError)})
	}
	_, err = s.client.OutcomeFeed(0, "team").RegisterSink(t.Context(), "own")
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestRunningSinkDeliversTheOutcomesOfAnAddedCell(t *testing.T) {
	s := startSystem(t)
	server := startServer(t, func([]attempt) int { return http.StatusOK })
	s.startSink(newOptions(server.url))
	s.finishRequests(1)
	s.waitForOffset(1)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	s.finishRequests(19)
	testwait.Until(t, "the outcomes of both cells are delivered", func() bool {
		keys, cells := map[string]bool{}, map[uint32]bool{}
		for _, received := range server.listAttempts() {
			key := received.message.Data.Key
			keys[key], cells[s.answers[key].RequestID.Cell] = true, true
		}
		return len(keys) == 20 && len(cells) == 2
	})
}

func (s *system) setOutcomeFeed(isEnabled bool) {
	_, err := control.UpdateChain(s.t.Context(), s.admin.Admin(), false, func(chain *pb.Chain) error {
		chain.Streams[0].OutcomeFeed = isEnabled
		return nil
	})
	require.NoError(s.t, err)
}

func TestSinkOfADisabledFeedOutlastsAnAddedCell(t *testing.T) {
	s := startSystemWithFeed(t, false)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	s.setOutcomeFeed(true)
	s.finishRequests(1)
	s.setOutcomeFeed(false)
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	testwait.Until(t, "the client knows of the added cell", func() bool { return s.admin.CountCells() == 2 })
	server := startServer(t, func([]attempt) int { return http.StatusOK })
	s.startSink(newOptions(server.url))
	s.waitForOffset(1)
	_, _, err := Replay(t.Context(), s.admin, newOptions(server.url))
	require.NoError(t, err)

	s.setOutcomeFeed(true)
	s.finishRequests(19)
	testwait.Until(t, "the outcomes of both cells are delivered", func() bool {
		keys := map[string]bool{}
		for _, received := range server.listAttempts() {
			keys[received.message.Data.Key] = true
		}
		return len(keys) == 20
	})
}

func TestRemovedSinkGetsNotFoundWhenItParks(t *testing.T) {
	s := startSystem(t)
	feed := s.admin.OutcomeFeed(0, "team")
	registered, err := feed.GetStatus(t.Context())
	require.NoError(t, err)
	_, err = feed.AcknowledgeSink(t.Context(), registered.ClusterId, "webhook", 1, &pb.Rejection{})
	require.Equal(t, codes.NotFound, status.Code(err), err)
}

func TestSinkIsRemovedFromACellWhoseAdditionWasInterrupted(t *testing.T) {
	s := startSystem(t)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	_, err := s.admin.OutcomeFeed(0, "team").RegisterSink(t.Context(), "webhook")
	require.NoError(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	topology, err := config.LoadNode(s.cluster.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	err = control.AddCell(ctx, s.admin.Conn(), topology.Cells, func(step string) {
		if step == "move the keys" {
			interrupt()
		}
	})
	require.ErrorContains(t, err, "move the keys")
	output, err := s.runCommand("remove webhook")
	require.NoError(t, err, output)
	require.Contains(t, output, "cell 1: removed")
}

func TestRemovedSinkDoesNotRegisterAgain(t *testing.T) {
	s := startSystem(t)
	_, err := control.UpdateChain(t.Context(), s.admin.Admin(), false, func(chain *pb.Chain) error {
		chain.Streams[0].DeadlineUs = time.Second.Microseconds()
		chain.Streams[0].RetentionUs = 2 * time.Second.Microseconds()
		return nil
	})
	require.NoError(t, err)
	feed, released := s.admin.OutcomeFeed(0, "team"), make(chan struct{})
	server := startServer(t, func([]attempt) int {
		select {
		case <-released:
		case <-t.Context().Done():
		}
		return http.StatusBadRequest
	})
	wait := s.startSink(newOptions(server.url))
	testwait.Until(t, "the sink is registered", func() bool {
		current, _ := feed.GetStatus(t.Context())
		return current.FindSink("webhook") != nil
	})
	s.finishRequests(1)
	time.Sleep(3 * acknowledgeInterval) // the first replay of parked outcomes would also notice the removal
	_, err = feed.RemoveSink(t.Context(), "webhook")
	require.NoError(t, err)
	testwait.Until(t, "the outcome has expired", func() bool {
		current, _ := feed.GetStatus(t.Context())
		return current.GetStartOffset() > 0
	})
	close(released)
	var hasEnded atomic.Bool
	go func() { hasEnded.Store(wait() != nil) }()
	testwait.Until(t, "the sink ends with an error", hasEnded.Load)
	current, err := feed.GetStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, current.Sinks)
}

func TestAddedCellKeepsOutcomesForTheSinkOfADisabledFeed(t *testing.T) {
	s := startSystem(t)
	_, err := s.admin.OutcomeFeed(0, "team").RegisterSink(t.Context(), "webhook")
	require.NoError(t, err)
	s.setOutcomeFeed(false)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	testwait.Until(t, "the client knows of the added cell", func() bool { return s.admin.CountCells() == 2 })
	added, err := s.admin.OutcomeFeed(1, "team").GetStatus(t.Context())
	require.NoError(t, err)
	require.NotNil(t, added.FindSink("webhook"))
	chain, err := s.admin.Admin().GetChain(t.Context(), &pb.GetChainRequest{Cell: 1})
	require.NoError(t, err)
	require.False(t, chain.Streams[0].OutcomeFeed)
}

func TestAddedCellGetsTheSinkOfAFeedThatWasToggledDuringTheAddition(t *testing.T) {
	s := startSystemWithFeed(t, false)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	s.setOutcomeFeed(true)
	_, err := s.admin.OutcomeFeed(0, "team").RegisterSink(t.Context(), "webhook")
	require.NoError(t, err)
	s.setOutcomeFeed(false)
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	testwait.Until(t, "the client knows of the added cell", func() bool { return s.admin.CountCells() == 2 })
	added, err := s.admin.OutcomeFeed(1, "team").GetStatus(t.Context())
	require.NoError(t, err)
	require.NotNil(t, added.FindSink("webhook"))
}

func TestRunningSinkDeliversOutcomesWhoseParkingARecoveryLost(t *testing.T) {
	const outcomeCount = 3
	s := startSystem(t)
	var divisor atomic.Int64
	divisor.Store(1)
	server := startRejectingServer(t, &divisor)
	receiver, err := newReceiver(newOptions(server.url), s.admin.ListStageNames)
	require.NoError(t, err)
	_, err = receiver.selectFeed(s.admin, 0).RegisterSink(t.Context(), "webhook")
	require.NoError(t, err)
	s.finishRequests(outcomeCount)
	survivor, err := s.cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, survivor.Kill())
	s.startSink(newOptions(server.url))
	s.waitForParkedCount(outcomeCount)

	for _, node := range s.cluster.ListNodes(localcluster.RoleLog) {
		if node != survivor {
			require.NoError(t, node.Kill())
		}
	}
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), clustertest.ListRecoverArguments(t, s.cluster, survivor)...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	divisor.Store(0)
	rejectedCount := len(server.listAttempts())
	require.NoError(t, survivor.Start())
	testwait.Until(t, "every surviving outcome is delivered", func() bool {
		keys := map[string]bool{}
		for _, received := range server.listAttempts()[rejectedCount:] {
			keys[received.message.Data.Key] = true
		}
		return len(keys) == outcomeCount
	})
}
