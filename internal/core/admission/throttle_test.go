package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/scheduler"
)

// simulateLateRequests admits requests with a deadline of 2 s for duration, of which one in
// ten never finishes, and returns the throttle's level once all of them are due.
func simulateLateRequests(duration time.Duration) (level float64) {
	const deadline, unit = 2 * time.Second, 500 * time.Millisecond
	type trackedRequest struct {
		dueAt   time.Duration
		request requestSum
	}
	feedback := newThrottle()
	finishingAt := map[time.Duration][]trackedRequest{}
	for now := time.Duration(0); now <= duration+deadline; now += DemandInterval {
		for _, tracked := range finishingAt[now] {
			feedback.releaseRequest(now, tracked.dueAt, tracked.request)
		}
		feedback.recordVerdicts(100, 100)
		feedback.update(now, DemandInterval.Seconds()/unit.Seconds())
		for index := 0; index < 100 && now < duration; index++ {
			dueAt := now + deadline
			if request := feedback.trackRequest(now, dueAt); index%10 != 0 {
				finishingAt[dueAt] = append(finishingAt[dueAt], trackedRequest{dueAt, request})
			}
		}
	}
	return feedback.level
}

func TestThrottleRisesFarOnlyIfRequestsAdmittedAfterARiseAreLate(t *testing.T) {
	level := simulateLateRequests(2 * time.Second)
	require.Greater(t, level, minThrottle+0.5)
	require.Less(t, level, minThrottle+1.3)
	require.Greater(t, simulateLateRequests(10*time.Second), 3.0)
}

func TestRefusalsShortenOnlyTheLimitsOfOvertakenClasses(t *testing.T) {
	chain := newTestChain(0, 0)
	chain.Streams[0].DeadlineUs = 500_000
	computeLimits := func(refusedCount uint32) []float32 {
		c := newTestCell(chain, testWorkers)
		c.run(10*time.Second, []float64{0.6 * testCapacity})
		demand := c.gates[0].NextDemand(c.now)
		demand.OverloadedRequests = refusedCount
		c.state.Load.Stages = []scheduler.StageLoad{{Workers: testWorkers}}
		return c.controller.Grant(c.now, 0, demand, c.state).BacklogLimits
	}
	usualLimits, overloadLimits := computeLimits(0), computeLimits(1000)
	require.Equal(t, usualLimits[0], overloadLimits[0])
	require.Less(t, overloadLimits[1], 0.6*usualLimits[1])
}
