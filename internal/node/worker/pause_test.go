package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestOnlyBatchesThatMayHaveExpiredDuringAPauseAreReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector pauseDetector
		observeBatch := func(timeLeft time.Duration) bool {
			return detector.observeBatch(&wire.Batch{FailLateUs: []int64{0, timeLeft.Microseconds()}})
		}
		require.False(t, observeBatch(time.Microsecond), "no pause")

		time.Sleep(3 * time.Second)
		require.False(t, observeBatch(0), "no fail_late")
		require.False(t, observeBatch(4*time.Second), "the deadline outlasts the pause")

		time.Sleep(3 * time.Second)
		for range maxUnreadBatches {
			require.True(t, observeBatch(2*time.Second))
		}
		require.False(t, observeBatch(2*time.Second), "sent after an answer")

		time.Sleep(3 * time.Second)
		for time.Since(detector.getResumeTime()) <= socketDrainTime {
			time.Sleep(pauseSampleInterval)
		}
		require.False(t, observeBatch(2*time.Second), "sent after the socket was drained")
	})
}
