package baseline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
)

func newTestChain(policy string) *pb.Chain {
	return &pb.Chain{
		Policy: policy, Stages: []*pb.Stage{{MaxBatch: 8}},
		Streams: []*pb.Stream{{DeadlineUs: 2e6}, {DeadlineUs: 100e3}, {DeadlineUs: 200e3}},
	}
}

func TestAssignPools(t *testing.T) {
	for policy, expected := range map[string][]int{
		"": {0, 0, 0}, "slack": {0, 0, 0}, "fifo": {0, 0, 0}, "priority": {0, 0, 0},
		"silo": {0, 1, 2}, "tiers": {1, 0, 0}, "tiers:tight_ms=150": {2, 0, 1},
	} {
		pools, err := AssignPools(newTestChain(policy))
		require.NoError(t, err)
		require.Equal(t, expected, pools, policy)
	}
	for policy, expected := range map[string]string{"lottery": "expected deadline, slack", "fifo:tight_ms=1": `no parameter "tight_ms"`} {
		_, err := AssignPools(newTestChain(policy))
		require.ErrorContains(t, err, expected)
	}
}

// A stage that moves has no Plan at first, and passes on what it has not dispatched.
func TestEveryRequestIsDispatchedOrTakenOnce(t *testing.T) {
	for _, specification := range []string{"slack", "slack:routed_ms=10", "fifo", "priority", "tiers", "silo"} {
		policy, err := ParsePolicy(specification)
		require.NoError(t, err)
		stage := scheduler.NewStage(newTestChain(specification), 0, policy)
		stage.AddWorker(0, scheduler.WorkerOptions{})
		for index := range 30 {
			stage.Enqueue(0, &scheduler.Request{Owner: index, Stream: index % 3, Deadline: time.Second})
		}
		batches := stage.Schedule(0).Batches
		require.Len(t, batches, 1, specification)
		seen, requests := map[any]bool{}, stage.TakeQueued(0)
		for _, item := range batches[0].Items {
			requests = append(requests, item.Request)
		}
		for _, request := range requests {
			seen[request.Owner] = true
		}
		require.Len(t, requests, 30, specification)
		require.Len(t, seen, 30, specification)
		require.Empty(t, stage.TakeQueued(0), specification)
	}
}
