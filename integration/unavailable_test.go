package integration

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

// startGoStage returns a cluster whose only stage has two replicas of handler, and the number of times that one has left.
func startGoStage(t *testing.T, streamSettings, settings string, handler stage.HandlerFunc) (*letterChain, *atomic.Int32) {
	c := startDocumentStream(t, streamSettings, settings, func(http.ResponseWriter, *http.Request) {})
	c.stopWorkers(t, "a")
	ctx, cancel := context.WithCancel(t.Context())
	var replicas errgroup.Group
	var leaveCount atomic.Int32
	for index := range 2 {
		hasServed := false
		options := stage.Options{ClusterDirectory: c.GetPath("cluster/worker"), Name: fmt.Sprint("go-", index), Stage: "a", Logger: slog.New(slog.DiscardHandler)}
		options.OnStateChange = func(state stage.State) {
			hasServed = hasServed || state == stage.StateServing
			if hasServed && state == stage.StateHandlerUnavailable {
				leaveCount.Add(1)
			}
		}
		replicas.Go(func() error { return stage.Run(ctx, options, handler) })
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, replicas.Wait())
	})
	testwait.Until(t, "the replicas serve", func() bool { return c.submit(t, client.Request{Stream: "team"}).Status == client.StatusSucceeded })
	return c, &leaveCount
}

func TestDocumentsForWhichAHandlerIsAlwaysUnavailableFailAlone(t *testing.T) {
	t.Parallel()
	const poisonCount, otherCount = 10, 100
	for _, effect := range []string{"none", "at_most_once"} {
		t.Run(effect, func(t *testing.T) {
			t.Parallel()
			c, leaveCount := startGoStage(t, "deadline: 2s", "max_attempts: 1, effect: "+effect, func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
				if slices.ContainsFunc(items, func(item stage.Item) bool { return string(item.Payload) == "poison" }) {
					return nil, stage.ErrUnavailable
				}
				return make([]stage.Result, len(items)), nil
			})
			for index := range poisonCount {
				c.submit(t, client.Request{Stream: "team", Key: strconv.Itoa(index), Payload: []byte("poison"), NoWait: true})
			}
			for range otherCount {
				answer := c.submit(t, client.Request{Stream: "team"})
				require.Equal(t, client.StatusSucceeded, answer.Status, answer.Error)
			}
			require.Zero(t, leaveCount.Load())
			for index := range poisonCount {
				answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: strconv.Itoa(index)})
				require.Equal(t, client.StatusFailed, answer.Status)
				require.Equal(t, pb.CodeAttemptsExhausted, answer.Error.Code)
			}
		})
	}
}

func TestOutageOfAHandlerWithoutAReadinessCheckFailsNoRequestWithTimeLeft(t *testing.T) {
	t.Parallel()
	const requestCount, declinedCallCount = 5, 20
	var isDown atomic.Bool
	var callCount atomic.Int32
	c, _ := startGoStage(t, "deadline: 2m, fail_late: true", "effect: none, max_attempts: 1", func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		if isDown.Load() {
			callCount.Add(1)
			return nil, stage.ErrUnavailable
		}
		return make([]stage.Result, len(items)), nil
	})
	isDown.Store(true)
	for index := range requestCount {
		c.submit(t, client.Request{Stream: "team", Key: strconv.Itoa(index), NoWait: true})
	}
	testwait.Until(t, "some request was postponed and came back", func() bool { return callCount.Load() >= declinedCallCount })
	isDown.Store(false)
	for index := range requestCount {
		answer, err := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: strconv.Itoa(index)})
		require.NoError(t, err, answer.Error)
	}
}

func TestDocumentsForWhichAHandlerIsAlwaysUnavailableDoNotStopABacklog(t *testing.T) {
	t.Parallel()
	const poisonCount, requestCount = 10, 30
	c, _ := startGoStage(t, "class: background, deadline: 7d", "effect: none", func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		if slices.ContainsFunc(items, func(item stage.Item) bool { return string(item.Payload) == "poison" }) {
			return nil, stage.ErrUnavailable
		}
		return make([]stage.Result, len(items)), nil
	})
	for index := range requestCount {
		request := client.Request{Stream: "team", Key: strconv.Itoa(index), NoWait: true}
		if index < poisonCount {
			request.Payload = []byte("poison")
		}
		c.submit(t, request)
	}
	for index := poisonCount; index < requestCount; index++ {
		testwait.Until(t, "a later document succeeds", func() bool {
			answer, _ := c.sdk.Get(t.Context(), client.Request{Stream: "team", Key: strconv.Itoa(index), NoWait: true})
			return answer.Status == client.StatusSucceeded
		})
	}
}

// switchedService fails its readiness check while isDown is set, and then starts no batch.
type switchedService struct{ isDown atomic.Bool }

func (s *switchedService) CheckReadiness(context.Context) error {
	if s.isDown.Load() {
		return stage.ErrUnavailable
	}
	return nil
}

func (s *switchedService) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	if err := s.CheckReadiness(ctx); err != nil {
		return nil, err
	}
	return make([]stage.Result, len(items)), nil
}

func TestWorkerWhoseHandlerIsDownIsUnreadyUntilItDrains(t *testing.T) {
	t.Parallel()
	c := startDocumentStream(t, "deadline: 60s", "effect: none", func(http.ResponseWriter, *http.Request) {})
	c.stopWorkers(t, "a")
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	service, exit := &switchedService{}, make(chan error, 1)
	options := stage.Options{ClusterDirectory: c.GetPath("cluster/worker"), Name: "go-worker", Stage: "a", Logger: slog.New(slog.DiscardHandler)}
	go func() { exit <- stage.Run(ctx, options, service) }()
	waitForState := func(expected pb.NodeStatus_State) {
		testwait.Until(t, "the worker has the state "+expected.String(), func() bool {
			state := pb.NodeStatus_STATE_UNSPECIFIED
			for _, node := range clustertest.GetStatus(t, c.Admin, 0).Nodes {
				if node.Name == options.Name {
					state = node.State
				}
			}
			require.NotEqual(t, pb.NodeStatus_STATE_MISSING, state)
			return state == expected
		})
	}
	for _, isDown := range []bool{false, true, false, true} {
		if service.isDown.Store(isDown); isDown {
			c.submit(t, client.Request{Stream: "team", NoWait: true})
			waitForState(pb.NodeStatus_STATE_UNREADY)
		} else {
			testwait.Until(t, "the worker serves", func() bool { return c.submit(t, client.Request{Stream: "team"}).Status == client.StatusSucceeded })
		}
	}
	drain()
	require.NoError(t, <-exit)
	waitForState(pb.NodeStatus_STATE_UNSPECIFIED)
}
