package retries

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func TestKeptFailuresLeaveDiskSpaceForOtherStreamsAndTheirRetries(t *testing.T) {
	t.Parallel()
	clustertest.RunInMountNamespace(t, func() {
		const diskMiB, payloadBytes = 128, 200 << 10
		// The last stage returns a short result, so only the kept failures need much space.
		c, keys := startCluster(t, 1, "summarize, effect: none"), listKeys(diskMiB<<20/payloadBytes)
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
		c.breakStage("summarize")
		var failedKeys []string
		for _, key := range keys {
			payload, answer := make([]byte, payloadBytes), client.Answer{Status: client.StatusRefused}
			_, _ = rand.Read(payload) // it never fails
			testwait.Until(t, "the request fails, or its stream is refused for its failures", func() bool {
				answer, _ = c.client.Submit(c.newContext(), client.Request{Stream: "mail", Key: key, Payload: payload})
				if answer.Status == client.StatusUnknown && strings.Contains(answer.Error.Message, "kept failures") {
					return false // an election has lost the first attempt, and the SDK's resend was refused
				}
				return answer.Status != client.StatusRefused || strings.Contains(answer.Error.Message, "kept failures")
			})
			if answer.Status == client.StatusRefused {
				require.Equal(t, pb.CodeStorageFull, answer.Error.Code)
				continue
			}
			require.Equal(t, client.StatusFailed, answer.Status, "%s: %v", key, answer.Error)
			failedKeys = append(failedKeys, key)
		}
		require.InDelta(t, len(keys)/5, len(failedKeys), float64(len(keys)/10))
		clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB) // the first retries follow a restart too
		require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), len(failedKeys))

		c.submitFailing("strict", "other")
		require.Equal(t, map[string]int{"": len(failedKeys)}, c.retry(selectStream("mail")))
		for _, key := range failedKeys {
			require.Equal(t, client.StatusFailed, c.readGeneration("mail", key, 2).Status)
		}
		testwait.Until(t, "the log is truncated, so an emptied member gets a snapshot", func() bool {
			clustertest.MoveToSmallDisks(t, c.Cluster, diskMiB)
			hasSnapshot := strings.Contains(c.ListNodes(localcluster.RoleLog)[0].ReadLogTail(1000), "snapshot")
			for index := 0; !hasSnapshot && index < 16; index++ { // the truncation depends on the log's size, and on a timer
				_, _ = c.client.Submit(c.newContext(), client.Request{Stream: "plain", Key: rand.Text(), Payload: make([]byte, payloadBytes)})
			}
			return hasSnapshot
		})
		require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), len(failedKeys))

		c.repairStage("summarize")
		require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "plain", Key: "new"}).Status)
		require.Equal(t, map[string]int{"": 1}, c.retry(selectStream("strict")), "the limit is that of one stream")
		request := selectStream("mail")
		request.Filter.Generation = 2
		require.Equal(t, map[string]int{"": len(failedKeys)}, c.retry(request), "a retry that fails can be retried again")
		c.requireOneExecution("mail", 3, 0, failedKeys...)
		require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "mail", Key: "new"}).Status, "the retries have freed the space")
	})
}
