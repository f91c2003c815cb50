package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

func TestOnTimeProbeExemptsNoLaterBurstOfInfeasibleRequests(t *testing.T) {
	c, infeasible := newTestCell(newTestChain(0), testWorkers), Request{SizeBytes: 10e6, Deadline: 400 * time.Millisecond}
	for c.submit(0, infeasible) != "" {
		c.run(DemandInterval, nil)
	}
	for range 5 {
		c.run(3*time.Second, []float64{10})
		require.Empty(t, c.submit(0, infeasible), "a sparse stream whose probes are on time")
	}
	c.run(3*time.Second, []float64{10})
	require.Equal(t, 1, c.submitBurst(20, infeasible))
	require.Equal(t, pb.CodeDeadlineInfeasible, c.submit(0, infeasible))
}

func TestLossOfWorkersRaisesNoCorrectionForEarlierRequests(t *testing.T) {
	for name, test := range map[string]struct {
		workers  int
		work     time.Duration
		isRaised bool
	}{"fewer workers": {4, testWork, false}, "slower workers": {testWorkers, 4 * testWork, true}} {
		c := newTestCell(newTestChain(0), testWorkers)
		c.run(2*time.Second, []float64{500})
		c.run(time.Second, []float64{4000})
		c.workers, c.work = test.workers, test.work
		c.run(7*time.Second, nil)
		c.workers, c.work = testWorkers, testWork
		c.run(2*time.Second, nil)
		require.Greater(t, c.lateCounts[0], 1000, name)
		require.Equal(t, test.isRaised, c.controller.streams[0].corrections[quota.TierSurplus].level > 0.1, name)
	}
}

// Four of five documents run for 660 ms of their 800 ms, and the others for 60 ms. A relapse follows a trial of a cheap one.
func TestLatenessLimitEndsForDocumentsOfMixedCosts(t *testing.T) {
	const deadline, offeredRate = 800 * time.Millisecond, 25
	for seed := range uint64(20) {
		chain, random := newTestChain(offeredRate), rand.New(rand.NewPCG(seed, 0))
		chain.Streams[0].DeadlineUs = deadline.Microseconds()
		c := newTestCell(chain, testWorkers)
		limit := &c.controller.streams[0].lateness
		*limit = latenessLimit{rate: minLatenessRate, evaluatedAt: c.now, isStarted: true}
		limit.raiseRate(c.now, minLatenessRate, 0.74, 0.06)
		limit.lowerRate(minLatenessRate, 0, true)
		releases, credit := map[time.Duration][]func(){}, 0.0
		for end := c.now + 20*time.Second; c.now < end && limit.rate > 0; c.run(DemandInterval, nil) {
			if credit += min(limit.rate, offeredRate) * DemandInterval.Seconds(); credit >= 1 {
				credit--
				runTime := 660 * time.Millisecond
				if random.IntN(5) == 0 {
					runTime = 60 * time.Millisecond
				}
				ticket := c.controller.Track(c.now, 0, c.now+deadline, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED)
				releases[c.now+runTime] = append(releases[c.now+runTime], func() { c.controller.Release(c.now, runTime, 0, ticket) })
			}
			for _, release := range releases[c.now] {
				release()
			}
		}
		require.Zero(t, limit.rate, "seed %d", seed)
	}
}
