package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// newTightCell has one stream with a deadline of 500 ms, which has sent its reserved rate for two seconds.
func newTightCell() (c *testCell, rates []float64) {
	chain := newTestChain(400)
	chain.Streams[0].DeadlineUs = 500_000
	c, rates = newTestCell(chain, testWorkers), []float64{400}
	c.run(2*time.Second, rates)
	c.resetCounts()
	return c, rates
}

func TestLateStreamIsRefusedUntilItIsOnTimeAgain(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.resetCounts()
	c.run(20*time.Second, rates)
	require.InDelta(t, 40, c.lateCounts[0], 8, "probes in 20 s")

	c.hiddenDelay = 0
	c.run(2*time.Second, rates)
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestNewLeaderKeepsTheLimitOfALateStream(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.run(100*time.Millisecond, nil)
	c.controller = NewController(c.chain, 1)
	for _, gate := range c.gates {
		gate.Reset(c.chain)
	}
	c.resetCounts()
	c.run(3*time.Second, rates)
	require.Less(t, c.lateCounts[0], 10)
}

func TestSuccessorOfASlowLeaderStartsWithoutItsLimit(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.hiddenDelay = 0
	c.run(1100*time.Millisecond, nil)
	require.Positive(t, c.controller.streams[0].lateness.rate)
	c.controller = NewController(c.chain, 1)
	for _, gate := range c.gates {
		gate.FollowSuccessor()
	}
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestLimitHoldsOverManyGateways(t *testing.T) {
	c, rates := newTightCell()
	for range 6 {
		c.gates = append(c.gates, newSingleGate())
		c.gates[len(c.gates)-1].Reset(c.chain)
	}
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.resetCounts()
	c.run(30*time.Second, rates)
	require.Less(t, c.lateCounts[0], 100, "probes in 30 s")
}

func TestIdleStreamLosesItsLatenessLimit(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.hiddenDelay = 0
	c.run(7*time.Second, nil)
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestShortPeriodsOfLatenessCauseNoRefusals(t *testing.T) {
	c, rates := newTightCell()
	for range 10 {
		c.hiddenDelay = time.Second
		c.run(700*time.Millisecond, rates)
		c.hiddenDelay = 0
		c.run(2*time.Second, rates)
	}
	require.Zero(t, c.refusedCounts[0])
}

func TestLimitAfterALongerPeriodOfLatenessEndsQuickly(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(1500*time.Millisecond, rates)
	c.hiddenDelay = 0
	c.run(1500*time.Millisecond, rates)
	c.resetCounts()
	c.run(3*time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

// The stream is late for as long as it is admitted at over capacity requests/s, as on a host that is short of CPU.
func TestStreamSettlesBelowTheRateThatMakesItLate(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, capacity := range []float64{40, 100, 200, 300} {
		c, rates := newTightCell()
		var backlog float64
		for index := range 1000 {
			if index == 100 {
				c.resetCounts()
			}
			refusedCount := c.refusedCounts[0]
			c.run(step, rates)
			backlog = max(backlog+(rates[0]-capacity)*step.Seconds()-float64(c.refusedCounts[0]-refusedCount), 0)
			c.hiddenDelay = time.Duration(min(backlog/capacity, 2) * float64(time.Second))
			backlog = min(backlog, 2*capacity)
		}
		assert.Greater(t, float64(c.onTimeCounts[0]), 90*capacity*0.8, "capacity %v", capacity)
		assert.Less(t, c.lateCounts[0], c.onTimeCounts[0]/20, "capacity %v", capacity)
	}
}

// The hosts delay a share of the requests, whatever their rate.
func TestLimitEndsThoughSomeLatenessRemains(t *testing.T) {
	for _, lateShare := range []float64{0.06, 0.15, 0.3} {
		c, rates := newTightCell()
		c.hiddenDelay = time.Second
		c.run(4*time.Second, rates)
		require.Positive(t, c.refusedCounts[0])
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 10_000 {
			if step == 1600 {
				c.resetCounts()
			}
			c.hiddenDelay = 0
			if random.Float64() < lateShare {
				c.hiddenDelay = time.Second
			}
			c.run(2*time.Millisecond, rates)
		}
		require.Zero(t, c.refusedCounts[0], "late share %v", lateShare)
	}
}

func TestOverdueRequestsCountBeforeTheyFinish(t *testing.T) {
	var limit latenessLimit
	for now := time.Duration(0); now < 3*time.Second; now += 10 * time.Millisecond {
		limit.recordAdmission(now, now+500*time.Millisecond, 500*time.Millisecond)
		limit.update(now)
	}
	require.Positive(t, limit.rate)
}

func TestRefusalsEndSoonAfterRepeatedPeriodsOfLateness(t *testing.T) {
	c, rates := newTightCell()
	for range 2 { // the second period starts early in the recovery from the first
		c.hiddenDelay = time.Second
		c.run(4*time.Second, rates)
		c.hiddenDelay = 0
		for step := 0; step < 50 && c.controller.streams[0].lateness.rate == minLatenessRate; step++ {
			c.run(streamInterval, rates)
		}
	}
	c.run(7*time.Second, rates)
	c.resetCounts()
	c.run(10*time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

// A slow network leaves the requests little time to spare, so trials pass and fail in turn.
func TestLimitEndsWithinTwoSecondsOfAVaryingDelay(t *testing.T) {
	c, rates := newTightCell()
	for _, delayMs := range []time.Duration{600, 600, 600, 600, 600, 400, 400, 600, 600, 400, 600, 400, 600} {
		c.hiddenDelay = delayMs * time.Millisecond
		c.run(700*time.Millisecond, rates)
	}
	require.Positive(t, c.controller.streams[0].lateness.ceiling)
	c.hiddenDelay = 0
	c.run(2*time.Second, rates)
	c.resetCounts()
	c.run(3*time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

// The delays vary as on busy hosts, and do not depend on the rate.
func TestCeilingEndsOnNoisyHosts(t *testing.T) {
	for seed := range uint64(10) {
		c, rates := newTightCell()
		for _, delayMs := range []time.Duration{600, 600, 600, 600, 600, 400, 400, 600, 600} {
			c.hiddenDelay = delayMs * time.Millisecond
			c.run(700*time.Millisecond, rates)
		}
		require.Positive(t, c.controller.streams[0].lateness.ceiling)
		random := rand.New(rand.NewPCG(seed, 2))
		for step := range 300 {
			if step == 70 {
				c.resetCounts()
			}
			c.hiddenDelay = time.Duration(50+random.IntN(300)) * time.Millisecond
			c.run(30*time.Millisecond, rates)
		}
		assert.Zero(t, c.refusedCounts[0], "after 2 s, seed %d", seed)
	}
}

func TestNewRequestsDoNotUseUpTheLatenessLimitOfResends(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.submit(0, Request{})
	require.Zero(t, c.submitBurst(10, Request{}))
	require.Equal(t, 1, c.submitBurst(10, Request{IsResend: true}))
}

func TestSlowDocumentsLimitTheirStreamOnlyIfTheyAreTheMajority(t *testing.T) {
	for name, test := range map[string]struct {
		slowOfTen, queuedCount int
		isLimitExpected        bool
	}{
		"none":                    {0, 0, false},
		"minority":                {2, 0, false},
		"majority":                {7, 0, true},
		"minority behind a queue": {2, 1, false},
		"majority behind a queue": {7, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			const deadline, slowTime = 500 * time.Millisecond, 600 * time.Millisecond
			c, _ := newTightCell()
			c.state.Load.Stages[0].Queued = test.queuedCount
			ticketsByEnd, isLimited := map[time.Duration][]Ticket{}, false
			for index := range 1500 {
				c.now += DemandInterval
				endsAt := c.now + DemandInterval
				if index%10 < test.slowOfTen {
					endsAt = c.now + slowTime
				}
				ticketsByEnd[endsAt] = append(ticketsByEnd[endsAt], c.controller.Track(c.now, 0, c.now+deadline, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED))
				for _, ticket := range ticketsByEnd[c.now] {
					c.controller.Release(c.now, c.now-ticket.addedAt, 0, ticket)
				}
				c.controller.Grant(c.now, 0, &wire.Demand{}, c.state)
				isLimited = isLimited || c.controller.streams[0].lateness.rate > 0
			}
			require.Equal(t, test.isLimitExpected, isLimited)
		})
	}
}

func TestLateResendsLimitNoStream(t *testing.T) {
	require.False(t, IsDelayed(&wire.Submission{DeadlineUs: 500_000, RemainingUs: 400_000}))
	require.True(t, IsDelayed(&wire.Submission{DeadlineUs: 500_000, RemainingUs: -1e6}))
	require.True(t, IsDelayed(&wire.Submission{DeadlineUs: 500_000, RemainingUs: 50_000, IsResend: true}))
	require.False(t, IsDelayed(&wire.Submission{DeadlineUs: 500_000, RemainingUs: 400_000, IsResend: true}))
	c, rates := newTightCell()
	for range 500 {
		c.run(DemandInterval, rates)
		for range 10 {
			c.controller.Release(c.now, 0, 0, c.controller.TrackDelayed(c.now, 0, c.now-time.Second, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED))
		}
	}
	require.Zero(t, c.refusedCounts[0])
}

func TestSlowUploadsThatEndLateLimitTheirStream(t *testing.T) {
	require.False(t, IsDelayed(&wire.Submission{DeadlineUs: 500_000, RemainingUs: DemandInterval.Microseconds() / 2}))
	c, rates := newTightCell()
	for range 500 {
		var tickets [10]Ticket
		for index := range tickets {
			tickets[index] = c.controller.Track(c.now, 0, c.now+DemandInterval/2, 0, wire.AdmissionKind_ADMISSION_KIND_RESERVED)
		}
		c.run(DemandInterval, rates)
		for _, ticket := range tickets {
			c.controller.Release(c.now, DemandInterval, 0, ticket)
		}
	}
	require.Positive(t, c.controller.streams[0].lateness.rate)
	require.Positive(t, c.refusedCounts[0])
}

func TestProbeThatFailsEarlyDoesNotShowThatTheDeadlineIsFeasible(t *testing.T) {
	for stageTime, expected := range map[time.Duration]bool{UnknownStageTime: false, time.Millisecond: true} {
		c, _ := newTightCell()
		ticket := c.controller.Track(c.now, 0, c.now+DemandInterval, 0, wire.AdmissionKind_ADMISSION_KIND_PROBE)
		c.controller.Release(c.now+time.Millisecond, stageTime, 0, ticket)
		require.Equal(t, expected, c.controller.streams[0].isModelPessimistic)
	}
}

func TestQuotaOfThePlatformReplacesAnEarlierLatenessLimit(t *testing.T) {
	const limitedRate = 20
	for name, test := range map[string]struct {
		reservedShare, expectedRate float64
		isBusy                      bool
	}{
		"reservations are shed": {0.8, 0, true},
		"only surplus is shed":  {1, limitedRate, true},
		"the lowest share":      {quota.MinUsableShare, limitedRate, true},
		"a slow host":           {0.8, limitedRate, false},
	} {
		c := NewController(newTestChain(100), 1)
		c.streams[0].lateness.restoreRate(time.Second, limitedRate)
		c.platformQuota.isBusy = test.isBusy
		c.platformQuota.limit = quota.Limit{Shares: [quota.TierCount]float64{test.reservedShare, quota.MinUsableShare, quota.MinUsableShare}, MaxWait: time.Second}
		c.updateStreams(time.Second + streamInterval)
		assert.EqualValues(t, test.expectedRate, c.streams[0].published.GetLatenessRate(), name)
	}
}
