package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestDeadlineShorterThanHopsAndCommitsIsInfeasible(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.hopDelay = 200 * time.Millisecond
	c.run(3*time.Second, []float64{20})
	require.Equal(t, pb.CodeDeadlineInfeasible, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
	require.Empty(t, c.submit(0, Request{Deadline: 300 * time.Millisecond}))

	c.hopDelay = 0
	c.run(200*time.Millisecond, []float64{20})
	require.Empty(t, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
}

func TestOneDelayedBurstMakesNoDeadlineInfeasible(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.hopDelay = time.Second
	c.submitBurst(100, Request{})
	c.run(3*time.Second, nil)
	for range 3 {
		require.Empty(t, c.submit(0, Request{Deadline: 200 * time.Millisecond}))
		c.run(2*DemandInterval, nil)
	}
}

// The requests of a backlog have lost a part of their stage time, as after a dispatcher's crash or a cancellation.
func TestMissingStageTimeIsNoPlatformDelay(t *testing.T) {
	for name, test := range map[string]struct{ age, stageTime time.Duration }{
		"old requests":       {20 * time.Second, time.Second},
		"unknown stage time": {time.Second, UnknownStageTime},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCell(newTestChain(100, 0), testWorkers)
			c.run(30*time.Second, []float64{30})
			for range 100 {
				ticket := c.controller.Track(c.now-test.age, 1, c.now+time.Minute, 0, wire.AdmissionKind_ADMISSION_KIND_SURPLUS)
				c.controller.Release(c.now, test.stageTime, 0, ticket)
				c.run(DemandInterval, nil)
				require.Zero(t, c.controller.platform.byteRate)
			}
		})
	}
}
