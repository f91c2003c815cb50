package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// First attempts and resends each arrive at twice the capacity.
func TestResendsLeaveCapacityForFirstAttempts(t *testing.T) {
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs = 1e6
	c := newTestCell(chain, testWorkers)
	countAdmissions := func(duration time.Duration, resendsPerStep int) (firstAttemptCount, resendCount int) {
		for step := range duration.Milliseconds() {
			if step%2 == 0 {
				firstAttemptCount += c.submitBurst(4, Request{})
			} else {
				resendCount += c.submitBurst(resendsPerStep, Request{IsResend: true})
			}
			c.run(time.Millisecond, nil)
		}
		return firstAttemptCount, resendCount
	}
	countAdmissions(2*time.Second, 0)
	countAdmissions(4*time.Second, 4)
	firstAttemptCount, resendCount := countAdmissions(5*time.Second, 4)
	require.Greater(t, firstAttemptCount, resendCount/2)
	require.Greater(t, resendCount, firstAttemptCount/2)

	countAdmissions(10*time.Second, 0)
	require.Equal(t, 100, c.submitBurst(100, Request{IsResend: true}), "first attempts have refilled the budget")
}

func TestResendsThatNeedNoPriorityUseNoBudget(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	require.Equal(t, 10, c.submitBurst(10, Request{IsResend: true}))
	require.Zero(t, c.gates[0].pool.resends.usedShare)
}
