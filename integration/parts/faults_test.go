package parts

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
)

type recordedRequest struct {
	key         string
	partCount   int
	isCancelled bool
	answer      client.Answer
}

// TestPartsUnderFaults kills and pauses leaders, dispatchers and workers under load, and checks each request against what the stages have seen.
func TestPartsUnderFaults(t *testing.T) {
	t.Parallel()
	const clientCount, faultCount = 12, 16
	stages := listAllModes(continuingStage)
	for index := range stages {
		stages[index] += ", replicas: 2, timeout: 3s, max_attempts: 10"
	}
	c := newCluster(t, 2, localStore, stages...)
	c.options.DispatcherCount = 2
	c.start()
	c.setIntercept(func(_ context.Context, stage string, item stageItem) map[string]any {
		time.Sleep(rand.N(2 * time.Millisecond))
		if item.Part != nil && rand.IntN(100) == 0 {
			return map[string]any{"message": "bad page", "retryable": stage != "send" && rand.IntN(2) == 0}
		}
		return nil
	})
	loading, stopLoad := context.WithCancel(t.Context())
	recorded := make([][]recordedRequest, clientCount)
	var clients sync.WaitGroup
	for index := range recorded {
		clients.Go(func() {
			for loading.Err() == nil {
				recorded[index] = append(recorded[index], c.sendRandomRequest(fmt.Sprintf("doc-%d-%d", index, len(recorded[index]))))
			}
		})
	}
	for index := range faultCount {
		time.Sleep(700 * time.Millisecond)
		c.injectFault(index)
	}
	stopLoad()
	clients.Wait()

	effects, counts := c.readEffects(), map[string]int{}
	for _, requests := range recorded {
		for _, r := range requests {
			if r.answer.Status != client.StatusSucceeded {
				require.True(t, r.isCancelled && r.answer.Status == client.StatusFailed, "%s has the answer %+v", r.key, r.answer)
				require.Contains(t, []string{pb.CodeCancelled, pb.CodeEffectUnknown}, r.answer.Error.Code, r.answer.Error.Message)
				counts["request: "+r.answer.Error.Code]++
			}
			for _, part := range c.requireOneExecution(r.key, r.partCount, r.answer, effects[r.key]).Parts {
				if counts["parts"]++; part.Error != nil {
					counts["part: "+part.Error.Code]++
					require.Contains(t, []string{pb.CodeStageError, pb.CodeEffectUnknown}, part.Error.Code, part.Error.Message)
				}
			}
			stored := c.readOutcome("mail", r.key, 1)
			require.Equal(t, []any{r.answer.RequestID.Format(), r.answer.Result, r.answer.Error}, []any{stored.RequestID.Format(), stored.Result, stored.Error}, r.key)
			counts["requests"]++
		}
	}
	t.Log(counts)
	require.Positive(t, counts["parts"])
	require.Empty(t, c.ListUnexpectedExits())
}

func (c *testCluster) sendRandomRequest(key string) recordedRequest {
	r := recordedRequest{key: key, partCount: 1 + rand.IntN(12), isCancelled: rand.IntN(10) == 0}
	paddingBytes := 0
	if rand.IntN(50) == 0 {
		paddingBytes = 300_000
	}
	request := client.Request{Stream: "mail", Key: key, Payload: fmt.Append(nil, r.partCount, paddingBytes), NoWait: r.isCancelled}
	r.answer = c.submit(request)
	for ctx := c.newContext(); r.answer.Status != client.StatusSucceeded && r.answer.Status != client.StatusFailed && ctx.Err() == nil; {
		time.Sleep(rand.N(50 * time.Millisecond))
		if r.isCancelled {
			r.answer, _ = c.client.Cancel(ctx, client.Request{Stream: "mail", Key: key})
		} else {
			r.answer, _ = c.client.Get(ctx, client.Request{Stream: "mail", Key: key})
		}
	}
	return r
}

// injectFault takes a leader, a dispatcher, a leader and a worker in turn. It pauses them in every third round, and otherwise kills them.
func (c *testCluster) injectFault(index int) {
	nodes := c.ListNodes([]localcluster.Role{localcluster.RoleDispatcher, localcluster.RoleWorker}[index/2%2])
	node := nodes[rand.IntN(len(nodes))]
	if index%2 == 0 {
		leader, err := c.FindLeader(c.newContext(), index/2%2)
		require.NoError(c.t, err)
		node = leader
	}
	if index/4%3 == 1 {
		require.NoError(c.t, node.Pause())
		time.Sleep(time.Second)
		require.NoError(c.t, node.Resume())
		return
	}
	require.NoError(c.t, node.Kill())
	require.NoError(c.t, node.Start())
}
