package retries

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
)

// duplicatedKey records the answers to the overlapping calls of one key.
type duplicatedKey struct {
	request client.Request
	mutex   sync.Mutex
	answers []client.Answer
}

// sendDuplicates makes calls that wait, that do not, that give up early, and that cancel.
func (c *testCluster) sendDuplicates(key *duplicatedKey) {
	const callCount = 6
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			time.Sleep(rand.N(30 * time.Millisecond))
			request, timeout, call := key.request, callTimeout, c.client.Submit
			switch rand.IntN(12) {
			case 0, 1:
				request.NoWait = true
			case 2, 3, 4:
				timeout = rand.N(20 * time.Millisecond)
			case 5:
				call = c.client.Cancel
			}
			ctx, cancel := context.WithTimeout(c.tb.Context(), timeout)
			defer cancel()
			answer, _ := call(ctx, request) // answer has the error
			if timeout == callTimeout && ctx.Err() != nil {
				c.tb.Errorf("a call for %s has not ended: %+v", request.Key, answer)
			}
			key.mutex.Lock()
			defer key.mutex.Unlock()
			key.answers = append(key.answers, answer)
		})
	}
	calls.Wait()
}

// requireOneRequest returns the error code of the key's outcome, or of its absence.
func (c *testCluster) requireOneRequest(key *duplicatedKey) (code string) {
	final, name := c.readGeneration(key.request.Stream, key.request.Key, 1), key.request.Key
	describe := func(answer client.Answer) string {
		return fmt.Sprint(answer.Status, string(answer.Result), answer.Error)
	}
	createdCount := 0
	for _, answer := range key.answers {
		if answer.RequestID != nil {
			require.Equal(c.tb, final.RequestID.Format(), answer.RequestID.Format(), name)
		}
		if answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed {
			require.Equal(c.tb, describe(final), describe(answer), name)
		}
		if answer.Created {
			createdCount++
		}
	}
	require.LessOrEqual(c.tb, createdCount, 1, name)
	require.LessOrEqual(c.tb, len(c.listItems("send", name)), 1, name)
	if final.RequestID == nil {
		require.Empty(c.tb, c.listItems("scan", name), name)
	}
	if final.Error == nil {
		return ""
	}
	return final.Error.Code
}

// The original of a duplicate is abandoned, cancelled, refused, fails late, loses its leader, or moves to a new partition.
func TestDuplicatesAgreeAcrossPartitionsUnderFaults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, "scan, effect: transactional, replicas: 4", "send, effect: at_most_once, replicas: 4")
	c.options.PartitionCount = 2
	c.start()
	loading, stopLoad := context.WithCancel(t.Context())
	var keys []*duplicatedKey
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopLoad()
	clients.Go(func() {
		for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) {
			name := fmt.Sprint("key-", len(keys))
			key := &duplicatedKey{request: client.Request{Stream: []string{"plain", "strict"}[len(keys)%2], Key: name, Payload: []byte(name)}}
			keys = append(keys, key)
			clients.Go(func() { c.sendDuplicates(key) })
		}
	})
	time.Sleep(time.Second)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "send"))
	c.restartLeader(1)
	time.Sleep(1500 * time.Millisecond)
	require.NoError(t, c.StartNewCellIn(c.newContext(), new(2)))
	require.NoError(t, c.ActivateNewCell(c.newContext()))
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "send"))
	c.restartLeader(0)
	gateway := c.ListNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Kill())
	require.NoError(t, gateway.Start())
	time.Sleep(2 * time.Second)
	stopLoad()
	clients.Wait()

	counts := map[string]int{}
	for _, key := range keys {
		counts[c.requireOneRequest(key)]++
	}
	t.Log(counts)
	require.Positive(t, counts[""])
	require.Positive(t, counts["cancelled"])
	require.Empty(t, c.ListUnexpectedExits())
}
