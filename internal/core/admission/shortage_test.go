package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testxfail"
)

// countLateInOverload returns the late requests of the third to fifth second of an overload, with a delay that no backlog shows.
func countLateInOverload(demandInterval time.Duration) int {
	chain := newTestChain(12000)
	chain.Streams[0].DeadlineUs = 400_000
	c := newTestCell(chain, 200)
	c.demandInterval = demandInterval
	c.run(3*time.Second, []float64{12000})
	c.hiddenDelay = 300 * time.Millisecond
	c.run(2*time.Second, []float64{16000})
	c.resetCounts()
	c.run(3*time.Second, []float64{16000})
	return c.lateCounts[0]
}

func TestLeaderWithInfrequentDemandsCountsItsMisses(t *testing.T) {
	require.Zero(t, countLateInOverload(DemandInterval))
	require.Zero(t, countLateInOverload(MaxDemandInterval))
}

func TestQuotaEndsSoonAfterItsMisses(t *testing.T) {
	const deadline = 250 * time.Millisecond
	chain := newTestChain(1000)
	chain.Streams[0].DeadlineUs = deadline.Microseconds()
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	controller, now := NewController(chain, 1), time.Second
	// finishRequests ends 1,000 requests a second, each after latency, behind queuedCount others.
	finishRequests := func(duration, latency time.Duration, queuedCount int) []*pb.Quota {
		state := newTwoStageState(1, newQueuedLoad(1, deadline, quota.TierReserved, queuedCount, testItemCost))
		for end := now + duration; now < end; now += DemandInterval {
			state.Load.Stages[1].CompletedItems = uint64(now.Milliseconds())
			controller.Grant(now, 0, &wire.Demand{NeedsTables: true}, state)
			for range DemandInterval.Milliseconds() {
				ticket := controller.Track(now-latency, 0, now-latency+deadline, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED)
				controller.Release(now, latency, latency-testWork, ticket)
			}
		}
		return controller.ListQuotas()
	}
	require.NotEmpty(t, finishRequests(5*time.Second, 2*deadline, 50))
	quotas := finishRequests(3*time.Second, testWork, 0)
	require.Empty(t, finishRequests(6*time.Second, testWork, 0))
	testxfail.ExpectFailure(t, "KN59", func(t assert.TestingT) { assert.Empty(t, quotas) })
}
