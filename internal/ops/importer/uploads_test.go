package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestRefusedUploadsAreRepeatedOneAtATime(t *testing.T) {
	const fileCount, refusalTime = 3 * uploadSlotCount, time.Minute
	runOnHost(t, func(t *testing.T, h *testHost) {
		for index := range fileCount {
			h.writeFile(fmt.Sprint("scans/", index), strings.Repeat("x", pb.MaxPayloadBytes+1))
		}
		refusedCount, startTime := 0, time.Now()
		h.cluster.intercept = func(_ client.Request, submit func() client.Answer) client.Answer {
			if time.Since(startTime) >= refusalTime {
				return submit()
			}
			refusedCount++
			return newErrorAnswer(client.StatusRefused, pb.CodeOverloaded)
		}
		require.Equal(t, Counts{StateSucceeded: fileCount}, h.runImport("scans"))
		// Each backoff precedes one repetition and the first attempt of the document that takes its slots.
		require.LessOrEqual(t, refusedCount, uploadSlotCount+2*int(refusalTime/(maxBackoff/2)))
		require.Less(t, time.Since(startTime), refusalTime+2*maxBackoff)
	})
}

func TestUploadsThatKeepFailingStopNoOthers(t *testing.T) {
	const fileCount, healthyCount = 5 * uploadSlotCount, 16
	runOnHost(t, func(t *testing.T, h *testHost) {
		for index := range fileCount {
			h.writeFile(fmt.Sprintf("scans/%c%d", "ab"[index/(fileCount-healthyCount)], index), strings.Repeat("x", pb.MaxPayloadBytes+1))
		}
		h.cluster.intercept = func(request client.Request, submit func() client.Answer) client.Answer {
			if strings.HasPrefix(request.Key, "a") && len(h.cluster.runs) < healthyCount {
				return newErrorAnswer(client.StatusRefused, pb.CodeUnavailable)
			}
			return submit()
		}
		runner := h.open("scans")
		defer runner.Store.Close()
		ctx, cancel := context.WithTimeout(t.Context(), settleTime+3*maxBackoff)
		defer cancel()
		require.NoError(t, runner.Run(ctx, true))
		require.Equal(t, Counts{StateSucceeded: fileCount}, runner.Store.GetCounts())
	})
}

// narrowLink fails each upload that has shared the link with maxCount others at any time.
type narrowLink struct {
	*fakeCluster
	failure client.Answer
	// These belong to the mutex of fakeCluster.
	openCount, overloadCount, failureCount int
}

func (l *narrowLink) Submit(ctx context.Context, request client.Request) (client.Answer, error) {
	const maxCount = 4
	l.mutex.Lock()
	overloadCount := l.overloadCount
	if l.openCount++; l.openCount > maxCount {
		l.overloadCount++
	}
	l.mutex.Unlock()
	time.Sleep(slowUploadTime)
	l.mutex.Lock()
	l.openCount--
	hasFailed := l.overloadCount > overloadCount
	if hasFailed {
		l.failureCount++
	}
	l.mutex.Unlock()
	if hasFailed {
		return l.failure, nil
	}
	return l.fakeCluster.Submit(ctx, request)
}

func TestUploadsThatShareANarrowLinkAllComplete(t *testing.T) {
	const fileCount = 3 * uploadSlotCount
	for _, failure := range []client.Answer{
		newErrorAnswer(client.StatusRefused, pb.CodeDeadlineInfeasible),
		newErrorAnswer(client.StatusUnknown, pb.CodeUnavailable),
		newErrorAnswer(client.StatusRefused, pb.CodeUnavailable),
	} {
		runOnHost(t, func(t *testing.T, h *testHost) {
			for index := range fileCount {
				h.writeFile(fmt.Sprint("scans/", index), strings.Repeat("x", pb.MaxPayloadBytes+1))
			}
			runner, link := h.open("scans"), &narrowLink{fakeCluster: h.cluster, failure: failure}
			defer runner.Store.Close()
			runner.Cluster = link
			ctx, cancel := context.WithTimeout(t.Context(), 2*fileCount*slowUploadTime)
			defer cancel()
			require.NoError(t, runner.Run(ctx, true))
			require.Equal(t, Counts{StateSucceeded: fileCount}, runner.Store.GetCounts())
			require.Less(t, link.failureCount, fileCount)
		})
	}
}
